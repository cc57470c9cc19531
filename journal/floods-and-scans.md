# Floods, scans and ended jobs in the watch

Four bugs seemed to share the [watch on a copy](one-watch-for-a-copy.md), so we looked for one design that ends them all. There is none without privileges: a mount or fanotify would say who has looked, and containers forbid both.
Three had separate causes that could be removed. The options that lost were reasoned about, and not built.

## A flood of openings

Each opening of a shipped file is an event, since [a write to a mapping has no other](writes-and-walks.md). A pause of 0.4 s overflowed the queue of 16,384, and that counted as damage to every job's copy.

| option | why not |
|---|---|
| Do not listen for openings | A mapped write would mislead the next task again. |
| Stop listening to a file that is opened often | A loop over 2,000 files opens none often, and still fills the queue in 55 ms. |
| Find out afterwards what was lost | Times show a change, but a use shows only on a disk without `noatime`. |
| Always have a second queue for openings | A user has 128 instances, so only 64 workers would fit on a machine, and each file would take two watches. |
| **A second queue from a worker's first overflow on** | |

An overflow now voids that worker's runs without a charge, and leaves the copy to the others. One of the second queue only makes each file a suspect, whose time is then compared. So a worker loses its runs once in its life.
A file that travels inside a placeholder, as `data=["../axioms"]` does, still reports to that folder's watch. Such a task is excused 16 times.

## A scanner

A whole walk that lists folders passed, but one that opens files never did. Each door now has a bait, and a scan passes that opens the first bait, each placeholder once, and the second bait.
The openings are a walk of their own, so `find | xargs cat` passes too. A bait is as large as the largest placeholder, or a scanner that skips large files would leave a gap for a task's own look.
A walk has 60 s, since no run's answer counts meanwhile. A run that waits for its prover no longer waits for a walk, so it can be cancelled.

We thought of letting a partial walk pass once it has repeated itself. A task that always opens one file at the same moment repeats itself too.

## An ended job

| option | why not |
|---|---|
| End other jobs' idle processes when a run fails | A job with many errors would keep ending another's warm model. The holder may also belong to another worker of the machine. |
| Each worker asks the job's home | That is an entry in two logs for each worker and each look. |
| A fact in the feed for each open job | Each withdrawal sends every worker a list of all that is left. |
| **One fact with a home's last 16 ended jobs** | |

It goes only to workers that allow programs, at most every 20 ms, and costs about 100 bytes. Whoever misses it waits 15 s as before. A program that was put once for several jobs stays warm from its second on.

## What is left

A machine without times of access in any tmpfs still takes no job that has links. A disk would do, but for the looks that come while it is frozen, and a missed look is a wrong answer.
