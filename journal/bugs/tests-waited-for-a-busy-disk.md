# The store's tests failed on a busy disk

**Found by** CI, which refused bd342061 for `a_destroyed_disk_is_replaced_only_after_the_grace`. It had failed once in seven runs before, and had not been traced.

**Cause.** The test gives a repair 5 s. Its table had grown to 9 MB, and the tests of the known issues, which ran beside it, had grown to 61, some of which write gigabytes.
The copy's sync waited behind those writes.

| beside the test | runs | longest | failed |
|---|---|---|---|
| Compilers, at a load of 80 | 60 | 1.9 s | 0 |
| The same, with its folders in memory | 400 | 1.0 s | 0 |
| Three programs that write and sync 1.5 GB | 52 | 4.7 s | 0 |
| Eight of 1.2 GB | 12 | 19.9 s | 1, with CI's message |

The first guesses were in the product: a grace that starts anew, or a disk that is shunned. The runs in memory speak against both.

**Fix.** The known issues run alone. The test and its limit are unchanged.

**A second test failed meanwhile.** `an_order_to_a_paused_disk_does_not_keep_its_table_from_another` gave its 200 orders once, where a home repeats them every second.
A store drops an order that is not repeated for 2.5 s, so on a busy machine the last never began. The test now repeats them, always to the paused disk first.
A model that reviewed this saw that one queue for all disks would then pass. So the first copy must come without a repeat.

**Cost.** The suite takes about two minutes longer.

**All suites at once,** at a load of over 200 on 32 cores, failed two tests that hold real processes to a time. `a_transfer_ends_within_a_second_of_its_last_reader_or_its_table` missed its second.
`each_way_of_crashing_fails_its_job_by_name_after_four_to_six_crashes` saw seven, probably since slow restarts made its job older. Neither was traced further, or changed.
