# Objects that store their hashes

## The problem

A prover's terms often have `self._hash = hash((name, args))`. Pickle copies that number, but hashes of texts, of classes and of `None` differ between processes. The copy is then [found in no set](bugs/kept-hashes-were-overlooked.md).

## What we built

`_formulas.py` cuts out of a class's source the statements that the stored number depends on, with attributes in place of parameters. The writer of a pickle runs this formula. Only if it gives the very number that the object has does the pickle have each reader run it too.
So a wrong guess costs nothing: the object travels as before.

## Options

| option | outcome |
|---|---|
| **A formula that the writer has checked** | All ten kinds of term in `test_kept_hashes.py` are found in a child, a result and a later client. Before, one was. |
| The reader calls the constructor | It [changed sound objects](bugs/mending-changed-sound-objects.md). A reader has nothing to check its guess against. |
| Refuse a number that equals the hash | So do serial numbers and masks of bits. |
| One hash secret for all | A running client cannot change its own, and addresses would still differ. |

The formula's text is in the pickle, since the reader's file may have been edited. An object in a circle gets none, since its parts may not be whole as it is read.
A pickle without one, as from an earlier release, gets its reader's formula unchecked, and only if its writer hashed texts in another way.

## What it costs

For 9,000 terms, in one run on a busy machine, each took 18 µs to write instead of 2.4, 7 µs to read instead of 2.1, and 40 bytes instead of 31. A class with a `__reduce__` pays nothing.

A repeated `submit` of an earlier release's job with such an argument counts as another job.

## What is left

A hash that a factory hands in, or that comes from a call which might have effects. Nothing tells it from a drawn key, which must stay as it is.
