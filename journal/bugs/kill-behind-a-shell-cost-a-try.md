# SIGKILL to a prover behind a shell cost its task a try

**Found by** a model that tested the clients.

**How it showed.** A script started the prover without `exec`. A few kills from outside failed the job.

**Cause.** The shell made exit code 137 of the signal, and only signals were excused.

**Fix.** An exit code above 128 stands for a signal if the prover had children when it greeted. To read every such code so would retry a shell prover for ever that ends with its solver's `timeout -s KILL`.

**Cost.** A wrapped prover that exits with 129, 130, 137 or 143 of its own accord is [charged late](own-limit-was-excused.md).

**Test.** `a_prover_that_is_killed_behind_a_shell_is_not_charged_but_one_that_only_exits_so_is`.
