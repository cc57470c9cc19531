# The kernel's kill of another process was blamed on a task

**Found by** a model that tested what happens outside the cluster.

**How it showed.** A prover excused its errors during an outage, while another container on the machine kept meeting its own memory limit. Its job failed, since the task "does not fit even alone". With a `limit` of an hour, the task was replaced within seconds.

**Cause.** Any excused error passed for a kill if the machine's count of kills had risen since the worker last looked, however long ago.

**Fix.** The run's process must have got SIGKILL, and the count must have risen in the last few seconds. A worker's word for its successor leaves out the kills that it has survived.
Its control group's count would be more exact, but misses a prover that `docker run` or `systemd-run` has put in another group, which would then be tried for ever.
So somebody's SIGKILL within seconds of a neighbour's kill is still taken for the kernel's.

**Cost.** A Rust task that uses `Context::runs_in` must call `Context::note_kill` in place of `excuse`.

**Test.** `an_excused_error_is_not_taken_for_the_kernels_kill_of_another_process`.
