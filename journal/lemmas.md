# Shared lemmas that make a search faster

At 7fccaff a best-first AND/OR search was exact with shared goals, and often slower than without. One bank kept every goal in memory, and failed the job at 13 million.
[Shared results](shared-results.md) says how the graph of waits works. This page is about its speed and size.

## Where it stands

`bench prove` with goals of 5 ms, workers of one slot and four banks. Each cell has seeds 21, 22 and 23, which were not used for tuning, one run each. Two and 8 workers have `--depth 8`, and ran side by side.
Up to 32 workers each seed had one eight-core VM. The 128 were on four such VMs, with the banks on three more, 2 ms apart; there only the runs that were committed could be counted. This was commit 7abf61b.

| workers | shared, s | scopes alone | shared at 7fccaff | scopes alone at 7fccaff | shared: runs over the ideal's | the same at 7fccaff |
|---|---|---|---|---|---|---|
| 2 | 6.5, 8.7, 7.1 | 14.3, 31.7, 27.6 | 11.8, 16.5, 17.3 | 13.8, 31.4, 29.5 | 1.0, 1.1, 1.0 | 2.1, 2.1, 2.2 |
| 8 | 2.5, 3.2, 2.5 | 4.5, 10.1, 7.7 | 3.5, 9.0, 10.3 | 3.7, 9.1, 9.1 | 1.4, 1.4, 1.3 | 2.2, 3.3, 3.7 |
| 32 | 2.1, 2.9, 4.8 | 13.9, 27.5, 28.1 | 8.8, 11.2, 13.2 | 13.7, 26.3, 26.4 | 1.2, 1.5, 1.5 | 5.0, 5.1, 5.0 |
| 128 | 2.6, 2.5, 2.1 | **11.0**, 8.6, 9.0 | 6.7, 8.9, 9.5 | 4.2, 8.1, 8.6 | 3.3, 3.5, 2.9 | 8.5, 11, 10 |

The aim was 2 times the ideal's runs, and 4 on 128 workers, and these seeds meet it. **A very short search does not.** Seed 12, whose ideal takes 0.09 s on 128 workers, took 1.0 s and 8 to 10 times the runs on a quiet 32-core machine, and 3.5 times on 8 workers.
Its proof needs about 30 commits one after another, down and up again, and all slots run something meanwhile.

