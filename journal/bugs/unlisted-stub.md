# A table inside a kept stub was freed

Both fixes below are gone, with [the stubs that needed them](stubs-of-unknown-contents.md).

**Found by** the black-box check's `stubs`, seed 84266, at be0baea: "table 0.5343 was freed 4.95 s early".

A datagram lists only two levels of what unsaved tables contain. A worker kept a table, which contained a stub that had come without its list. That stub's putter was cut off before it could tell its bank
what was inside, and was fenced. The keeper fetched shares of all that it knew of and cleared its epoch, and so the table inside the stub was freed. Nobody could have taken it out any more. But a table keeps
what it contains for as long as it lasts, and at 7fccaff it did.

The simulator had met this before, and its checker had been taught to excuse it. That was the mistake, and the excuse is gone.

**Fix:** a worker clears no epoch while it has a stub of unknown contents from it. If such a stub is still in use 5 s after its saver has gone, the worker leaves and joins anew, or frees would wait for ever.
`sim/tests/stubs.rs` has the story.

## That fix stopped the frees of a circle

**Found by** the black-box check's `loans-outage` at 8528617, in four runs of five: two thirds of the new tables waited for a stopped bank. A worker had a stub of unknown contents that could not be saved without that
bank. Its saver was not fenced, so the worker did not leave, and cleared no epoch for the whole outage.

A table contains only older tables, and a [circle](../circles.md) frees only those that are opened after every worker keeps to it. So a stub that came before the circle cannot hide one, and no longer counts for the circle's epochs.
It still counts for all others. Four runs of four then passed.

Neither the model nor the simulator has this case. A stub that a task takes from `cx.kept` and lends on during the outage would still hold the circle up.
