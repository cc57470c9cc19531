# A bank that lost a job's home during a pause ran none of the job

**Found by** a model that tested the operator's commands under network cuts.

**How it showed.** The link between two banks was cut during the grace of a `suspend`, which was then killed. The other bank's workers stayed idle until the link was back. Without the `suspend` they went on.

**The cause.** Only a message from the home ended a pause.

**The fix.** A bank whose link to the home is away ends the pause by itself, unless the home may have ended the job with its part. That is so only for a `suspend`, and only once the bank has reported the part.
A part that it has not reported is spoiled first, so the home can never use it.

Whether it had reported used to be read from the part's stage, which forgets that if the pages are dropped for a stop or a full disk. The client may have read them by then. So it is now a flag, which a state of an earlier release takes as "may have".

**What is left.** A bank that has reported its part of a `suspend` waited for the home, and [still does once it is bound](reported-part-waited-for-its-home.md). [No timeout can be right there](../cuts-without-waits.md#the-wait-that-stays).

**Test.** The story `a_job_goes_on_without_its_home_unless_that_may_have_ended_it`.
