# A retirement failed a job, or made jobs wait for a bank that they had never been at

**What happened.** With two banks at 60% of `--frontier-mb` in open scopes, retiring one failed the job. And with bank 2 down, retiring bank 1 kept every scope of bank 1 open until bank 2 was back.
A tester of the operator's tools found both.

**The cause.** The first bank ordered the hand-over as soon as the last worker had left. That cannot be taken back, it moves all the bank's scopes and tasks to the first bank, and it needs a last word from every other.

**The fix.** A retiring bank says in each tick what it has, and whether it trades with all others. The first bank's leader orders the hand-over only if both of them do, and if that takes at most half of the room that it has left,
in memory and on disk. Until then the bank stays at `draining`, where its tasks go to whoever lacks work and its scopes close as usual. `status` shows a wait of the kind `room`.

**The tests.** `a_retirement_waits_for_room_at_the_first_bank`, `jobs_end_while_a_retirement_waits_for_a_bank_that_is_out_of_reach`.
`a_bank_is_written_off_while_another_hands_over` set its scene by means of the second bug. Its lost bank now answers, with disks that hang, until the hand-over has begun.

**What it cost.** A retirement may last as long as the jobs that fill the banks. One more message between banks, and one more command in the log.

**What is left.** A job that goes on growing has one bank fewer to do so in. A bank that failed just as the hand-over began [still held it up](hand-over-held-up.md).
