# A cancelled scope's frontier was dropped one task at a time

**How it showed.** A best-first search in one scope found its proof and called `cancel_scope`. With 16 million tasks on disk its continuation started 10 s later, and with 40 million 27 s.

**Found by** a tester of the runtime's core.

**Cause.** The credit of a job's tasks on disk was added up for the job alone. So a scope's members had to be read.

**Fix.** A scope that has an eighth of the tasks that go to disk together gets its own run in their file, and its own sums. Runs that hold nothing but cancelled members are dropped unread.

**Test.** `a_scope_closes_unread_its_table_is_freed_later_and_the_other_tasks_keep_their_order` in `queue_tests.rs`. At first no test reached the runs that small scopes share, so it has both kinds.

**Cost.** Snapshots have another encoding. A file has up to nine runs, each of which counts 512 bytes of memory.
