# Past runs of the black-box check

Each whole run up to a3ab9cd6, with what failed in it. [Faults](../docs/faults.md) has the current one.

Commit **a184a50** was checked once on one machine, and **no promise was broken**. The run on 20 machines is of the older d3f06fb, which had no
[loans](../docs/loans.md) and no shared cache, and was not repeated. Three fixes came later. After the last of them, at c3844ad, all 83 scenarios were run again with seed 6201.
All passed, with 1,039 faults and 298,173 jobs. The slowest `done` took 4.07 s, beside a hostile job.

| | [promise](../docs/promises.md) | faults that try it most | one machine | 20 machines, at d3f06fb |
|---|---|---|---|---|
| | | | 1,020 faults | 24 faults, each on three clusters |
| P1 | No early `done` | kills, pauses and cuts as a job's last task ends | **held** for 213,151 jobs | **held** for 47,028 jobs |
| P2 | An accepted task runs, and counts once | kills of leaders and of all workers; storms | **held** for 3,240,483 tasks | **held** for 616,297 tasks |
| P3 | No free under a reference | pauses and cuts of those who hold one; the death of a loan's owner | **held** for 330,817 tables | **held** for 69,429 tables |
| P4 | Reclaim only after a fence | zombies; one-way cuts | **held** for 1,728 fences | **held** for 313 fences |
| P5 | Healed, `done` within 5 s | a leader and workers go silent together | **held**: 3.13 s at worst | **held**: 2.50 s |
| | Never 5 s with nothing running | the same | **held**: 3.45 s | **held**: 2.99 s |
| | Tables freed within 30 s | dead workers and clients | **held**: 11.04 s | **held**: 13.34 s |
| P6 | Exact results, and one verdict | all of them | **held** | **held** |
| P7 | What was confirmed survives | power losses; old, empty and damaged disks; destroyed machines | **held** | **held** |
| | Beyond that, never a wrong `done` | more disks lost than P7 allows | **held** in 9 of 9 | not tried |
| | [The other promises](../check/PROMISES.md#other-promises) | wrong clocks, full disks, intruders | **held** | **held**, as far as tried |

| measured, but not promised | one machine | 20 machines |
|---|---|---|
| runs for each distinct task | 1.004 | 1.000 to 1.001 |
| healthy nodes that were fenced | 0 | 0 |
| longest that a call such as `put` blocked, healed | 4.02 s | 3.03 s |
| most memory left in a worker | 79 MiB | 31 MiB |

A silent machine that the cluster can do without counts as healed from the start, so those waits include an election and a lease.
The 3.45 s comes from the scenario in which Python tasks hog the interpreter's lock, the 11.04 s from one that writes a bank off, and the 13.34 s is a file on a machine that was itself cut off for 12 s.
Runs per task leave out the errors that the load makes on purpose, and tasks in cancelled scopes. A node counts as healthy unless a
fault hit it, or cut it off from its bank, in the 8 s before.

## At 304a1137

Seed 228339038, in a release build, nine at a time on 32 quiet cores.

**Of 164 scenarios, 162 passed and 2 failed.**
No `done` was wrong, no table was freed early, and within the failure model no checkpoint and nothing else that was confirmed was lost.

| failed | why |
|---|---|
| `write-off-everything` | A `pin` that a write-off overtook [was refused](bugs/unconfirmed-pin-was-called-lost.md). That is fixed. |
| `links-shared-faults` | Two jobs ran nothing for 6.0 and 6.9 s, while 16 workers filled one link of 10 MB/s. It is a [known issue](../known/README.md#without-a-test). |

Elsewhere the slowest verdict took 4.9 s, the longest stall 4.9 s and the slowest free 17 s. In all, 24 fences hit nodes that counted as healthy.

## At d4ae7c2f

The run had seed 228339038, in the dev profile, which is optimised and has assertions on. 113 scenarios ran on commit d4ae7c2f, and 27 on 76fa3763, four fixes later. Five ran on both.
Up to fourteen ran at a time, on 16 cores of a machine at load averages of 43 to 235.

    cargo build && python/test.sh && sudo target/debug/allback-check run --seed 228339038 --jobs 9

**Of 164 scenarios, 125 passed, 10 failed, and 29 have no result.** Those that were judged had 1,695 faults.
No `done` was wrong, no table was freed early, and within the failure model no checkpoint and nothing else that was confirmed was lost.

| failed | why |
|---|---|
| `search-ring` | **The job was failed for lack of disk, with 3.8 of 4 GiB free.** A replica [reserved too much](bugs/jobs-failed-for-room-that-was-there.md) then. Another job's verdict took 6.6 s. |
| `unwell-loans` | **A worker that had recovered was still kept out,** on 76fa3763. It passed on d4ae7c2f. |
| `nomads-faults` | A client that followed a job's results had the verdict 5.3 s after the bank announced it. The job's home had replaced all its replicas 10 s before. The cause is not known. The stray signal below hit this run too. It passed on 76fa3763. |
| `search-marks`, `search-goals-processes` | A verdict took 7.2 s after a cut between banks, and a job ran nothing for 6.5 s after a power loss. The machine's load may explain both, but that is not shown. |
| `links-between-banks` | Two verdicts took over 6 s, and a stall 5.7 s. Its links of 0.5 MB/s are below [P5's floor](../docs/promises.md), but it once passed. |
| `hostile-faults` | A client had not finished 30 s after the load's end. It had been at a job with results of 1 MiB each for 50 s. The cause is not known. |
| `full-disks` | A replica's exit for a full disk was seen 0.35 s after room was made, and the check allows 0.25 s. |
| `journeys-processes`, `journeys-banks` | Processes that the check had paused died of a SIGHUP, as the shell that started the run ended. Both passed on 76fa3763. |

Where P5 held, the slowest verdict took 3.7 s, the longest stall 4.1 s and the slowest free 20 s. In all, 12 fences hit nodes that counted as healthy.

There is no result for `power-loss`, `pauses`, `cuts`, `one-way-cuts`, `flapping`, `replica-disks`, `hung-disks`, `repair`, `floods-outage`, `floods-outage-late`, `tail-results`, `tail-put`, `puts-at-once`, `puts-small-disks`, `puts-small-disks-faults`, `links-results`, `links-one-slow`, `links-shared`, `links-shared-faults`, `pace-nameless`, `python-hogs`, `loans-calm`, `beyond-all-old`, `beyond-all-empty`, `beyond-second-bank`, `beyond-three-banks`, `beyond-two-empty`, `beyond-two-old` and `beyond-every-copy`.

All ten, `links-between-banks` with only 0.1 s to spare, passed at 304a1137 on a machine of their own. We cannot tell which of them load had caused, and which a fix has mended.

## At 216a911a

Commit 216a911a was checked with seed 1831421530, in the release profile. Seventeen long scenarios ran on 08eb49ba, a few fixes before it.
Five to thirteen ran at a time, on 16 cores of a machine at load averages of 120 to 240.

    cargo build --release && python/test.sh && sudo target/release/allback-check run --seed 1831421530 --jobs 9

**Of 159 scenarios, 140 passed, 6 failed, and 13 had not ended when the run was stopped.** Those that were judged had 1,625 faults.
No `done` was wrong, no table was freed early, and within the failure model nothing confirmed was lost.

| failed | why |
|---|---|
| `beyond-one-witness` | **Clients were told that confirmed jobs do not exist,** after their home was rolled back on every seat and before it halted. That is beyond P7. Since then, a bank in doubt puts such calls off. With replicas that do, the scenario passed in its one run. |
| `unwell-loans` | **A worker that had been slow was still kept out 85 s after it recovered.** Most of its tasks took about 1 ms, which is probably why they did not clear it. |
| `links-between-banks` | A verdict took 6.6 s, and two stalls over 5 s. Its links of 0.5 MB/s are below [P5's floor](../docs/promises.md), but it used to pass. |
| `floods-cut`, `floods-outage-late` | The clients had not finished 30 s after the load's end, so the record shows too little. The floods that ended were exact. [The windows left a channel half empty](window.md#floods-on-slow-disks) while commits were slow. With that mended, both passed in their one run, which had less load. |
| `tail-cancel` | The job with a million tables took over its 700 s. Its last 40,000 came at about one worker's pace. Nothing was changed for it, and with four cores for two scenarios it passed in 377 s. |

In the others the slowest verdict took 4.5 s and the longest stall 4.1 s. The slowest free took 28 s, in `tail-cancel`. Eight fences hit nodes that counted as healthy.

There is no result for `calm`, `clocks`, `five-replicas`, `full-disks`, `worker-disks`, `hostile-calm`, `hostile-faults`, `intruders`, `large-tables`, `last-words`, `pace-deserted`, `storms` and `storms-five`.

## At 20c4d483

Commit 20c4d483 was checked once with seed 117064554, in the release profile. It took 25 minutes, with seven to eleven scenarios at a time on 20 cores of a machine at load averages of 24 to 134.

    cargo build --release && python/test.sh && sudo target/release/allback-check run --seed 117064554 --jobs 7

**148 of 152 scenarios passed.** All had 1,564 faults, 706,213 jobs, 9 million tasks and 2 million tables.
No answer was wrong, no table was freed early, nothing confirmed was lost, and no job failed with `the runtime is at fault`.

| failed | why |
|---|---|
| `quick-stop-and-notice` | **A worker exited with 0 while 19 of its tables had two other copies, not three.** Only two disks stayed when it got notice, and three more joined 30 ms later. Since that run, a home waits 2 s for more before fewer copies do. |
| `stop-frontier` | **P5 was missed.** Before any fault, a short job's verdict took 6.2 s while the banks took in 800,000 tasks. The machine's load may explain it, but that is not shown. |
| `long-cuts`, `long-one-way` | The check was wrong. It gave 20 s to a failing job whose task was rightly [tried](../docs/failures.md#a-task-that-errs) for 65 s. With that mended, both passed on the same build and seed. |

In the others the slowest verdict took under 3.8 s, the longest stall 3.6 s, and the slowest free 12.3 s. A task had 1.002 runs on average.
Five of 2,327 fences hit healthy workers, each of which had restarted itself. Some fixes to sick workers and to Python came after this run.

## At 4f1887ad

Commit 4f1887ad was checked once with seed 100408, in the release profile, seven at a time on 32 cores at load averages of 15 to 149. **133 of 134 scenarios passed,** and none showed a broken promise. They had 1,452 faults and 296,414 jobs.
The slowest verdict took 3.9 s, and the longest stall 4.8 s. Three of 2,160 fences hit healthy workers, each of which had restarted itself over a stopped task that did not return.

`tail-cancel` failed for too little evidence, since [the check ended its record too soon](bugs/census-was-cut-off.md). With that mended it was run once more on the same seed, and passed. Its slowest free took 20.3 s, and that of the others 12.4 s.

## At 52346ea8

Commit 52346ea8 was checked once with seed 640417, in the release profile, seven at a time on 32 cores at load averages of 45 to 179. **All 134 scenarios passed.** They had 1,441 faults and 266,519 jobs.
The slowest verdict took 3.9 s, the longest stall 3.6 s, and the slowest free 24.6 s.

Five of 2,162 fences hit healthy workers, in `loans-outage` and `three-banks-nesting`. Each had restarted itself over a run that did not return. Those records were not studied further; in an earlier one that run ignored its cancellation on purpose.

Two searches had the right answer, and freed every table:

| `allback bench search` | at | workers | killed | took |
|---|---|---|---|---|
| 2 billion empty tasks, 50,000 deep, with 300,000 small tables | 86a7c478, before the last three fixes to provers and Python | 16 | 87 workers and 29 leaders | 29 minutes, on cores that it shared with the check |
| 2 million tasks of 10 ms, with 3,000 small tables | 52346ea8 | 1,000 | 16 workers and 2 leaders | under a minute |

## At 526fa875

The same seed, five at a time on six shared cores at load averages of 130 to 195. **Of 134 scenarios, 131 passed and 3 failed,** none for a safety promise.

- **`tail-cancel`** did not put its million tables in time, and so never reached its cancel. Nothing was changed for that: the later run had more cores.
- **`hostile-calm` and `hostile-faults` had too little evidence,** since some hostile jobs took up to 81 s. Those with a huge scope [are faster now](bugs/huge-scope.md#a-scope-that-was-undone-cost-a-gigabyte). One with 257 MiB of results took 51 s, and its record does not exclude a late verdict.

The four `links-` scenarios with slow workers also pass on f82361c, so they show no fix. The three `puts-` scenarios and `links-between-banks` cannot run there.
Three testers ran loads and checkers of their own. Those under random faults showed no wrong answer, but their aimed attacks found 29 bugs, some of which were wrong answers.

## At 45ef2948

Commit 45ef2948 was checked with seed 90412773, in the release profile, six at a time on 14 cores of a machine at load averages of 43 to 196. **Of 134 scenarios, 131 passed and 3 failed.** They had 1,449 faults and 250,696 jobs.
No answer was wrong, no table was freed early, and nothing confirmed was lost. In those that passed, the slowest verdict took 3.1 s, the longest stall 3.6 s, and the slowest free 21.5 s.

- **`links-between-banks` broke P5.** After a cut on a link of 0.5 MB/s, small jobs stood still for up to 9 s. With [its fixes](bugs/results-on-a-slow-link.md#after-an-outage), 819768e9 passed it on the same seed, once, on a quieter machine: a verdict took 4.1 s at worst.
- **`loans-processes`:** a draining worker left under a run whose task had already finished elsewhere. A drain waited for no orphan, but the record does not show that the run knew it was one, and the drain itself may have made it one. Both are [fixed since](bugs/drain-left-under-a-run.md).
- **`hostile-faults` had too little evidence.** Its 13 hostile jobs ended rightly, but two kinds had not begun when its time was over. Each client was sending 1 GiB of children ahead, in a scope that was then undone. Most of that [now stays on the worker](bugs/huge-scope.md#a-scope-that-was-undone-cost-a-gigabyte).

Seven of 2,165 fences hit healthy workers, each of which had restarted itself over a run that did not return, while a fault hit its bank. **More fixes came after this run,** to channels, puts, waits, values and Python.
Three testers also ran loads and checkers of their own against c92967bb. Those under random faults showed no wrong answer, but their aimed attacks found 34 bugs, some of which were wrong answers.

## At 080aa609

Commit 080aa609 was checked with seed 433534264, in the dev profile, six at a time on 15 cores of a machine at load averages of 39 to 220. **Of 126 scenarios, 123 passed and 3 failed.** They had 1,434 faults and 256,243 jobs.
No answer was wrong, no table was freed early, and nothing confirmed was lost. In those that passed, the slowest verdict took 4.0 s, the longest stall 3.7 s, and the slowest free 18.2 s. No failure was run again:

- **`search-ring` broke P5.** Nothing ran for 5.9 s after the last of its 1.5 million goals.
- **`tail-cancel`:** 17 copies looked up to 32 s old. The census had visited each worker only every 28 s, so the record shows neither that they were late nor that they were in time. The cancel freed 1.1 million tables in 20 s.
- **`hostile-calm` had too little evidence.** Its 14 hostile jobs ended rightly, but one kind had not begun when its time was over.

Three of 2,122 fences hit healthy workers, each of which had restarted itself over a run that did not return, while its bank was down. A few fixes came after this run, one to banks and the others to Python.

## At 3965878

Commit 3965878 was checked with seed 775410, in the release profile, five at a time on 14 cores of its own. **Of 126 scenarios, 122 passed and 4 failed.** They had 1,429 faults and 291,052 jobs.
No answer was wrong, no table was freed early, and nothing confirmed was lost. In those that passed, the slowest verdict took 3.1 s, the longest stall 3.7 s, and the slowest free 12.6 s. Four of 2,154 fences hit healthy nodes, for no known reason.

- **`archive-slow-repair` broke P5.** A verdict took 10.3 s, since a table's save waited behind a repair on a link of 40 Mbit/s.
- **`lines-kept-outage`:** 14% of the tables that were put during a bank's outage waited for it, where the rule allows 10%.
- **`hostile-faults`:** hostile jobs filled a follower's disk of 4 GiB, and it exited twice.
- **`tail-cancel`:** all 1.1 million tables were freed in time, but a worker kept 109 MiB of memory, where the rule allows 96.

Each has had [a fix](README.md#bugs) since. Three testers also ran loads and checkers of their own against that commit, with over 8,000 jobs under faults, and found 30 bugs. The worst were a `done` with tasks missing, when a worker was
stopped while it ran a borrowed task, and a confirmed job that was lost with one zone after replicas had been given new domains.

## At 352c3ed

Commit 352c3ed was checked with seed 499192, in the dev profile, four at a time on six cores of a machine at load averages of 66 to 302.
**Of 126 scenarios, 51 passed, 3 failed and 72 did not run.** They had 709 faults and 64,005 jobs. No answer was wrong, no table was freed early, and nothing confirmed was lost.
In those that passed, the slowest verdict took 3.2 s, the longest stall 3.5 s, and the slowest free 13.2 s. They include `large-stubs`, `nesting-processes` and `decay-volumes`. No failure was run again:

- **`search-ring` broke P5.** Nothing ran for 8.2 s after the last of its 1.5 million goals.
- **`tail-cancel` broke P5, with no fault.** Beside 450,000 live tables, a short job's put waited for its home, its run was handed back after 4 s, and nothing of that job ran for 5.2 s. The puts were also too slow for the rig's 700 s.
  Once cancelled, 1.1 million tables were freed in 17 s, with no fence. Some files looked 31 s late, but the census had swept only every 25 to 31 s. It had failed much like that in one run at efb5c79.
- **`hostile-faults` had too little evidence.** Two hostile jobs had no verdict after 68 and 83 s of the 120 allowed, when the rig stopped. The record does not show whether they were slow or stuck.

For three minutes, another commit's Python files had by mistake replaced the package's. Some fixes came after this run.
At efb5c79, `quick-five` once stopped because the rig could not aim a fault after a late `status`. The rig was mended.

Three testers had also run loads and checkers of their own against 8a7f26c, with about 20,000 jobs under faults. They saw no wrong count, early `done` or early free. They did find [over 20 bugs](README.md#bugs), among them a lost pin and edited Python code that ran old.

## At 5f3f2aa

Commit 5f3f2aa was checked with seed 88123, in the dev profile, nine at a time on a shared machine of 32 cores at load averages of up to 233. It was stopped after 23 minutes.
**Of 126 scenarios, 84 passed, 4 failed, 8 were cut short and 30 never began.** No answer was wrong, no table was freed early, and nothing confirmed was lost.
In those that passed, the slowest verdict took 4.5 s, the longest stall 4.9 s, and the slowest free 22.2 s. No failure was run again:

- **`tail-cancel` broke P5, with no fault.** A short job waited 13.1 s for its verdict, while those beside it took under a second. Its last table reached no disk for that long, perhaps behind another job's
  thousands. Later a verdict took 6.4 s, there were stalls of up to 7.3 s, and six healthy workers were fenced. It never reached its cancel, so it let no table go, and the judge also counts their files as late.
- **`large-stubs` broke P5,** with three stalls of 5.0 to 5.8 s.
- **`nesting-processes` broke P5,** with stalls of 5.0 and 9.6 s. Its jobs were so slow that the rig gave up after the first fault. Both scenarios failed at load averages of about 200, which may explain it, but that is not shown.
- **`decay-volumes` broke no promise, but a client did not finish.** The rig gives the load 30 s to end, and its last long job, which was exact, took 40 s.

Cut short were `replica-disks`, `worker-disks`, `full-disks`, `five-replicas`, `storms`, `storms-five`, `repair` and `large-tables`. Never begun were `clocks`, `intruders`, `python-hogs`, `last-words`,
`calm`, `loans-calm`, `tail-results`, `tail-put`, and all of `hostile-`, `floods-`, `pace-`, `beyond-` and `quick-`.

Those 38 then ran on 9ad4f5f, on a quieter machine, and all passed. They had the same seed, but for the `quick-` ones, which ran with their own. That commit has some later fixes to tables, links and revocations, which the first 88 did not see.

## At c548e79

Commit c548e79 passed 107 of 109 scenarios with seed 58213, and had 1,245 faults, nine at a time on a shared machine of 32 cores at load averages of up to 176. No answer was wrong, no table was freed early, and nothing confirmed was lost.
The slowest verdict took 3.5 s. A second check, written from the docs alone, passed with 60 faults. Neither failure was run again:

- **`search-ring` broke P5.** Nothing ran for 6.8 s while a ring of 1.5 million goals was found and told. The same code had taken 3.7 s in the run before.
- **`tail-cancel` never reached its cancel,** since it could not save 1.1 million tables in its 700 s. So it tested nothing.

The run before, of 8528617 with the same seed, failed six at load averages of up to 338. Two found [a circle that freed nothing](bugs/unlisted-stub.md#that-fix-stopped-the-frees-of-a-circle), which is fixed.
`limping` had a verdict after 5.03 s, and `large-stubs` stalls of up to 10 s behind slow saves; nothing was done about either. `tail-cancel` failed as above, with nine healthy workers fenced. `retire-nesting` has a rule that is wrong: it forgets that a retired bank's tables keep their ids.

## At 27f9497

Commit 27f9497 passed all 104 scenarios with seed 120073, and their 1,216 faults, nine at a time on a shared machine of 32 cores at load averages of over 100. The slowest verdict took 3.1 s, the longest stall 3.5 s, and the slowest free 10.5 s.
Its Python package was a few commits older.

The run before it, of be0baea with seed 84266, failed three. `stubs` found [an early free](bugs/unlisted-stub.md), which is fixed. In two others the rig stopped before it had seen the last files closed. It now waits longer, and that change was reviewed independently.

A second check, written from the docs alone, passed three of its four runs on 27f9497, with 158 faults in all. **The fourth failed:** two verdicts' events were stamped 2.2 ms before their jobs' last runs ended, and it allows 2 ms. The clients got those verdicts 15 and 46 ms after that end,
with every result. A stamp is the sum of two times that are each rounded down to a millisecond, which probably explains it. The rounding has since been changed.

## At 0d33f31

Commit 0d33f31 was checked once, with seed 7301: 95 scenarios, nine at a time, in 13 minutes on a shared machine of 32 cores, at load averages of up to about 100.
It had 1,181 faults and 220,532 jobs. Twelve scenarios are new. They had 163,254 [unique tasks](../docs/unique-tasks.md), 73,940 waits for [shared goals](../docs/shared-results.md) (13,941 of them unresolved), 50,488 offers to [bounds](../docs/bounds.md),
22,344 runs that replaced one over its [limit](../docs/time-limits.md), 35 that never returned, frontiers and marks on disk, and stubs of up to 1 MiB.

No answer was wrong, no table was freed early, and nothing confirmed was lost. **Two scenarios failed,** and neither was run again.

- **`hostile-faults` broke P5.** It passes with the same seed now that [jobs take turns on a channel](channels.md). After a cut of 4 s between its two banks had healed, three short jobs waited 7.9 to 8.2 s for a verdict or for their next task. That also breaks the promise that
  other jobs carry on beside a hostile one. The first bank answered its clients all the while, and nobody was fenced. Two hostile jobs were emitting results of 1 MiB, one of them up to 420 MiB in all.
  The short jobs' credit may have waited behind those on its way between the banks, but that is not shown.
- **`search-bounds-processes` failed a rule that was wrong.** A draining worker left without waiting for a run whose time limit had just run out, and whose replacement counted. The rule excused runs that a cancel
  had abandoned, but knew nothing of limits. It now also excuses a run whose replacement has run, and the same record passes. That change was reviewed independently.

Four of 2,002 fences hit a worker that no fault had hit in the 8 s before. The reason given for each was that it had been restarted.

## On one machine

    cargo build --release && python/test.sh && sudo target/release/allback-check run --seed 6101 --jobs 9

All 83 [scenarios](../check/src/rig/scenarios.rs) passed, in 11 minutes on 28 cores of a shared machine, at load averages of 30 to 100. Every node has a network namespace and an
ext4 disk of its own, and speaks mutual TLS. Most scenarios have two banks of three replicas, eight workers and two clients.
Workers are in Rust, in Python, or run provers. The loads have tables, pins, `flush`, scopes, nested tables, outside objects,
priorities, and cancelled, failing and hostile jobs. Some tasks do something else on every run, and hop between workers with references and small tables.
7,439 runs on live workers never counted, and 194 of those outlasted their job's verdict: none met a freed table. Another 203 jobs had
a task type in several shapes, or a task that crashed its worker.

Each fault is aimed at the end of some job, and the next waits until the jobs in flight have their verdicts. For 2,062 short
jobs, a fault began between the start of the last task and the verdict.

| faults | how many | what they are |
|---|---|---|
| `Crash`, `Kill`, `Replace`, `Drain` | 238, 66, 2, 17 | SIGKILL of workers, leaders, clients or all at once: restarted at once, left dead, or replaced by a spare. SIGTERM. |
| `Vanish` | 47 | Machines go silent. |
| `PowerLoss`, `Blackout` | 69, 15 | SIGKILL, and every write that was not synced is dropped. In a blackout, disks come to harm as well. |
| `LateSeat`, `RestartApart` | 6, 10 | A bank restarts without its leader's machine, or cut off from another bank. |
| `Pause` | 121 | SIGSTOP for up to 65 s, and then the zombie resumes. |
| `Cut`, `Split`, `Deaf`, `Mute` | 38, 54, 25, 23 | Two-way, partial and one-way cuts of up to 65 s. |
| `Flap`, `Lossy` | 16, 10 | Cuts that come and go; 5% to 30% of packets lost. |
| old, empty and damaged disks, `Rot` | 30, 35, 16, 5 | Under replicas and workers; two machines at once with five replicas. |
| `StaleMajority` | 8 | A rolled-back follower and a lagging one are left alone as a majority. |
| `FullDisk`, `FailingDisk` | 11, 6 | No space; an error from every write and sync. |
| `ClockJump` | 7 | Wall clocks off by up to 20 years. |
| `Storm` | 24 | Eight or ten seconds of overlapping kills, pauses, cuts and power losses. |
| `Datagrams` | 22 | The workers' datagrams are lost, delayed by up to 1.5 s, reordered, damaged and replayed, mostly around another fault. |
| `TaskCrash` | 65 | A task aborts, overflows its stack, exits or kills its worker. |
| `HungDisk`, `DeadDisk`, `SpoilCache` | 3, 2, 2 | A frozen file system; noise in the cache's files and index. |
| `Limp`, `DiskGone`, `Restore` | 12, 2, 2 | Processes restart while a replica is dead; a disk is declared gone; the cluster is restored from a backup. |
| `WriteOff` | 2 | A bank dies for good. That failed 14 jobs, which said so. |
| `Beyond`, `OneWitness` | 8, 1 | More is lost than P7 allows. |

Four banks were retired under load, and four workers started on copies of data folders. Those excuse nothing, and are not counted as faults.

All 210 tries to get in without the cluster's credentials were refused, and no garbage crashed a node. Beyond the model:

| lost | what the cluster did |
|---|---|
| every disk of a bank rolled back | Its replicas halted, saying that acknowledged state is lost. |
| the same, and cut off from the one bank that remembers | It traded with no bank, and halted once the cut had healed. |
| all three replicas, or two of three, emptied | It waited, and said why. |
| two of three rolled back | It carried on from the third, and nothing confirmed was missing. |
| every worker's disk emptied | Readers of lost tables waited and said so. |

## On 20 machines

At d3f06fb. Two-core VMs in three zones (the clients' had four cores), under load for 8 minutes, with [these scripts](../check/README.md#on-real-machines) and
seed 4001. Three clusters ran side by side, each with three banks of three replicas and nine workers.

- Twelve power losses that dropped unsynced writes: each zone in turn, two banks, all workers, and six times everything.
  A thirteenth hit a bank while it was cut off from another.
- A zone cut off for 8 s and a bank for 30 s, and two one-way cuts of 6 s.
- A zone, a bank and the clients, each paused for 4 s.
- Twelve seconds of 50 to 100 ms of delay, with 10% loss, 10% reordering and 5% duplicates. Eight seconds of slow disks in a zone.
- A zone silent for 12 s. Then a replica's machine and a worker's went silent, were destroyed, and were replaced by blank ones 95 s later.
  Jobs had to go on meanwhile, in P5's time.
- One zone's clocks jumped an hour ahead and back. That excuses nothing, and is not among the 24.

| workers | jobs | P1 to P7, other | worst `done` | longest stall | worst free |
|---|---|---|---|---|---|
| Rust | 26,288 | held | 2.50 s | 2.52 s | 12.99 s |
| provers | 12,123 | held | 2.50 s | 2.99 s | 12.31 s |
| Python | 8,617 | held | 2.29 s | 2.50 s | 13.34 s |

In the 749 starts of a program that the logs show, none hung, panicked or ended by itself. The order of events on different machines is judged
with 100 ms of tolerance, and P5's limits with none.

## The check can fail

`check/planted.sh` built six bugs into d3f06fb, one at a time, and the quick share caught each. `sim/planted/run` does likewise for
[the simulator](../sim/README.md), which caught all 16 of its own.

| planted bug | found broken | for example |
|---|---|---|
| done with a task in transit | P1, P6 | a job was done before task 115 had finished |
| an ack before replication | P2, P5 | an accepted job never got a verdict |
| a free with a reference in flight | P3, P2 | a table was freed 0.01 s early |
| reclaim without a fence | P4, P2, P5 | a worker's credit was reclaimed without a fence |
| a leaked table | P5 | a file outlived its references by 34 s |
| a result lost before done | P6, P2 | a job is done, and lacks the result of task 3 |

Four bugs in loans were built into a commit shortly before a184a50. One or two of the `loans-` scenarios were run on each, and each was caught.

| planted bug | found broken | for example |
|---|---|---|
| a fence holds nothing back | P3, in one scenario of two | a table was freed 8.65 s early |
| a lost loan holds nothing back | P3, in one scenario of two | a task was told that there is no such table |
| a loan is taken twice | P3 | a table was freed 2.68 s early |
| a handle outlives its loan | P2, P5 | jobs never got a verdict |

## Earlier runs, and what failed in them

| commit | where | faults | jobs | result |
|---|---|---|---|---|
| 719df0d | 17 machines, MTU 1,500 | 40 | 71,568 | all held |
| d06cb7a | one machine | 714 | 114,569 | all held |
| d06cb7a | 17 machines | 11 | 41,025 | **P5 not shown**: two outages that were not planned |
| d06cb7a | 17 machines, with a mended script | 14 | 31,374 | all held |
| 2f553ac | one machine | 714 | 141,299 | all held |
| d3f06fb | one machine | 810 | 221,904 | all held |

**Trial runs before a184a50 failed in two ways,** and gave no wrong answer and no early free.

- *Loans crossed the border of a bank in doubt,* in the first 0.26 s after its replicas had restarted: in 4 of 9 such faults at 58215f6. The system was changed
  (9d04040), and the rule has held in all 18 since.
- *P5 was missed* by up to 5.7 s in three scenarios, and the rig gave up on slow jobs in two, while up to ten scenarios shared 8 cores at load averages of up to 263. A `map` of 32 bytes
  then took seconds. That points to the load, but does not prove it. All four scenarios passed at a184a50, with the same limits.

**An outage of 165 s is still unexplained.** After a power loss everywhere, one replica of five did not come back, and logged nothing. Its bank
waited and named it, as [documented](../docs/banks.md#restarting-a-replica), and jobs waited up to 148 s. After the next power loss it started on
the same disk, and every job got its right verdict. Either the start script skipped it, which a race in that script allowed, or it hung
while starting, which would break P5. The record cannot tell which.

- It has not happened again: not in 130 starts of a replica on VMs with the script mended, nor in the 231 logged in the run above, which all listened
  within 0.5 s. Nor could [a test](../crates/cli/tests/end_to_end/starts.rs) provoke it in 600. Nor did it show in 2,560 starts of five replicas that were killed together at random moments, and lost their restart tokens: all
  listened within 0.1 s. It had been one start in about 70, so we take it for the script's race.
- The code before the first log line waits for no lock. A disk that hung would look the same as a start that never happened.
- Next time the record will tell. A node now logs each step of its start, and the script fails a run in which one does not listen within 10 s.

The other outage, of 7 s, was the script's error: it killed a leader and then its successor, and so two replicas of three.

**`beyond-one-witness` failed five times when it was new,** once under P6 and four times under P4. It goes beyond the model: a whole bank is rolled back,
and cut off from the one bank that remembers. Until it could know, that bank redid two scopes with other results, none of which counted. It also reused
event numbers, so that the watcher missed a fence. No `done` was wrong. The system was not changed. The two rules were, for this scenario alone, and someone who had not
written them [reviewed that](black-box-check.md#a-new-scenario-that-failed). [The promises](../docs/promises.md#the-failure-model) now say that such a bank may do both.

## What this does not show

- **P5 needs a machine that keeps up.** At an earlier commit, with 30 scenarios at once, in the dev profile and at a load average of 130 on
  32 cores, a bank took up to 4 s to answer with no fault at all, and two jobs ran nothing for 5.1 and 5.4 s.
- Loans, the shared cache and the removal of banks were not checked on real machines.
- The clusters are small, and nearly all loads leave slots free. [The simulator](../sim/README.md) tries far more schedules, and found
  [a bug](bugs/third-bank.md) in a commit that had passed here.
- On one machine the disks' images are in memory and the network delays only datagrams, and only as a fault. No test tears a 4 KiB block.
- On the 20 machines, faults came at set times, and only 57 short jobs were struck in their last moments. Banks of five, and old, damaged or
  full disks, were not tried there. The network's MTU was 60,000.
- The rules for scopes, goals, shared results, bounds and time limits are seen to fail only on spoiled records: no bug in those was planted for this check.
- [Some promises](../check/PROMISES.md#not-checked-here) are not checked from outside.

## The whole run at 33aabc14

With seed 228339038, nine at a time on 32 quiet cores, 161 of 164 scenarios passed.

| failed | why |
|---|---|
| `full-disks` | A `submit` was refused for lack of room on a replica's disk, as the manual says. The check expects it to wait. |
| `links-shared-faults` | Two jobs ran nothing for 6.0 and 7.3 s, while 16 workers filled one link of 10 MB/s. |
| `links-between-banks` | Two verdicts took 5.2 and 6.0 s, on links of 0.5 MB/s. That is below [P5's floor](../docs/promises.md). |

## The check once confused its own runs

At 451de958, `hung-disks` reported 155 violations of P1, and more of P2 and P3. The first came before any fault. Two jobs' results named the same run, which two workers had begun in the same microsecond.
`fastrand` seeds each thread from the clock and the thread's number, so those two threads drew the same 194 numbers. With one worker's numbers told apart, the same record passed the same judge.
Runs are now numbered by the system's randomness.

## Escrows

The fourteen scenarios of escrows ran at 80f22193, optimised, six at a time on eight cores of a machine with a load average of 120 to 330.
They did 8,404 jobs under 94 faults, and opened 5,369 escrows, of which 49 were void. No count, result or continuation was wrong, and no table was missing or freed early.
**Thirteen of them failed,** none for a wrong answer:

| what | why |
|---|---|
| 56 stalls or late verdicts, of up to 9.9 s, some with no fault | A put that returns at once no longer slows its job, so saves pile up on links of 6 MB/s: a `map` waited for up to 16 s. Those stalls that were looked at fit a *held* table that is saved behind them. How much the machine's load adds is not known. |
| An offer was not heard in 5 s | Probably the same. |
| Six scenarios ended early, as stuck | In the four that were looked at, a job's tasks were being tried for as long as it had run, which is right. The rig now does not wait for such a job. The judge still does. |
| Runs counted long after their time limit | `limit` first waits for the run's saves, as documented. For a laden run the judge now counts from its return. |
| A job with replacements failed | It had work at a bank that was written off. That rule had never met a write-off. |
| No escrow was void, once | Few are: most are paid or firm within a second. |

A table of 64 KiB or more is now never held beside an early save. That did not end the stalls: in three scenarios, under a higher load, there were 6 where there had been 15, of up to 6.7 s.
Smaller tables are still held, and a save may begin after a hold. On links twice as wide, and with fewer escrows, the shortest scenario, now `escrows-brief`, had passed.

On a machine with a load of 70, `escrows-calm` passed, `escrows-brief` stalled for 7.9 s, and `escrows-write-off` for 5.2 s. So the load was not the whole cause. In the first, a run had put a table and was held.
The allowance for held tables assumes that they get the link. But a worker could have 32 early saves under way, each with its own connections. They now take turns, two at a time.
After that `escrows-brief` passed, and `escrows-kills` had stalls of 5.0 and 5.5 s, and `escrows-write-off` two of 7.7 s, in one run each. Those were not traced. [They have been since](stalls-beside-escrows.md), and `escrows-brief` is `quick-escrows` again.

With a planted bug, by which a void escrow's counters count as well, `escrows-kills` broke P6 in 22 jobs. The second witness said nothing, since it does not cover counters.

## At a3ab9cd6

Commit a3ab9cd6 ran with seed 228339038, in a release build without link-time optimisation. Eleven scenarios ran at a time, on 32 cores that did nothing else.

    cargo build --release && python/test.sh && sudo target/release/allback-check run --seed 228339038 --jobs 11

**Of 169 scenarios, 166 passed and 3 failed.**
No `done` was wrong, no table was freed early, and within the failure model no checkpoint and nothing else that was confirmed was lost.

| failed | why |
|---|---|
| `nomads-calm` | A client did not finish, and 180 files outlived their references by up to 92 s. |
| `hostile-faults` | A client did not finish. |
| `links-between-banks` | A verdict took 6.1 s, on links of 0.5 MB/s. That is below [P5's floor](../docs/promises.md). |

All three are [known issues](../docs/known-issues.md). Elsewhere the slowest verdict took 3.1 s, the longest stall 3.6 s and the slowest free 29 s. In all, 17 fences hit nodes that counted as healthy.
