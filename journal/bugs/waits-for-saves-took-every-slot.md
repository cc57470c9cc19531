# Runs that waited for saves took every slot, and large saves stalled a held job

**Found by** the simulator's hostile mode with escrows, and by the outside check on links of 6 MB/s.

**How it showed.** A small job beside jobs with escrows missed its 5 s. And a job whose runs were held for a small table ran nothing for up to 7.7 s.

**Cause and fix.** Both are from [the study of these stalls](../unreleased/stalls-beside-escrows.md), which has the traces and the options. These parts of it are now in:

| cause | fix |
|---|---|
| Only a few runs may leave their slots, and escrows start many more that wait for a save. | Such a run is handed back without blame once another job wants its slot and it has waited as long as it had worked. A wide one is after half a second. |
| A worker that restarts waited for its early saves with every slot idle. | It waits as long as their runs had worked, and at least half a second. Their escrows are then void. |
| A held table had as little as an eighth of its link. | Its save goes before all but a rescue. And no table of 64 KiB or more is held while the link has lately been slow. |

**What it gained.** Of the seeds 120 to 239 of `--escrows --hostile`, 6 failed before and 2 after. So it is rarer, and stays a known issue.
In seed 167 two runs kept both slots of a worker for 5 s without giving way, and we did not find what they waited for. In seed 101 no run waited: two slots served 30 jobs.

The outside check had shown the held job in some runs of `escrows-brief` and `escrows-kills`. Each ran to its end once with the fix, and passed, which is too little to drop the known issue. A receiver's link that others fill is still noticed only once a transfer has been slow on it.

**Cost.** A run that gives way loses its work, which is at most half of its slot's time. After a slow transfer, tables of 64 KiB to 2 MiB go into escrows for 10 s.

**Tests.** `a_seated_run_that_waits_for_its_escrow_gives_way_to_another_job_unless_it_has_much_to_lose` and the one after it, `a_restart_waits_for_an_early_save_only_as_long_as_its_run_had_worked`,
and `a_save_that_runs_are_held_for_goes_before_others_as_small_and_the_link_is_called_slow`.
