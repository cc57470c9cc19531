# `ready` counts a worker that has just died

**Found by** a model that tested the operator's tools, in three runs of three, half a second after the kill.

**Cause, by reading.** It counts every worker in the status, also one whose link has closed and that is not fenced yet.

**Fix.** It also asks each leader whom it hears: those with an open link that have not missed two pings. That is the rule by which a disk counts as sound.
A field in the status would have saved the second question, but the simulator sends statuses, and their size would have shifted its seeds.

**Cost.** A worker that is silent for 0.9 s makes its host unready meanwhile. One whose machine has lost power still counts for that long.

**Test.** `a_machine_is_not_ready_once_its_worker_has_died_though_that_is_not_fenced_yet`.
