# The kernel's cache of names counted as used memory, and some of a task's did not

**Found by** a model that tested what happens outside the cluster.

**How it showed.** In a group of 1 GiB that was full of cached names, a task of 50 MiB was stopped at each try. And under a limit of 200 MiB, tasks kept 600 in Python's `mmap.mmap(-1, …)`, or in a process that a shell had left in the background.

**Cause.** Only pages of files were taken off a group's use. The kernel counts shared memory without a file together with mapped tables. And processes were found only through their parents.

**Fix.** Reclaimable slab is left to take. The first version of control groups tells only all of the kernel's memory, so there all of that is. A process's shared mappings without a file are measured if they come to 4 MiB.
A prover's processes are also found by their [mark](../leftover-processes.md). What a Rust task leaves in the background has no mark of its own, and still does not count.

**Cost.** A worker with provers asks the machine's processes for their marks up to four times a second, and reads the list of mappings of those that have mapped tables.

**Tests.** `the_kernels_cache_of_names_is_left_to_take` and `shared_memory_without_a_file_counts_and_so_does_a_process_whose_parent_has_ended`.
