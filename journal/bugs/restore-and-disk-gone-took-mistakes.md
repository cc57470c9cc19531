# `restore` and `disk-gone` reported success for an operator's mistakes

**What happened.** `restore` took the folder of a running cluster, which is of no one moment, and an empty `--name`, as an unset variable gives each time. `disk-gone` said that a spare had the seat of a misspelt address, if an election ended meanwhile. A model that tested the operator's tools found all three.

**The cause.** `restore` checked neither. `disk-gone` took any answer from a replica without a leader to mean that there was such a seat.

**The fix.** `restore` refuses both. A replica says whether its log has the seat.

**The tests.** `a_restore_needs_a_name_and_a_folder_that_is_not_in_use` and `a_bank_without_a_leader_tells_a_seat_from_a_misspelt_address`.

**What it cost.** Nothing.
