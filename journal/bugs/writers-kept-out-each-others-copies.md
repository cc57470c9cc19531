# Writers' files on different workers kept out each other's copies

**Found by** a model that tested [the fix](put-needed-its-room-twice.md) that let a writer take over half of its disk. Smaller writers could do it before.

**How it showed.** Three tasks each put 60 MB at once, on three empty disks of 100 MB. None ever ended.

**Cause.** A run that is refused room gives way to an older one only if it has room to give back. Its writer's file did not count as that.

**Fix.** It counts, so the younger runs end without blame, and run again.

**Cost.** On full disks, a task that has written over 4 MiB may run again where it only waited. It first waits for as long as it had worked.

**Test.** `the_younger_of_two_writers_whose_files_keep_out_each_others_copies_is_in_the_way`.
