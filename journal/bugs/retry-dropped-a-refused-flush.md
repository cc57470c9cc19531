# The retry of a refused flush dropped its children

**Found by** a model that checked a record of clients' requests. `spawn a batch; flush(len(batch)); checkpoint(rest)` was `done` with 10 of 50 children.

**Cause.** [A run refuses a name that it has used.](flush-name-used-twice.md) But its retry began at the checkpoint, knew no names, and passed for a rerun of the first flush.

**Fix.** The bank keeps a digest of the children of each name that a checkpoint has left behind. Other children under such a name fail the job, whichever run flushes them.
A run that itself uses a name on both sides of a checkpoint says so, and then even equal children do.

| what lost | why |
|---|---|
| Give the task up after the refusal. This was the first fix. | A SIGKILL failed a job whose task had caught the error. |
| The same, only if a checkpoint lay between. This was the second. | `on_failure` and `retry` ran the task once more. And after a fence or a drain no run had seen both uses. |
| Refuse every name from before a checkpoint | It fails a sound task that flushes the same helpers at the start of every run. |
| Free the names at a checkpoint | Those helpers would count twice. |
| Compare the children of every repeated flush | A plain rerun may draw other seeds. |

The digest was first a CRC of each child. A model that tested it failed sound jobs with a set, whose order a checkpoint changes, and with `retry --program`, since a shipped child holds its program's size.
It then ignored the order of bytes and all tables' ids. [That was wrong too](set-fails-a-repeated-flush.md): values are now compared, and a mismatch is the task's error.

**Cost.** A pass over each child that is flushed or sent ahead, and 16 bytes a name. A task that flushes helpers with new seeds at the start of every run now fails its job once it goes on from a checkpoint. It must skip that flush there.

**Test.** `children_under_a_name_from_before_a_checkpoint_are_dropped_only_if_they_are_a_repeat`.
