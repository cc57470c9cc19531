# A folder of an earlier build was taken for damaged

**Found by** a tester of the operator's tools.

**How it showed.** `up` on a folder of e1d0223 moved every replica's log to `damaged-*`, and said that the bank's data was lost. Folders of f82361c were refused, as they should be.

**Cause.** Several fixes changed encodings after the versions had been raised once, and left them.

**Fix.** The protocol is version 7, and a replica's folder version 4.

**Test.** Existing tests refuse another version. None notices an encoding that changes under the same number.

**Cost.** Those builds' folders are refused too.

**It happened again.** A tester of the operator's tools found that replicas panicked on a folder of 30f47ee6, since later fixes had changed the log's commands under its numbers. They are now 11 and 8.
There is still no test for this: a build between two raises is not safe to mix with another.
