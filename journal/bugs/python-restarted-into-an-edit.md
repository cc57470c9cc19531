# A Python worker restarted itself into an edited file

**Found by** a tester of the clients.

**How it showed.** A comment was added to `tasks.py` during a job. At the next run that went over its time limit, each worker came back in another version, and the job waited for ever. With a half-written file it exited.

**Cause.** Only a `LocalCluster` handed its workers the texts that they were to run.

**Fix.** A worker keeps the files of its tasks' versions in memory that outlasts its own restart, and imports those.

**Test.** `test_a_worker_that_restarts_itself_has_its_files_as_they_were`.

**Cost.** One descriptor, and a second copy of those files. A worker that has crashed, and that something else starts again, still reads the files as they are then.
