# A pause made a task's context forget two things

**What happened.** The rest of a paused task began with a fresh context. So a task that kept a table mapped across a
pause was taken for one that holds none, and could wait for ever for the room that it took up itself. And one that was
refused room, paused to back off and then passed the error on was blamed, so a full cache could fail a job.

**What found it.** Reading the slots' code for ways in which a fault could fail a job.

**The fix.** Both facts travel with the rest of the task.

**Regression tests.** The last two in `crates/cli/tests/end_to_end/pauses.rs`.

**Later,** a test that failed once on a busy machine showed one more way: if the future itself panicked, nothing was put back. The job's verdict then named
whichever type of task the thread had run last, or none. The panic is now raised after the context is restored.
