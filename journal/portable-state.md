# Data that always opens

## The problem

A snapshot was the `Bank` struct in postcard, which has no field names, and the log holds inputs, which only the same
logic turns into the same state. So nearly every change made old folders unreadable, and the advice for an upgrade was to
start a new cluster. That loses pins, verdicts, backups, and searches that have run for weeks.

## The options

| | cost | why not |
|---|---|---|
| Keep old logic, and replay by version | every old `apply` for ever | The bank is 19,000 lines, and changes daily. |
| Bundle old programs, as TigerBeetle does | each release carries the last | It still needs a hand-over format, and workers are our users' programs. |
| Rolling upgrades, with two versions on the wire | about 800 lines, and every message twice | Searches can pause for seconds. |
| Store a schema beside the postcard bytes, as Avro does | a stop is as quick as a snapshot | It needs a reader of our own, and tracing fails on types that share a name. Blobs must be rewritten anyway. |
| **Stop at a barrier, and write the state with names** | a pause | chosen |

Every start after a stop goes through the portable form, even under the same release. So there is one path, and every
`allback up` tests it.

## The form

It is MessagePack in Zstandard. `ciborium` was at hand, but cannot be told that it is "human-readable", which is how a
type learns which form is being written.

The hard part was postcard hidden in bytes. Packs of tasks, pages of results and the items in channels now have a type that
writes itself out as a list of values. Tasks on disk follow the state one blob at a time, and get new blobs when they are read.
Three things stay bytes, each with a number and a test: runs of keys, pages of lemmas, and continuations' payloads. Lemmas
are referred to by their offsets from the index and from the graph, so to encode them anew would mean to rewrite both.

Serde drops fields that it does not know, and a dropped field could be a job's last tasks. We guessed that `serde_ignored`
would catch those. It fails on any map whose keys are structs, so 120 lines of forwarding do it.

A bank with 3.2 million tasks in memory wrote 86 MB and stopped in 6.0 s, and its cluster was ready again in 8.3 s. That was one run, in the test
profile, on four cores beside a build. [Later figures](upgrade-pause.md) go further.

## Migrations

A change of shape first needed an old copy of the type, and of every type around it. A step now edits the MessagePack itself, before any type reads it. The crate `rmpv` has such a tree, but builds all of it: by our estimate
2 KB for each task. Ours opens only the values that a step looks into. The old state is in memory once, uncompressed, while it is migrated.

## The barrier

Banks stop at different moments, and need no common cut: a channel already survives a crash at either end.

A replica cannot tell whether it is restarted by systemd in the middle of a stop, or by an operator after it. So it does not try:
**a start always goes on,** and so does a replica that hears no more from `stop`. The command repeats its orders until most
replicas of each bank have exited with their state saved. Nothing else is remembered, so nothing can be left half done.
At first a replica waited 5 s at any barrier. The black-box check restarted a bank that had one in its log from a failed stop, and got its verdicts late.
The wait now counts from the last order, and is 3 s.

**A wrong guess.** The new log first began 2^32 ahead in both term and index, so that Raft itself would prefer it. The simulator
failed 9 of 1,200 seeds. A replica that was still on the old log took the high term from a request for its vote, was elected
by another such, and then had the "better" log. Now terms simply go on, and logs are compared by their era first. With that,
2,000 seeds pass, in which replicas reach 4,601 barriers.

A replica that has missed the barrier, and cannot replay its log, takes part as if it were blank, without touching its folder. Its first
write can only follow a leader or a roll call, and both prove that a majority has the state. Only then is the old log set aside.

## What the bridge could not have

Commit fac8da89 has no `stop`. Its folders are opened by a commit that adds nothing else, and keeps its logic, encodings and protocol.

One change therefore came after it. The receiver of a batch used to work out its checksum, and the sender halts if that differs from its own.
A batch that is on its way at an upgrade is encoded anew, so the sender now says which checksum it was sealed with. The golden cluster has such a batch.

The golden cluster paid at once. With the first new fields, its bank panicked when a job was deleted: the state had a sum of `size_of::<Job>()`,
and the new release took more away than the old had added. Such sizes are constants now.

## What `stop` does, and how it can fail

Each bank puts a **barrier** into its log, and applies nothing after it. Each replica writes its state to the file `portable-state`,
with the name of every field. Once most replicas of every bank have done so, all exit with code 8, which the systemd unit does not restart.
The next start turns that file into a new log. Until most of a bank's replicas have done so and found each other, it can still go back to the old release.

Tasks take three times as long from a release that wrote format 1 or 2. No table is moved.

| if | then |
|---|---|
| a bank has no leader, or a disk has no room | `stop` fails after `--connect-timeout`, and has stopped nothing. |
| `stop` is interrupted | The replicas that have not exited go on 3 s later. Start any that have, and run it again. |
| a replica is down, or is killed meanwhile | `stop` names it. At the next start it gets the state from the others. Under a new release, it first moves its old log to `damaged-*`. |
| a replica is slow to save | It gets as long again as the majority took, and `--connect-timeout`. Then it counts as down. |
| most of a bank's disks hang | `stop` fails after 30 s, a second for each megabyte of state on one disk, and `--connect-timeout`. The other banks go on. |
| the cluster is stopped already | `stop` fails, since it cannot tell that from a crash. |
| `portable-state` is damaged | It is moved to `damaged-*`, and the replica catches up. |
| `up` cannot stop its banks within 3 s, or gets a second Ctrl-C | It kills them. Nothing is lost, but the folder is not stopped. |

A spare is never stopped, and needs nothing: it moves its old log to `damaged-*` when it gets a seat.
