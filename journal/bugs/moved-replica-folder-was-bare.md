# Tasks saw a replica's new folder if the old one had been moved aside

**Found by** a model that tested the operator's tools.

**Showed as** a client's task that could read and write a bank's log under `up --tls`.

**Cause.** `up` took a folder that still had a link for one that was still at its path.

**Fix.** It compares the device and inode. It costs nothing.

**Test.** `a_replicas_folder_that_is_moved_and_made_anew_is_hidden_from_tasks_too` in `crates/cli/tests/end_to_end/other_users.rs`.
