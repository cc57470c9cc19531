# A `submit` started its job again after thousands of deletions

**Found as** the limit of [an earlier fix](unpin-applied-twice.md). A model showed it with a proxy that lost one reply, while another client deleted that job and 4,100 more.

**Cause.** A bank remembers the calls of its last 4,096 deleted jobs, and took any other call for a new one.

**Fix.** A bank's job ids rise. A call asks each home for the next before its first try there, and all later tries carry those.
A bank keeps, for each bank, the latest job that it has forgotten, and passes that on with its names. It refuses a call whose job it does not know and may have forgotten.
A longer memory would only move the limit, and one by time would rest on clocks.

**Cost.** One more round trip for a `submit` without tables, a new field in the state, and a new version of the protocol.
A call that is cut off during so many deletions can be refused though its job never started.

**Test.** `a_submit_whose_job_may_have_been_forgotten_is_refused_at_every_later_home`.
