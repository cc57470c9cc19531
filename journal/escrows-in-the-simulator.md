# Escrows in the simulator

Escrows are the code most able to give a wrong `done`, and the model has neither loans, cuts nor removals. So the simulator's tasks make early puts through the real worker's state.

## Decisions

**A bit of the seed, not a kind of run.** `--escrows` sets the top bit, so every storm meets escrows, and all other seeds draw what they did before.

**The thread's rules are copied.** The real ones block a thread and need a store, and simulated threads are futures. The price is that a mistake in the real copy shows only on real processes.

**A table is checked where it is accepted.** The checker lists the early puts that no bank has on record. None may come to a run outside an escrow, to a run that has settled, to a result or to a client.
That needs no death. It caught a firm escrow inside an open one at the seventh seed.

**A save is no work.** One save in 60 takes 9 s, longer than P5 allows, and counts as work only while a run waits for some save. So a verdict that waits for one fails.

**Faults follow putters.** The storm waits until a run ends in an escrow, and strikes that worker within 5 ms, 50 ms or a save's time. A seed has about 44 escrows: 38 firm, 3 paid and 2 void. A third are nested.

## What failed

No count or result was wrong. Four failures were mistakes of the simulator:

| seen as | cause |
|---|---|
| An honest job was late beside a hostile one | Runs kept their slots while they waited for saves. Real ones leave them. |
| A job was done, or a continuation ran, without a flushed child | A run asked about a save on the clock of its time limit, and timed out before its flush. A real one asks off the clock. |
| A worker left without cause | A task had kept a table whose save was given up. That is a cause. |
| Nothing ran for 5 s | The only worker was draining, and finished a save of 9 s first. A drain is a fault until it ends. |

A fifth was the checker's. In 2 of about 1,800 seeds, a task of several slots waited for over 2 s beside enough idle ones, while runs on the only worker, which had four, waited for slow saves.
In both traces the last wide task that the worker got was wider than the idle slots: four beside three, and three beside two. It came just after a long run had begun.
Such a task is first in the worker's line, and lets small tasks pass but no large one. The checker excused its slots only while small tasks were kept out too.
It now counts them as idle for tasks of one slot, and for no wider one while the first in line does not fit. Letting narrower tasks pass would use those slots, but could starve the widest.
Two later seeds showed the worker's line itself: in 564 the first needed four slots beside three idle ones, and in 629 it was a task of one slot that was not admitted beside a waiting run.

In seed 767 a task seemed to forget its checkpoint. A bank that had been away ran the copy from an earlier escrow, after its parent had run again and the new copy had saved one.
A run in an escrow is now held only to the checkpoints of a task that saved one in that escrow.

With `--escrows --hostile`, seed 91, an honest job was not done within 5 s, with no fault. Its second task was sticky and took both slots of its worker. A two-slot run of an earlier job waited there for its escrow, and kept one of its slots, as a wide run does for up to 10 s.
We took that for the test's fault, and twice moved its deadline: past every save under way, which a reader found too loose, and then past those that a wide run waits for. But seeds 113 and 297 failed under both, and 317 under the second, among 160.
In those, runs that waited for saves had every slot. Only a few runs may leave their slots, and escrows start many more that must wait. **So it is the system's fault, and is open.** The deadline is as it was, and those seeds are a known issue's test.
A run that waits for its escrow could be handed back, and its task be kept at the bank until that is firm.
Two guesses were wrong: that a waiting run had several slots, and that `free_slots` in the bank must count the slots which waiting runs have left.

## Planted bugs

Fifteen in `sim/planted/escrows` were each caught within 70 seeds, thirteen within 13. They were tried in one build, with a switch for each.
A sixteenth, a void member that finishes without warning its own scope, outlasted about 100 seeds. A story of the bank catches it.

## Exceptions in the checks

A model that had written none of them read these exceptions, and found each too loose. They have been narrowed since.

| exception | what it could hide | now |
|---|---|---|
| A drain that finishes its saves stops P5's clock for the whole cluster. | A verdict that waits for a draining putter's save. | Only while no other worker has a lease and stays. |
| One save that was given up excuses every worker that leaves afterwards. | A worker that leaves without cause. | Only a worker that has had that table since. Any earlier fence still excuses all. |
| A run in any escrow, also a firm one, is held only to its own copy's checkpoints. | A restart from before a checkpoint. | The seed fails if that escrow is or becomes firm. |
| The idle slots of a worker whose first in line does not fit are not counted for wide tasks. | A line that is stuck. | Only while the checker itself sees a run there. |
| In the outside check, the next fault does not wait for a laden job whose tasks are being given up. | Such a job's stall. | It waits until that job has begun another run, or ended. |
| There, runs of a laden continuation must agree only if one run opened their scope, void or not. | A scope that is opened twice. | Only in a job of which a run with a large table did not count, as a void escrow's putter does not. The record does not say which runs were void. |
