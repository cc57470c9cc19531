# A machine removed another's copy from a shared folder

**Found** by a model that ran earlier reproductions again.

**How it showed.** Two machines shared `ALLBACK_PROGRAM_DIR`. A long task was `done` with 0 of 5 formulas.

**Cause.** A lock on a folder holds only on its own machine, so an idle worker swept the copy as left over. inotify does not report what another machine does.

**Fix.** A copy has a **claim**: a link whose text is the boot's id and the file system's device, and whose time its workers renew every 2 s. Another machine neither uses nor removes the copy until that is 15 s old, and says why. A paused worker can lose its claim, so before a run is believed the worker also looks whether the copy's path still leads to it.

| option | outcome |
|---|---|
| Refuse file systems that are not known to be local | It misses the server's own view and an overlay, and refuses diskless nodes that share nothing. |
| Only keep copies young, as d30d071b did | A pause of 15 s still loses the copy unnoticed, and the last worker to leave on one machine removes it for all. |
| A copy for each machine | Paths that tasks pass on would differ. |

It costs an `lstat` for each task and for each line of a prover. A job on such a folder runs on one machine at a time, and a machine that restarts within 15 s waits for its own claim. Real NFS was not tried. There, cached names could hide a removal for some seconds, after a pause or with clocks that are 15 s apart.

**Test.** `another_machines_folder_is_neither_used_nor_removed_until_its_claim_has_lapsed` and `a_removal_that_the_kernel_does_not_report_is_damage`.
