# A module that was loaded by its path kept its old code

**Who found it.** A model that tested the clients of bb87b84a, by reading the code and then running real processes.

**What happened.** A tactic was mended, and the next job with `ship=False` still gave the old one's answer.

**Why.** Only our own finder noted texts, and `spec_from_file_location` goes round it. The comparison then read the edited file, as if that had been loaded.

**The fix.** Every other loader begins by opening cached bytecode, and the audit hook notes the source's text then. The file is then watched like one that a task has imported.

**Test.** `test_a_module_that_a_task_has_loaded_by_its_path_never_runs_its_old_text` in `python/tests/test_long_lived_workers.py`.
