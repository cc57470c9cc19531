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

## What it gained

Each is one run, in the test profile, on four cores of a busy machine. The scripts were in `known/verdicts` until the commit that brought holdings, and the old figures are those that were noted with them.

| from the cancellation to the verdict | before | after |
|---|---|---|
| a scope with 20 million children, at a bank with half a core | 13 s | 0.55 s |
| a job with 2.5 million open scopes | up to 15 s | 0.77 s |
| a scope around 400,000 others, with 8 million members scattered on disk, and half a core | 7 s | 3.9 s |

The last took **27 s** at first. Sifting began as soon as a quarter of the members were dead, and so moved the other three quarters, which were about to die. It now waits until the cancellation has spread
(`nothing_is_written_again_while_a_cancellation_spreads_to_many_small_scopes_on_disk`).

We guessed that `prove` would gain too, with no search of the levels. It did not. This is the busiest replica's time for each task of `allback bench prove --seed 22 --depth 8 --task-ms 0`, with eight workers, in one run each:

| | µs |
|---|---|
| before, in a release build | 32 |
| with holdings and the index, in the test profile | 37 |
| and with books and scopes in an [`AccountMap`](../crates/credit/src/account_map.rs), and [chores](bank-parts.md#chores) | 35; the other replicas went from 33 to 29 |

The profile is flat, and about half of it is searches and changes of trees: by our count a scope meets some fifty of those between its opening and its end. One record for each scope, with its book, its holding and
its levels, would save most of them. So would not logging a scope that opens and ends on one worker. Neither was tried.

With call graphs, in the test profile, these are the parts of a bank's time in one run each:

| percent | `prove` | `lemmas` |
|---|---|---|
| a queue's holdings | 13 | 5 |
| its levels, and the index of members | 19 | 10 |
| the records of scopes, and their indexes | 19 | 10 |
| the graph | | 38 |

`lemmas` had become 14 to 28% slower since fac8da89. Each of its goals is alone in its part, so it enters and leaves two trees more than it did, for a holding of one. That is at most 15% of the bank's time, so it may be half of the loss.
A level has one scope, and could keep that holding itself. By this table that would save about an eighth for `prove`, where we want over two fifths.
We tried keeping each level in a box, so that the tree moves fewer bytes. The bank took 9.6 and 9.0 µs for a goal of `lemmas`, against 10.0 and 9.2. The workers gained as much, so that is noise, and it was not kept.

## Who is told

Every bank logged the cancellation and the end of every scope. Now only its [audience](../crates/bank/src/bank/lifecycle/audiences.rs) does.

| | why not |
|---|---|
| Each bank passes the cancellation on to where it sent members | It must then hear of the end of scopes that were never cancelled, to forget them. |
| A bank that gets a member tells the home | One more item for every member that moves, and a cancellation that chases a branch loses a round trip at each level. |
| **The home notes where it sends members, and is told of those that are passed on** | chosen |

A scope that is older than the last change of the membership is for every bank, which covers lost and retiring banks, and states that have no audiences. A bank that is away now gets so few
cancellations that the list which kept them back could go. With four banks and `--depth 7`, all replicas together took 99 µs for each task without audiences, chores and the `AccountMap`, and 93 with them. That is within the noise, and sixteen banks were not tried.

[Pauses](bugs/cancel-lost-to-a-tree.md) stay. A cancellation still goes down one level for each message, so a branch that forks can still outrun it.

## What stays one by one

A cancelled *scope* around many others still reaches them one at a time, since only their continuations know that they are inside it. So do the goals in a graph of waits, and the tasks that wait in a channel.
