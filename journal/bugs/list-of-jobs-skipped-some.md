# The list of jobs lacked one for each page

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** After a bank was retired, `jobs()` gave 3,497 of 3,500.

**Why.** The next page began at the same home's next serial. Ids are ordered by serial first, so other homes' jobs lay between.

**The fix.** It begins at the very next id.

**Test.** `the_next_page_leaves_out_no_job_of_another_home` in `client/lists.rs`.
