# A bank that was down hid the disks of workers that had joined another

**How it showed.** The workers of bank 2, which was down, were restarted and joined bank 0. Tables on their disks could not be read, and no put succeeded, until bank 2 was back.

**Found by** a tester of the operator's tools.

**Cause.** Of two identities with one disk, that of the higher bank counted. A bank that is down fences nobody, so its dead identity and old address stayed.

**Fix.** An identity at a bank that is away counts only if there is no other.

**Test.** `a_disk_that_has_left_a_bank_that_is_away_is_found_at_its_new_one`, in `disk_list.rs`.

**Cost.** None. A worker that is restarted without `--bank` is still sent back to its own bank, and waits for it.
