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

## What was built: the reader checks, and changes nothing

Whoever reads a pickle looks at the objects that it has made. A stored hash counts as sound only if it is, **in that process,** the hash of some of the object's other attributes. So it does not matter whether it was made of a text, of `None` or of an address, nor who made it.
Otherwise a task fails, a variable is poison, and a client gets the object with poison for that number. Each error has the `__reduce__` to add. That also opens a pickle from before it was added.

- **Which attribute is a stored hash** is read from the bytecode: those to which a statement passes what it has from `hash`, through variables and helpers, and those that a `__hash__` hands out. So a mask or a serial number is none. Numbers below 65,536 count only if both hold.
- **Only a number that came with the pickle counts.** One that a `__setstate__` has made anew is another object, so no method has to be trusted.
- **It fails closed.** `31 * hash(a) + hash(b)` and `hash(f"{a}:{b}")` are sound within a job, but cannot be worked out, and so need the line.
- Jobs with plan 7 or an earlier one are not checked, since they may be running on such sound numbers.

| option | why not |
|---|---|
| The writer checks, as `submit` did | It cannot know its reader, and had to guess which parts hash alike. It never saw a child's arguments. |
| Refuse every stored hash | The usual `hash((name, args))` is sound in a job, and would need the line too. |
| Call the constructor in a forked child | A term that numbers its name in a table of symbols was then found in no set. 1,000 terms took 4 s instead of 0.3. |
| Replace `hash`, to see its arguments | The client has made its objects before that. Not built. |

On a busy machine, a term that stores its hash takes about 7 µs to read instead of 1, and a pickle with any other class 2 µs more.

A hash is still overlooked if its class has no `__hash__` of its own, or if only a main block calls `hash` and hands the number to the constructor. It is then a number like any other.

## A job's new program

The worker passes on how the job's first program was started, and a new one takes that secret. So tags and tables still fit.
A first try failed on a module's `GOAL = hash("goal")`, which then differed from the new client's. Now such a process also imports the program once with that client's secret. A variable that agrees there differs only by its hashes, and keeps the process's value.
A variable that the new client sends is poison if its code gives it something from `hash`, or if it has a number of over 48 bits. To send the secret to the client would spare the import, but no call reads a job's program.
