# What a `--python` worker's processes carry over

A `--python` worker serves many jobs from a few long-lived processes. A model that tested bb87b84a found seven ways in which the wrong code or
variables reached a job. Six are fixed. This page has the two decisions.

## A process always ends after a failed run

It used to stay if any file had changed, so that its successor would not load the edit. That [kept what the run had left half done](bugs/edit-kept-a-failed-runs-state.md).

| Option | |
|---|---|
| Stay only for a rebuilt library | It keeps the wrong answer for those. |
| Always end | Chosen. It removes a message and a check. After a rebuild, one error fails the job, with the library's name. |

Our first guess was that a successor has all the old texts. It had only those that the first process read as it loaded. A module that a task imports
by a computed name, or that another loader reads, would have come in edited, and halfway through a job. So each process now appends what it has read to the
worker's file, before anything of its run can count. The file is only appended to, and a torn end is cut off, since a process may be killed at any time.

We thought of having every loader compile the kept text. A task with a `version` that writes a module and loads it by its path would then
run the old one, and nothing would tell. So other loaders read the disk, and the run fails if that differs.

## An earlier job's changes to variables

A worker compared the client's variables with those that its import made, and not with what they were by then. So
[a job got `OPTIONS` as another had left it](bugs/job-got-anothers-variables.md). Shipped jobs and `Program`s have processes of their own.

We timed the comparison that each change of job would need, as the least processor time of ten, in a debug build on a shared machine:

| The process has | One comparison |
|---|---|
| one small module | 3.7 ms |
| also numpy and sympy | 17.5 ms |
| also a dict of a million entries | 90 ms |

| Option | Why not |
|---|---|
| Compare at a job's first task | It covers only the process that runs that task. |
| Compare at each change of job, and end a process that has changed | Two jobs of small tasks on one slot would pay that at each turn, and a whole start if a module has a cache. Nothing bounds that. |
| Compare once for each job that a process meets | Jobs that run together still see each other's changes, and those with a cache still restart each other's processes. |
| A process for each job | It is sound, and is what shipping does. But `cx.kept` would no longer outlast a job, and sticky keys are there for that. |

None of these was built. [The cure](variables-between-jobs.md) keeps a changed process for its own job, and starts another beside it.
