# The waits of a bank that no rule can end

A model went through every known case in which a bank waits though a user would expect it to go on. [One could be fixed](bugs/kill-in-a-restores-first-roll-call.md).
For each of the others there is a second history, in which the waiting replicas have the same folders, messages and clock readings, and in which going on loses what was confirmed. So these are reasoned, and nothing was changed.

| the wait | the history that looks the same | what could end it |
|---|---|---|
| After a power loss a bank needs every seat. | A and C confirmed a job that B never got. A comes back with an old disk, which the failure model allows, and C is still off. A and B would go on without the job. | Trusting every disk after a reboot. `disk-gone` is the operator's word for that. |
| Verdicts then wait for every bank, even one that has no part in the job. | All of the home's disks were rolled back, to before it gave that bank a task of the job. Only that bank knows that it has a part. | Trusting a bank's disks as a whole. A rolled-back bank would then say `done` twice over for the same credit, where it now halts. |
| A bank waits for the spares that were taking most of its seats. | The leader [ended the change](bugs/spare-died-during-a-hand-over.md), and confirms jobs with those spares behind a cut. | Nothing. To move one seat at a time would make the spare one bad disk among three, but then a notice to two seats takes twice as long, and a bank of one seat gains nothing. |
| A new or restored bank needs `first-start` after a reboot, or in another container. | The bank has run, its seats were released and wiped, and an [image](first-start.md) of the first folder has come back. | A first entry in every seat's folder, as `up` writes, needs no right. One `create` for each seat could not tell that they belong together. |
| While the first bank is down, calls about jobs wait after 10 minutes, or if a second is down too. | The first bank and that second one are well, and have [written this one off](written-off-banks.md) behind a cut. | Never giving a lost bank's names to another. |
| A node finds no cluster once all replicas that it knew were replaced. | The cluster has ended. No address that the node has ever heard of answers. | A name or a file in `--join`. Replicas could call their former workers, but not a client or a machine that was off. |

## Folders that pass for sound ones

These three had only been reasoned. All three showed on real processes, at the first try.

| what was done | what came of it | the sound case with the same folders |
|---|---|---|
| Two seats were restored from Monday's backup and one from Tuesday's, under one name. | The bank had Tuesday's state, with both days' jobs. | Tuesday's backup of a bank in which two disks lagged or were old. To refuse it would refuse that backup, whose best log is the only right one. |
| Two seats came back with Monday's disks, and the third, which was wiped, was declared gone. | The bank lacked Tuesday's job. | On Monday night the third disk broke. That is what `disk-gone` is for. |
| A bank of one seat came back from an image that was taken before its start. | It had no job. | A bank that was created, and whose machine rebooted before it started. |

The first loses nothing that either backup had. In the other two every copy of the job was gone, so nothing is left to show that there was one. A worker or another bank that remembers it halts the bank.

## Slow starts and hand-overs that are still open

- **A start reads its whole snapshot.** What takes the time is state that `Bank` keeps in memory and needs for its first entry: open scopes, goals and held tasks. Reading sooner or in parallel gains nothing on a disk that is the limit. They would have to become blobs, as waiting tasks have. We did not begin that.
- **A retirement waits for a third bank's slow syncs,** since the hand-over needs every bank's word that nothing more is on its way. A bank could give that word ahead of the hand-over if it sent all to the first bank from then on. That changes how credit is routed, and we did not begin it.
- **An idle bank's packets grow with the banks,** by a ping and a pong each way for every pair. Each bank routes keyed tasks, and decides whether it may be a home, by whom it has heard in the last 0.7 s. To ping only a few and pass their word on would hide a cut between two banks until a batch is stuck in it.
  Letting one link's pings count for both would halve the packets, and they would still grow. We left it.
