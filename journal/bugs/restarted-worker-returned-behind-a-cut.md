# A restarted worker returned to a bank that was cut off from the first

**Found by** a model that tested [the fix for power losses](../power-loss.md), which brought it in. It cut two of three banks from each other, and restarted a worker that reached them all.

**How it showed.** The only worker joined its last bank again, and a task at the first bank had not run after 25 s, in 2 of 2 runs. Without its `own-bank.json` the worker ran it.

**Cause.** `Clearances::tend` says `stays` once the other banks have answered, though this bank trades no tasks with the first. `find_first` then skips the referral, which would have avoided that bank. And such a bank relocates nobody.

**Proposed cure.** Say `stays` only if the first bank has answered, or if the others miss it too.

**It is open.** [A script](../../known/operator/restarted_worker_returns_behind_a_cut.py) shows it.
