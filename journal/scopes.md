# Scopes, nested tables and outside objects as accounts

## Does a scope's share replace the job's, or come on top?

The first plan, from the design's table, gave a scoped task a share of its scope *in place of* its job's. Only the
continuation would hold the enclosing account. Working it through before building it showed three costs:

- Counters and failures have no share with which to reach the job. They must climb one scope at a time, 10,000 hops
  at worst, and live progress with them.
- A cancelled job cannot drop its continuations at once: the job would close, and be forgotten, while tasks of inner
  scopes still ran. It must unwind level by level, which breaks P5 for deep nesting over several banks.
- Every task needs its job's id anyway, for the fair share.

So a scoped task holds both, and the scope's share sits first among its table shares. Parcels, verdicts, turns and job
cancellation did not change. A queued task grew from 104 to 112 bytes, and that is for the time stamp of `explain`.

## Dropped is not finished

The one new danger: a bank that has heard of a job's cancellation drops a task, and its share reaches the scope's home
before the cancellation does. The scope closes, and its continuation runs on half of the results, believing them whole.
So such a share goes home in a parcel that says so. The same goes for a *finished* task of a cancelled job, because its
worker may have dropped children that were never logged.

## Does a deep cancellation break P5?

It was suspected to, since it goes down a level at a time. It cannot: an open scope that has not heard has a task to run,
or a nested scope that has, and a scope that has heard closes without waiting for those in it. So continuations run
upwards until they meet the cancellation. In the simulator, with 5,000 levels spread over two banks, they met after
1,776 continuations, and the verdict came 6 ms after the last task (`sim/tests/scopes.rs`).

## Opening a scope without waiting

A worker cannot open an account, and asking first would cost each scope a round trip in a slot. Instead the continuation
is an ordinary child whose place is "after the next n children". The bank opens the scope when it places them. Staging,
flush names and undoing a failed run needed no new code, and a scope of 200,000 tasks crosses several commits like any
wide task. The price is that a scope's first tasks never run in their opener's burst.

## Nested tables

A table's home keeps a share of each table in it. Two options lost:

- *Let the outer table's share cover an inner reference.* No message is needed, but whoever walks a list keeps its head,
  and so all of it.
- *Open a table at the home of what it contains.* Any chain is then freed in one log entry. But `put` would wait for
  another bank, and all tables that contain one popular table would share a home. So this is done only past 64 levels
  ([bugs/chain-freed-a-round-trip-at-a-time.md](bugs/chain-freed-a-round-trip-at-a-time.md)).

A worker of another bank gets inner references by an errand on the ordinary channel. Its request is put off, and asked
again when the bank says so, which needs no second numbered stream from bank to worker.

Credit between banks is paced at a batch in 4 ms, which would be 40 s for 10,000 links that alternate. So a table's
closing seals its returns at once, and such batches run up no debt with the pace.

## Outside objects

An object is a table whose bytes are its location, with a task among its contents. A second type of reference would have
needed its own pins, results, nesting and bindings. The cost is three tiny files. The clean-ups of one log entry and one type make one
nameless job: a job each would let 100,000 frees take 100,000 turns against each user's one.

## Measured

On a 32-core machine that other work kept at a load of 30 to 100, in the tests' build, with 2 banks of 3 replicas. One run each.

| | |
|---|---|
| 121,392 scopes (364,177 tasks), two workers and two leaders killed, cluster start included | 2.0 s |
| scopes nested 10,000 deep, there and back | 38 s |
| 5,000 scopes, each cancelled by one of its two tasks, cluster start included | 0.4 s |
| a chain of 10,000 tables at one bank, until the last file is gone | 5.7 s |
| the same with 9,997 changes of bank, before deep tables shared a home | 16.5 s |

What all this costs a job that uses none of it, the fair share included: user CPU seconds of the whole cluster for 2 million
empty tasks, in release builds, alternately, six runs each. The machine was too busy (a load of 120) to compare wall times.

| | before, median (range) | after | |
|---|---|---|---|
| `scatter` | 11.4 (10.5 to 12.0) | 11.8 (11.3 to 13.3) | +3.5% |
| `search --task-ms 0` | 7.6 (7.1 to 8.0) | 7.9 (7.7 to 8.0) | +3.3% |

A profile showed no one new hot spot. Tasks are 8 bytes larger on workers and banks.

## Can the simulator fail?

10,000 seeds passed, with 207,860 runs of continuations, 7,955 of them of cancelled scopes, 7,626 references taken out
and 49,152 clean-ups. It found no bug, so eight were planted by hand, for 2,000 seeds each:

| planted | caught |
|---|---|
| a dropped task's share returns without a warning | 20 of 598 seeds |
| a continuation holds no share of the enclosing scope | 23 of 38 |
| a scope's members end with the first staged part | 8 of 2,000 |
| a table lets go of its contents when it opens | 24 of 33 |
| a worker is never told to ask again | 21 of 134 |
| a clean-up is dropped | 26 of 32 |
| no warning for children that were never logged | by no seed |
| references fetched for a fenced worker leak | by no seed |

The last two are now stories in `sim/tests/scopes.rs`, and each fails with its bug planted. The first of them did not at
first: its tasks took about as long as a commit, so the running one was probably logged already.
