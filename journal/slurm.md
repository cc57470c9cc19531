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

## What it does in each case

Each allocation is one batch job on one node. Its workers use the cores that Slurm gave, and cache tables in a quarter of the memory.
`allback status --workers` shows their host as `NODE#JOB`, and their output is in `logs/slurm-JOB.log`.

| when | |
|---|---|
| a task waits, and there is no allocation | It asks for one. That shows how many slots an allocation has. |
| there have been more tasks than slots for 2 s | It asks for enough to give each a slot, up to `--max-allocations`. Tasks that wait beside a free slot, as for a [type that no worker knows](../docs/versions.md), keep one allocation and get no more. |
| the tasks have fitted in fewer for `--idle-timeout` | It cancels those that are still queued, and then drains those that hold no task. |
| `--drain-timeout` and 10 s are left of a time limit, or half of a shorter limit | It drains that allocation, and replaces it if tasks wait. A task that has not finished by then starts again elsewhere, so **a task must fit in one allocation, or take [checkpoints](../docs/checkpoints.md).** |
| Slurm ends an allocation, or its node fails | Its tasks run again, as after any [fault](../docs/promises.md). Slurm signals a task's child processes too. The task must then raise an error, which is not charged, and not take their silence for an answer. |
| one is suspended, or its workers hang | After 10 s without a worker it no longer counts, so another is asked for if `--max-allocations` allows. After 2 minutes it is cancelled. Until its first worker joins, it has twice the slowest start so far on top of both. If it is cancelled before then, the next is kept three times as long. |
| one waits in Slurm's queue | It prints Slurm's reason whenever that changes. |
| a command of Slurm's fails, or hangs for 30 s | It asks for no more until `squeue` answers again. If a stop cannot cancel them all, it says so and exits with 1. |
| `--sbatch` names other `--clusters` of the site | They all go to the one that Slurm picks for the first, until none is left. `--array`, `--wait` and `hetjob` are refused. |
| a bank is away | The other banks' tasks get allocations as usual. None is given back as idle, since it may be at work for that bank. Those with no worker in sight are cancelled only if tasks could get no other. |
| one ends before any worker has joined | It shows the end of its log, and waits 10 s before the next, then twice as long each time, up to 10 minutes. |
| the cluster has been killed | Each allocation ends by itself after `--idle-timeout`. A cluster that resumes before then takes them over. |

It runs `squeue` once in 10 s, and not at all while it has no allocations. It touches only jobs named `allback:FOLDER`. Ports, credentials and caches
are each cluster's own too, so several can share a login node, and Slurm's nodes. The status page takes any free port if 7480 is taken.
Other users of the login node can read it, unless you give `--http-password-file`.

## What the scaler does, and when

| when | |
|---|---|
| tasks wait for slots | It asks for enough allocations to give each a slot, up to `--max-allocations`. It prints Slurm's reason while one is queued. |
| a task keeps erring, or excusing itself | It asks for one more allocation, until there are three, since those that it has may be sick. |
| the tasks have fitted in fewer for `--idle-timeout` | It cancels those that are still queued, and then drains those that hold no task. |
| an allocation nears its time limit | It is drained, and replaced if tasks wait. A task that has not finished by then starts again elsewhere, so **a task must fit in one allocation, or take [checkpoints](../docs/checkpoints.md).** |
| Slurm ends an allocation, or its node fails | Its tasks run again, as after any [fault](../docs/promises.md). Slurm signals a task's child processes too. The task must then raise an error, which is not charged, and not take their silence for an answer. |
| one is suspended, or its workers hang | Another is asked for, and it is cancelled after about 2 minutes. |
| one ends before any worker has joined | It shows the end of its log, and waits ever longer before the next. |
| a command of Slurm's fails, or hangs for 30 s | It asks for no more until `squeue` answers again. If a stop cannot cancel them all, it says so and exits with 1. |
| `--sbatch` names other `--clusters` of the site | They all go to the one that Slurm picks for the first, until none is left. `--array`, `--wait` and `hetjob` are refused. |
| the cluster has been killed | Each allocation ends by itself after `--idle-timeout`. A cluster that resumes before then takes them over. |

The scaler runs `squeue` once in 10 s, and touches only jobs named `allback:FOLDER`, so several clusters can share a login node.
