# A `run` went on after Ctrl-C while no bank answered

**Who found it.** A model that tested the clients, with paused banks.

**What happened.** The program waited 2 s for its cancellation and ended. The job ran on for 5 minutes once the banks were back.

**Why.** Nobody was left to ask. To end a job with its client's identity would end it at each fence, and to wait longer would ignore the Ctrl-C.

**The fix.** The program leaves an `allback cancel` behind, which lasts 5 minutes at most. A `LocalCluster` needs none. The cancelled job is not deleted.

**Test.** `test_a_run_that_is_interrupted_while_no_bank_answers_ends_once_one_does` in `python/tests/test_deserted.py`.
