# A fleet that is never healthy

**The problem.** Every benchmark killed processes and nothing else, and allback did well on them. A trial with real solvers then lost its jobs to a machine without the solver, to a rolling update and to memory.
[`weather`](../docs/workloads.md#weather-a-fleet-that-is-never-healthy) was written before the cures, so that each could be measured by itself.

## Choices

- **A machine's memory is judged from outside,** by its worker's resident anonymous pages. A cgroup would be truer, but needs root. A count kept by the tasks would miss what an allocator holds on to.
- **Long tasks tend to be large.** With sizes drawn apart from times, the tasks would fault in about 10 GB a second, by our arithmetic, and the cores would be the bound.
- **A pool is a failure domain.** If each of its machines were a domain of its own, losing a third at once would lose tables, which no promise covers.
- **The bound gives a slow machine nothing,** and ignores memory, so `memory` cannot come near 1. Times are cut off at ten times their mean, since a longer tail makes the longest path the bound, and hides all else. Calm weather takes 1.08.

## Before and after

Time over the bound, with seed 2, in a test build on a busy machine, one run each. [The manual](../docs/performance.md) has the current figures.

| kind | fac8da89 | the cure |
|---|---|---|
| `broken`, `outage` | the job fails | tries that move and last, and sick workers |
| `slow` | 1.36 | slow workers, and late runs that are moved |
| `churn` | no verdict in 240 s | [workers that hand over](leaving.md) |
| `notice` | 1.10, by luck: no table was only on those that left | the same |
| `pool` | no verdict in 240 s | [fewer domains](fewer-domains.md) |
| `memory` | no verdict in 240 s, and 78 machines lost | [a limit for the tasks together](task-memory.md) |
| `hog` | no verdict for it in 60 s, and 17 machines lost | the same |
