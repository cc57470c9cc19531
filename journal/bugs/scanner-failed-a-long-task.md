# A scanner failed a long task

**Found by** a model that ran `grep -r` over a worker's copies every 0.2 s.

**How it showed.** A task of 1 s never finished, and its job failed.

**Cause.** The kernel does not say who has opened a placeholder, so each opening voided the machine's runs.

**Fix.** [A whole scan from above passes](../floods-and-scans.md#a-scanner). One that skips some files is still a known issue.

**Test.** `every_opening_of_a_placeholder_is_a_use_but_for_a_whole_scan_from_above`.
