# Shipped files lost their times

**What happened.** A task took the wrong file for the newest, and used a stale cache.

**What found it.** A model that tested the clients.

**The cause.** Files got the time of their unpacking.

**The fix.** The times travel, apart from the digest by which a repeat is known.

**Cost.** About 10 bytes a file.

**Regression tests.** `test_files_keep_their_times`.
