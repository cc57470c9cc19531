# Names and logs could forge lines on an operator's terminal

**Found by** a review of f82361c.

**What happened.** A job's name with an escape and a newline cleared the screen, and printed a line that told the operator to write a bank off.

**Why.** Commands printed what clients and tasks had written as it was.

**The fix.** All that a command prints has its control characters spelled out. Names stay on their line, and the further lines of an error are indented.

**Test.** `hostile_callers::a_name_forges_no_line_on_a_terminal`.

**Cost.** Colours in a task's output are shown as text, and the last line of a traceback is indented.

**Python** still gave them as they were, which the author of that fix noted. Its exceptions, `logs()` and `explain()` now do the same. `JobStatus` is data, and keeps the very text, and a `LocalCluster`'s tasks print as their
program would. The test is `test_what_a_task_writes_forges_no_line_on_a_terminal`.
