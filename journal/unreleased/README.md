# Work that was never released

CI refused 9d16dd4c, which is one commit on bb87b84a. Its own steps are lost, so the other commits that these pages name are not in the history.
We then chose to fix bugs before adding anything, and took only its fixes, one by one and each with its test.

## Features that were left

All are in 9d16dd4c. Its last whole outside check passed 203 of 212 scenarios, and its quick check broke P5 once in CI.

| | where | what is known to be wrong there |
|---|---|---|
| [Rechecks](recheck.md) | `crates/protocol/src/recheck.rs`, `crates/worker/src/tasks/rechecks.rs` | The check's rule on unchecked runs was relaxed after it failed, and is looser than it need be. |
| [`away`, and `Place::OtherHost`](other-host.md) | `crates/protocol/src/host.rs` | The simulator does not look for idle slots while any host is shunned. |
| [`report`](report.md) | `crates/allback/src/client/report.rs` | It counts a run that opts out of a recheck as unchecked, which its documentation was changed to allow. |
| [`trace`](traces.md) | `crates/allback/src/client/trace/` | Nothing. |
| [The slots' states](slot-time.md) | `crates/protocol/src/slot_time.rs` | A slow start passes for computing, and a round's save for one slot. Both have scripts in its `known/calls`. |
| [Batches](batches.md) | `crates/worker/src/batches.rs`, `python/allback/_batches.py` | A batch [finished tasks that it had left undone](batch-finished-what-it-had-left.md). That was fixed, but `test_a_batch_costs_one_slot` failed in CI before it was rewritten. |
| [Jobs that share processes](warm-jobs.md) | `crates/prover/src/keepsakes.rs`, `python/tests/test_warm_jobs.py` | A task may find what an earlier job has left. A write restarts a job that began before it, and a prover once kept an ended job's table in CI. |
| [The bank's new layout](layers.md) | `crates/server`, `crates/bank/src/bank/*/` | `Bank` still has 211 methods. Ten of its 33 refitted planted bugs were only compiled. |

## Speed work that waits

[Where the main job's time goes](../where-the-time-goes.md) measured it. Its `scatter` was 16 to 22% slower than d30d071b's, and nobody traced why.

- [Crowds](crowds.md), [what a task of 43 ms costs](cold-wake-ups.md), [banks that rest](resting-banks.md) and [nested puts](nested-puts.md).
- [A crowd at the first bank](swamped-first-bank.md). Its cure had [a bug of its own](lost-client-never-read-its-list.md), which released code never had. We kept that test.
- [Stalls beside escrows](stalls-beside-escrows.md), and [a link's first rest](first-rest-was-too-short.md).
- [Python beside Ray](python-beside-ray.md).

## What was taken

| | |
|---|---|
| Small fixes | [`EINTR` in a held task](../bugs/held-task-got-eintr.md), [`ready` and a dead worker](../bugs/ready-counts-a-dead-worker.md), [a `submit` that went on after Ctrl-C](../bugs/full-disk-refused-at-once.md), [a failed restart](../bugs/notice-during-a-restart.md) |
| Tables and rewinds | [A read-only disk](../bugs/read-only-disk-refused-all-puts.md), [a put that was cut off](../bugs/cut-off-put-stalled-late.md), [a socket under a long path](../bugs/socket-under-a-long-tmpdir.md), and [its fixes to rewinds](../what-outlasts-a-rewind.md) |
| Data | The stopped cluster and the suspended job that bb87b84a wrote |
| Tools | The guard that cuts `compare/run` off from the network, and [the quicker build](build-time.md) |

Still to be taken are its fixes for stalls beside escrows, for a write-off that fails a job whose escrow was firm, and for a scope that outgrows its limit in a void one, and its four stricter judges in the simulator.

Its shorter manual was not taken, since nearly every page mixes cuts with its features. Its new parts of `check/` all judge those features.
