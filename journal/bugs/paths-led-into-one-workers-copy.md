# Paths that tasks passed on led into one worker's copy

**What happened.** A task gave its children paths made of `__file__`. Two workers counted 32 of 60 problems, and one that was killed 64 of 120. Children read another copy's placeholders as zeros. A changed variable led to the client's originals. Each job was `done`.

**What found it.** A model that tested the clients.

**The cause.** Each copy had a random name, and a run was checked only for the placeholders of its own.

**The fix.** [One path for a copy](../one-path-for-a-copy.md). A path in a sent variable leads into the copy if the worker's own import has it so. The first task fails if its arguments have a path to a file that has travelled and whose original the worker lacks.

**Cost.** Python programs ignore `--cache-dir`. Programs have a new format.

**Regression tests.** The three tests of paths in `test_copies.py`.
