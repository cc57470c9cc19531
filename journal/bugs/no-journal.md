# On ext4 without a journal, a power loss could take confirmed copies

**Found by** our own earlier notes, which a review of f82361c took up.

**What we did.** Three workers on loop devices, a client that put and dropped tables of 3 KB to 1.2 MB, and then a power loss: a copy of each image as it was. After each we looked for every confirmed copy.

| file system | after the power loss | outcome |
|---|---|---|
| with a journal | mounted | nothing lost in 10 rounds |
| without | `e2fsck -fy` | nothing lost in 6 rounds, nor in 6 with the shutdown ioctl |
| without | mounted unchecked, or after `e2fsck -p` had given up | nothing lost in the first round; in the second, copies were unreadable (`EBADMSG`), in three runs of three |
| without, and `syncfs` after every sync | mounted unchecked | nothing lost in 10 rounds, but in six of them hardly a put ended |

**Cause.** Every confirmed copy is on the disk after the first power loss, so the order of our syncs is sound: the file, its name, its folder. But without a journal `fsync` does not write the maps of
which blocks and inodes are in use. A file system that is mounted unchecked is inconsistent from then on, and later writes harm older files.

**Not chosen.** `syncfs` writes those maps, but also all that any other program has written to that file system, for every put. A busy neighbour would make the disk seem to hang.

**What changed.** The audit of the syncs found one gap: of the folders above a new data folder only the first was synced, and now all are. And one entry that cannot be read no longer keeps a worker from starting:
that copy is [set aside](passing-read-errors.md), and made anew.
