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

**Cost.** From then on all tasks of that version fail on that worker, until it restarts or the edit is undone, unless they have a `version`. That includes those that start no child.

**A tester of the fix** found two faults. An edit that was undone before the task's end went unseen, as after `git stash` and `git stash pop`, and the job was `done` with its answer. Now a run fails if a marked file has got its text back during it, and the next attempt is sound.
And a task that rewrote one of its modules for its child, which had worked, failed with all later tasks of its version. A worker now watches what tasks write if their modules name `subprocess`, `os.system` or `os.popen`.
That slows each call that Python audits there by 0.3 µs, such as `open` and `id`: `copy.deepcopy` takes 2.4 times as long. A module that a child rewrites still looks like an edit.
The tests are `test_a_run_whose_interpreter_has_read_an_edit_does_not_count_once_that_is_undone` and `test_a_task_may_write_one_of_its_modules_for_its_interpreter`.

**Another tester** found that the mark for an edit of a comment stayed, so that a later edit of the code failed jobs though no child had read it. A worker now takes the mark off after a task, if the file differs only in comments or layout:
`test_a_comment_that_an_interpreter_has_read_does_not_make_a_later_edit_count`. That comes too late if both edits fall into one task, and the mark for an edit that was undone still stays.
A module that a child rewrites still fails the job: `known/programs/child_rewrites_a_module.sh`. The worker does not see who has written a file. We kept the check, since without it an edit gives a wrong answer in silence, which is worse than a failure that names the file.

**What is left.** A child that lacks the variable or does not run the `.pth` file marks nothing: `known/programs/subprocess_runs_an_edit.sh`. Compiled extensions are not marked. A module that is in the version only because a name is computed does not count, since it may be generated.
A child that outlives its task keeps an edit that has since been undone. Nor is it noticed if the undoing leaves other comments.
