# A replica was called healthy before it had checked its files

**Found by** the author of [the fix that caused it](start-read-every-blob.md), by reasoning.

**How it showed.** By the code, `status` and `ready` vouched for a replica with a damaged file for as long as its check took. An operator who replaces machines in turn could then wipe a second disk.

**Cause.** A start checks only 32 MiB of `volumes`, and nobody was told that the rest was still being read.

**Fix.** The replica tells its leader, which reports it as `is_checking` and not as healthy. It votes and leads as before, and `up` does not wait for it.

**Cost.** After a restart, `ready` waits for twice the time that it takes to read `volumes`.

**Test.** `a_replica_that_still_checks_its_files_votes_but_is_not_called_healthy`, and `a_start_does_not_wait_for_many_blobs_…`.
