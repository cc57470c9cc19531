# Slurm was not asked for nodes while tasks waited, or kept idle ones

**Found by** a tester of the clients, on real Slurm.

| how it showed | cause | fix |
|---|---|---|
| While any bank was down, a job at a healthy one got no allocation. | The scaler did nothing then, lest it give back those that work for the absent bank. | It asks as usual, and only gives none back. If no worker is in sight and `--max-allocations` leaves no room, it cancels those that have had none for 2 minutes. |
| An allocation whose worker hung before it first joined counted for good. | Only one that had joined, or was suspended, could be empty. | So can one that runs. A start may just be slow, so the patience grows with the slowest seen, and with each wait in vain. |
| A resumed cluster whose first `squeue` failed never gave back its old allocation. | A failed list counted as an empty one. | It lists until Slurm has answered. |
| With `--idle-timeout 0s` every allocation ended after 2 s. | It held the time since its last probe against the cluster, also if that had succeeded. | Only a probe that fails can end it. |

**Tests.** Those in `slurm/scaler.rs`, against a model of Slurm, and `slurm::an_idle_timeout_of_zero_does_not_end_an_allocation_that_is_at_work`.

**Cost.** Workers that take over 10 s to start bring spare allocations until the first has joined. If they take over 2 minutes, the first allocations are lost.
