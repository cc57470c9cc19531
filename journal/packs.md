# Small copies share files

**The problem.** Each saved copy was a file, which cost two syncs to make and one unlink to free. A disk that is mounted with `discard` and has no journal
deletes about 5,100 files a second, whoever asks. So the 250,000 copies of [a long chain](bugs/chain-freed-a-round-trip-at-a-time.md) took 50 s to go, and P5 allows 30.

Now a copy of under 1 MiB is a record in a **pack** of about 16 MiB. [`pack.rs`](../crates/store/src/pack.rs) has the format, and [`packs`](../crates/store/src/packs/mod.rs) the rest.

## Why not a library

None was measured. They were ruled out by what they are designed to do, against what P5 and P7 need.

| | why not |
|---|---|
| B-trees in one file: `redb`, LMDB, SQLite | A damaged inner page loses every record below it. Freed pages are reused, but go back to the file system only by a compaction of the whole file. |
| Log-structured trees: `fjall`, RocksDB, also with values in blob files | Room comes back when compaction gets round to it, and a delete is itself a write, so it fails on a full disk. One bad block of an index loses its neighbours. |
| Logs, such as `okaywal` | They free only from the oldest end, so one table that lives on keeps all later ones. |

All of them also work to make deletes durable and keys ordered. We need neither: the index fits in memory, and a freed copy that comes back after a power loss is freed again by the next audit.

## Every record has blocks of its own

Records could lie end to end, with only each batch padded. That would be forty times denser for the tiniest tables, but then room comes back only by copying the
neighbours, which needs room. A reserve for that can be taken by whatever else fills the disk. With a record at the start of a 4 KiB block, a copy takes what its file took, and:

- No write touches a block that holds confirmed bytes.
- After a damaged header, the next is found by trying each block.
- A hole can be punched where a freed record was, which works on a full disk.

## Holes or compaction: whichever is less work

Each alone has a bad case. A hole is a discard, as an unlink is, so freeing every other record of many packs would be as slow as before. Compaction alone rewrites
16 MiB to free 4 KiB. So a pack is compacted if it has at most 32 KiB of live records for each hole that it would need, which is about 0.2 ms of copying. Each also stands in
when the other cannot be done: holes on a full disk, and compaction on a file system without holes. Compaction has no code for writing of its own. The neighbours
are saved again like new copies, and a pack with no live record is deleted.

On the same disk, one run each, on 8 cores of a shared machine with a load average over 100:

| 250,000 copies freed at once | their room is back in |
|---|---|
| a file each (before) | about 50 s |
| the chain's 125,144 tables on two workers, from the job's deletion | 2.0 s |
| of 100 bytes; of 12 KB, with no survivors | 0.3 s; 0.8 s |
| of 100 bytes, among which one in ten lives on; one in two | 1.1 s; 3.8 s |
| of 8 KB, among which one in two lives on | 8.9 s |

**What is still bound by the disk:** each freed copy costs at most one hole or one unlink, or about as much copying. If each of 150,000 freed copies lies between live ones of over 32 KiB, or each has
1 MiB or more, this disk should again need about 30 s. We measured only the holes: 8,000 of 4 KiB between live runs of 36 KiB, on ext4 with `discard` under other load, went at 2,000 a second from one thread and 6,000 from eight, which is what the store uses.
So 150,000 take 25 s there. To compact instead would copy 5.5 GB, and we know no third way. That is within P5, whose limits are for disks that keep up: the tables are freed, and off the disk budget, at once, and the disk is kept busy until it is done.

## What a power loss can leave

- A file got its name only after its sync, but a record can be seen half written. Only a pack's last batch can be, so a start checks all the bytes of that one, and only the headers of the rest.
- A record that was being moved is found twice. The later one counts if it is sound.
- A pack is opened anew for each batch, and its length checked. With a descriptor kept open, copies would have been confirmed into a pack that somebody had deleted.

The price is that `ls` no longer shows which small tables a disk has. The black-box check reads packs with [code of its own](../check/src/copies.rs), and counts every block that is not a hole.

## The layout of a worker's folder 2

```text
DIR/lock                  held while a worker runs
DIR/disk-ID.v2, cluster-ID   empty; a worker refuses a folder of another version; to move a disk to another cluster, delete the whole folder
DIR/tables/2.17           a saved copy of 1 MiB or more; 2.17.draft-N until it is synced
DIR/tables/pack-N         smaller copies
```

A saved copy is the table's bytes, the hash of each 256 KiB, the checksum (32 bytes) and the length (8, little-endian). In a [**pack**](packs.md), each begins at a multiple of 4 KiB,
after five 8-byte words: the table's home and serial, the copy's size, the offset of its batch, and a hash of those and its own offset.

A file system [without a journal](bugs/no-journal.md) must be checked by `fsck` after a power loss, before it is mounted.
