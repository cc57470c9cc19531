# After an edit, a Python process outlived its failed runs

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** A comment was added to a `--python` worker's file, and a job failed between a solver's push and its pop. Every later job got unsat for sat.

**Why.** A process stayed if a new one might load other code. That rule was older than the texts that a worker keeps for its new processes.

**The fix.** A process always ends, and `Method::Stay` is gone, which raises the link's greeting to 7. Staying had also hidden that the kept texts lacked what tasks import late, so those are [now added](../unshipped-processes.md). After a library is rebuilt, an error now fails the job, and names the library.

**Test.** `test_a_process_ends_after_a_failed_run_though_its_file_has_been_edited` and `test_a_new_process_does_not_bring_an_edit_into_a_job` in `python/tests/test_long_lived_workers.py`.
