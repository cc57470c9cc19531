# Containers, and a gauge for autoscalers

## The manifests

- **Kubernetes restarts whatever exits,** and a start always goes on from a barrier. So `allback stop` would have been undone within a second, by the old image. A shell around the replica would have to pass signals on, so it is a flag, `--stay-stopped`.
- **Readiness is the leader's word.** A port that is open says nothing of catching up, and an HTTP port on each node would be a listener without credentials. `allback ready` asks for the status, which lists every worker. So workers use it only as a startup probe.
- **Workers have volumes.** An `emptyDir` would do for drains, but an upgrade replaces every pod while the banks are stopped, and would lose every table.
- **A bank is created by a job of its own.** An init container would create a second bank whenever the first pod's volume was empty.

kube-apiserver 1.34.3 accepts them strictly, with no warning from the `restricted` standard. It takes over 200 MB with etcd and kubectl, so that check is a script of its own. There was no Docker engine, hadolint or kubeconform at hand.

## Waiting tasks by type

The types that every worker runs share one queue, in packs and files that are dropped unread at a cancellation.

| | |
|---|---|
| Count each type exactly | Every holding, pack and run on disk would need a count for each type, and the portable state a migration that reads all tasks. |
| One series for the shared queue | Its name would change whenever a worker came or went, just when an autoscaler acts. |
| **Divide the shared queue by a sample of about 2,000 tasks** | chosen: no state, and nothing on a task's path |

The sample errs only among types that the same workers run, where no autoscaler needs to tell them apart. With no worker at all, every type is shared, and a rare one may be missed until the first worker joins.

## Probes, and what the gauge counts

**A pod is ready** when `allback ready --no-takeover` says so: its worker has joined, or its leader finds its replica healthy. The disruption budgets keep two of a bank's replicas ready, and let a quarter of the workers go at once, rounded up.

- `allback_tasks_waiting` counts every task that lacks a slot: at a bank, on its disk, or in a worker's queue. Those on workers may be counted a second late.
- It leaves out running tasks, parked ones, and those that pause after an error. So it falls to 0 while workers are still busy: shrink slowly, or add `allback_tasks_held`.
- Beyond 2,000 tasks at a bank, the types that all of its workers run are told apart by a sample of those in memory. Their sum is right, and so is the count of any other type.
- A bank knows a type's name from the workers that run or spawn it, and from a job's first task. Otherwise `type` is empty. So keep one worker of each set, and three with volumes for the tables.

[check.sh](../deploy/kubernetes/check.sh) has a real API server validate the manifests strictly, and against the `restricted` standard for pods. It is not part of `scripts/test.sh`, which does test `ready`, the drains, `--stay-stopped` and the gauge.
