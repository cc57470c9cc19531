# A task's `multiprocessing` child ran a later edit

**Found by** a tester of the clients.

**How it showed.** A file was edited during a run. A task's pool with `spawn` or `forkserver` then ran the new text under the old version, and the job was `done` with answers from both.

**Cause.** Such a child is a new interpreter, and imported from the disk.

**Fix.** The worker sends its texts along with what `multiprocessing` prepares a child with. A file that the worker has yet to import, and that has changed, is refused there too.

**Test.** `test_a_tasks_child_does_not_run_a_later_edit`.

**Cost.** Each such child is sent those texts and compiles them. Compiled extensions, modules that a fork server preloads, and an interpreter that is started in another way, as by `subprocess`, still get what is on the disk.
