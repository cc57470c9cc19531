# A model of credit with commits and fencing

Property tests show that ledgers keep their sums. They cannot show that the rules around them are enough: what a commit
may do, what a fence takes back, and what must hold a share. `models/src/credit` checks those on every schedule of a
small cluster, with `stateright`.

    cargo test -p allback-models --test credit -- --nocapture              # about 10 s on two cores
    cargo test -p allback-models --test credit -- --nocapture --ignored    # the larger sizes

## What is in it

Two banks with a worker each, one job and one table with different homes. Tasks finish, spawn, flush, keep a handle and
move between banks, and each sends a result home. Replies to commits get lost, parcels arrive in any order, and a fenced
worker goes on committing. The ledgers and pools are the real ones: a state is their encoded form, since shares cannot be
cloned. The bank around them is a small one written for the model, so this checks the rules, not `crates/bank`.

Left out: Raft, time, scopes, cancelling, commits of several tasks, and tasks that start before their commit. A task moves
at most once. Rings of three or more banks are left to the property tests.

`stateright`'s `eventually` can miss a failure when paths join, so closing is checked as a safety property. Every step uses
up something finite, and in a state where no step has to happen any more, both accounts must be closed and all books gone.

## Results

No promise was broken, and the model found no bug in `crates/credit`.

| tasks | units in a note | fences | states | in CI |
|---|---|---|---|---|
| 3 | 1 | 1 | 469,987 | yes |
| 3 | 2 | 1 | 180,846 | yes |
| 4 | 2 | 0 | 81,890 | yes |
| 4 | 2 | 1 | 3,207,579 | |
| 3 | 1 | 2 | 11,848,568 | |
| 3 | 2 | 2 | 3,837,713 | |
| 3 | 3 | 2 | 4,031,403 | |

The model must also reach the races that it is for: both banks pledged, a zombie's finish racing the rerun, and a rerun
flushing again. That check showed that three tasks with notes of 2 never make both banks pledge, hence the job of four.

Each of these variants breaks one rule, and a test demands that it is caught:

| flaw | caught as |
|---|---|
| a handle is reclaimed without a fence | early free |
| a zombie's commit is applied | early free, under the rerun |
| a fence drops the worker's tasks | early done |
| a fence forgets the worker's handle | never closes |
| a repeated commit is applied again | an honest commit is refused |
| a rerun's flush is accepted again | counted twice |
| a task moves without the names of its flushed children | counted twice |
| a flush gives away the parent's whole share | early free |
| a result travels without a share | result after the verdict |
| a task travels without its share | early done |
| a return is delivered twice | credit not conserved |

Five bugs planted by hand in the real ledger and pool were caught too.
