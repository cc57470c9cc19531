# Results that were sent ahead filled a replica's memory

**Found by** a model that tested the banks.

**How it showed.** Five tasks emitted 230 MB each and worked on. With `--frontier-mb 64` the replica took 1.9 GB, where 1.2 GB should do.

**Cause.** Such results waited in memory, up to 2 GiB, and each snapshot copied them.

**Fix.** Beyond 64 MB they wait in files. Telling the runs to keep them would have been simpler, but they would all have come at the runs' ends, and put off the verdict on a slow link.

**Test.** `results_that_are_sent_ahead_wait_in_files_and_come_out_in_order`.

**Cost.** Those results are written to files twice, but to no snapshot.
