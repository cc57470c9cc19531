# Live disks passed for lost

**Found by** a model that tested the operator's tools, with a cut between two banks and an election at one.

**How it showed.** `status` listed three workers as alive, called their disks lost, and advised `write-off disks --lost`. That took them, and a sound job failed.

**Cause.** A table's home learns of disks from the other banks' leaders, and keeps that in memory. A new leader behind a cut has no list, and took "not listed" for "gone". An old leader has a list, but not of workers that joined since.

**Fix.** A bank counts no table as lost, and names no disk, unless it hears every other bank just then. Those tables still count as short, and `status` names the bank or link instead.

| option that lost | why |
|---|---|
| The command subtracts the disks that any bank lists | It mends one command. The page and the metric go by the same word. |
| Only while a bank is away of which there is no list | A worker that restarts into the far bank during the cut is in nobody's old list. |

**Cost.** While any bank is down, a real loss is not named until that bank is back or written off.

The first version also kept quiet about readers that wait, so no protected job went back meanwhile. We had called that a cost, and a model that tested it showed a hang of 50 s behind an empty bank.
A rewind costs only time. So the wait is reported, without disks or advice.

**Test.** `a_new_leader_calls_no_disk_lost_that_may_be_at_that_bank`, in `sim/tests/outages.rs`, and `a_job_goes_back_for_a_lost_table_while_an_empty_bank_is_down`.
