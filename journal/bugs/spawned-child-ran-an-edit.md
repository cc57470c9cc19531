# A task's `multiprocessing` child ran a later edit

**Found by** a tester of the clients.

**How it showed.** A file was edited during a run. A task's pool with `spawn` or `forkserver` then ran the new text under the old version, and the job was `done` with answers from both.

**Cause.** Such a child is a new interpreter, and imported from the disk.

**Fix.** The worker sends its texts along with what `multiprocessing` prepares a child with. A file that the worker has yet to import, and that has changed, is refused there too.

**Test.** `test_a_tasks_child_does_not_run_a_later_edit`.

**Cost.** Each such child is sent those texts and compiles them. Compiled extensions still come from the disk.

## Other interpreters

One that a task starts by `subprocess` or a shell read the edit too, and so did a fork server for what it preloads.

**Fix.** The worker shares a table of its files' hashes, whose path is in `ALLBACK_PYTHON_HASHES`. In each Python of its environment `_allback_early` marks there any that it imports, or runs as a script, with another text.
After a task, the worker looks at one byte. If a file of that task's version is marked and has other code, the run fails and names it. The child is not stopped, since its task might take that for an answer.
Nor is it given the old text, which would be wrong if a task had written the new one.

**Tests.** `test_an_edit_that_a_tasks_interpreter_has_read_fails_the_job` and `test_an_edit_that_no_interpreter_has_read_fails_no_job`.

**Cost.** From then on all tasks of that version fail on that worker, until it restarts or the edit is undone, unless they have a `version`. That may also happen if a task itself rewrites a module that its own module imports, and has a child read it.

**What is left.** A child that lacks the variable or does not run the `.pth` file marks nothing: `known/programs/subprocess_runs_an_edit.sh`. Compiled extensions are not marked. A module that is in the version only because a name is computed does not count, since it may be generated.
