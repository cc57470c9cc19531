# Owners, weights and deadlines

A service could not weigh a customer. Workers shared their slots by job, so a customer with nine jobs got nine times what one with a single job got.
[The manual](../docs/scheduling.md#between-jobs) says what there is now. Only the chosen designs were built: the others fell to the arguments given.

## How settings reach banks and workers

| option | |
|---|---|
| In each task | Costs every task of the main job some bytes, and an update cannot reach the millions that wait. |
| In the feed, as bounds do | Workers hear of it up to 140 ms late. A flood of short jobs would be over before anybody knew whose they were. It is not replicated, so the ready queue could not use it. |
| The home tells every bank | A task can come by way of a third bank first, or while the link from the home is cut. Each small job costs every bank two items. |
| **Ahead of the first work in each channel, and of the first delivery on each link** | Order does the rest. It is one lookup where work is pushed. A job that stays at home costs the others nothing, and one with the defaults costs nobody anything. |

## Shares

A worker picks an owner and then one of its jobs, by one rule. "Fewest slots for its weight" gives weights of 3 and 1 one each of two slots, since whoever has none always wins.
Time alone gives all the slots that are free at one moment to one job. So the whole slots of a rival's part come first, and time decides the fraction. With equal weights that is the old rule.

Beyond 32 jobs a worker used to take them in plain turns, which is just what a flood needs. It now looks at all, and for short tasks one look serves for a start for every 32 jobs.

An owner weighs as much as its heaviest waiting job. If weights counted only within an owner, nobody could favour a customer. If they were added up, nine jobs would again get nine shares.

## A limit on slots, which was built and left out

5ad6e15e has `--max-slots`. It took 678 lines in 22 files, and a small job with a limit took 45 s where it takes 0.4 s without. Weights give a customer its share without that, so the limit is not in the code. This is what it taught.

| option | |
|---|---|
| Leaders measure and throttle | It overshoots at every start and election. |
| A fixed part for each bank or worker | A limit of 4 cannot be divided among 200 workers, and the tasks are seldom where the parts are. |
| Hand out no more tasks than the limit | Exact and small, but each task then waits for a commit. At 20 ms between those, a slot runs 50 tasks a second. |
| **Permits that go with tasks** | The home grants each bank a quota. Tasks are placed as ever, and a permit goes with each while there is one. A worker runs any number of the job's tasks on it, and gives back a task for which it has none. |

So the limit rests on two counts, and on none of the many ways in which a task reaches a worker. A pause is a limit of 0, with the word that a suspension sends to running tasks.

A permit serves for one second from its first use, and then returns with the tasks that wait for it. That one rule stands for three that were planned: recalling permits for a lower limit,
taking back those that lie unused, and making way for better tasks or for a type that only another worker has.

In the simulator, with tasks of 20 ms on twelve slots, a job had this part of its limit:

| limit | one bank | three banks | four, of which two have no worker |
|---|---|---|---|
| 1 | 0.99 | 0.99 | 0.99 |
| 3 | 0.99 | 0.99 | 0.99 |
| 7, a tree | 0.99 | 0.95 | 0.96 |
| 7, all children of one task | 0.99 | 0.83 | 0.95 |
| 100, so all twelve | 1.00 | 1.00 | 1.00 |

Beside a job that fills the cluster it had 4.3 of 5 at first, and 3.4 after an unrelated change. I had left it to mixing to bring permits to busy workers. But a permit lay unused until the next look,
and a job at its limit never reached a second bank. With the bank spreading both, limits of 2, 3, 5 and 7 gave 1.8, 2.8, 4.7 and 6.6. The two were measured only together.

**What failed.** In 16 of the first 600 seeds of `--owners`, a job never ended. A task that always erred was tried for ever, since an error counts only on a worker that is as good as the one the try was meant for.
A task whose job is held back lost that aim in the ready queue. That had been rare, and for a capped job it is the rule. There the task keeps its aim. The same came back in 13 of 800 seeds with sticky tasks, which returned to the queue of their own worker.

## Deadlines

A bank's steady clock stands still during elections and stops, so "by six o'clock" would come late by every outage. The wall clock was chosen. Its price is that a leader whose clock is ahead ends jobs early,
but only as `failed`, and only those that asked for a deadline. The home looks at deadlines before it closes accounts, so no job is `done` by a later entry. It is no new verdict, so every script that knows `failed` handles it.

A replica at first read the wall clock only as it started, and counted on from there. One that had started a day ahead, and had then been set right, failed a job an hour before its deadline. A day behind, it ended none.
Its leader now logs how far the clock has been set. To move the entries' own time would have been less code, but leases and pauses go by that, and must not jump under one leader.

An update does what a retry does beside a suspension: it spoils the cut, which begins anew, and it is refused once the job is suspended or while it is being resumed. 5ad6e15e refused it during the whole suspension, which can take hours.

## Confined credentials, also left out

5ad6e15e has credentials that see only one owner's jobs. Tables stayed open to a client that guessed their numbers, so they promised more than they gave. Without them a job has one weight, where it had a second for its owner.

## The formats

A reader of suspended jobs passes over fields that it does not know, so an earlier release would have dropped an owner, a deadline or a sticky key in silence. Such a copy is format 3, which that release refuses.
Portable state 4 enters each waiting job in its queue's turns. That step also runs before `whole_parts`, which reads format 2 with today's types.
