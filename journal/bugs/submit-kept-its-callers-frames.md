# A Python `submit` kept its caller's tables

**Found by** a test that waits for a table to be freed, which failed once in a busy run, before any release had the bug.

**Cause.** The look at what the client has run made a list of the stack's frames, its own among them. That is a cycle, and it held every caller's arguments until Python next collected garbage. An idle client never does.

**Fix.** The list begins with the caller's frame.

**Test.** `test_a_run_keeps_no_argument_until_a_collection`, which turns the collector off.
