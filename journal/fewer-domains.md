# Fewer domains than copies

**The problem.** With one of three zones lost for good, every put waited for ever, although two thirds of the fleet were well: `bench weather --kinds pool` hung.

**The rule.** A table needs three copies in as many domains as have disks that stay, and in at least two. [`Redundancy::count`](../crates/protocol/src/tables.rs) says how many of some copies count: for each domain
too few, one more may share a domain. It replaced the separate counts of distinct domains in a put, and [puts, repairs and leaving workers](../crates/catalog/src/placement.rs) all go by it. When a domain returns the need rises,
and the ordinary sweep finds the tables that lack it.

| weighed on paper | why not |
|---|---|
| Two copies, one in each domain | Two machines would then lose a table. |
| Give a domain up when the putter cannot reach it | That saves the 2.5 s until the fence, but one machine's bad link would weaken all its tables. |
| Only if the cluster once had three domains | Every bank would have to remember that, even one that was added after the loss. The tables are as safe either way. |
| Delete the fourth copy after spreading | Only a free deletes a sound copy, which is worth more than the room. A disk that lacks room [now does](surplus-copies.md). |

Two traps. A put may have saved a copy in the zone just before that was lost, and would then put both others in one zone; so a domain in which it has a copy always counts as there.
And a new leader has not heard of other banks' disks, so it asks for three domains during its first second.

## What it gained

`bench weather --kinds pool`, in a test build on four cores. One run each.

| seed | the zone | over the bound |
|---|---|---|
| 2 | never returns | 1.08; it hung before |
| 4 | never returns | 1.09 |
| 6, with `--seconds 10 --task-ms 100` | never returns | 1.16 |
| 3 | returns | 1.06 |

## When a domain counts as gone

**With only two domains, puts go on.** The copies go to three disks in both, on three machines if there are, and never to one domain alone. A third domain or machine gets its copy within seconds of its return. One whose disks have all hung or failed for 15 s counts as gone, but not one whose disks are only full or slow. Give all the workers of a machine the same domain, or a put may end on two machines.
