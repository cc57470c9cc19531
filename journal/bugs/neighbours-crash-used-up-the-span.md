# A neighbour's crash used up a task's span

**Found by** the simulator, in seed 5496 and in seed 536 of `--dice`, once other fixes had shifted its timing. A job failed 0.2 s after its task's first error.

**Cause.** A task that is a suspect in a crash has its span measured from then. It turned out innocent, and its first error seconds later found the span over.

**Fix.** A task's first plain error starts the clock anew. It costs such a task up to one more span.

**Test.** The simulator's check of P6, in `sim/tests/seeds.rs`.
