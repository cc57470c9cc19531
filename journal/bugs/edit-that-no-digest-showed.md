# An edited Python task ran its old code, in four more ways

**What happened.** An edit left a task's digest as it was, so its job went to the old workers and was `done` with their answer: for a module that was imported by
`import_module(".fast", "solvers")` or by `__import__` with a `fromlist`, for one in a zip, and when two modules swapped their texts.

**What found it.** A tester of the clients.

**The fix.** A digest has each module's name with its text, and reads zips. A call that imports is resolved with all of its arguments, and counts as computed unless that is certain.
No reading finds every import, so there is a second rule that needs none: a worker watches every file of the user's that it has loaded and that is in no task's version.
After an edit it imports that anew if a task had imported it. Otherwise it fails the run, and names the file.

**A zipped package** then travelled without its data files, and hid the worker's whole one, as a tester of the fix found. Now all of it travels, but for keys and hidden files.
The test is `test_a_zipped_package_travels_with_its_data_and_without_keys`.

**A task that one module makes of another's function,** as `allback.task(Solver(3).solve)` does, had only the digest of the function's module, as a tester of the Python client found. It now belongs to the module that makes it,
which is also the one that is shipped and that a `LocalCluster` imports. A plain function of another module was at first left out of that, as the same tester found. The test is `test_a_task_has_the_version_of_the_module_that_makes_it`.

**A script that a worker is given, and that changes its tasks' module** as `RULES.append(rule)` does, was in no version and not watched, as that tester found too. It is now watched, if its top calls, assigns into or decorates with what it imports from those.
Any other edit of a script, as under `if __name__ == "__main__":`, must fail no job. The test is `test_a_script_that_changes_the_tasks_module_never_runs_its_old_text`.

A tester of that fix got past it by a function of the script's, an alias, a helper module and a file of settings. Now a script is watched if what its top runs so much as names something that leads to the tasks, and so are the modules that that uses.
Functions that only its main block calls no longer count, and nor do constants that only that reads, whose edit failed sound jobs (`test_a_constant_that_only_a_scripts_main_block_reads_may_be_edited`). The tests are `test_a_script_that_changes_the_tasks_module_in_any_way_is_watched` and `test_what_a_script_imports_for_its_tasks_is_watched`.

**A module that is in another task's version** was not watched. A worker now notes which of the user's files has `importlib` import which, and fails a run that has used an edited one in that way.
The test is `test_a_module_that_is_in_another_tasks_version_never_runs_its_old_text`.

**One that is taken from `sys.modules`** still got past that, as a tester of the fix found. A written-out name there now counts as an import. Code that computes the name, or goes through them all, is taken to use every module
that the worker's tasks have. The test is `test_a_module_that_is_taken_from_sys_modules_never_runs_its_old_text`. So an edit of any of those fails its tasks until the workers restart.
A tester of the fix found that `system.modules` counted too: `test_modules_that_are_not_pythons_fail_no_job_at_an_edit`. Another found that this let `import sys as system` past, so any such name now counts.

**So did another task's module that acts on the task's** as it is imported, for instance by filling a registry. That rule goes by what the client has loaded, and reads nothing: if the workers have one of its other task modules in another version,
the job is shipped, and those modules with it. The test is `test_a_module_with_other_tasks_acts_on_a_tasks_modules_as_it_does_in_the_client`. It costs two questions to the banks for each such module at `submit`, and a shipped job after any edit of one, which then lacks the data files beside its modules.

**What is left.** The second rule needs the worker to see the edited file. A module that acts on the task's, and that the client has not imported or cannot ship, is seen only [in plain cases](#a-module-that-acts-on-another-tasks).
A file that is read and given to `exec` is data.

**Regression tests.** `test_an_edit_changes_a_version_however_its_module_is_imported` and `test_a_module_that_is_in_no_version_never_runs_its_old_text`.

**Cost.** Every Python task's digest has changed. Each file that is watched costs a `stat` for each task, and its edit fails a running job unless the tasks have a `version`.

## A module that acts on another task's

After an edit of `rules.N = 2` in `other.py`, a job of `work.py` from a client that had not imported `other` was `done` with 2.

**Fix.** `_acting.py` finds the statements that an import runs and that assign into a module of the task's version, or call into it without using the value. A worker watches the modules that have any.
If those statements have changed, or the variables, functions and classes of that file that they name, the task fails and names the file. Other edits fail nothing.

**Test.** `test_another_tasks_module_that_acts_on_a_tasks_never_does_so_by_its_old_text`.

**Cost.** A `stat` of each such file before each task. Such an edit also fails a job that began before it, unless the task has a `version`, and so does one of a call that changes nothing, such as a line for a shared log: `known/programs/edit_of_a_harmless_call.sh`.
That reads just like a call that registers something. We kept the check, since without it an edit of the latter gives a wrong answer in silence, which is worse than a failure that names the file.

**A tester of the fix** found that jobs failed at an edit of code that had never run: a function that was only put into a dictionary or given to `allback.task`, a task under an `if`, and a module that nothing had imported yet.
Those no longer count: `test_an_edit_of_what_no_import_has_run_fails_no_other_tasks_job`. And the reading took quadratic time. A cluster needed 14 s to start with 40 modules of tasks, and 27 s with one of 20,000 calls, instead of 2 s.
Each file is now read once: `test_a_worker_reads_what_modules_act_on_in_steps_that_grow_like_their_texts`.

**What is left.** A decorator, a base class, or a call whose value is kept: those read alike whether or not they register anything, so any edit of another task's subclass would fail sound jobs.
A value that comes from a third module is not followed. An edit that first makes a module act is not seen, since that takes a `stat` of every other task's files before each task.
