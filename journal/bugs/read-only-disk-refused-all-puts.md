# One read-only disk had every put refused

**Found by** a model that checked a record of requests.

**How it showed.** The kernel made the only disk of the third domain read-only, as ext4 does after an error in its journal. 45 s later every put was still refused, beside four sound disks.

**Cause.** The probe only opened a file for reading. So the disk stayed sound, and its domain was demanded of every put.

| option | |
|---|---|
| Fail the probe, so that the disk is given up. | Its copies would be out of reach, and they may be the last. |
| Have the worker say that it is leaving. | That is on record until the worker has gone. After a passing fault of two disks, tables would have had one copy for good. |
| Have the worker drain and exit. | Its slots would go too, even in a cluster of one worker whose tasks put nothing. |
| **A [condition](../disk-conditions.md) of its own.** | Chosen. Homes treat the disk as a leaving one, for as long as its worker says so. |

**Fix.** The probe also opens its file for writing, since a mount's flags do not always show the state. After 15 s of `EROFS` the disk is a source and nothing else. No worker leaves on the strength of its copies.

**Cost.** Puts are still refused for those 15 s.

**Tests.** `the_tables_of_a_read_only_disk_go_to_others_and_puts_do_without_its_domain`, and two of the placer's. The simulator has no such disk.
