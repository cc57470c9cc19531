# One `unpin` deleted a pin that was made after it

**Found by** a tester of the clients.

**How it showed.** A client was cut off while its `unpin` was under way. Another saw that the pin was gone, and pinned a new table under that name. When the first came back, that pin was gone too, and its table with it.

**Cause.** A request whose reply is lost to a fence is sent again under the next identity. That is harmless for those that name an id, but `Unpin` had only a name.

**Fix.** The call first asks for the bank's position, and removes only a pin that was made by then. Each pin keeps its position. One that is made while the call is under way counts as made after it.

**Test.** `limit_stories::an_unpin_that_is_repeated_spares_a_pin_that_was_made_since`.

**Cost.** A second round trip for each `unpin`, and changes to the protocol and the snapshots.

## A `submit` that was repeated in this way

It started its job anew, if another client had deleted that meanwhile. The author of the fix above found that by reading. Now each call draws a number, which all its tries have, also those of Python with a program that is put anew.
The first bank remembers the numbers of the last 4,096 jobs that were deleted, and answers a repeat with the old job's id. So the call returns, and its job is then found to be gone, as if the reply had come in time.

**Tests.** `jobs::tests::a_call_that_is_tried_again_does_not_start_its_deleted_job_anew` and `test_a_submit_that_lost_its_reply_does_not_start_a_deleted_job_anew`.

**Cost.** Changes to the protocol and the snapshots, and up to 80 kB in those.
