# Tasks' memory

In `allback bench weather --kinds memory`, tasks take 5 to 200 MB without saying so, eight at a time, on machines that have 320 MB for them. That lost 78 machines, and gave no verdict.
A task that grew without end was tried for ever, since a SIGKILL blames nobody.

## Who limits it

| | |
|---|---|
| Users say what each task needs | They do not know. A solver's memory varies 40-fold within one job. |
| `RLIMIT_AS` | It counts mapped tables and what a runtime only reserves, and a task that meets it merely seems to crash. |
| A control group for each run | Most workers may not make one, and threads cannot be in different ones for memory. |
| **The worker measures, and stops a run itself** | It works anywhere, and knows which task it was. It can be too late, so it also leaves word for its successor. |

A task that was stopped is from then on [large](wide-tasks.md), with two figures. What to keep free for it is a guess, and a worker that has less runs it alone. What it has outgrown is proven, and sends it to a larger worker.
Only the second can fail a job, and [one rule](#whom-to-blame) says when.

## Hold first, then stop

These are times over the bound in a model of one worker (`crates/sched/src/memory/tests.rs`), with two seeds of the benchmark's tasks. A restart costs 0.1 s there.

| | threads | processes |
|---|---|---|
| Stop the largest, and learn what a type takes | 1.57, 1.43 | 1.44, 1.30 |
| Hold threads that grow, and learn nothing | 1.46, 1.37 | |
| Both | 1.30, 1.30 | |
| Also promise a run its type's median and not its mean, and leave the largest room for its type's peak | 1.27, 1.23 | 1.41, 1.31 |
| **Also hold processes** | | 1.23, 1.20 |

Holding was meant only for threads, whose stop costs a restart. To kill a process seemed cheap. But the largest run tends to be the longest, so each kill loses much work.
But a shell with job control took its held solver for one that had ended, and a job was `done` with 9 of 12 proofs. So only a prover without children is held.
Learning matters most where tasks are alike: with 100 tasks of which two fit, it takes 2 restarts or 6 kills, in place of 105 or 98. With small and varied processes it loses: 1.30 against 1.17, or 1.18 with the median.

Three more trials, over 30,000 tasks and with restarts of 0.4 s, from 1.33 and 84 restarts:

- Holding earlier, as the banker's algorithm would, seemed sure to give fewer jams. It gave more: 1.46 and 130. Small runs pass, and the large ones pile up.
- Starting nothing that takes memory while any run is held: 1.32 and 76.
- Letting the largest use the last thirty-second of the limit: 1.28 and 57. It then got three quarters of that. [The margins have since moved](memory-margins.md).

A thread that is stopped while its type is hardly known counts as half as large again. Otherwise like tasks took 6 restarts to learn, and now take 1 or 2.

A thread is held in the handler of a signal, perhaps with a lock that the worker needs. So a hold lapses after 0.1 s unless the driver's own thread renews it.

## Which thread is large

| | |
|---|---|
| A counting allocator | The allocator is the user's, and a solver in C does not use Rust's. |
| Run every neighbour alone in turn | Each stop would cost eight runs alone. |
| **Divide each rise of the process by its threads' page faults** | Nothing is added to a task's path. It misses memory that an allocator uses again, and threads that a task starts. A wrong guess costs only time, since proof takes a run alone. |

## Measuring processes

Proportional sizes count shared pages once, but the kernel must visit every page for them. So they are read only when a run has two sizeable processes. A command that is being started has its caller's very memory, and each is
given all of it. `kcmp` told that, but containers forbid it. Such a child has not executed a program and has had almost no faults, which `/proc` shows to anybody.

## Several workers on one machine

To divide the machine among them would fail a task that needs a tenth of it, on 32 workers. A shared ledger would miss other programs, and other containers. So each watches what is left, and stops its largest run once that falls below a margin
that rises with the run's size. The largest on the machine then goes first, and nobody confers.

At first such a stop counted toward proof like any other. With four workers in one group of 800 MiB, a task of 300 MiB then failed its job for its neighbours' memory. Now it is an error, and only if the machine has never had more left.

A first version took `--task-memory 10GiB` at its word in a group of 800 MiB. A task that grew without end was stopped 52 times in 30 s, and never came near the limit that would prove it too large.
A limit is now cut to seven eighths of what there is.

## If the kernel is quicker

The note names a task by its id at the dead worker. Its successor may join after the fence, when the task could be anywhere. So the bank looks for the note when that task is next on a worker that is fenced, which for a culprit is soon.
`oom_kill` in `/proc/vmstat` tells the kernel's kill from an operator's. A control group's own count would be gone with its container.

## On real processes

These are development builds, with all 12 workers and their banks on four cores of a machine whose load was 30 to 135. No machine was lost in any run. With `hog`, its job failed in 6.0 s, and the search took 1.05 times its bound.
`memory` took 1.48 to 1.52 before the last two trials above, and 1.36 after, against the model's 1.30. A real restart costs more than the model's: tables that the worker had not saved are lost, with the work that used them.
Near the limit a look took 0.6 ms, a sixth of all the processor time. It now asks the control groups only when they could have filled, and only the threads that have runs. What that gained by itself was not measured.

Later runs had the four cores to themselves, one run each, before and after [the rule below](#whom-to-blame). No machine was lost.

| | before | after |
|---|---|---|
| `memory`, over its bound | 1.27, 1.32, 1.28 (seeds 21, 22, 7301) | 1.24, 1.30 (22, 23); 1.31, 1.30, 1.32 (7301 to 7303) |
| `memory,hog`, seed 24 | | 1.34, and the hog failed in 4.6 s |
| `hog --seconds 10`, until it fails | 4.5, 5.2 s (22, 23) | 5.3 and 4.0, 4.1, 4.0 s (22, 23, 25) |

So the rule changed neither figure. We had taken the 1.39 to 1.66 of seeds 7301 to 7303 for the policy's, but those were measured with ten benchmarks at once.
A hog runs twice. From its first stop to its second now takes 0.8 s and not 1.4 to 1.7, since no worker has to empty. It needs 0.64 s of that to grow.

## Whom to blame

A task of 204 MiB failed its job on a worker with 300, where an earlier panic had loaded the symbols for a backtrace. A prover of 8 MiB failed on one with 64, which had kept the buffers of a put.
Both came of asking how much of a process is the run's own.

| rule | what went wrong |
|---|---|
| Alone, and it took seven eighths of the limit itself | Beside a cache that other tasks keep filling, a task that grows without end is tried for ever. |
| That part halves with every third stop | In the end it blames any task. |
| Also restart if over an eighth is nobody's | Other tasks fill the new process first. Some restarts had no goodbye, so the worker was fenced. |
| **Alone, as the first run of a new process** | Nothing is divided, so nothing can be laid to the wrong run. It costs a hog one more run and one restart. |

The hard part is to be first. A task that is handed back goes to the emptiest worker long before its own has restarted. So it waits at its bank, and the entry in which a worker joins delivers it.
Any newcomer will do: two workers of one host may swap their sites. The wait is 2 s and doubles with each stop, since the worker may never return, or may take a minute to import its libraries.
Without that wait, the story `what_other_tasks_leave_in_a_process…` fails, as it does if a used process may convict. Both are planted bugs.

Three cases are not the task's for sure, even alone: the machine gives out below the limit, the kernel kills the run, or the process has panicked. The first two had counts of their own, six stops and three,
after which one machine's shortage was taken for that of all its size. Now each is an error, and [the tries](standing.md) tell the machine from the task.

While only provers run, the worker's own process does not count. It holds nothing of theirs, and a put of 200 MB would fill a new process just as it did the old.

A restart always says goodbye now. Skipping that saved one trip to the bank, and cost a fence. If the kernel is quicker, the note still speaks.

## Details that the manual leaves out

[The manual](../docs/resources.md) has what a user must do. These details hold too.

- By default that is what its machine or control group allows, less an eighth and the tables' `--memory-budget`, but at least half. The worker logs the figure as it starts.
- A worker starts a task only if there is room for what that type has lately taken in that job, even if the runs that still grow double. Other jobs use the free slots.
- A task whose run was stopped runs again with room kept for it, then alone, and then as the first task of a new process, for which its worker restarts.
- A resumed job that once needed a larger worker also waits 10 minutes for one.
- A prover is held by SIGSTOP, unless it has children, and is stopped by SIGKILL. A Rust task is held by the signal `SIGRTMAX-3`, and is stopped through `is_cancelled`. If it goes on growing, or keeps the worker over its limit for a quarter of a second, the worker restarts without waiting for its other runs.
