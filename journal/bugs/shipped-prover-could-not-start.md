# A worker that could not start a process for a moment failed a shipped job

**What happened.** For 3 s a worker was at its user's limit of processes. Each failure to start a shipped prover was charged to the task, and the job had `failed` at once.
So would it on a worker without Python, with a `noexec` cache, or whose unpacked folder was removed.

**What found it.** A tester of the clients.

**The fix.** A failure to start is the task's only if the error says that its own command is missing or no executable. Any other hinders the run. A folder that is gone is unpacked anew.

**What is left.** A prover that starts, and then exits by itself because it cannot fork, has erred.

**Regression tests.** `programs::a_worker_that_cannot_start_a_sound_program_does_not_fail_its_job`, and `a_shortage_is_no_fault_of_a_program` in `crates/prover`.

**Cost.** A Python job waits where no worker has Python, and `status` says why. It used to fail.
