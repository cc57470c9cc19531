# A client of the outside check did not finish

**Found by** the outside check at a3ab9cd6, in `nomads-calm` and `hostile-faults`. **It is open.**

**How it showed.** One client never ended in each. In the first, 180 files were also still there 92 s after their references had gone. No verdict was wrong, and nothing was lost.

**Cause.** Not known, and that run's logs were not kept. Both scenarios passed in the two whole runs before, so we suspect a fix since, above all 5e50d89d, which changed a client's calls and its moves between banks.
For `hostile-faults` that guess was wrong: it then failed so in two runs of three at a3ab9cd6, but also in one of three at e709eb23. `nomads-calm` passed three of three at each.

**Test.** `known/outside/client_does_not_finish.sh`.
