# One job's cancellations kept another job paused

**How it showed.** A sound job cancels 300 nested scopes in each of its rounds, so it is [paused](cancel-lost-to-a-tree.md) every 2 s. Alone it stood still for 0.2 s each time. Beside a job that
cancels one small scope every 50 ms, it stood still for 2 s each time, and made 164 rounds in 15 s. Before there were pauses it made 280.

**Found by** a tester who tried to break that fix, before it was released.

**Cause.** A cancellation does not say whose scope it is, so a pause went on for as long as the bank heard of any.

**Fix.** A bank that still drops scopes of a paused job tells the others so, at most every 40 ms. Only that, or a bank's own dropping, prolongs the pause. The message never begins one.
The job now stands still for 0.2 s beside the other too. The endless tree among 16 banks still ends, in 10 to 14 s, as it did before.

**Test.** `a_pause_is_prolonged_by_its_own_jobs_cancellations_at_any_bank_but_not_by_another_jobs`.

**Cost.** One more kind of message between banks, sent only during a pause.
