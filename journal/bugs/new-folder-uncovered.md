# A task could read a replica's folder that was made anew

**Why.** `up` hides each folder from a worker by a mount, as that starts. Deleting the folder takes the mount along.

**The fix.** `up` makes the new folder itself, and kills the workers that it shields before the replica writes to it. They start again with it covered. One hidden parent for all replicas would need no kill, but would move every existing cluster's folders.
Workers under Slurm are [not reached by this](../../known/README.md#without-a-test).

**Test.** `a_replicas_folder_that_is_deleted_and_made_anew_is_hidden_from_tasks_too`.
