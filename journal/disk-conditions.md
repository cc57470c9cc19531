# A disk's condition

**The problem.** A bank sees a closed link within a tick, but its tables' homes heard only of the fence, 2.5 s later. Meanwhile the dead disk was a copy, a source and a target.
In 34 starved runs of `bench weather` that lost tables, 35% of the tables' last 10 s went to orders at dead sources, and 32% to copies that failed.

**The rule.** Each bank's feed says how each disk fares.

| | a copy, source or target | waited for | its domain is demanded |
|---|---|---|---|
| sound | yes | | yes |
| silent | no | yes | yes |
| hung up | no | [no longer](repair-at-once.md) | yes |
| given up | no | no | no |
| [read-only](bugs/read-only-disk-refused-all-puts.md) | only a source | no | no |

## Options

Runs of `bench weather --kinds churn --seed 2`, slowed by four other jobs, that lost a table:

| | of 16 |
|---|---|
| As it was. | 12 to 14 |
| Absent disks do not count. | 4 |
| Small tables get no grace. | 13 |
| **Both.** | 0 |
| The forecast destroys one machine at a time. That only hides the loss. | 0 |

- **The first trial also took an absent disk out of those that stay.** A table then needs fewer copies whenever a worker is late, and leavers are released on those. So its domain is demanded until the fence.
- **It also went by the workers that take tasks,** which `--tables-only` workers are not among.
- **Home could take a release back.** That races with the worker's exit. So the worker asks again, in a numbered round. A round that takes over 0.5 s is followed by another, which may take twice as long.
- **A silent worker is waited for even by small tables.** On a machine with too few cores, copying everything would make more workers silent.
