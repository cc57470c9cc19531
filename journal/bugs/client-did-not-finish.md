# A client of the outside check did not finish

**Found by** the outside check at a3ab9cd6, in `nomads-calm` and `hostile-faults`. **It is open for `nomads-calm`.**

**How it showed.** One client never ended in each. In the first, 180 files were also still there 92 s after their references had gone. No verdict was wrong, and nothing was lost.

**Cause.** Not known, and that run's logs were not kept. Both scenarios passed in the two whole runs before, so we suspect a fix since, above all 5e50d89d, which changed a client's calls and its moves between banks.
For `hostile-faults` that guess was wrong: it then failed so in two runs of three at a3ab9cd6, but also in one of three at e709eb23. `nomads-calm` passed three of three at each.

**Since.** In `hostile-faults` the clients were waiting for [a job that was slow to fail](fixed-limit-was-tried-in-full.md). The rig gave them 30 s, though they wait 120 s for a job.
It now gives them 150 s, and the report names each call that was still open. `nomads-calm` has not failed again: in none of 3 runs, nor of 4 with 16 journeys at once and 12 power losses each.
Its 180 files match one journey's 60 tables, and need not have been a leak: the judge times a resumed job's files from their appearance.

**Test.** `known/outside/client_does_not_finish.sh`.
