# Work that is in the history, and how it was ported

CI refused 5ad6e15e, one commit on 6b514bc1 with the features that a service for many customers needs. The code then moved on without it.

## A port, and not a merge

| option | |
|---|---|
| Merge or cherry-pick it | It adds 18,058 lines in 591 files, and against d30d071b it has 343 conflicts in 139 files. This page once claimed that `git cherry-pick` would bring it back. |
| Write the features anew | Each had its options, figures and tests already. |
| **Port it by feature** | Chosen. Each feature's hunks were merged alone, and read against what had changed. |

A merge would also have gone wrong without a conflict:

- Both sides had a "suspended job 2". Today's reader ignores unknown fields, so it would have dropped an owner or a deadline in silence.
- It would have deleted three tests of known issues that the commit had only renamed to limits: `follower_misses_events`, `clean_up_without_end` and `repeated_submit_with_a_set`.
- A repeated flush is now compared by its children's values, and knew their form by their kinds. A pool or JSON gives a kind of its own, so such a child [would have been misread](pools.md#what-the-port-had-to-add).

## What was ported

| feature | lines in its own files |
|---|---|
| Fixes for [late results](bugs/goals-kept-every-proof.md), [answers that overtake a cancellation](bugs/answers-overtook-a-cancellation.md), [old clean-ups](bugs/cleanups-were-dropped.md), [tiny queues](bugs/frontier-stayed-in-memory.md) and [a worker that stayed barred](bugs/recovered-worker-stayed-out.md) | |
| [`allback get`, asyncio and Rust's `run`](web-services.md) | 350, 342 and 145 |
| [Pools, and tasks by name](pools.md) | 123 |
| [What a job cost](cost.md) | 277 |
| [Owners, weights and deadlines](owners.md) | 1,109, with the limit on slots |
| [Sticky keys](sticky-keys.md) | 355 |
| [Slots for small jobs](small-jobs.md) | 1,139 |

Together the features [cost `scatter` 5 to 13%](price-of-a-service.md), half of that for [table ids](table-ids.md) that the code had anyway.

## What was left out

| | why |
|---|---|
| `--max-slots` | Its permits take 678 lines and reach into 22 files. With the limit, a small job beside long tasks took 45 s in place of 0.4. |
| Credentials that are confined to one owner | Other customers' tables stay open to a guess, so these promise more than they give. |
| Table ids, repairs, revocations, a bank's room, Slurm and the test scripts | The code had mended them otherwise. |
| Answering 32 waiters in one action | It took 15 million waits from 5.7 to 3.9 s of a core, and the verdict was still late. |
| A shorter manual | The manual had changed in nearly every line. |

228927df, 100a4349, 192fc5fa, 2b253d2b and 7afb7783 are early drafts of fixes that are in the code.
