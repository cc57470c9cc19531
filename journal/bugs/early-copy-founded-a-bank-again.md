# A copy from before a bank's first election founded it again

**What happened.** A folder was copied just after `bank create`. Later the other two seats moved, and their folders were wiped. With the copy put back after a power loss, the three founded the bank anew, and knew no job. The model that wrote the rule for empty folders found it by reasoning.

**The cause.** The three folders were byte for byte those of a new bank.

**The first fix** made them differ. An empty replica noted that it had heard a leader, and the first entry came with a file that held its own time of birth. An image of a disk keeps that time, and a wipe takes the note along.

**The fix** is [a right in the machine's memory](../first-start.md), which replaced both.

**The test.** `a_disk_from_before_the_first_election_does_not_found_the_bank_again`.
