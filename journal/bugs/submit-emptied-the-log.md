# `submit` emptied the user's log

**What happened.** A script had `logging.basicConfig(filemode="w")` at its top. Only its last result stayed in the log.

**What found it.** A model that tested the clients.

**The cause.** The clean import ran the script's top in the user's own folder.

**The fix.** It runs in a read-only copy, through the worker's loader. A log elsewhere is opened for appending.

**Cost.** One unpacking at each `submit` after a change.

**Regression tests.** `test_submit_leaves_the_clients_log_alone`.
