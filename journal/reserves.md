# A reserve of tasks at each bank

## The problem, and how we knew

While one of two leaders is frozen, [the other bank's workers sometimes stop too](overload.md#a-frozen-leaders-neighbours). We want 40% of the rate in the worst quarter second. Half of the workers can go on, so about 50% is the limit.
A bank asks others only for what its workers lack, which is 40 ms of work. Our guess was that the frontier gathers at the slower bank, and that the quicker lives from hand to mouth.

## What we tried

Each bank asked for half of its even part of the cluster's spare tasks, up to 16 times what its workers want. A giver stopped while a whole window of the job's tasks waited in the channel.

| `bench/leader.py` on 16 cores | the worst quarter second of each freeze, % of the rate |
|---|---|
| no reserve | 32, 40; earlier 35, 0 |
| a reserve of all spare tasks | 37, 70 |
| a reserve of only those in banks' ready queues | 30, 30, **0**, 43 |

In a simulated story, with 8,000 tasks in one bank's ready queue, both kept over 40%. On real processes we cannot tell either from chance, and one freeze still stopped everybody. So the guess is at best a part of the cause, and
**the target is missed.** The first version is in [the lab](../lab/reserves). What to look at next is what the sound bank holds at the moment of such a stop: its ready queue, its channel and the job's window.

Our first form of it asked for no more at a time than the workers want, and built no reserve at all. A lack that stands at its cap is never news, so it is told only ten times a second.
A faster election was not tried: a slow sync would then depose a sound leader.
