# New workers failed a job whose sticky tasks were on disk

**Found** by a model that pushed each dimension on real processes. Ten joins took a million tasks over a frontier of 32 MiB.

**Cause.** Each join has queues placed anew, and only the latest moves. The others could not go to disk, so what they had in memory piled up.

**Fix.** All but the one that is moving go to disk like any other.

**Test.** `sticky_backlogs_go_to_disk_while_they_wait_to_follow_their_keys`.
