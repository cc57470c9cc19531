# Tasks that only another bank could run all went there at once

**How it showed.** When a bank's last worker of an old version stopped, its replica took all 1,844 MiB of that job's tasks from disk into memory. And in a cluster whose banks had different types, `retire` failed a job
whose tasks did not fit at the first bank, where it should have waited for room.

**Found by** a tester of the operator's tools.

**Cause.** Waiting tasks of a type that only other banks knew were all put in a channel, which is in memory, with no look at the channel or at the other bank. The throttle paces only tasks that are being made.

**Fix.** They stay where they are. Once a tick the leader names their types and jobs to the banks that can run them. Those ask for the ones of which little waits there, and get half a window.
It goes by type and job, so a bank that is full of other work holds none up. Tasks that a retiring bank hands to a first bank that cannot run them wait there in the same way.

**A tester of the fix** found that it hung a search. Strays of a high priority never moved while the other bank had plenty of the job's other tasks, and those went on until the strays had run.
The leader now names the rank of the best, and a bank that has only worse asks for them too.

**Test.** `tasks_that_only_another_bank_can_run_go_there_as_it_runs_short`, in `two_bank_stories.rs`.

**Cost.** Two new messages between banks, and a new command in the log. Such tasks move a tick later, and at no more than 40 MB/s.
They wait if their bank is down, like its other tasks.
