# A confirmed job was "no such job" after a write-off

**Found by** a model that tested banks and replicas. [The page on homes](../homes.md#a-name-that-was-lost-at-once) had foreseen it.

**Showed as** `status JOB` saying the same of a finished job as of a name that was never used.

**Cause.** While the first bank is out of reach, a home confirms names without a witness. If it is then written off, nobody knows them.

| option | |
|---|---|
| Wait for the first bank | It breaks the promise that other banks' jobs work while one is down. |
| Any other bank as the witness | With two banks there is none. |
| **Say that a free name on the lost bank's shelves is perhaps lost** | Chosen. It is always true. |

**Fix.** The shelves of a lost bank keep a note of it, which travels with them. Such a name can be used as any free one. Python raises `NotFound` as before, with the longer text.

**Cost.** A Rust program that looks for a pin before it makes one must match `PerhapsLost` too, once a bank has been written off.

**Test.** The one with `confirmed_alone` in its name, in `crates/cli/tests/end_to_end/homes.rs`.
