# Workers from Slurm

**The problem.** Most people who have a large search have their machines through Slurm. There a node comes after a wait, goes at a fixed time, and is charged for while it idles.
Our fleet guide assumed root, systemd and machines that stay. HyperQueue shows the answer: a process on the login node that calls `sbatch`.

The runtime already lets workers come and go, so the banks know nothing of Slurm. The scaler is a client that reads the status once a second.

## Where tables live

This was the real decision. Saved copies are on workers' disks, and under Slurm *all* workers leave: when idle, or together at their time limit.

| option | |
|---|---|
| Copies on the nodes' disks, moved off during a drain | The last allocation has nowhere to move them, and a pre-empted one has no time. It would break P7. |
| Data folders on the shared file system, which the next allocation takes up | Nothing is lost. But reading a result would wait in Slurm's queue, and so would a client's `put`, for three allocations at once. |
| **Workers that stay, keep the tables and run nothing** | Chosen. An allocation holds nothing that must last. The price is that table bytes pass through the login node, unless the operator puts such workers elsewhere. |

**A wrong guess:** that a worker which knows no task type would simply be left alone. It was given no tasks by its bank, but it had a bucket of keys, so its
neighbours lent it tasks that it could not run. `bench chain` (100,000 hops, 4 workers on 8 shared cores) took 14 and 20 s without three such workers, and did not end in 40 s with them, twice. Now the bank gives
such a worker no bucket. Five alternating runs then made 4,400 to 7,500 tasks a second without them and 2,700 to 10,300 with them, on a machine too busy to tell those apart.

## How many allocations

| option | |
|---|---|
| Each worker exits once it has been idle, as in HyperQueue | Simple, but allback spreads tasks. A trickle would keep every allocation alive. |
| **One rule for both ways: a slot for each task** | Chosen. It grows to the least that was wanted in 2 s, and shrinks to the most that was wanted in the idle timeout. |

The size of an allocation is learnt from the first that joins, so the user need not say in our flags what they have said in Slurm's. Tasks that no worker can run would hold the
maximum for ever, so tasks that wait beside a free slot count as one. Neither rule was tuned, or tried on a real site's queue.

## The time limit

| option | |
|---|---|
| `sbatch --signal=B:TERM@60` | Slurm's manual says that it may come up to 60 s early, which is all of a short allocation. |
| A timer in the allocation | `SLURM_JOB_END_TIME` is newer than Debian's Slurm, and misses a limit that is changed later. |
| **The scaler reads the time left from `squeue`** | Chosen. It is the same drain as for an idle allocation, and the scaler can ask for the replacement at once. If it has died, Slurm's own SIGTERM still starts a drain. |

The scaler saves nothing. Its allocations are the jobs that have its folder's name, so one that restarts takes them over, and an `sbatch` that timed out after it had worked leaks nothing.

## Testing

Stand-ins for `sbatch` would test our own beliefs about Slurm. Each test starts a real one instead, with its own munge key, ports and folder. The four ran side by side in 34 s,
most of which is waiting for half of a one-minute limit.

## Sites that are not like ours

Stand-ins for other sites' commands, and a reading of the manuals, showed that we trusted Slurm's commands too far.

| | was | is |
|---|---|---|
| A banner around the job's id | an error and a growing pause, though the job was made | the last line that is an id |
| `--clusters=other` | `squeue` showed none, so more were asked for without end, and none was cancelled | `sbatch`'s answer names the cluster, and all later commands get it |
| `squeue` or `sbatch` fails | it went on with what it knew, and could pass `--max-allocations` | no `sbatch` without a list since the last failure |
| A command hangs | it held a lock, so Ctrl-C hung too | 30 s |
| `squeue` fails at the stop | nothing was cancelled, and the exit code was 0 | the known ids are cancelled |

To find the cluster in the user's flags would mean knowing `-M`, its abbreviations, two variables and any wrapper. The answer covers all of those, but for one case: if the very first
`sbatch` makes a job on another cluster and its answer is lost, that job is not counted. It ends by itself with our cluster. Several clusters at once would need ids with a cluster in them, and a list from each.
