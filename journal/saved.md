# One test for "saved"

## The problem

Testers lost confirmed tables in four ways, each with the loss of a single domain. Reading the code showed five tests for one word:

| who asked | the test | what it missed |
|---|---|---|
| a put of under 2 s | its own count of the copies that it had made | nothing that anyone could know yet |
| a longer put | it recorded its copies, and then asked home for three live disks | domains |
| an escrow, `emit`, `flush`, a checkpoint | the record has a digest | everything: the first record came before the check |
| a leaving worker, `drain --wait` | as many copies as the disks that stay can give | that those may all be in one domain |
| the sweep that drops dead disks | three domains | clusters with two |

## Options

| | |
|---|---|
| Let the putter check first and record afterwards. | The smallest change. But the putter's word would still make a table saved, by two ways into the log, and it cannot know which disks are live. |
| Record copies at once, and add a flag for "saved". | Readers and repair could use a table sooner. But stored states need a new field, and every reader of `digest` would have to remember the flag. That is the same trap again. |
| **Let a table get its digest only by the test.** | Chosen. All who already wait for the digest become right without a change, and stored states stay as they are. |

The test is in [`saved.rs`](../crates/catalog/src/saved.rs). Its answer, `Saved`, has a private constructor, and `Change::Saved` needs one. A repair's report is another change, `Copied`, which cannot save a table.
A put whose copies fail is told which of them count, and goes on from those.

## What the test counts

- **A silent worker's copy neither counts nor is replaced.** Our first draft replaced it at once. But no disk says "I have that already" before it has been sent the bytes, so a busy moment would have cost a whole copy. A silent worker is heard or fenced within a lease.
- **A leaving disk counts for a put,** or a cluster of three could end no put while one worker leaves, and that worker waits for the put. It does not count for a release.
- **So does a disk at a bank that is away,** since puts must go on meanwhile. Home cannot know that such a disk is live, or that a disk has come back from an old image. So a put of over 2 s first asks each disk whether it still has its copy.

## Leaving

A release needs the same test without the leaver. It no longer waits for a quiet fleet then, since no newcomer could add a fourth copy that counts.
A cluster may still shrink to two disks, but they must be in two domains. We added no flag to force less: a second signal ends the worker with 1, and the operator may then wipe its disk knowingly.

A dead machine cannot be told from one that restarts. To wait for it for ever would keep every later worker from leaving, and not to wait lets a reboot lower the need.
So two domains are a floor that nothing lowers, and above it a dead machine is awaited for 20 s, which is less than the 30 s that a worker has to leave. A bank that is away is awaited until it is back or written off.

## What it costs

- A task's put that waits used to let its record travel in the next commit. That was a second way into the log, which passed no test, and it is gone. Such a put now waits for one more entry.
- A put of over 2 s asks its disks once more: one round trip, and no disk is read.
- With two domains, the last worker of one stays for its whole `--drain-timeout`.
- Messages have changed: `Commit` has lost a field, and there are `Answer::Short`, `Change::Copied` and `Wish::HasCopy`. Nothing that is stored has.

## Why the simulator and the outside check missed it

The simulator's copies took no time, so none could grow old, and its only demand of a leaver was that one copy be left. Its store also had no `Placed::checked`, where the bug was.
Now the decision is in the catalog, which the simulator runs as it is. `--swaps` has slow puts and replaced disks, and in every mode the checker counts a table's disks and domains as it is called saved, and as a worker leaves.
The outside check counted copies only in calm times, by when repair had hidden the gap. Its scenario `escrows-swapped-disks` keeps the gap open: three disks take copies, but no three exist at once. In `notice-all-but-one`, no worker may leave its tables on the last disk.
