# A shorter manual

## The problem

The docs had grown to 45,000 words, since each fix added its sentence to every page that it touched. A call was explained in its guide, in the reference, and again for Python and for provers.
The page on performance had [figures of many commits](past-performance.md), some of which contradicted each other.

## The options

| | |
|---|---|
| Drop whole pages | Each has limits that stand nowhere else. |
| Shorten the promises to links | That page repeats the guides most, but it is the contract by which the black-box check judges. It stayed whole. |
| **Explain each thing on one page, and link from the others** | Chosen. A threshold stays only if a user can act on it. |

## What the manual no longer says

All this held when it was taken out. None of it is a promise.

- **Banks.** The proof that a replica may keep its vote is [a token in `/dev/shm`](keeping-the-vote.md). With less than 512 MiB and four times its state free, it takes snapshots more often. Below 512 MiB and one state it is short of room, and further growth fails a job. A bank spends only a part of its time on questions.
- **Backups** are of the whole cluster also because workers delete the copies of tables that their banks have freed.
- **Upgrades** take three times as long for each task from a portable state of format 1 or 2.
- **Retries.** Long waits for a slot count only in part toward the time that a task's tries must span. It takes a slow run for each slot, and two more, to tell a slow worker.
- **Slots.** While one long run is in a wide task's way, small tasks use the other slots. A prover that has waited for a table, and then finds no slot, is handed back after 30 s or as long as it has worked.
- **Loans.** Little is lent while every slot is busy, or if tasks are long. Tasks that outlive a loan pass to the borrower through the bank, while they go on running.
- **Tables.** The disks of a bank that is down get new copies only if no other will do. With two domains, the copies go to three machines if there are. A worker that reaches no copy for four seconds gives `Stalled`. Tables with the fewest copies are repaired first.
  A table that is nested more than 64 deep has the lowest home among its deep references, so that any structure is freed in time.
- **Workers.** The process `sweeper` ends [what a worker leaves behind](leftover-processes.md), and `output-relay` waits for up to 1 s before it [drops output](own-output.md).
- **Security.** A stranger's handshake is dropped after five seconds, and a node keeps at most 1,024 in progress. Memory for a frame is taken only as its bytes arrive, and the decoders are [fuzzed](../fuzz).
  The credentials that a local cluster makes unasked have no `client` and no `ca.key`, since tasks can read them.
- **Shipping.** The search for keys unpacks zip and gzip, and bzip2, xz and zstd if the machine has those. A program that puts its original folder on `sys.path` still imports the copies. `submit` repeats its clean import only after a change to the files or the environment.
- **The monitor** asks each bank every 2 s, but not where a job's credit is while a bank's state is very large. The gauge of waiting tasks samples their types beyond 2,000 at a bank.
- **Slurm.** `squeue` runs once in 10 s, and a command counts as hung after 30 s. An allocation that is suspended or hangs is cancelled after about 2 minutes.

## What a simulated run draws

**The cluster** has 1 to 3 banks of 1, 3 or 5 replicas, 1 to 6 workers and 1 or 2 clients. Its sizes are often tiny, so that credit runs out, snapshots are taken and tasks go to disk all the time.

**The jobs,** 1 to 25 of them, are written down before they run, so their counts and results are known. They use flushes, scopes, nested tables, unique tasks and shared goals on graphs with cycles.
Some tasks err or crash their workers. Clients pin, cancel, delete and submit twice.

**The faults** last 1 to 12 s, and sometimes 70 s. Each run draws some of these:

- kills, power losses, and pauses shorter and longer than the lease;
- cuts of one way or both, late frames, and links that break;
- slow, old, blank and lost disks;
- banks that are added, stopped, retired or written off, and workers that are added or drained;
- beyond the failure model, most or all of a bank rolled back.

Then everything heals, except that workers without disks may stay dead.

## A best-first proof search

These are the runs behind [the guide](../docs/proof-search.md).

**Two to four times, on eight cores.** `plain` runs the same search on one core, takes only the best way, and has its lemmas in a hash map. Each row is from one eight-core VM, which also ran the bank.

| | steps | `plain` | on 8 one-slot workers | goals finished |
|---|---|---|---|---|
| Rust, `waerden.py 3 9 77` | 4,075 | 42 s | 10, 16 and 21 s | 4,200 to 9,500 |
| Rust, `pigeons.py 12 11` | 9,381 | 24 s | 9.2 to 10.1 s, three runs | 11,500 to 13,200 |
| Python, `waerden.py 3 8 58` | 1,349 | 22 s | 7.7 s, with their start | 1,400 |
| Python, `waerden.py 3 7 46` | 370 | 5.3 s | **6.1 s,** with their start | 1,200 |

Goals beyond the proof's steps were second-best ways that it did not need, and they are why the first row varies. Van der Waerden's proofs use no lemma twice. The pigeons' live on lemmas, but do not need the looking ahead:
with almost none, a goal took half a millisecond, and `plain` then proved 13 pigeons in 8 s, sooner than 16 workers did. A real SAT solver would beat all of these.
With goals of 5 ms, [`bench prove`](lemmas.md) took 1.8 s on 32 workers for a search whose goals take 36 s one after another.
