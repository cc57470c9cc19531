# A resumed Slurm cluster did not find its allocations

**What happened.** A cluster that was resumed as `--dir cluster/` left the allocations of `--dir cluster` idle until their time limit. The review of f82361c found it.

**The cause.** Allocations are known by a name that has the folder in it, as it was spelled.

**The fix.** The name has the folder's canonical path.

**The test.** `a_folder_has_one_name_however_it_is_spelled`.

**What it cost.** Allocations that an earlier version made under another spelling are not taken over.
