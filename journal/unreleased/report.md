# A job's report

This page describes [9d16dd4c](README.md), which was never released.

`done` convinced the user who ran a refutation, and would convince no customer. The job's record had no digest of its program or input, and no hosts.
Freeing 25,000 tables pushed every `joined` event out within 5 s, so a worker's id no longer led to a host.

## Counted runs by host

| option | |
|---|---|
| A counter that each task adds to | A job may have few counters, and a tiny task would pay for a lookup. |
| Each bank keeps its own, and the report asks all | They would go with a bank that is written off, need their own part in a cut, and count runs in escrows that turn out void. |
| Like the cost, without a share | It may arrive after the verdict, and knows nothing of escrows. |
| **Beside the tally, in the same report** | Chosen. It counts exactly when the tally does, through pens, cuts, removals and rewinds. |

A worker says nothing new: the bank names the host of a commit. Only a borrower adds its id and a count to its return, since the lender commits those runs. A task does no work for this.
The price is between banks, where a batch of counts names each host that has committed since the last.
With names of 16 letters that is 19 bytes a host, and the home decodes and files one in 220 ns among 4,000 hosts, or 377 ns among 48,000 (one core, at a load of 80 on the machine).
If 4,000 workers each committed 50 times a second, that would be 4 MB/s and a twentieth of a core at the home. No whole job was timed with and without it.
To send the hosts less often they would need a share of their own, which would hold up the verdict.

A fence is told by the first task of each job that it takes back. To tell it at once would stir a job that is at rest for a cut, and a death would cost a backup again.

**The bound.** 4,000 hosts that last two hours are 336,000 in a week. A job lists the first 3 MiB of them, about 50,000, and never drops one. To drop the longest silent would list the present fleet,
but a host that came back would then have a count that looks exact and is not. The runs that are not listed need no counter: they are the tally less the list. That is also right for a job that an earlier release began.

## Digests

The client makes them when it is asked, so a job that is never asked pays nothing.

- **Results** come in any order. A sum of their hashes needs no memory, but can be forged with a few thousand chosen lines, and no tool computes it. The sorted lines of `allback wait --json` can be checked with `sort` and `sha256sum`.
- **The program's** digest was in the first task's name already, for telling a repeat from an edit. A bank does not learn that of a later program, so the report only says that there may have been one. A job from an earlier release says so too.
- **The files beside the code** are not in that digest, so that a growing log does not make a repeat another job. So `--program` at first passed for a job that had read other axioms.
  Their digest now follows in the name, and a repeat leaves it out. The bank needs no new field for that.
- **Arguments** are hashed as text only where the kind shows that they are text. To guess from the payload could leave part of a Rust task out.
