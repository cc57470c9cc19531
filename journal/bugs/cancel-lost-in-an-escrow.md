# A cancellation from inside an escrow lost its proof

**Found by** a model that tested the core on real processes, with scenes aimed at [curtailing](cancel-waited-for-a-save.md).

**How it showed.** A job was `done`, and its continuation had no proof, though the task that found one had cancelled first.

- A sibling's worker was paused for 2 s. A timer's cancellation, or a premise that failed 1.6 s later, won: 6 of 6. That was new with curtailing.
- With no fault, in a line of 29 escrows on two banks, a premise that failed 15 ms later won: 9 of 9.

**Cause.** The cancellation waited in a pen until its escrow was firm or paid, and then in the next pen. Any other cancellation of the scope made all those escrows void, and the proof went with them.
Our first mend let a curtailed escrow become firm. That left every unsaved table, and every line, as it was.

**Fix.** [One rule](../cancelled-escrows.md): an escrow whose scope is cancelled, from inside or outside, needs no table any more. So it cannot be void on its own account, and each of its reports goes on at once.

**Cost.** Tasks that had finished in an escrow now count when their scope is cancelled from outside, as they do without one. A bank that retires waits until the members of such an escrow have been dropped, if that is inside an open one.

**What is left.** The cancellation still takes one message for each change of bank in its line. Another task's cancellation that reaches the scope in that time is the first, and a bank on the way that is down makes that time long. That is a [known issue](../../known/banks/cancel_waits_for_its_escrows_home.sh). A failed premise takes nothing away.

**Tests.** The stories in `escrows/stories/cancels.rs`, and the simulator's `nor_does_it_if_the_cancellation_comes_from_a_line_of_escrows`. Its judge now holds a premise to have lost once any escrow has taken the cancellation. Before, it went by the job's counters, which the same pens held back.
