# A `LocalCluster` left read-only folders behind

**Found by** a model that fixed shipped programs, from a lead.

**How it showed.** A shipped prover made a folder read-only. It was still there after `close`, with the cluster's temporary folder around it.

**Cause.** Only root can empty such a folder, and errors were ignored.

**Fix.** Each folder is made writable first. No link is followed.

**Test.** `test_a_cluster_leaves_no_read_only_folder_behind`.
