# The losses that were still listed

**The problem.** Earlier pages name ways to lose data or to read wrong bytes that had no fix. Some had only been reasoned, and some were seen before repairs were redesigned. Each was looked at again.
The runs are single ones of a build with little optimisation, on cores that also compiled.

| the claim | what we tried | what came of it |
|---|---|---|
| [Three disks that go within 5.3 s](starved-hand-overs.md#without-notice) lose a table. | 20 tables of 2.2 MB, and three empty disks beside theirs. The holders were killed 0.5 and 2.65 s apart, and paused for good 1 and 2.65 s apart. | No table was lost. A repair now begins at a hang-up, or once two of three are silent. Three deaths within one copy's time must still lose it, which P7 does not cover. |
| [Starved machines](starved-hand-overs.md) lose tables despite notice. | One cluster of that churn, on one core that it shared with a compiler. | The search stood still after 150 s with 54 tables live, as it would for a lost one. We stopped it at 170 s, and did not confirm the cause. **Open.** No order of copies helps once the notice is shorter than the copying. |
| A bank is lost if its spares are starved. | Read only. | [Its page](bugs/lagging-spare-outlasted-the-notice.md) says why no design prevents that. A spare's ten syncs before it listens could still be put off. |
| `up --slurm` has everything on one disk. | Read only. | That machine is the cluster's only failure domain, and allocations can all end at once. `allback slurm --join` is the way to more. |
| [ext4 without a journal](bugs/no-journal.md), mounted unchecked. | Not run again. | The file system harms files that were synced. The one cure that we know made puts hardly end. |
| A worker [misses SIGTERM as it restarts](bugs/notice-during-a-restart.md), if one thread gets no core for 5 s. | Read only. | It is still so. Nothing tells that thread from one that blocks every signal. Such a worker does not exit with 0, so nobody is told that its disk may go. |
| The handler for a cloud's notice has met only mocks. | Mocks that are slow, and that hang. | [One bug](bugs/slow-metadata-hid-a-notice.md), which is fixed. No real cloud was in reach. |
| `--trust-cache-disk` can give a wrong byte. | Read only. | That is what the flag asks for, and [nothing can check](unlocked-mappings.md) such a page. |
| [Short ids](table-ids.md#what-is-left) of two old clusters can clash after a resume. | Read only. | They are kept only for a shipped job, which has processes of its own. The runtime's caches go by the account. |

## Testers' leads about tables and escrows

| lead | |
|---|---|
| `drain --wait` reads the tables of every dead disk. | [Fixed](bugs/drain-waited-for-another-hosts-disk.md). |
| With two domains, dead disks never go off a record. A client's later copies are not on record when its put returns. | Both were fixed with [the test for "saved"](saved.md), and have stories in the catalog. |
| With three domains, an escrow is firm on two copies. | The same. See below. |
| A worker that leaves for a kept table drops its saves, or stands idle for them. | It finishes them, and [works meanwhile](bugs/worker-idled-for-saves-without-disks.md). |
| A late report, or a copy that is about to be shed, counts. | [Fixed](bugs/late-report-saved-a-table.md). |
| A write-off or a void escrow fails a sound job. | [Fixed](bugs/escrows-that-failed-or-held-a-job.md). |
| A surplus copy is shed on keepers that nobody has just read. Copies on the dead machines of a bank that is down are not repaired. | Not tried. Each needs a second fault to lose anything. |

## Do the checks see a weak "saved"?

We built `sim/planted/store/saved-on-the-putters-word.patch` in, behind a switch. By it, any three disks that a putter names will do.

| | with the bug | without |
|---|---|---|
| `allback-sim --swaps` | 10 of 20 seeds broke P7 | 0 of 40 |
| `allback-check run escrows-swapped-disks` | broke P7 | passed |

Neither rolls a live disk back during a put, so only the catalog's stories see a home that makes no inquiry.

## Not done

- A put that is cut off for over 10 s still sends its unfinished copies from their start. To keep drafts for it would take room that busy disks lack, and a worker that is also cut off from its bank is fenced, and puts another table.
- A leaver with 50,000 small tables and no successor exited with 0 after 11 s in one run. Nothing was changed for that, so it stays a known issue.
- Tables that stay behind shallow tasks after notices were not reproduced.
