# A home at any bank

## The problem

The first bank kept every job and pin, and was the only one that a new worker or client would ask. So with it down nothing could start, and four
banks took 44,000 jobs a second where one took 48,000. Every read was a log entry. And one caller got 10 jobs a second out of 400 idle workers, though each verdict came in 4 ms.

## Who keeps a name

A name must mean one job, also while banks come and go, and every stored cluster has all its jobs at the first bank.

| option | |
|---|---|
| Chosen names stay at the first bank, and generated ones say where they are | Nothing ever moves. But `submit` always takes a chosen name, so most programs would gain nothing. |
| A table from hashes to banks in the membership | A new bank would have to be sent running jobs, or pointers to them. And two banks can hold different versions of the table. |
| A majority of three banks records each name | The only way to take *any* name while any bank is down. It needs three banks, an abort for a conflict, and three writes for each submit and delete, so four banks would hardly outrun one. Not built. |
| **A shelf is a token, and moves only while empty** | Chosen. It travels in a channel as credit does, so it has one keeper or none. Adding a bank moves no job, and an old cluster needs only a count of its names. |

Only the keeper answers, and any other bank points elsewhere. So a client's knowledge is a hint, and a call with a name whose bank is down waits.
A job whose name does not matter draws names until one has a live home, which needed no second way to submit.

A test that stopped the first bank just after `allback up` hung one time in four: no shelf had been lent yet. Shelves now go at the first tick, and `up` waits for them.

The price is that a full shelf stays. With 1,000 jobs kept, 38% of the 1,024 shelves are empty, and with 5,000 under 1%. With 256 shelves it would be 2% at 1,000.

## How a client reaches a home

| option | |
|---|---|
| An identity at every bank | A table reference belongs to one identity, so each would have to be passed between them, and any bank's fence would void some. |
| Everything through the client's own bank | Each request takes two commits there and two batches, and that bank is the limit again. |
| **Requests without tables go straight to the home, on the reader's link** | Chosen. They were all harmless to repeat already. The few that take or give a share are forwarded by the client's bank. |

Such a request is not paced, and needs no lease. A forwarded pin can outlive its client's fence, so it carries its home's position, and replaces no later pin.

## Removing a home

Waiting for a retiring bank's jobs would be simplest, but a search may run for days. So their records move with their accounts, and results and lemmas go ahead in pieces.
A graph of waits does not move: it may be 2 GiB with a share in every node. The bank stays for such a job, as it did for seen keys, and the status says so.

One trap: once the first bank answers for a retired home, it could file its own early results and graph steps at once, and so overtake those that it had parked for that home. They still go through the parked channel.

