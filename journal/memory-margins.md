# Margins from below the limit

**The problem.** Two provers kept 419 MiB under a limit of 400, in 17 to 48 samples of 0.1 s. [A hold](task-memory.md#hold-first-then-stop) frees nothing, and no run was stopped before the excess was a sixteenth.
A stopped thread could keep its worker up to an eighth over. A run that was alone had the opposite fault: it was called outgrown at 127/128 of the limit.

**Now,** in thirty-seconds of the limit that are free: runs that grow are held at 6 to 8 while the largest grows too, and otherwise at 4. The largest is held at 1.5, and is stopped at 0.
A worker that is still over after 0.25 s, with no process to kill, restarts. A run that is alone has no margin, so it is outgrown only above the limit. The provers are over in no sample.

## In the model

These are means of 24 seeds of the model in `crates/sched/src/memory/tests.rs`, with another generator, for tasks on threads.

| | over the bound | restarts | longest over the limit |
|---|---|---|---|
| Before | 1.32 | 9.0 | 1.1 s |
| Stop at the limit | 1.38 | 10.5 | 1.3 s |
| That, and restart after 0.25 s. The rest build on this. | 1.39 | 12.2 | 0.25 s |
| Every margin a sixteenth lower | 1.40 | 12.4 | 0.19 s |
| Give out only 13/16, and hold at 3 | 1.29 | 4.9 | 0.25 s |
| Hold at 3 | 1.34 | 9.3 | 0.25 s |
| That, and start nothing in the room that growing runs would need to double | 1.28 | 4.7 | 0.25 s |
| That, and hold only at 2 once the largest has stopped growing | 1.26 | 4.5 | 0.25 s |
| **The same with today's margins** | 1.28 | 4.1 | never |

To give out less looked best, but where only two like tasks fit it ran one at a time, and took 8.2 for 4.2.

## On real processes

The model's best lost: it took 1.42 to 1.67, against 1.29 to 1.38 before. A trace showed stops at 1 to 3 MiB over the limit. A hold lands after the page faults that are under way, so each growing run takes one more piece.
The old sixteenth had absorbed that, and it had to reappear below the limit.

These are single runs of a development build: `weather --kinds memory --machines 6 --seconds 20 --task-ms 400 --table-bytes 1KB..10KB`, on four cores of which other programs took up to half.

| margins | seed 22 | stops | seed 23 | stops |
|---|---|---|---|---|
| before | 1.32, 1.37 | 1, 1 | 1.34 | 2 |
| 3, 2, 0.25 | 1.60 | 7 | | |
| 4, 3, 0.25 | 1.60 | 6 | | |
| 4, 4, 0.5 | 1.58 | 3 | | |
| 5, 4, 1 | 1.56 | 4 | 1.55 | 2 |
| **6, 4, 1.5** | 1.28 | 0 | 1.42 | 1 |

No machine was lost. **So 1.35 is not shown:** the time is about what it was, and these runs are too few and too short to say more. A stop costs far more here than in the model, and we did not trace why.
The last row was chosen by these very runs.

## Why the benchmark took 1.5 to 2.65

Those figures are of twelve benchmarks at once, in which `calm` took 1.98, 1.19 and 1.46. Over `calm`, `memory` took 1.34, 1.29 and 1.30, which is the model's figure.

It also needs processors, which its bound leaves out. A task takes 15 MB on average, and new pages cost this VM 0.59 s a GB. At the bound's 384 tasks a second, that is 3.4 cores for page faults alone.
With half the machines, the optimised build of before spent 37 s in the kernel and 10 s outside it, and took 1.48. Measure it with eight cores to itself.

**Tests.** `runs_that_have_passed_the_limit_together_do_not_stay_there` in the model, and `provers_that_have_just_passed_the_limit_together_do_not_stay_there` in `end_to_end/memory.rs`.
