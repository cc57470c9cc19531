# A child that keeps away from its parent's host

This page describes [9d16dd4c](README.md), which was never released.

In a trial, one machine of six said "unsat" to everything. Being quickest, it got 22 to 50% of the leaves. Checking each proof elsewhere caught it, but no call said "elsewhere":
76% of the checks first landed where the proof was made, and drawing new keys until one led away cost 15,724 extra tasks for 65 leaves. `Place::Away` was no help. It names a worker, and yields to an idle slot.

## Who knows the host

The bank knows which worker commits a child, but after a loan that is the lender, and the parent ran on the borrower. So the worker that runs the parent puts a hash of its host's name in the child's place.
Such a child is never kept or lent. At the bank the hash goes in the task's history, which is behind a pointer that every task has already, so no task grew.
A flushed child shuns the host of the run that flushed it, which need not be the run that finishes.

## Where it waits

| option | |
|---|---|
| In the common queue, passed over for the wrong worker | With two hosts, the tasks that only a dead one could run block the rest. Every one of a dozen ways out of that queue would need its own check. |
| A worker hands back what it may not run | It is the workaround again, and never rests while there is one host. |
| As a large task | Those are safe already, but a worker gets one for each slot and commit, and each costs a look at every worker. |
| **The hosts are part of its class** | Chosen. Queues, spills, strays, retries and the list of waits all go by class, so each honours it unchanged. There is a queue for each host only while its children wait. |

Banks tell each other of six hosts for each type and size, which is one more than a task can shun. That answers "could that bank run it?" exactly, and changes seldom.
To send a task to any bank that knows its type would have it go round for ever between two that have only its parent's host.

A worker gets up to its usual number of such tasks however many of its own it has. If they went only to idle slots, a search that never runs dry would never check a proof, and the proofs would fill the disks.

## What went wrong

The first test of retries hung for over a minute. With two hosts, the only one that could run the checks failed most of them, and was judged sick beside the other, which had failed none because it had run none.
Its spells then grew to 16 s. They now stay as short as a lone worker's while tasks wait that no trusted worker can run.

## What it costs

Each such task goes through its bank's log, and its puts wait for their saves, as for any task with a history. An idle slot is offered to waiting tasks by their type alone.
So while only the shunned host is idle, a task goes back to its bank and returns. With a quarter of all tasks sent away, twelve seeds of the simulator had 28,414 log entries, against 15,864 without. Other things differ between those runs too.