A write-off now loses jobs and pins, of which nobody else knew the names. Each bank therefore [tells the first](#a-name-that-was-lost-at-once) which names have come and gone.
Copying verdicts and pins there too would have made the first bank a limit again. The lost jobs' tasks at other banks have no home to end them, so each leader looks for those.
`--one-home` is for operators who would rather lose no job or pin.

## A home in doubt

The outside check's `beyond-one-witness` rolled a bank back on every seat. While it waited for its witnesses, it denied six jobs that it had confirmed.
The first bank had always answered while in doubt, but that scenario rolls back another, which used to be no home.

A bank in doubt now points the caller to itself, and the caller asks again as it does while a shelf travels. Keeping the requests at the leader would have needed a limit on their bytes.
A request with tables locates its home first, so it waits too, and `fresh_name` draws another name. The status and a running job's status are still answered, since an operator needs them to find the missing witness. A list of jobs is not: it would pass for whole.
The price is that after a power loss no verdict can be awaited until every bank is back or written off.

## Joining, and revocations

Any replica names three banks to a reader, with or without a leader. The danger was a worker that learns who is revoked from a bank that has been cut off.
`revoke` now returns once two banks have it, and a worker asks the first or else all the others, so the two sets always meet.

## Reads and the pace

A read waits until a majority has said that the leader's term is still theirs. A lease would save that round trip, but would rest safety on clocks.
The bank's clock only moves with an entry, which reads used to supply. So a running job's age now comes from the leader's clock, and `explain`, which is full of ages, still takes an entry.

Commits were paced at 250 µs for each identity of the bank. Freeing clients alone would have left the worker that runs the jobs at 100 ms a commit. The pace now counts only those who have tasks or have just committed, and clients apart.

## Measured

[`bench/jobs.rs`](../bench/jobs.rs) submits, waits and deletes, on one machine of 32 cores with TLS, three replicas and 8 one-slot workers. Medians of three runs, in jobs a second.

| | before | after |
|---|---|---|
| one caller, 400 workers | 10 | 212 |
| one caller, 8 workers | 256 | 272 |
| one bank, 1,024 callers | 33,900 | 42,400 |

Those rows have one bank, so they show the reads and the pace without the homes. The first is the pace: the time to a verdict hardly changed. The two were not built apart.

| after | one bank | four | ratio |
|---|---|---|---|
| all cores shared, 4,096 callers | 52,000 | 76,300 | 1.5 |
| two cores for each bank, and 1,024 callers | 28,900 | 81,800 | 2.8 |
| one core for each bank, and 1,024 callers | 20,300 | 54,500 | 2.7 |
| one core for each bank, 4,096 callers in all | 25,400 | 54,500 | 2.1 |

We wanted three, and did not reach it. One machine has no cores to spare at these rates: the callers are threads that block, and take 180 µs a job, or 14 cores at 80,000.
Three times one free bank would need 28 cores for them alone.

At first four banks gave only 40,300 to the 4,096 threads of one process. Every call to a bank other than the first took a fair lock, just to see that the list of banks was fresh.
Without that it was 74,800, though other changes to the banks lie between the two runs.

## What is left

The simulator's story of a slow worker was given a first job of one type, when one more frame at each hello changed which tasks that worker drew. With its two types, the worker is
named by now, but the line that follows takes 26.15 s where 26 are allowed. That miss is not explained.

## A retirement that never ended

A bank that drained kept its shelves that were not empty, and took new jobs on them. If those waited for shared goals and overlapped, it never retired.

| option | |
|---|---|
| Hold such submits back | They would wait for as long as the longest job. |
| A shelf moves with its finished jobs once none on it runs | Results move while credit still does, and a busy shelf may never be free. |
| **The bank gives back every shelf, and answers only for the names that it has** | Chosen. The first bank knows those names already, and they precede the shelves in the channel. No job moves. |

A question now carries the name and not only its shelf. The first bank counts the names abroad as using their shelves, so it lends none on. That replaced the rule that a shelf with a lost name stays for good.

## A name that was lost at once

The first bank used to hear of names five times a second. A job that was confirmed just before its bank was lost was then unknown, and not lost.

| option | |
|---|---|
| Call every unknown name on a lost bank's shelves "perhaps lost" | Always true, but a program that looks for a pin before it builds one would get an error for ever. |
| The client tells the first bank too | That bank serves a request for each job again. |
| **The home sends the name in the entry that takes it, and its leader keeps the reply until the first bank has acknowledged that** | Chosen. The job starts meanwhile, and the first bank gets one batch for all of an entry's names. |

Nobody waits for a first bank that is out of reach, so names that are taken then still have no witness. With two banks, no design can have one, so those are [perhaps lost](bugs/confirmed-job-was-unknown.md). The cost in jobs a second was not measured.

## A pin that came twice

A write-off had every unanswered call between banks made again, also those to live banks. The client went on at the first answer, so the second `pin` could follow its `unpin`. Only calls to lost banks are now made again.

## Two faults of a home that goes

Both came from `allback-sim --removals`, each in one seed of some thousands. While every job's home was the first bank, which cannot be removed, neither could happen.

- **A worker forgot a job's bounds.** It kept each with the bank that had last told of it, and a retiring home may tell after its heir. A task that waited for the bound then waited for ever. Now it keeps all the banks that tell.
- **Seen keys outlived a lost home.** They were found through the job's list of owners, but goals can arrive before that. Now the keys themselves are searched.
