# `drain --wait` called folders unneeded that had the only copies

**Found by** two models, which tested the tables and the operator's tools.

**How it showed.** The command exited with 0 in five scenes: the hosts' workers were down, one started during the drain, one crashed
and was restarted, the tables' home was retiring, or a replica there was paused. In three, every copy of a table was in those folders.

**Cause.** It listed the hosts' processes once, and took their absence for their release. It asked about tables only if it had
seen a disk. A retiring bank answered from the catalog that it had emptied. A silent seat had no host, and so was on none.

**Fix.** Each round lists the hosts anew and gives notice again. Success takes a status without anything on them, then a zero from
every home, and then another such status. A home that has parted with its tables, or lacks a bank's disks, says that it cannot tell.
Each home names the workers that it counted on, and the second status must show all of them live. The configuration keeps each seat's host,
and a leader lists a former seat until the change is over. A seat that has never answered may be on any host.

| option | |
|---|---|
| Only always ask the homes | A restarted worker on those hosts counts as a disk that stays. |
| Have a bank say "unsure" for 2 s after it loses a disk, as `tables_short` does | It rests on a time, and a fleet that loses a worker every 2 s could never drain. |
| Let a silent seat count against every host | One dead replica would block every drain. |
| Let the leader remember hosts | The next leader may never have heard that seat. |
| Name the workers that were counted on | Taken. Identities never come back, so it needs no clock. |

**Cost.** Every bank must answer. An answer has an id for each disk. After a fence on those hosts the command waits 10 s for a restart.
A worker that is restarted later than that has no notice.

**Tests.** `end_to_end/drains.rs`. The retiring home and the restart after a crash have none there.
