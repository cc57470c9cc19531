# Which Raft library

**The problem.** A bank is a state machine on Raft, and we do not write our own. The simulator has to run the
production replication code for 100,000 seeds, and replay any of them.

| | `openraft` 0.10 | `raft` 0.7 |
|---|---|---|
| state | maintained | last released in 2023; its `protobuf` 2 has an advisory (unbounded recursion in parsing) |
| shape | async tasks on a runtime | a state machine without I/O |
| replay | needs a paused tokio clock and `tokio_unstable` | needs only its election timeout replaced |

We chose `raft`, for its shape, and did not build on `openraft` to compare. With it the simulator calls plain
functions: a storm of 60 faults on up to 7 replicas, 1 to 45 simulated seconds, costs about 50 ms of one core.

**What we do about its faults.**

- *Protobuf never parses input.* Messages are translated to our own types (`wire.rs`), only the eight kinds that we
  use can arrive, and a change of seating is our own encoding inside an entry that `raft` does not open.
- *It panics on impossible messages*, such as a commit index past the log. They are checked before it sees them, and a
  test garbles frames at random.
- *Its election timeout comes from the thread's generator.* It is set to "never", and we call `campaign` from a seeded
  timer. That timer counts only time for which the replica was running, so a stalled machine blames nobody.
- *It holds back a follower's heartbeat answers until the disk has synced*, so a slow disk would depose a good leader.
  They vouch for nothing, and we send them at once.
- *A snapshot is one message.* It sees only the position; the bytes travel in chunks.

**What it cost.** The roll call (`replica-restart.md`) reaches into `raft`'s public fields to make a leader and to
replace its first entry. That ties us to this version, which has stood still for years.

**Which parts are ours.** `raft` decides terms, votes, log matching and the commit index. The timers, the roll call, resignation and hand-over, the moving of snapshots, the choice of
who gets a seat, and the log on disk are ours.

**A fix that it lacks.** Upstream's ["next index shall be larger than match index"](https://github.com/tikv/raft-rs/issues/555) is about a refusal that overtakes a later acceptance. The leader then sends
again what the follower already has. That costs bytes and not safety, since the commit index rests only on what has matched, which a refusal never lowers. Here a follower's answers share one ordered link, so only a
link that is being replaced could reorder them. We asserted the invariant after every message in 6,000 storms, and it held. Only garbled frames broke it, and those crash no replica. We have not gone through upstream's other changes since 0.7.

**Elections.** Each pair of replicas has a second link for entries and snapshots, so heartbeats never queue behind
them. A follower gives up on a leader when its links close, or after 500 ms of silence. It then stood after a random
20 to 220 ms, which sometimes split the vote (`bugs/split-vote.md`); now followers take turns by seat. On loopback, a
stopped leader was succeeded in 23 ms.