**Scopes alone have gained nothing.** They are now within 7% of 7fccaff on 2 and 32 workers, and from 15% faster to 21% slower on 8. On 128 they vary most: seed 21 took 2.6 times as long here, and three other seeds 0.55 to 1.05 times as long on one machine before [the last change](#order-fades-as-workers-are-added).
With 128 workers on *one* bank they did not end within 90 s, and at 7fccaff not within 40: each worker may then commit only every 32 ms, and a refutation that comes late leaves an exponential tree running.

## Order fades as workers are added

A worker committed every 20 ms, and was stocked for 40. So it ran eight stale goals, or four times as many when quick continuations had lowered the mean, before a better one could reach it. On 32 workers and one bank of a busy machine, four seeds:

| | runs over the ideal's |
|---|---|
| as it was | 3.0, 3.2, 4.7, 3.4 |
| commit at once when a task outranks all that wait, and a shorter stock | 3.6, 3.5, 4.4, 2.9 |
| **commit as often as the bank allows while priorities differ.** The stock follows from that. | 3.0, 3.0, 2.9, 2.0 |
| both | 3.3, 4.1, 3.5, 2.0 |

We expected the first rule to matter most. It showed no gain and needed a new flag, so it came out. The second is two lines, and changes nothing for a job with one priority.

**But the shorter stock was a mistake,** and made scopes alone slower than at 7fccaff. We had taken it for half of the gain. Thousands of runs for seeds 11, 12 and 13 on a quiet 32-core machine, the mean of two runs:

| | scopes alone, 8 workers, 4 banks | shared, 32 workers, 1 bank |
|---|---|---|
| commit sooner, with the shorter stock | 8.2, 1.6, 5.9 | 12.5, 3.9, 9.3 |
| neither | 7.9, 1.0, 5.3 | 14.2, 5.6, 12.1 |
| **commit sooner, and keep the stock** | 7.7, 1.1, 4.7 | 12.6, 3.2, 9.3 |

Leaders pass better tasks to workers only once a tick. Doing it after every entry, with a queue's summary every 10 ms, took a further 17 to 44% off the time of scopes alone on 128 workers (six pairs), and little or nothing off shared goals.
We left it out, since every program would pay for it in messages between banks, and we had not measured that.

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

**A second attempt made that bank a little cheaper.** With four banks it spends 63% of its thread inside the graph, about 8 µs a goal in all, mostly waiting for memory.

| option | |
|---|---|
| Answer waits for lemmas at other banks | Looking them up is 6.5% of that thread in `lemmas`, and 1.8% in `prove`. Not built. |
| Open each goal's part at the bank that runs it | Even with nothing left but the graph, it would be 1.6 times as fast, on two banks or on twenty. Not built. |
| Forget a key as soon as its goal finishes | Simpler, but the largest ring then left 5.0 s without a task, and 2.6 s without it (one run each, on a busy machine). It came out again. |
| **Hash maps for goals and parts, and scopes in boxes** | Kept. |

On three eight-core VMs for the banks and four for 16 workers, 2 ms apart, with the count and checksum right each time, one run each:

| `lemmas`, goals a second | 1 bank | 4 banks |
|---|---|---|
| before, 2 million goals | | 98,000 |
| now | 110,000 | 113,000 |
| 5 million, with a leader killed every 15 s | 96,000 | 119,000 |
| the same, and seven workers killed too | | 113,000 |

With four banks only one of the three kills hits the first. So 100,000 is reached, but it still does not grow with the banks: the first one's thread was at 92 to 100%, and no other thread on its machine above 22%.

To grow, the graph itself must be divided, with only goals that stay blocked gathered at one bank. But then results that pass up a line of goals without continuations cross between banks at each step, with no task running, and
2,000 such steps would break P5. So the central graph would have to stay beside the divided one. That is the next thing to model.

## Reading a large proof

`references` gave a client a share of each inner table, through the log: 8,191 steps took 16 s. But its share of the outermost table keeps them all. `read_nested` asks the homes without any log, and has them list further ahead where
the structure is narrow, so that a chain takes a round trip for each thousand links.

Small tables now go past the machine's cache too. On one eight-core VM, in the tests' build, 100,000 tables take 5.3 s as a chain and 9.0 s as a tree, against 8.7 and 10.0 s through the cache (one run each).
The 25 s that we first reported were mostly an overloaded machine. Each table still costs a question to its home and a fetch of its own. Fetching many small tables in one exchange is the next step.

## What the guide's search gains

This is the program of [the guide](../docs/proof-search.md), `examples/refute`. Shared statements make 9,381 steps of the 40 million ways to seat 11 pigeons.

**Two to four times, on eight cores.** `plain` runs the same search on one core, takes only the best way, and has its lemmas in a hash map. Each row is from one eight-core VM, which also ran the bank.

| | steps | `plain` | on 8 one-slot workers | goals finished |
|---|---|---|---|---|
| Rust, `waerden.py 3 9 77` | 4,075 | 42 s | 10, 16 and 21 s | 4,200 to 9,500 |
| Rust, `pigeons.py 12 11` | 9,381 | 24 s | 9.2 to 10.1 s, three runs | 11,500 to 13,200 |
| Python, `waerden.py 3 8 58` | 1,349 | 22 s | 7.7 s, with their start | 1,400 |
| Python, `waerden.py 3 7 46` | 370 | 5.3 s | **6.1 s,** with their start | 1,200 |

Goals beyond the proof's steps were second-best ways that it did not need, and they are why the first row varies. Van der Waerden's proofs use no lemma twice. The pigeons' live on lemmas, but do not need the looking ahead:
with almost none, a goal took half a millisecond, and `plain` then proved 13 pigeons in 8 s, sooner than 16 workers did. A real SAT solver would beat all of these.
