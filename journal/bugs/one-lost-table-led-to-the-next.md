# After one kill, workers joined anew without end

**Found by** a model that tested copies and leaving, on 48 workers that each keep the last 80 tables in `cx.kept`.

**How it showed.** 1,405 rejoins in 315 s, at a steady rate. Another job's three tasks of 60 s were started 46 times, and it did not end.

**Cause.** A worker that finds a lost table in `cx.kept` joins anew, to be rid of the reference. It left at once, and so lost its own unsaved tables, which others had kept. Once each loss causes more than one other, that feeds itself.

**Fix.** It starts no more tasks, finishes its saves, and then leaves. So a loss causes no further loss. Only void tasks carry the lost table, so no new identity gets it again, and a kill costs each worker at most one rejoin.

| what else we thought of | why not |
|---|---|
| A whole drain | One task of an hour would keep all other slots idle. |
| Wait for the saves only for some time | Saves are slowest just when many are under way, which is when the losses multiply. |
| Empty `cx.kept` and stay | No run would be cut short. But a `static` would still have the reference, and only a new identity makes that void. |
| Fail the call that uses it | Every run on that worker would find it again, and a sticky task runs nowhere else. |

**Cost.** The worker's free slots stand idle until its saves have ended. Its running tasks are still cut short then, once.

**Tests.** `it_finishes_its_own_saves_first_or_one_loss_would_lead_to_the_next` in `end_to_end/early_puts.rs`, and one of the worker's state in `worker/src/worker/tables.rs`.
