# A task that crashes its process

**The problem.** A task that aborted was retried for ever, and killed all six workers of a cluster. A bank sees only a
fence, which a power loss causes too, so it cannot blame anyone. And the culprit may be a child that it has never heard of.

## Who brings the evidence

| Option | Why not, or why |
|---|---|
| Count fences, and run a task alone after several | Three unlucky machine failures would fail an innocent job. |
| A note in the data folder, read at the next start | Nothing is learned unless something restarts the worker. An unlogged task has no id, so the note must name a hash of its payload, which a parent that draws random numbers never makes twice. Every worker would have to be told the hashes, and check its tasks against them. |
| A parent process that watches the worker | It learns how the worker ended, even by `_exit`, but not which task it was, unless every tiny task writes that to shared memory. |
| **A last commit by the dying process** | Chosen. The crashing thread is held in its signal handler while the driver commits. A commit logs every live task, so the culprit has an id by then, and its count of crashes is kept beside its errors. Tiny tasks pay nothing, and the crashed worker's tasks run again at once and not after a lease. |

These were reasoned, and only the last was built.

Its cost is that it leans on a broken process. Memory may be damaged, but it may have been so at any earlier commit too, and no
run that ends after the crash is counted. The crashing thread may hold a lock that the driver needs. Then the process dies after 1.5 s
with nobody blamed, and the next crash gets another chance. One such case would have come every time: a deep recursion that calls
`is_cancelled` at each level overflows inside that call, with the books locked. So the stack is probed before the lock is taken.

## Whom it blames

The thread that crashes may be the victim of the task beside it, so a first crash only makes a suspect, which then runs alone. So does one that has
[twice been beside a crash](bugs/culprit-never-suspected.md).

A crash on a thread that no task owns makes suspects of all that run. Running alone is not proof enough there: a suspect waits until
the tasks before it end, so it starts just in time for a thread that one of them left behind. The threads are therefore listed
as a suspect starts, and only its own or a newer one can convict it.

A suspect goes to its bank's emptiest worker. But the emptiest is soon the one that crashed and was restarted, so a suspect that
waits behind a long task is asked back whenever a worker is idle.

How many crashes convict a task is [the same question as for errors](standing.md#crashes).

Provers were charged for SIGKILL like for any crash, so an operator or the kernel could fail a job. They no longer are.
