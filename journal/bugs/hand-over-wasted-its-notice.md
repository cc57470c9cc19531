# A hand-over wasted its notice on a dead, paused or slow disk

**Found by** a model that tested the tables, and one that read why `bench weather` stood still.

**How it showed.** With 30 s of notice and one paused successor, 4,500 of 5,000 tables were lost. With one slow successor, 2 to 6 of 12. A rescue also waited for the fence of a dead source.

**Cause.** A table had one order at a time. Its source ignored a new order while it had an old one, and worked through those in one queue for all targets.

**Fix.** An order is called off as soon as either end is not [sound](../disk-conditions.md), and its source drops one that is no longer repeated. Each target has turns of its own, and at most a third of a source's window.
A hand-over that lags by a second has its table's next copy begin beside it. A failure shuns only the target, and a long queue is looked through to its end.

**Tests.** `a_repair_does_not_wait_for_the_fence_of_a_dead_source_or_target`, `a_hand_over_that_lags_gets_a_second_target` and `an_order_to_a_paused_disk_does_not_keep_its_table_from_another`.

**Cost.** Some copies are made twice.

**The fix made a new loss,** which a model that tested it found. With all successors behind one link of 2.5 MB/s, three copies of a table of 45 MB shared it, and none arrived in 30 s.
A table of over 1 MiB now gets its spare only once another disk has been twice as quick (`a_large_table_gets_a_second_target_only_once_another_disk_has_been_quicker`).
So if a single large table is all that there is to hand over, a slow successor could still use up the notice.

**A second bug in the fix.** A model that tested it put all successors behind one link of 2.5 MB/s. Every copy then lagged and got two spares, and 42 of 44 tables of 1 MB were lost, where 6b514bc1 lost none.
The first mend kept spares unconditional for tables up to 1 MiB, on the wrong guess that those are cheap. To demand of every spare that another disk has been twice as quick failed the simulator's `--successors`. Now small tables are cheap only while at most 8 MiB is under way.
A lone large table whose one successor is slow was [still lost](rescue-kept-to-a-slow-successor.md), since no disk had a pace to compare. The test for small tables is `many_small_tables_that_all_lag_get_no_second_target`.
