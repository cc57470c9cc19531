# Puts held room on the disks while they waited for more

**How it showed.** With no fault, on disks with a small budget:

- A line that put 1.2 MB at each step, and dropped the last, never ended on disks of 6 or 12 MB. The tables of later steps filled them, and could not be freed before an earlier one was saved.
- Six puts of 900 KB on three disks of 1 MB each got one or two copies, and waited for each other for ever.
- The table of a cancelled job went on waiting for room, and kept the copies that it had.

**Cause.** A copy that is complete stays until its table is freed, and nothing ever ended a save that had begun.

**Fix.** After 5 s without room, a put gives back what it holds.

- One that has not returned opens a new account and drops the old one, which frees its copies. Nobody knows the table yet, and no later try can count a copy that is being deleted.
- For an unsaved table, what is held for it runs again, and for a minute the worker's puts wait for their saves, so that no line runs ahead. Once nothing on the worker refers to the table, its save ends and it counts as lost.
  The unsaved tables around it do not count as referring to it. One that was promised to another worker waits for its save, and at first kept that going even after a cancel, as a tester of this fix found.
  Nor may a put that is to contain it: one that waits for its own save first waits for those of the tables in it. That gets `Cancelled`, here and when the worker cannot reach the disks, and its task runs again.
  At first it waited for ever in both cases, once [large puts waited for their saves](late-verdict-after-puts.md). A tester of the fix found that.
- A `put_object` cannot begin anew, since to free its table starts its clean-up. It gives `TablesFull`, and its task runs again without blame. At first it kept its copies, as its author saw by reading.
- So does the put of a run that has made other tables, once it has waited for as long as the run had worked. Runs that each needed two tables filled the disks with their first, and waited for ever, as a tester of the fix found.

**Tests.** `a_line_that_runs_ahead…`, `puts_that_each_have_some…`, `objects_that_each_have_some…`, `runs_that_each_have_one…` and all `a_cancel_frees…` in `crates/cli/tests/end_to_end/saving.rs`.

**Cost.** A task that has ended, or has made other tables, runs again if the disks are full for over 5 s, where it used to wait, and may do so on each worker that has not learned that yet. A worker that still needs a table which its saver has given up leaves and joins anew, as if that had died.
Runs that competed for room for just one of them [crawled](room-for-one-run.md).
