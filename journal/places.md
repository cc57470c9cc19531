# A place for a suspended job

A suspended job needs its records and its live tables outside the cluster, in a folder or in S3. The moment that matters is a bad one: every machine
has notice, every slot is busy, and the copy is about to be the only one. The aim was that 20 GB take at most 1.5 times a plain parallel copy, and 5 s more.

## Who moves the bytes

| option | |
|---|---|
| The client alone | Simplest, but one machine's link carries all: 160 s for 20 GB at 1 Gbit/s. |
| A built-in task type, in a job of its own | Our first plan, since retries and credit come free. But a draining worker starts no task and a busy one has no slot, so it fails exactly when it is needed. Its payloads would put the keys for S3 in the banks' logs, and a client that dies would leave a job. Not built. |
| **Errands** from the client to the workers' stores | Every worker with a disk already serves tables, whatever its language and until its last moment. An errand ends with its connection. The price is a planner and a retry loop of our own. |

An errand is one function, which the client can run too. So there is one rule for every failure, whether a worker has died, lacks the folder, runs as another user or cannot reach S3: try the next, and
in the end do it yourself. Only the client's error is shown. A worker writes only where it sees the client's claim, and the client lists every object before it writes the manifest, so a folder that is not shared cannot give a copy with holes.

Workers get [requests that the client has signed](bugs/s3-keys-went-to-workers.md), and never use their own keys. Otherwise any client could write wherever the workers' role can.

## What lies there

- **Objects of at most 16 MiB,** named by their hash. One object for each table would mean a million `fsync`s for a large proof, and one worker for a table of 20 GB. With a fixed size, small tables share an object and large
  ones are spread over their three holders. No multipart upload can be left behind, and a writer that was given up can only write the same bytes again.
- **Editions, and no lock.** A lock on S3 needs a lease and so a clock, and not every server has conditional writes. The danger of two writers is that one removes what the other reuses. [An order of steps](../crates/place/src/draft.rs)
  rules that out, and a test tries all 70 interleavings.
- **A reused object is read and checked.** To trust its size is quicker, but then one damaged file would spoil every later backup, and the last suspend too.
- **A job is known by its name and the millisecond of its submission.** The random number of its first task would do, but is known only after the pause, and two resumes under other names would share it.

For S3 the library is `object_store`, with `ring`, so that there is no second library for cryptography. Its smaller feature `aws-core` does not compile alone in 0.14.3. The tests run MinIO.

## Folders

At first that library wrote to folders too. But it follows links, sets no modes, and blocks on the runtime's threads. [Our own code](../crates/place/src/folder.rs) opens the place once, and goes on from that descriptor.
To check each path first would leave a moment in which a client could swap in a link.

| who can read a copy | |
|---|---|
| Whoever the umask lets | Usually every user of the machine. |
| Files of mode 0600 | The client could not read what a worker of another user has written. |
| Only the owner, always | Workers of their own user could never help, and no colleague could resume. |
| **Closed folders with open files, and a group only if the folder around favours it** | Chosen. Workers that are shut out leave the tables to the client, which is slower but right. |

## What dead tries leave

