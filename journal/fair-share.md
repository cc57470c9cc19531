# A fair share, and priorities, on a busy cluster

Every queue took jobs in turn and the highest priority first, and unit tests said so. On a running cluster (4 workers of 2
slots, 2 banks) neither worked. Balancing only fed *idle* workers, and a search that breeds its own tasks never has any.

| test | before | after |
|---|---|---|
| a late job's part of the time, with tasks of 10, 2 and 50 ms against 10 ms | 0, 0, 0 | 0.50, 0.48, 0.51 |
| a job of 1,600 tasks beside an endless one | not done in 120 s | done; the other got 16.8 s to its 16.0 s |
| poor tasks run before the last of 1,600 good ones, born together | 4,752 | 24 |
| the same, the good ones born on one busy worker | 4,809 | 117 |

One run each; over 40 later runs on two cores, the last two rows ranged from 12 to 35 and from 60 to 428. There were three causes:

1. Nothing moved between busy workers, or from a bank's surplus to one.
2. Tasks were given away from the queue's far end, which is the *lowest* priority.
3. Turns by task would give a job as much more time as its tasks are longer. (This was hidden by the first.)

## Options for the first

- *Keep sending some tasks to random workers* (Karp and Zhang). It needs no knowledge, but at a rate that spreads a flat
  job quickly it moves nearly every task for ever, and at a cheap rate a flat job gets a few slots. Not built.
- *Count each job's tasks for each worker at the bank.* Exact, but it costs every logged task a map update on every
  replica, and knows nothing of priorities. Not built.
- **Workers report a shelf,** and the leader matches wishes with offers. For each job a shelf has a count, and the
  lowest priority among the tasks that the worker will run in the next 150 ms. One comparison serves jobs and priorities,
  it stops once queues are alike, and it is silent with one job and one priority.

A shelf rides on a commit every 50 ms. Each tick, a leader shows the new shelves to one other bank, chosen at random.
That has run with at most the simulator's few banks. With 40, a job whose tasks all lie at one bank and spawn no others
reaches only one other bank a tick, and will get less than its share.
