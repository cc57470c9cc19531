# A script's settings and command line did not reach its job

**What happened.** A script set `work.DEPTH = 9`, and its job was `done` with the file's 1. So was that of a script whose top had `DEPTH = 9 if "--deep" in sys.argv else 1`.

**What found it.** A tester of the clients.

**The cause.** Only a notebook's modules were watched, and a worker imported a script with its own `sys.argv`.

**The fix.** `_script.py` finds the variables of modules that the script's text assigns to or adds to, and notes their plain data at the import. If one differs at `submit`, the job is shipped with it.
What the top of a script with tasks does is left to the worker's import. If the job cannot be shipped, the call raises. It only warns of what the script's top has set, since workers may have been given the script.
If the import of a job's files names `argv`, `parse_args` or `parse_known_args`, a `LocalCluster`'s workers and a shipped program get the script's arguments.

**Tests.** `test_script_values.py`.

**Cost.** Such a job is shipped, or is refused if its files name the setting, even if no task needs that. `__stays_behind__` spares it that.
Each `submit` reads every variable that the script may change, which takes long for a large table.
A `submit` is not the same as an earlier one if such a setting differs, or if it is shipped with another command line that its files read.

**What is left.** None of these was tried:

- A change through a function that does more than set variables to its arguments, or inside a class or an object, and a value that is not plain. To watch all, as in a notebook, would ship or refuse the job of every script that has filled a cache.
- A setting is made after the worker's imports, so what another module has made of it as it was imported is as before.
- The top of a script with tasks is taken to have run in the workers, though they may not have been given it.
- Workers that were started with `--python` keep their own command line. To ship or refuse every job of a script that reads one would harm those that read only the cluster's address there.

## What the fix broke

A second tester found that these scripts, which had worked or failed clearly, no longer did. Each has a test in the same file.

- **A job that was shipped for a setting lost its data.** A `glob` beside `__file__` found nothing, and what a task wrote to a relative path went with the program's folder.
  Now such a program runs in its Python worker's folder, and a module whose text that worker has too gets that `__file__` and those resources.
- **A flag travelled without the object that it stood for,** so a task skipped its own loading. Now what the script's tasks and their helpers assign is left to them,
  and so is a variable that a function of its module sets along with one that is not plain. Such a setting stays behind as it did before.
- **A job was refused for a variable that only the script used.** Now that is a warning, unless the job's files name it or look variables up.
- **A `LocalCluster` did not start with a command line of over 128 KiB,** which was in a variable. It is now in a file.
- **`sys.argv.pop(1)` at the top gave a worker the next argument.** Now it gets them as they were given.

The same change finds a main block under another form of the guard, and what a script gives to a function that only sets variables to its arguments.

## Edits during such a job

A third tester edited files while a job ran that was shipped for a setting.

- **An interpreter that a task started in the worker's folder or on a `__file__` ran the edit,** and the job was `done` with its answer, since a shipped program did not [have its children mark files](spawned-child-ran-an-edit.md#other-interpreters).
  Such a program now does, for each of the worker's files that one of its modules stands for, and the job fails.
- **After an edit, even of a comment, a program that began anew lost its data,** and a `glob` beside `__file__` found nothing. A module now also gets the worker's `__file__` if that worker had loaded its text.

**Tests.** The three `test_a_job_with_a_setting_…` in the same file.

**Cost.** That of [watching children](spawned-child-ran-an-edit.md#other-interpreters), for all of the program's tasks and modules. So a job also fails if one child rewrites a module that has travelled and another reads it.

**What is left.** As in a job that is not shipped, a task that reads a `__file__` by itself, as `runpy.run_path` does, gets the text that is there then: `known/programs/task_runs_a_file_by_its_path.sh`. No fix was built for that.

## A namesake was taken for an edit

**Found by** a tester of the fix above. A job failed with "has changed" if its task ran `./solver.py` while its module was `src/solver.py`. Every file of that name had counted as the module's original. Now only the first on the worker's path does.
The test is `test_a_namesake_of_a_module_in_the_workers_folder_is_not_taken_for_an_edit`.
