# A table inside a kept stub was freed

**Found by** the black-box check's `stubs`, seed 84266, at be0baea: "table 0.5343 was freed 4.95 s early".

A datagram lists only two levels of what unsaved tables contain. A worker kept a table, which contained a stub that had come without its list. That stub's putter was cut off before it could tell its bank
what was inside, and was fenced. The keeper fetched shares of all that it knew of and cleared its epoch, and so the table inside the stub was freed. Nobody could have taken it out any more. But a table keeps
what it contains for as long as it lasts, and at 7fccaff it did.

The simulator had met this before, and its checker had been taught to excuse it. That was the mistake, and the excuse is gone.

**Fix:** a worker clears no epoch while it has a stub of unknown contents from it. If such a stub is still in use 5 s after its saver has gone, the worker leaves and joins anew, or frees would wait for ever.
`sim/tests/stubs.rs` has the story.
