# A task that killed its process group killed the banks of its `up`

**Found by** a model that read the code.

**How it showed.** A task ended a subprocess with `killpg`. Every replica died with its worker, at each retry.

**Cause.** All nodes of an `up` shared one process group, by which its guard ends them.

**Fix.** The replicas have a group and a guard of their own. A group for each worker would also spare the other workers, but needs a shell and a pipe for each of thousands.

**Cost.** One more idle shell.

**Test.** `up_restarts_and_guards_its_processes_after_their_group_is_killed_…`.
