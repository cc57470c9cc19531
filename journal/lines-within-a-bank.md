# Lines that stay within a bank

## The problem, and how we knew

With [no loan leaving its bank](local-loans.md), `chain` on two banks took 11 times as long as in fac8da89. The trial had shown 3.4 times, so we suspected a second fault. We found none: the trial's hop took 1.12 to 1.34 ms,
and a quiet VM now gave 1.11. What differed was the trial's hop with loans to anyone, 0.29 to 0.40 ms on 32 cores against 0.13 on 16. With all loans off a hop takes 1.5 ms on one bank, and 2.7 on two.

## The options

| | |
|---|---|
| Make a crossing quicker. | It needs two logs in a row, so it stays many times a loan. Not built. |
| Map every key within its parent's bank. | Equal keys would no longer meet. Not built. |
| **Keep only `Place::Away` in its bank, and only where it would be lent.** | Chosen. Where such a task runs has always depended on its parent. |

The worker gives the child a key of its own bank, so nothing else has to know. A job's first 16 levels still follow their keys, and so does a wide stream such as `scatter`, which is not lent.
So do the tasks of a bank that has under half of the cluster's share of idle slots. Without that last rule, one of two searches of 10 ms tasks took 21 s and not 15.

**`Place::Key` gains nothing,** and that is all that Python and provers have.

## What each change gained

The first two rows are the `schedule` example of the simulator, with 24 programs, as the mean time over the bound. The others are `search --blocking` with tasks of 0.5 ms, on 8 workers and 2 banks on 16 quiet cores, with two seeds.

| | before | lines stay | loans go by the bank's idle slots | both | both, and half the pace of loans beside 8 runs |
|---|---|---|---|---|---|
| 8 workers of 8 slots, 2 banks | 1.50 | 1.18 | 1.50 | 1.18 | |
| 48 of one slot, 4 banks | 1.66 | 1.29 | 1.66 | 1.29 | |
| `chain`, ms a hop, one run | 1.11 | | | 0.17 | |
| 200,000 tasks, 2,000 deep: seconds | 3.5, 3.6 | | | 2.4, 2.3 | 2.4, 2.3 |
| 1.5 million, 500 deep | 5.4, 6.0 | | | 6.8, 6.2 | 6.1, 5.6 |

We had expected the bank's own idle slots to be a better guide than the cluster's, since a loan reaches no others. It gained no time, and is not in.
The wide search is bound by its cores, and more loans cost it more. Half the pace wins most of that back, and is in. With no loans from a worker whose runs end under 75 µs apart it took 5.3 and 5.5 s, but the deep one 3.0.
With none at all it took 4.8 and 5.4, and the deep one 3.8 and 3.9.

## What was not won

- **`relay`** takes 7 to 14 ms a hop, and 9 on one bank. By reading, a hop has three logs in a row: for a share of the inner table, for the new account, and for the child. A save and a fetch come on top.
  To merge the first two and overlap them with the save might take off a third. Only [nested unsaved tables](flat-unsaved-tables.md) could give 0.6 ms again. Seed 7202 of `shapes` has the same limit.
- **Seed 7201** took 1.7 to 2.1 s in every variant. We had guessed that its lines crowd into one bank, but neither sending its first two levels nor one loan in 16 to other banks helped.
- **The search of 0.5 ms tasks** would need 1.8 times its rate. It spends 53 µs a task in workers and 8 in banks. The kernel has half of the time of the tasks' threads, mostly to switch between them, and no function of ours has 2%.
  Giving up every loan gains a ninth.
- **`uts`** reaches 0.37 to 0.46 of rayon with 8 workers on 16 cores, and 0.53 with 2 on 4. There its threads take 1.5 times rayon's processor time, so 0.68 would be the limit with every core busy from the start. Nothing was tried.
- **A worker of one slot** spends 369 µs on a task of 43 ms, on 4 cores. Its profile is flat, and no function of ours has 1%. Nothing was tried.
