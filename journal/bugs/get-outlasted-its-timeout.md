# `get` outlasted its timeout

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** With a parked task and a paused home, `get --timeout 6s` still waited after 30 s.

**Why.** It asked on its own thread whether the job was stalled, and that question has no limit.

**The fix.** One other thread asks, and `get` waits a second at a time for it. So it may end that much later.

**Test.** `its_timeout_holds_while_the_home_of_a_job_with_a_parked_task_is_away` in `downloads.rs`.
