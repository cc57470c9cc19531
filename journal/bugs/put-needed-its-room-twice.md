# A large put from Python or a prover needed its room twice

**Found by** scripts for [earlier bugs](room-for-tables.md), which failed again once Python's tasks had processes of their own.

**How it showed.** A put of 100 MB waited for ever on a disk with 150 MB free. One of 60 MB failed its job on disks of 100 MB.

**Cause.** Such bytes reach the worker through a writer, whose nameless file is on the disk that is to get a copy.

**Fix.** If that disk lacks room for the copy, the writer's file gets a name and becomes the copy. The bytes are written over themselves, so that they are checked and synced in parts like any others.
A writer may now take four fifths of its disk, where it was half.

At first the file could become a copy only once. But a put that is refused begins anew under another id, and then waited for ever beside its own file. So that now keeps a name of its own, and can be lent again.

**What is left.** A file system without `O_TMPFILE`, such as NFS, still needs the room twice.

**Test.** `a_written_table_needs_its_room_only_once`.
