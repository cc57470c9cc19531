# Just after a worker had left, none of its tables was counted as short

**Found by** running the reproduction of [another bug](inherited-tables-not-short.md) again after its fix.

**How it showed.** A script stopped a worker, waited for its exit, and asked `status`. That counted no table as short, so the script went on to the next failure domain.

**Cause.** A leader reads its list of disks once a tick, and other banks hear of it later still.

**Fix.** The worker's bank counts at least one from the moment it has left until 2 s after it has told the others.

**Test.** `no_status_that_lacks_a_worker_misses_that_its_tables_are_short`.

**Cost.** For 2 s, `status` can count one table that is not short, or not there.

## An election, or a link that is down

**Found by** a tester who tried to break that fix.

**How it showed.** A worker left the second bank, whose leader was then killed or paused at once. The new leader listed no such worker, and for up to a second no bank counted any of the first bank's ten tables as short.

**Cause.** Only the old leader knew that word was on its way. The 2 s also ran out while another bank could not be reached.

**Fix.** A new leader with other banks counts at least one too, and the 2 s begin anew whenever one of them is silent.

**Test.** `a_bank_counts_a_table_as_short_until_the_others_can_know_of_a_lost_disk`.

**Cost.** While a bank is down, the others can count one each that is not short.

## News that takes over 2 s

No timer covers a bank that answers and has yet to read the news. So each bank also says which workers' disks it counts on, and the client compares that with what those workers' banks say. A bank that is behind, and has tables, shows at least one as short.
Whole lists would grow with the banks times the workers, and a hash would take each new worker for a loss. The newest worker and a count tell the two apart. The test is in `protocol/src/known_disks.rs`.

## A disk that comes back old

**How it showed.** A worker was killed, and started on an old copy of its folder between two sweeps. For seconds `status` counted none of the 20 tables that it lacked.

**Cause.** The count relied on a disk's id, and a lost copy counted only at the next sweep. **A wrong guess** was that the comparison above would cover this: it needs only one bank.

**Fix.** The count relies on a worker, so a restart makes its tables short until a sweep has told the new worker what it should have. A sweep's count may lower the figure only after 1 s, in which disks object, and each objection counts at once.
An answer to each such list would need no timer, but would double those messages. So a worker that takes over 1 s to object still leaves a zero until it does. `drain --wait` and exit code 0 do not go by this count.

**Test.** `tables_count_as_short_from_the_return_of_an_old_disk_until_its_copies_are_made_anew`.
