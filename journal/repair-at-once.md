# No wait before a repair

**The problem.** A table of over 8 MiB that still had copies in two domains waited for 10 s after the fence, since its worker might only be restarting. The main job's tables are all larger.
We had kept that because "every restart would copy all of a disk", but had measured neither side.

## The measurement

`how_repairs_fare_when_machines_die_or_restart`, in `crates/catalog/tests/placer.rs`, runs the real placer on a clock of its own. 300 machines hold 1,200 tables of 255 MB, a copy takes 2 s, and the fence comes after 2.5 s.
A machine that goes either closes its links, or falls silent as a VM does that is switched off. Each figure is the mean of five seeds. Bytes do not move, so a repair takes nothing from tasks here.

| a third dies, evenly within | tables lost with the wait | without: links close | without: silent |
|---|---|---|---|
| 10 s | 25.4 | 17.0 | 22.6 |
| 30 s | 7.6 | 1.6 | 3.4 |
| 60 s | 1.8 | 0.6 | 0.8 |

| machines come back with their disks | needless copies with the wait | without |
|---|---|---|
| ten in turn, each after 1 s | 0 | 119 |
| ten in turn, each after 8 s | 1.6 | 121 |
| a third at once, after 8 s | 280 | 506 |

So the old reason was true: a restart does copy all of a disk, here 12 tables or 3 GB. But the main job saves that much in a third of a second, a death costs the same, and a worker that is stopped by SIGTERM hands over its tables anyway.
A lost table costs the job, or the time since its backup. **The wait is gone,** and with it the leader's book of absent disks, its entry in the log, and the rule for disks that were replaced.

## What stays

- A silent worker is still waited for until its fence, unless a table's copies are down to one domain. On [a machine with too few cores](disk-conditions.md), copying everything would make more workers silent. The last two columns show what that costs.
- A needless copy stays until its table is freed, or [its disk is full](surplus-copies.md). A cluster with terabytes of lasting tables on each disk copies only for as long as the worker is away, one table at a time for each other disk. That was not measured.
- The catalog keeps an unused field, since stored states have it.
