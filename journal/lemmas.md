# Shared lemmas that make a search faster

At 7fccaff a best-first AND/OR search was exact with shared goals, and often slower than without. One bank kept every goal in memory, and failed the job at 13 million.
[Shared results](shared-results.md) says how the graph of waits works. This page is about its speed and size.

## Where it stands

`bench prove` with goals of 5 ms and workers of one slot, on a quiet 32-core machine with four banks. Each cell has seeds 11, 12 and 13, which were not used for tuning, one run each. Two and 8 workers have `--depth 8`. This was commit 8e0bd10, before the scheduler's later changes.

| workers | shared, s | scopes alone | shared at 7fccaff | scopes alone at 7fccaff | shared: runs over the ideal's | the same at 7fccaff |
|---|---|---|---|---|---|---|
| 2 | 7.0, 0.90, 5.7 | 19.3, 2.1, 11.9 | 15.7, 0.84, 24.6 | 18.7, 1.6, 11.3 | 1.0, 1.2, 1.1 | 2.4, 1.2, 4.7 |
| 8 | 2.1, 0.57, 1.8 | 5.8, 1.3, 3.9 | 4.2, 0.48, 6.3 | 4.5, 0.56, 3.4 | 1.2, **2.6**, 1.3 | 2.4, 2.2, 4.7 |
| 32 | 2.4, 0.65, 1.8 | 15.8, 2.6, 10.3 | 5.3, 1.5, 6.1 | 15.0, 1.8, 12.0 | 1.3, 1.8, 1.3 | 3.0, 4.8, 5.0 |
| 128 | 1.8, 1.0, 1.7 | 5.3, 1.3, 5.2 | 7.9, 7.5, 8.0 | 5.5, 1.5, 3.6 | 2.8, **7.9**, 3.3 | 9.3, 53, 14 |

The aim was 2 times the ideal's runs, and 4 on 128 workers. Seed 12 misses it twice. Its ideal takes under 0.2 s, while a proof needs about 30 commits one after another, down and up again, and all slots run something meanwhile.
On 8 workers that also makes it no faster than scopes alone were at 7fccaff.

**Scopes alone have gained nothing,** and on 2 and 8 workers were slower than at 7fccaff in all six runs, for a reason that we have not found. With 128 workers on *one* bank they did not end within 90 s, and at 7fccaff not within 40: each worker
may then commit only every 32 ms, and a refutation that comes late leaves an exponential tree running.

## Order fades as workers are added

A worker committed every 20 ms, and was stocked for 40. So it ran eight stale goals, or four times as many when quick continuations had lowered the mean, before a better one could reach it. On 32 workers and one bank of a busy machine, four seeds:

| | runs over the ideal's |
|---|---|
| as it was | 3.0, 3.2, 4.7, 3.4 |
| commit at once when a task outranks all that wait, and a shorter stock | 3.6, 3.5, 4.4, 2.9 |
| **commit as often as the bank allows while priorities differ.** The stock follows from that. | 3.0, 3.0, 2.9, 2.0 |
| both | 3.3, 4.1, 3.5, 2.0 |

We expected the first rule to matter most. It showed no gain and needed a new flag, so it came out. The second is two lines, and changes nothing for a job with one priority.

## A goal that nobody wants, at a worker

Parking reached only the first bank's queue. A worker always has a task in hand for its slot, so with goals of a second, one started up to a second after the cancel.

| option | |
|---|---|
| Stock no task that could wait 250 ms | Leaves slots idle for a commit after each long task, and the mean says nothing of the next task. |
| Let a goal wait only 200 ms outside the first bank | Sends every stocked goal to and fro five times a second. |
| Cancel its part | Wastes a run that has begun, and cannot tell that from one that has committed. |
| **Recall it** | Chosen, without building the others. The worker gives it back only if it still waits, so it is the model's taking back with a delay. No promise rests on it. |

With goals of a second on 8 and on 128 workers, none now starts after the cancel (`end_to_end/shared.rs`). With goals of 100 ms on 128, the last started 38 ms after it.

## Finished goals go to disk, at the first bank

A lemma is appended to a log whose pages are volumes, and the trie that held the marks of unique tasks now also maps a statement to a place in that log. The log is in the order of finishing, so
it is also what a client lists: our first version of lemmas that outlive their job kept a second copy in memory, and is gone.

`bench lemmas --goals 100000000` took 1,661 s on one bank of a busy machine, with 27 workers and 4 leaders killed, and each goal counted once. A replica's own memory, sampled every 30 s, stayed between 70 and 620 MB with no trend, and
its folder grew to 4.2 GB. The folders were in memory, so this says nothing of lookups that wait for a disk. The rate was about 70,000 a second, but fell to a third of that for some of the last minutes, when the machine was at its busiest. One run.

**The plan was to keep them at their statement's bank,** and we did not build that. Every new goal, and every wait for an unfinished one, needs the first bank all the same, and so does the answer to a hit, since it goes to a node of the graph.
In a profile of `bench lemmas`, the index was under a tenth of that bank's time. So the most that could move is that tenth, for one more hop in each wait, and a job that fails when any bank is written off. What it would gain is room: one bank's limit is 128 GiB, about two billion small lemmas.

**So goals a second do not grow with the banks.** The first bank's one thread is the limit, and its profile is flat: no function has over 12%.

| goals a second | 1 bank | 4 banks | |
|---|---|---|---|
| `lemmas`, with one wait for each | 88,000 | 74,000 | 7 eight-core VMs, 2 ms apart, one run each |
| `prove --shared --task-ms 0 --no-proof --depth 12`, with three ways and six premises | 12,400 | 11,900 | the same |
| `lemmas`, with a worker killed every 4 s and a leader every 6 | 108,000 to 112,000 | 97,000 to 116,000 | one quiet 32-core machine, three runs of 11 s |

To grow, the graph itself must be divided, with only goals that stay blocked gathered at one bank. But then results that pass up a line of goals without continuations cross between banks at each step, with no task running, and
2,000 such steps would break P5. So the central graph would have to stay beside the divided one. That is the next thing to model.

## Reading a large proof

`references` gave a client a share of each inner table, through the log: 8,191 steps took 16 s. But its share of the outermost table keeps them all. `read_nested` asks the homes without any log, and has them list further ahead where
the structure is narrow, so that a chain takes a round trip for each thousand links.

On a machine with five times as much work as cores, in the tests' build, 100,000 tables took 25 s as a chain and 28 s as a tree (one run each). That is about eight times as fast, and still not the seconds that we wanted: each table costs a question
to its home and a fetch of its own. Fetching many small tables in one exchange is the next step.
