# A worker that had been slow stayed out

**How it showed.** In the outside check's `unwell-loans`, a worker was still barred 85 s after it had recovered. Most of its tasks took a millisecond, and a few took hundreds.

**Cause.** There were two, and a unit test showed each for the whole two minutes that it looked.

- Once a worker was slow, its runs of under 2 ms no longer spoke for it, lest a tree's inner nodes clear it. Its long runs still spoke against it. With tasks that are either tiny or long, the sum could then only rise, on any machine.
- Only runs could end the doubt. A worker that got none was named until its record was forgotten, after six hours.

**Fix.** The burden of proof has changed sides. One sum weighs every worker's runs alike, so it falls wherever a machine is well. A proof begins a spell and uses up a third of the evidence, which is more than one run can
replace. What it has found lapses after 30 s, plus 64 usual runs so that a slow worker with long tasks is not cleared between two of them. Tiny runs still cannot end a finding early, but they now keep it from being renewed.

| rejected, by reasoning | why |
|---|---|
| Let tiny runs clear a worker again. | One on which every leaf hangs would be cleared by its first descent, and nobody would move its leaves. |
| Only add a lapse. | Each long task would have renewed the doubt. |
| Ask for a whole new proof after each spell. | A line of keyed tasks would lose six late runs at every trial, where it now loses two. |

**Tests.** The two of `a_worker_that_was_slow_is_cleared_...` in [`standing/tests.rs`](../../crates/sched/src/standing/tests.rs).

**Cost.** A trial of a worker that is still slow takes two runs, and it took one. With spells from 0.25 s, a simulated line of 20 s then took 26.6, which failed its story.
So the first spell now lasts 16 usual runs. After half a minute without tasks such a worker is trusted again, until two of its runs have ended.

## Again, among short jobs

The same scenario later kept a healthy worker out for five spells. In each trial, runs were stopped as late of jobs that had finished at most three tasks. Each such stop counted against it, while a run that ends counts only
once 32 of its job are known. So among short jobs the sum could again only rise.

A stopped run now counts only where a finished one would, and for less the more its job's times vary. The test is `late_runs_speak_against_a_worker_only_if_...`.
