# Stalls beside escrows

This page describes [9d16dd4c](README.md), which was never released.

Escrows came with two faults. On links of 50 Mbit/s a job could run nothing for 5 to 8 s, and in the simulator a small job was late in one seed of 40.
Each had a likely cause, and [two patches](../past-checks.md#escrows) had gone by that. Traces showed several causes of each.

## Jobs that ran nothing

Each worker logged twice a second what each job had there and what its holds awaited, and every copy that it sent. The machine had a load of 40 to 60 throughout.

**A held table had 2 MB, and as little as an eighth of the link.** All three stalls of the first trace, of 5.1 to 7.9 s, were a hold for one such table. Alone, its three copies take a second.
We had blamed early saves, but in the longest stall the putter had none as the hold began. The reads that it serves, and puts that wait, rank the same. In another the early saves began after the hold. So no rule about early saves could have worked.

| held saves | how many | median, s | longest, s | | how many | median, s | longest, s |
|---|---|---|---|---|---|---|---|
| under 64 KiB | 133 | 0.20 | 1.0 | *after* | 145 | 0.22 | 1.1 |
| over 1 MiB | 507 | 1.27 | 8.7 | *after* | 130 | 0.43 | 4.2 |

| option | |
|---|---|
| A hold that lasts turns into an escrow | A result in a hold may name the table, so the verdict waits for that save all the same. And the hold's tasks are already out on loan, in no escrow. |
| A hold that lasts is given up | Its run may have taken an hour, and the next would wait as long for its save. |
| Hold nothing over 64 KiB | A hop of `line` with 200 KB would take 9.5 ms [instead of 0.75](../escrows.md#beside-the-scope-and-not-one), on every network. |
| **Hold those only while the link is seen to be quick, and send them first** | Chosen. |

A link is slow if a transfer of at most 8 MiB has taken over half a second in the last ten, whatever the cause. Such tables then go into escrows, or their puts wait.
That cannot foresee a burst, so held saves also [rank](../../crates/store/src/uplink.rs) above all else but a rescue. The two were not measured apart.
The allowance for holds now has the sender's link. A receiver's link that other machines fill is noticed only once a transfer has been slow on it.

**A run waited 5 s for a table that was lost.** With that mended, `escrows-kills` still had two stalls of 5.4 s, after all workers were killed. A task had kept a reference from a void escrow.
Its home took 5 s of silence to call the table forsaken, though it had fenced the putter at once. The worker then left, so all that had waited there was in vain.
Home now says so when the putter is no longer live. A new leader knows no putter, and waits 3 s.

## Small jobs that were late

The test submits five tasks in a line beside a hostile job, and allows 5 s. With `--escrows` up to 30 more jobs share the same one to eight slots. We had seen slots full of waiting runs, and took that for the cause in every seed.

| seed | what kept the slot | now |
|---|---|---|
| 91 | A wide run waited for its escrow. Its bank sends no large task beside one, so its worker saw no rival. | It gives way after half a second. |
| 113 at first | Runs that waited for saves, beyond those that may leave their slots. | They give way as soon as another job wants a slot. |
| 113 then | Nothing: the job's task was delivered again and again with eight others, and handed back within milliseconds. The worker forgot them all each time, and broke ties in one fixed order. | A job that has lost a choice keeps its place for 256 turns. |
| 317, 33, 99, 149 | A worker drained in order to restart, and waited for a save of 9 s with every slot idle. | It waits only as long as the putter's run had worked, and at least half a second. The escrow is then void. |
| 297 | No save. In one trace the hostile run had a bank's only slot for over 15 s. In another, a bank whose only slot the hostile job kept busy did not deliver the task for 4 s. | Not mended. A bank with one slot keeps none for small jobs, so the sample of seeds still leaves the odd ones out. |

A run gives way only once it has waited as long as it had worked, so at most half of its slot's time is lost. Its bank has the task pause as after any hindrance, for at most 2.2 s.

| for runs that wait for saves | |
|---|---|
| All leave their slots | Each keeps a thread or a process, and an escrow may have a million members. |
| The bank keeps the task until its escrow is firm | No run would then wait, so a job could run nothing for as long as a save takes. |
| They always give way | A thousand readers of a new library would each run twice or more, in a job that is alone. |
| They rest on their worker, like other unseated runs | Tried. The bank still counts a wide task that rests, so seed 91 failed as before. |

The simulator had never unseated a run. Its waits for saves and escrows now go the way that real ones do.

A wrong guess about seed 297 was that its run sent children ahead, in waits each too short to leave its slot for. We had such waits add up, and took that out again: the run was taking checkpoints.

## What the outside check then said

Each scenario ran once, four at a time on four cores that also compiled. Ten of the fourteen passed, and none had a wrong answer or a loss.
No failure was a hold's:

| scenario | what | why |
|---|---|---|
| `escrows-write-off` | One stall of 5.4 s | It fits a scope's cancellation that waited in a pen for a save of 5.5 s. The job's one run waited too, and was then cancelled, so the judge does not count it. Open. |
| `escrows-power` | Six of up to 5.3 s, after the power failed everywhere | A bank took 1.8 s to listen, and then 3 s for its roll call and a hand-over of the lead. No worker had joined it before. |
| `escrows-journeys` | Files outlived their references by 33 s | The judge was wrong. A suspended job keeps its results' tables until a resume replaces it, and they went in that very second. It had counted from their making. The client now reads which they are, and notes when it has ended that job. |
| `escrows-full-disks` | A replica ended by itself | It met the full disk 0.5 s before that had room, and the rig saw its exit 0.8 s after. |
