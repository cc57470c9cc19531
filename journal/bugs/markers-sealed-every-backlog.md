# The suspension of one job put small jobs behind the backlog of all others

**How it showed.** It was reasoned, and then shown in a test of the bank: the markers of a job with nothing to send sealed 20 MB of another job into the channel, where nothing overtakes them. That is 10 s at P5's floor.

**Found by** a tester of suspensions, by reading.

**Cause.** A cut's markers were sent like the marks of a removal, which must follow the work of every job.

**Fix.** A marker travels in its job's turn. Only the items that name no job are let in ahead of it, since a scope's report can be one. And a job is not at rest while it has work queued for a channel.

**Test.** `a_marker_follows_all_that_may_be_of_its_job_and_leaves_the_backlog_of_others_queued`, among the stories of suspensions.

**Cost.** None. The marks of a removal [still seal all](../channels.md#what-is-left).
