# A new job did not start while another kept the workers busy

**What happened.** A busy worker gets tasks of other jobs only because its shelf is shown to those who have some. That did not happen in
three cases. Shelves were never sent to a first bank without workers, though every new job begins there. They were not used at all while
workers differed in their task types. And a worker whose slots were all taken by chains had an empty shelf, which was left out.

**Found by** `allback-sim --hostile`, in about one seed of 1,500: the honest job was not done within 5 s. Our first guess was the empty
shelf, which cured none of the first four seeds. It was the cause of the fifth.

**The fix.** Shelves go to any bank that has tasks. Tasks that wait at a bank are passed to whoever can run them. An empty shelf of a busy
worker lists the job that it runs. Two stories in `sim/tests/limits.rs` begin with `a_new_job_starts`.
