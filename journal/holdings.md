# Holdings: a cancellation reads no task

## The problem

Each task had its own shares of its job and scope. So a verdict after a cancellation waited while every waiting task was found, decoded and emptied: 13 s for 20 million children,
and up to 15 s for 2.5 million open scopes, against the 5 s of P5. Three fixes had each added a way to drop some tasks unread ([1](bugs/cancelled-frontier.md), [2](bugs/small-scopes-on-disk.md), and sums for a wide task's children), and each left a case out.

The members of a scope were also found by a search of every queued level, once for each entry that cancelled anything. A profile of `prove` gave that 19% of the leader's time.

## The options

| | a cancellation costs | why not |
|---|---|---|
| Announce `cancelled` before the credit is back | nothing | It does nothing for a cancelled scope, whose job must still reach `done`. |
| No task at a bank has a share, but only a ticket of one holding for each account | one step | Tasks that run must keep their account open, and those that wait must not, so it needs two counts. Any code that holds a task could meet a dead one. |
| A holding for each scope that has its members' tables too | one step, tables included | A sum for each pair of scope and table. With a library of tables that is as many sums in memory as tasks on disk. |
| **A holding in each place where many wait** | one step for each place | chosen |

Only the last was built.

## What it is

A holding is the *sum* of the shares that were put in, and their number, for each account and issuer. We first meant to keep one share and split it again. But then every push and pop needs the ledger, and splitting
may issue notes. With a sum, a task that leaves takes the mean, which is at least one unit. Nothing is issued or given back, so the audit's totals hold by construction.

The places are a job's queue in memory, its tasks on disk, a batch of staged children, and the continuations. What waits there has another type than a task that may run, and only its holding can turn it back.
Each counts for itself, so a count is changed in just the file that keeps its tasks. The simulator also recounts them by search.

- **A job** gives back its sums in one step. Its queues become scrap, and its continuations dead. Its scopes are told later that their members were abandoned.
- **A scope** is found through an index of levels. Those in memory go a level at a time, with their part of the holding, so no dead task is ever in a queue in memory and nothing that hands out tasks has to ask.
  Memory bounds their number: a level counts 512 bytes. On disk, all members die in one step.
- **On disk,** "dead" means "has no holding". To sift, it is thus enough to look among the scopes that are alive, which are few when it matters.

Shares of tables stay with each task. They are promised only within 30 s, and a holding for each would cost a map operation for each table at every push and pop.

## What stays one by one

A cancelled *scope* around many others still reaches them one at a time, since only their continuations know that they are inside it. So do the goals in a graph of waits, and the tasks that wait in a channel.
