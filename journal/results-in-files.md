# Results in files

## Starts

A start reads the snapshot, and a log of up to twice its size. With 1.2 GB that took 11 s. Up to 2 GiB of results and 512 MiB of waiting tasks were in every snapshot.

| | |
|---|---|
| Read with several threads | A cold disk is the limit, and the memory is still taken. |
| Incremental snapshots of everything | Blobs are that already, for whatever never changes. |
| A blob for each job | Small jobs may be millions. |
| **Pages of results go to blobs, which small jobs share,** as lemmas do | chosen |

A job's pages go once they take 4 MB, and the largest job's once all have 16 MB. Waiting tasks now go to disk from 64 MiB on. `bench fanout --keyed` with 4 million tasks pays 8% for that: 231,000 tasks/s against 250,000 with none on disk, in three runs each.
With 1.2 GB of results, a new job was done 0.43 s after all three replicas were killed, and 0.47 s with 0.2 GB. The page cache was warm, and each start read under 80 MiB of log and snapshot, and checked 32 MiB of blobs.
Open scopes, shared goals and the tasks that workers hold are still in the snapshot, so [a start is still slow](../known/banks/start_reads_the_whole_folder.sh) if those are large.

As blobs, results count toward the room on a disk, and a job that would fill one fails where the replica used to end. They count only from 32 MiB in all, or a neighbour that fills the disk would fail ordinary jobs.

## Mappings

Every blob was mapped. The limits allowed 89,000 blobs, Linux allows 65,530 mappings, and results would have added more. Larger blobs would only have moved that limit, and to keep the files open would have traded it for a lower one.
Now a file is opened for each read, and mapped only at its first read of up to 16 KiB, while fewer than 48,000 are. Beyond that a lookup pays for three system calls.
A mapping also kept a deleted file readable for a snapshot that was still being sent. So whoever deletes a file first maps it for those who still have it.

## Memory

A replica grew by 760 bytes for each deleted job, though its state did not. It kept the last 32 MiB of its log in memory, for any replica that might turn out to be behind, and small jobs take long to fill that.
Replicas already tell each other what they have seen committed. So of what every seat has, only 1 MiB is now kept. The price is that a disk which comes back old is sent a snapshot more often.

With first tasks of 1 kB, a replica grew from 9 to 48 MiB in 32,000 jobs. Now, from there to a million, its mean over each 100,000 jobs lay between 11.8 and 12.2 MiB, but for one of 13.2. Single readings went from 9.6 to 14.5.
