# The promises on separate machines

## The question

The check on one machine shares a kernel, a clock and a page cache among all nodes. It last ran on separate machines [at d3f06fb](past-checks.md#on-20-machines), before loans, one sync for a write, and homes at any bank.
Do the promises still hold there when power is lost? Twenty machines are the fewest that give three banks and their workers three zones.

## The run

Commit 451de958 in the dev profile, seed 4002, on two-core VMs, with [these scripts](../check/README.md#on-real-machines). Three clusters ran side by side for three minutes, and the busiest banks' machines used over 90% of their cores.
Six power losses dropped every unsynced write: of two zones in turn, of all banks, of all workers, and twice of everything. A zone was also cut off for 8 s, and another paused for 5 s.

| workers | jobs | P1 to P7 | worst `done` | longest stall | worst free |
|---|---|---|---|---|---|
| Rust | 6,794 | held | 1.10 s | 1.31 s | 6.99 s |
| provers | 3,308 | held | 1.28 s | 2.12 s | 6.97 s |
| Python | 1,761 | held | 1.15 s | 1.98 s | 5.66 s |

None of 402 starts of a program hung or panicked. **The run failed all the same,** for the first of two findings.

**A sound `submit` was refused.** With `ship=False`, Python asked whether any worker has the task's name, and then whether any has its code. All banks lost their power between the two questions.
Their silence was read as a no, and so the user was told that each worker has other code. A refusal now needs an answer from every bank, and a sound `submit` asks one question in place of two.
An end-to-end test with a stopped bank holds that. We did not borrow the machines again for it.

**A healthy worker restarted itself** while the banks were down, because an abandoned run had not returned within a second. It was back 0.7 s after its bank, and no task was blamed. We did not find what the run was waiting for.
