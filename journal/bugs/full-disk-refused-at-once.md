# A disk that was full for a moment refused jobs

**Found by** the outside check, in `full-disks` at 33aabc14.

**How it showed.** All of a bank's disks are filled for 4 s. In one run of three, `submit` and `pin` were refused, 0.1 s after that began. At 6b514bc1 such calls waited, since the replicas stopped and were started again.

**Cause.** Our own fix: a bank now [refuses new jobs at once](../room.md) if most of its disks are out of room. It cannot know whether that will last. The refusal also outlasts its reason, until the next snapshot has freed the files
and the leader has heard. So a user who deleted jobs, as the error says, could be refused again. Two of our tests had a loop around `submit` for that, which should have told us.

| option | |
|---|---|
| Let the check accept the refusal. | A fault that passes would then cost an error, and not only time. |
| Have the leader refuse only after some seconds. | It would take jobs meanwhile, and so use up the room that it needs to stay alive. |
| **Have the client try again.** | Chosen. A refused request has changed nothing. |

**Fix.** A client repeats a request that is refused for room 32 times, a quarter of a second apart.

**Cost.** On disks that stay full, the error comes after 8 s.

**Test.** `a_submit_outlasts_a_disk_that_is_full_for_a_moment`, which failed without it. `full-disks` then passed three runs of three.

**What it caused.** A model that tested this fix found that Python's `submit` goes on trying after Ctrl-C, and starts the job if room comes within those 8 s. We kept the fix, since that loses nothing.
Python makes each call on a thread of its own, which nothing told of the interruption. That thread now looks whether its caller is still there before each repeat.
A request that is on its way can still take effect. To abandon the whole call would also have cut short its tidying up, as that of a `resume`.
The test is `a_refused_request_is_repeated_only_while_its_caller_waits`.
