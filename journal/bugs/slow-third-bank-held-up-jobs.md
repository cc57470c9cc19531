# While a bank retired, a slow third bank held up jobs that had nothing there

**It is open: we undid the fix below, with its test.** Beside a bank that stays slow, a retirement then waited for every running job, and `a_scope_goes_on_and_is_right_while_a_slow_bank_holds_up_the_retirement_of_its_own` failed.
A retirement that waits for days is worse than a pause of some seconds. A sound fix must keep the scopes going during a hand-over.

**How it showed.** In the simulator, bank 1 retired while the syncs of bank 2 took up to 6 s. A job with a scope at bank 1 ran nothing for over 5 s.

**Found by** the author of [the fix before](hand-over-held-up.md), who left it to P5's floor. But the slow disk had no part in the job.

**Cause.** A hand-over stops the retiring bank's accounts until every other bank has answered. The first try gave up after 4 s, but the second after 8, and the third after 16.

**Fix.** The patience grows only while no running job has its home, a task or a scope at the retiring bank. Otherwise each try ends after 4 s, and `status` names the job that the retirement waits for.

| option | |
|---|---|
| The first bank says its last word after all the others. | It helps with three banks. With four, a healthy one still stands while the slow one is awaited. Not built. |
| The slow bank stays parked between tries. | The retiring bank goes on sending to it, and must wait for that to be acknowledged. Not built. |
| **The retirement waits, and not the job.** | No message or stored state changes. |

**Test.** `nor_does_it_hold_up_a_job_that_outlasts_the_first_try`, in `sim/tests/removals.rs`.

**Cost.** Beside a bank that always needs over 4 s, a retirement lasts until those jobs have ended. Each try still stops their scopes there for 4 s in 14.
