# A job ran old code, or a mix, depending on which workers were there

**Found by** a tester of the clients. Workers had `work` and `rules`, whose import fills a registry of `work`. After an edit of `rules`, a client ships its job, since `rules` is in no version of `work`'s tasks. It failed to in two cases.

**One worker had restarted.** The job counted `{'edited': 24, 'old': 40}`. The client had asked whether any worker has the new `rules`. It now also asks whether any worker that may get the task has `rules`' task in another version, and then ships. The same goes for what the arguments refer to.

**The only worker was paused.** The job gave the old answer, or was refused if the client had changed a module. The client took "no worker" for "no other code", and only then waited for workers. It now waits first.

**Tests.** `python/tests/test_workers_that_differ.py`.

**Cost.** A new query, `CanRunWithout`, within protocol 11. A submission asks it once for each other module with tasks. Jobs are shipped until the last old worker has gone. A notebook that has imported modules with tasks waits for a first worker, as a script does.

**Still open.** An old worker that is away at `submit` while others are there, or for longer than the client's `timeout`, may come back and take the job's tasks: `known/programs/old_worker_comes_back.sh`. To check every other module's version in each run would fail sound jobs whenever a worker restarts after an unrelated edit.

**Tried, and not kept.** A narrower check. The first task carried a digest of only those statements of each other module that act on the task's modules, decorated definitions included, and each child inherited it. A run failed if its worker had loaded other such statements while the file on its disk had the job's, so that a worker which is newer than the job would be spared.

The script's job then failed with a clear reason, and an edit of the other task's body did no harm. But two things that work without it broke:

- After an edit of a second rule, which the job never calls, the job failed too. Without the check it counts the right 128. A digest cannot tell which entries of a registry a job will use.
- The digests are part of the first task, so a `submit` that was repeated by a program which had not imported `rules` got `NameTaken`. That might be mended, but the first would remain.

A fix would have to keep the job's tasks away from the old worker rather than fail them. The scheduler matches only a task's name and version, and that change was not built.
