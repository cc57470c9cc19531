# Only the task that imported a module was in that module's folder

**Who found it.** A model that tested the return to the job's folder before each task.

**What happened.** A module entered its data folder at its top. The first task found one axiom there, and the second none.

**Why.** The return undid what the import had done, and no later task repeats an import.

**The fix.** Tasks start where the latest import of a user's module has gone, if the task that made it has ended there. Without that condition a task that went back at once misled all later ones, and with `--python` the next job too, as a model that tested it showed. Such a process now serves only its job.

A task that changes the folder only once, behind a mark in `cx.kept`, still loses it. To end each process whose task has left the folder would start a Python for every task that works in a temporary one.

**Test.** `test_a_later_task_starts_in_the_folder_that_an_import_has_entered` in `python/tests/test_programs.py`.
