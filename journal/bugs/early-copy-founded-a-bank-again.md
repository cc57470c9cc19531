# A copy from before a bank's first election founded it again

**What happened.** A folder was copied just after `bank create`. Later the other two seats moved, and their folders were wiped. With the copy put back after a power loss, the three founded the bank anew, and knew no job. The model that wrote the rule for empty folders found it by reasoning.

**The cause.** The three folders were byte for byte those of a new bank.

**The fix.** They now differ in two ways, and either is enough. An empty replica notes that it has heard a leader. And the first entry comes with a file that holds its own time of birth, so a copy knows itself, and offers that entry to nobody. [An image of a disk](../empty-folders.md#what-entitles-an-empty-folder) keeps that time, and some file systems have none.

**The tests.** `a_disk_from_before_the_first_election_does_not_found_the_bank_again` and `a_copy_of_a_new_banks_folder_is_told_from_one_that_was_moved`.

**What it cost.** A folder that is copied between `create` and its first start must be created again.
