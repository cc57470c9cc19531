# New code for a running job

**The problem.** One optional field more, and a job stood with 344 tasks that no new worker could read, while one binary could not have both types. And a parked task could only be retried in the very program that had crashed on it.

## Where a new program lives

Each shipped task carries its program as its last table.

| option | why not, or why |
|---|---|
| The bank swaps that table in each task. | A payload has its tables' sizes in it, and banks read no payloads. The frontier may be millions of tasks, on many banks and their disks. |
| Only parked tasks get it. | Every other task would have to crash and be parked first. |
| Each worker asks the job's home before its first task. | It is exact for new workers, but costs every shipped job a commit, and stops them all while a home is down. |
| A field of the job, and a new fact in the feed. | It needs its own code in the feed, the audit, a home's retirement and a suspended job. |
| **An offer to a bound that no task can name.** | All of those carry bounds and their tables already. |

The bound's value counts the replacements. A run looks at it without a lock, and only a worker that has heard of one asks the home for the table. So other jobs pay nothing.
The home lets go of the table at the verdict.

News is not ordered with deliveries, so a task may still start in the old program just after the change. That costs a try and never a wrong reading. Two waits make it rare: a new worker's shipped runs wait for its first news, and the client waits 250 ms before it unparks.

## Which tasks may move

Shipped tasks had no shape, since a job had one program. To start the old program and compare the two greetings would need no change to tasks, but the old one may be just what cannot start. So each task now has its type's version, or a hash of its signature, after its name: 2 bytes for a plain prover and 18 for Python.

A task that does not fit runs in its own program. An error there would fail a job that does not park, for an edit that had nothing to do with that task.

## Two shapes in one Rust worker

Kinds already told them apart, and only the reader of JSON was in the way. The last type to be added has that. But a first task in JSON that has flushed is tied to the shape that did, and a worker with both would have read it by the other.
Such a task is now delivered under a kind that names its shape. The bank still finds the reader by its name, so workers list the earlier shapes under another.
