# One error after an edit failed a sound job

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** A comment was added during a job, and one run had a passing error. Every later task failed for the edit.

**Why.** [The process stayed](edit-kept-a-failed-runs-state.md), and its traceback opened the file, which counts as a task's reading it.

**The fix.** The process ends, and the next has the kept text.

**Test.** `test_a_job_outlasts_an_edit_and_an_error` in `python/tests/test_long_lived_workers.py`.
