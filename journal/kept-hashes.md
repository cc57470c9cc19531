# Objects that store their hashes

## The problem

A prover's terms often have `self._hash = hash((name, args))`. Pickle copies that number, but hashes of texts, of classes and of `None` differ between processes.
The copy is then [found in no set](bugs/kept-hashes-were-overlooked.md), and [to mend it by its constructor](bugs/mending-changed-sound-objects.md) has effects. Both are open.

## What we tried

Commit 5584c620 cut out of a class's source the statements that the number depends on. A pickle's writer ran this formula, and only if it gave the very number that the object had did each reader run it too.
Ten kinds of term were then found in a child, a result and a later client, where one had been. Each took 18 µs to write instead of 2.4.

## Why it was undone

A model that tested it found five kinds of silent wrong answer within half an hour, and one sound program that was refused.

| case | what happened |
|---|---|
| `uid = hash((name, id(self)))`, or a hash that other objects have as a key | Copies of one object became unequal, and references dangled. |
| A hash of an owner's name, in a circle | The reader used the default of an owner that was half read. |
| The same, if that raised | The stale number stayed, where `submit` had refused it before. |
| A helper that draws or counts | Each spawn advanced it. |
| `self.row = row - 1`, beside `hash((row, col))` | A later client spoilt a sound hash. |
| `hash(self.key())` | A later client could no longer read the result. |

## The wrong guess

That a formula which fits in the writer proves the number to be a cache. It may as well be an identity, which must not change, and only its class's author knows which. A `__reduce__` says so.
To refuse every such number instead stops sound programs: serial numbers and masks of bits equal their hashes too.
