# One hung disk blocked every put that met it

**What happened.** A worker whose disk did not answer kept its lease, and kept telling its callers that it was busy, so that a slow disk would not be
given up. They waited for as long as the disk hung, and warned of nothing, since they only warned between attempts. Readers of its copies
did the same. Its own store soon had all its threads in the disk, and deleted abandoned drafts on the thread that serves the network.

**What found it.** An outside test.

**The fix.** Every call to a data folder goes through a [`Drive`](../../crates/store/src/drive.rs), which bounds the threads that it can hold and knows
the age of its oldest call. Past 2 s the worker warns and refuses new copies, and reads go elsewhere. A put starts a [spare](../saving-tables.md#a-copy-that-lags-gets-a-spare)
beside a copy that lags, and home shows a put that finds no disk as a wait for an operator. Past 15 s the disk's copies are made anew.

**Regression tests.** `crates/store/tests/tables/saving.rs`, where a named pipe plays the disk, and the check's scenario `hung-disks`, which freezes a real file system.
With every sync real, that passed with 1,732 jobs; its slowest call took 2.7 s, and its slowest free 5.1 s (one run).
