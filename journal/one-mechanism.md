# How garbage collection becomes termination detection

## The problem

allback has two questions to answer: is this job done, and is this table free? They look different, and
most systems answer them with different machinery. Two protocols would each need their own story for
lost messages, crashes and leader changes, and the two stories would have to agree.

## The idea

Tel and Mattern (TOPLAS 1993) showed that they are one question. Invent an object for the job, and let
every task hold a reference to it. A task that spawns copies the reference into the child's message; a
task that ends drops it. The object is garbage exactly when no task is running, queued or in transit,
which is the definition of termination. Any correct collector is then a termination detector, and
weighted reference counting, read this way, is credit recovery.

## Where the code shows it

- `crates/credit` has no word for job or table. `Ledger::open` opens an account, `Ledger::settle` names
  those that have closed.
- A bank's `Task` (`crates/bank/src/bank/task.rs`) is `job: Share` and `tables: [Share]`, the same type.
  A commit pools them in the same loop without asking which is which.
- `Bank::close` is the one place that tells them apart, to choose between deleting copies and
  announcing a verdict.

## What it bought

Every further condition on closing became "hold a share", not a flag:

| wanted | done by |
|---|---|
| results are readable before the verdict (P6) | a `Parcel` holds a share of the job until home has filed it |
| counters are final at the verdict | the same |
| a task's failure beats `done` | the failed task's own share carries the notice home |
| a table in a result outlives the job | the job's record holds a share of the table until it is deleted |
| a pinned table stays | the pin holds a share |
| a half-saved table is swept | its account is opened before the bytes move, so the fence closes it |

## Options that we weighed

**Counting inside a bank, credit only between banks.** A bank could keep one share per account and a
plain count of local holders. It saves 12 bytes a reference. But it is a second mechanism, with its own
invariant, beside the first, and a commit has to look up each account either way. We kept real shares
on every task: a queued task is 104 bytes with two references, and one conservation check
(`Bank::credit_held` against `Bank::credit_out`) covers everything.

**Announcing `cancelled` at once.** Simpler for the user, but results accepted a moment earlier would
still be in transit, and P6 says they can be read by the time the verdict can. So even a cancelled
job's verdict waits for its credit. To keep that quick, workers hand running tasks back without waiting
for them to return.

**Homing each job at the bank that its name hashes to.** It would spread results over banks, but the
hash changes when a bank is added, and a name must mean one job. Jobs and pins live at the first bank.
The cost is that results funnel through it, and that clients wait while it has no leader.
