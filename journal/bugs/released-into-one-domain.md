# A drain gave up the last lasting copies

**Found by** a model that tested leaving workers in the layout for spot machines.

**How it showed.** One lasting machine was drained while the other rebooted. `drain --wait` succeeded at once, and 18 or 19 of 20 pinned tables then went with the spot domain. A pause of the other machine's bank did the same.

**Cause.** A table was released once it had as many copies as the disks that stay could give. A machine that was away lowered that to two spot copies, which every table has.

**Fix.** A release needs [the test for "saved"](../saved.md#leaving), or in a cluster of two disks both of them, and always two domains. A disk that would add a domain or a missing copy is awaited while its bank is away, or for 20 s after its death.
So a cluster no longer shrinks to one domain with exit code 0.

**Tests.** `the_last_lasting_disk_is_needed_however_long_no_other_comes`, `a_domain_whose_bank_is_away_is_still_needed`, `a_table_is_left_with_two_copies_only_once_a_dead_machine_has_had_time_to_come_back`, and the simulator's `--swaps`.
