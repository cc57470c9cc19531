# A Python task put other bytes than it had given

**Found by** a tester of the clients.

- **Two threads' `write` calls of over 1 MiB were mixed in the table,** since a writer hands them over in pieces. It now has a lock: `test_each_write_to_a_table_stays_whole`.
- **A shipped task's `put` of `/dev/fd/N` put the worker's file of that number,** or failed, since the worker opens the path. The task now resolves the folder first: `test_a_descriptors_path_is_the_tasks_own`.

**Cost.** None.