A try that was killed and one that is slow look alike. To reuse its objects would need the same packing, which depends on the workers. To remove them at each start would fail a writer that is only slow.
So at first they were removed only once a try had failed at the place. Now [whoever has the job's cut removes them](repeated-backups.md#two-writers-and-a-reader), and [a seal](../crates/place/src/draft.rs) keeps that from damaging a copy that is about to be whole.

## Figures

`bench/suspend.py 15 100 8` on 32 cores with one virtual disk, TLS and a cold page cache; three runs. The disk had no room for 20 GB with three copies of each table.

| | median | range |
|---|---|---|
| plain copy of 15 GB, 64 at once | 6.9 s | 6.8 to 15.1 |
| suspend | 9.8 s | 9.5 to 9.8 |
| resume, which writes three copies | 22.3 s | 20.9 to 22.5 |
| a second copy, which checks the first in the page cache | 1.0 s | |

The aim allows 15.4 s. The full 20 GB fit with two workers, and so two copies: one run on another machine took 34.1 s, against 35.4 s for the plain copy.
That was the first run on its disk, in which the plain copy above was also at its slowest, so trust the table more. A job with long tasks adds its grace of 3 s.

With 100,000 tables of 1 kB, a suspend took 4.1 s and a resume 14.3 s. Many machines, and S3 over a real network, were not measured.

## Mistakes and leftovers

- The edition was first claimed before the cut, so that a bad place would disturb no task. But then a backup that overtook a waiting suspend removed its claim, or hid its later cut. Now a trial claim comes before, and the real one after.
- Any text without `://` was taken for a folder. So Python's `Path("s3://bucket/x")`, which drops a slash, ended a job with its only copy in a local folder `s3:`. Such names, `HOST:/x` and `~/x` now need a leading `./`.
- The library fails a folder's whole list over one name that it cannot spell, such as the `Icon\r` of macOS, and so a sound copy could not be resumed. Folders are now listed directly, and only our own names are looked at.
- `Job::results` just ended for a suspended job, which a reader could take for "no proof". It now ends with an error, at the cost of one more question if the verdict is not yet known.
- A resume changed the ids of tables, which is [a story of its own](table-ids.md).
- A draining worker stays for a table that a run holds, even if that run's job has been suspended or cancelled. A Rust task that never looks at `is_cancelled` so keeps its worker until the drain's time is up. The copy is whole by then.
- A job that refers to an object with a clean-up is refused. To carry the clean-up along, the old cluster would have to drop it, though another job or a pin may refer to the same object. With a backup, both clusters would own it.
- A resumed job's tables all have their home at the client's bank, and the client holds all at once. That is where the limits of a million tables and 16 million references come from. `suspend` checks them, so that it ends no job that could not come back.

## The rules in full

A copy checks the tables that are there, and writes only those that are missing or damaged. It also writes a small table again once most of the file that it shares with others is unused, so a copy is at most twice the size of its tables.
Tables that stay get the new copy's date, so a purge by age does not take them sooner. In S3 that takes an upload, which a backup makes for a table after 12 hours, and a suspend after one.

Workers need no setting, and get no key: the command signs each of their requests, which is then good for one object and about a quarter of an hour.

| | |
|---|---|
| `suspend` fails, or is killed or interrupted | The job goes on, after at most 10 s. The place still has its last whole copy. What the try has left goes as the next one begins. |
| The job is given a `retry` or a new program meanwhile | `suspend` starts over, so that the copy has it. Once the job has ended, `retry` is refused until a `resume` has loaded all of it. |
| The banks hear nothing of `suspend` for 10 s | The job goes on, and `suspend` starts over. It fails after 8 tries. |
| A place does not answer | A worker leaves it to others after 3 s, or after 30 s if it has answered before. The command fails after 2 minutes for a file in a folder, or after three tries of a request to S3. |
| A bank is down, cut off from another, or being removed | `suspend` waits, and the job goes on meanwhile. It also waits for another of the same job, and while 32 are under way at the job's home. |
| A table has no live copy, or its home goes down | `suspend` fails about 5 s after the last worker with a copy was fenced, or after 30 s without the home. The job goes on. |
| Workers die, leave or join | The copy goes on. Their tasks of this job run again once the pause is over. |
| A backup replaces the copy that a `resume` is reading | `resume` starts over with the new one, and writes a note in the place that keeps that one until it has finished. If it is killed, that copy's room stays taken: at most three are kept so. If it may not write, it needs a gap between two backups. |
| A file of the copy is damaged, missing or from another copy | `resume` names it, and starts nothing. |
| `resume` is killed | Its tables are freed. No task has started, and the job fails after a minute. Repeat the command, which begins anew after at most 10 s. |
| `resume` fails | It leaves nothing, and a suspended job that it was to replace stays, with its results. |
| The job has ended before `suspend` | That is an error, and nothing is copied. Read its results from the cluster. |
