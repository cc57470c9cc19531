# Wide tasks starved sticky ones, and were shared by count

**Found** by a model that tested pools, sticky keys and owners on real processes. A wide sticky task never started beside plain wide ones, and held up the narrow ones behind it. An owner of 20 ms wide tasks had 4% of the time beside one of 500 ms.

**Cause.** A worker holds no more wide tasks than can run, so it had nothing to choose from. The bank chose by count, and fed plain ones before sticky ones.

**Fix.** The bank keeps the worker's own kind of account for each worker's large tasks, sticky or not, and wide sticky tasks wait apart from narrow ones. While large tasks wait, each entry looks at up to 64 jobs of each queue for every worker. [The reasons](../served-time.md).

**Test.** `wide_and_sticky_tasks_share_by_time_and_not_by_count`, `tasks_of_different_widths_share_by_their_slots_time` and `a_wide_sticky_task_has_turns_though_its_owner_is_busy_on_other_workers`.
