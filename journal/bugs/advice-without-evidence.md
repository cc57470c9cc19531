# Silence was answered with advice that cannot be undone

**Found by** two models: one upgraded a fleet a bank at a time, and one read workers' logs after a power loss.

**How it showed.** For a bank that still ran the last release, `status` said that no replica answers, and offered `write-off bank`. The command would have gone through.
And a worker with two banks in `--join` advised a restore while its own bank was starting, because the other had said "this is bank 1, not bank 0".

**Cause.** A refused handshake reached only the log, so the line to that bank saw silence. And one wrong address explained the silence of all the others.

**Fix.** The line notes that another release has answered. The wait is then `same_release`, with the upgrade's steps, and `write-off bank` refuses unless it is told that the replicas are stopped: anybody may listen at a lost replica's address.
A wrong bank's word counts only if every address gives it.

We read every other message that names such a command:

| command | what stands between the advice and harm |
|---|---|
| `write-off bank` | It refuses a bank that answers or trades, and waits until that can answer for nothing. |
| `write-off disks`, `tables` | They are advised only while [every bank is heard](live-disks-passed-for-lost.md). |
| `disk-gone` | It refuses a seat whose replica its peers hear. |
| `restore` | It takes only an empty folder, so it destroys nothing. |
| `first-start` | It refuses a folder in which the bank was not created, or has run. |

**Tests.** `a_bank_of_another_release_is_named_so_and_is_not_written_off`, and `only_if_every_address_is_of_another_bank_is_a_reader_turned_away`, which had demanded the wrong advice.
