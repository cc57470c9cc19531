# One job's variables, in the next

## The problem

A `--python` process outlasts its jobs, and so did [what a task had done to a module's variables](bugs/job-got-anothers-variables.md). [An earlier look](unshipped-processes.md) found no cure with a bound.

## The options

| option | outcome |
|---|---|
| Fail the next job | The job that is at fault has ended, and a cache in a dictionary is sound. |
| End a process that has changed | Two jobs of small tasks on one slot would start a Python at each turn. |
| A process for each job | `cx.kept` would no longer outlast a job. |
| Compare addresses instead of digests | It is quicker, but blind to a generator's state, and sympy's objects change as they are used. Not built. |
| **Keep a changed process for its job, and start another** | Built, in `crates/prover/src/idle.rs`. |

A task takes a process of its own job if one is idle. Before it takes another's, the worker asks that process whether its variables are as imported. So a job's own tasks never pay.
The process keeps its list of what packages hold, which was most of the 4 to 17 ms that a comparison used to take. What `__stays_behind__` names and what `functools.cache` remembers are not compared.

## The bounds

- While jobs take turns, a process compares for a tenth of its time at most. A job that comes back sooner gets a process of its own.
- Eight jobs at most keep idle processes. Past that, unchanged ones are shared whatever it costs, and the changed ones that were passed over first are ended.
- One that was passed over ends after 15 s without a task.

## What it costs

A program with a cache in a plain dictionary starts a Python for each job, and loses `cx.kept`, until it names that cache. With over eight such jobs at once on one slot, that can be at each turn.
Only the user's variables are compared. What a task sets inside a package, such as `mp.dps`, still reaches the next job.
