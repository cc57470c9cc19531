# Outages that nobody heard of

## The problem

Faults from other systems' bug reports were tried on d30d071b. In four of them allback was right, and its operator heard nothing or the wrong thing.

| seen | cause | now |
|---|---|---|
| With the first bank down for 15 s, `status` named no wait, in 2 runs of 2. | `--join` also named a second bank, as the manual advises. Its frames that show the way counted as hearing the first. | Frames that any bank sends do not count. |
| A monitor that started in an outage exited, so no alert could fire. | It waited only if some replica said why there was no leader. | It waits for good, and serves a sample time of 0. The alerts begin with `up`. |
| On three nodes Kubernetes could evict all workers at once, and no replica ever. | Workers had no budget. The spare had no node, and so used up the bank's. | A quarter of the workers may go, and two replicas stay. |
| A spot machine went without a drain. | Clouds give notice in their metadata service. | `deploy/spot` has a handler. |

## The bank's disruption budget

| option | outcome |
|---|---|
| `maxUnavailable: 1`, as it was | With a real scheduler on three nodes, no eviction was allowed, so no node could be drained. |
| Three pods, and a spare only on request | Applying that to a stopped cluster would remove a pod that may have a seat. |
| A spare that may share a node | If that node's seat is evicted first, it finds no other, and the spare then cannot go. Reasoned. |
| **`minAvailable: 2`** | One eviction is allowed on three nodes. On four, two may overlap: the first leaver votes until the spare has its seat, so a majority stays. If that hand-over runs out of time, the bank pauses until a pod is back, and loses nothing. |

## The notice

The handler is a script beside the worker, and not a part of it. A worker that asked by itself would send requests to a metadata address from every laptop and test, and would need to know each cloud.
The script takes its address as an argument, so its test can only ever reach its mock. The three protocols are as the clouds document them, and have met no real cloud.

## Three of the same list that were about input

- Indented JSON failed a prover's job unless that was shipped. Line ends are now blanked wherever JSON becomes a prover's task. The first try did so in the prover's crate, by the task's shape, which the worker has dropped by then.
- `LocalCluster` counted the cores of its affinity, and started 16 workers under a quota of one. It now asks what every Rust default does.
- `cubes` read only the first stream of an xz file, and said "Feature disabled" for bzip2 and zstd.
