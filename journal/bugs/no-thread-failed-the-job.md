# Running out of threads failed a job

**What happened.** 4,000 workers with 64 slots each used up a machine's 32,768 process ids. The table store's blocking pool
panicked when it could not start a thread, the panic reached the task that had called `put` or `map`, and after three
attempts the job ended `failed`. A fault had cost the verdict, against P6.

**What found it.** The first `bench search` on `up --workers 4000`.

**The fix.** Without a thread, the store does the work on its own. `up` also gives out at most 8,192 slots by default.

**Regression test.** `node::blocking_work_runs_when_no_thread_can_be_started` in `crates/store`.
