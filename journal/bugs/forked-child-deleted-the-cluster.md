# A forked child deleted its parent's `LocalCluster`

**What happened.** A child dropped the cluster, or left its `with` by `sys.exit`. The folder was gone, with all pins, and the parent hung.

**What found it.** A model that tested the Python client.

**The cause.** The clean-up ran in whichever process dropped or closed the object.

**The fix.** Only the process that has made a client closes it, or removes its folder.

**Regression tests.** `test_a_forked_child_leaves_its_parents_cluster_alone`.
