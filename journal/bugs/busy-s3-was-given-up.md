# Workers gave up a busy S3 after 3 s

**Found by** a model that backed the main job up from 40 machines to one MinIO.

**How it showed.** 39 errands of one run were refused with "no answer within 3 s", and each such worker then rested for 20 s. The backup went at half its rate.

**Cause.** Each errand began with a knock, so that a worker which [cannot reach the place](silent-place.md) leaves it to others at once. The knock queued behind the backup's own uploads.

| option | |
|---|---|
| A longer limit | Workers without a way to S3 would hold every errand that long. |
| 3 s only for the connection | A proxy accepts connections, whatever is behind it. |
| **No knock at a server that has answered this process in the last 25 s** | Chosen. |

A worker still knocks while a file takes its time, and gives up after 30 s of silence. By then it has forgotten the last answer, so its next errand is refused in 3 s.

**What is left.** A worker's first knock still has 3 s, if it comes while others keep the server busy.

**Cost.** One errand of each worker may wait 30 s in place of 3 if S3 is cut off during a copy. All errands but the first save a request. The rate on machines was not measured again.

**Test.** `a_worker_does_not_give_up_a_server_that_has_just_answered_and_is_busy_now`.
