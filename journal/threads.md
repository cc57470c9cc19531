# Threads and a worker's state

## The problem, and how we knew

Every thread took one lock on the worker's state between two tasks. [We had timed it](when-cores-are-the-limit.md): held for 6 to 14 µs a task, and found taken half of the time.
One worker with 16 slots and tasks that compute for 50 µs kept only 9 to 11 of its 16 cores busy. The design called for one thread that owns the state, with a queue each way to the slots.

A worker that is mostly idle has the opposite problem. On the 10 ms `search` it spent 170 to 190 µs on a task, with a flat profile: no function of ours had 1%, and the ciphers about 2% in all.
Counting system calls showed over two wake-ups for each task, and every one of them begins with cold caches.

All figures are from 16 cores of a VM, three runs in turns, and list every run. The host's speed changed by up to 1.6 times between rounds, so compare only the same place in each list.

## Who handles a finished task

`search --blocking`, 2 million tasks of 0.5 ms, 8 workers of 64 slots. Thousands of tasks a second.

| | | context switches a task |
|---|---|---|
| the lock | 273, 299, 286 | 1.95 |
| one thread owns the state, and the others post to it and wait for its answer | 226, 212, 227 | 2.55 |
| flat combining: whoever has the lock serves all who have posted | 287, 298, 289 | 1.95 |
| flat combining, and runs that start ahead | 324, 309, 327 | 1.65 |

An owner costs two more wake-ups for each task, its own and the asker's. Flat combining gains nothing, since a thread that has posted must still sleep until it is answered.
What helps is **not waiting for an answer**, and that needs the next task to be there already. So we kept only that, on top of the plain lock. The others are in [the lab](../lab/threads/README.md).

**Runs ahead.** While every slot is taken, the state starts as many more runs as will be needed in the next 200 µs, and leaves them in a queue. A thread that finishes puts its run in another queue, takes one, and goes on.
When half are used up, a thread that finds the lock free reports the batch and refills. Nobody waits. If no run ends for 2 ms, the driver puts the rest back, so a long task hides none from other workers.
Where runs end seldom there are none ahead, and the lock is as good as always free.

| | the lock | half as many ahead | runs ahead |
|---|---|---|---|
| the same `search` | 305, 186, 177 | 296, 193, 195 | 312, 222, 230 |
| one worker of 16 slots, `--spin` for 50 µs | 157, 116, 127 | 230, 160, 181 | 239, 186, 185 |
| deep: 100 tasks to a level | 97, 82, 84 | | 87, 83, 87 |

The second row, and the middle column, also started runs ahead while slots were free. That gave 329, 218 and 242 in the first row, and 88, 75 and 89 in the last. We chose never to leave a slot idle, and later made an exception for [crowds](crowds.md).

## Wake-ups

Three of them did nothing.

1. **Every datagram sent woke the driver.** Tokio registers a socket for writing as well as reading, and a UDP socket reports that it is writable again after each send. It is now registered for reading only.
2. **The driver was woken to set its timer,** whenever a task's thread brought a deadline forward, and then again by that timer, though the loan had mostly been returned by then. Any thread now sets a `timerfd`, and an idle one clears it.
3. **The driver read a loan, and woke a thread to run it.** While tasks hold their threads only briefly, one idle thread now sleeps on the socket itself.

The 10 ms `search`, 300,000 tasks on 200 workers of 8 slots, at 45 to 48 thousand a second throughout; and `chain`.

| | context switches a task | workers' µs a task | `chain`, thousands of tasks a second |
|---|---|---|---|
| 7fccaff | 5.4, 4.8, 4.9 | 151, 196, 188 | 9.2, 9.2, 8.8 |
| just before | 4.4, 4.2, 4.4 | 168, 200, 189 | |
| 1 | 4.0, 3.9, 3.9 | 181, 197, 195 | |
| 1 and 2 | 3.6, 3.6, 3.5 | 189, 183, 184 | 8.5, 8.8, 9.0 |
| all three | 3.2, 3.2, 3.2 | 162, 169, 164 | **12.1, 13.0, 13.3** |

The host was slowing down during the first round. The first two steps show in the count of switches, but in processor time they are within the noise. With one slot and blocking tasks of 43 ms nothing changed: 420 to 440 µs a task.
There each task had most of a commit to itself, which is a matter of [pacing](pacing.md).

## Against earlier versions

With both changes (0556e0b), in thousands of tasks a second unless said. The blocking `search` has 3 million tasks here.

| | `baseline` | 7fccaff | now |
|---|---|---|---|
| blocking `search` | 358, 326, 298 | 298, 265, 228 | 316, 283, 258 |
| one worker, `--spin` for 50 µs | | 184, 179, 160 | 244, 227, 213 |
| 10 ms `search`, µs a task in workers and banks | | 215, 233, 228 | 149, 172, 172 |
| `chain` | | 13.6, 12.7, 11.1 | 17.7, 15.9, 15.0 |
| `uts` T1L, millions | | 96, 91, 94 | 92, 95, 86 |
| `scatter` | | 888, 836, 771 | 882, 731, 756 |
| `positions --ply 10` | | 613, 602, 617 | 587, 580, 610 |

Half of the gain on the 10 ms `search` is the banks', from other changes. Starting runs 400 µs ahead gave 4 to 7% more on the blocking `search` and 3 to 5% less on the deep one, so we kept 200.

At c548e79 the blocking `search` made 310, 296 and 294 against `baseline`'s 374, 332 and 360, in turns: 0.82 of it. Processor time has not been compared on a fleet. In our one try the runs did not end in the time that we had given them.

## Wrong guesses

- **"The lock is the cost, so an owner will be faster."** It was the slowest of all.
- **"A third fewer wake-ups will be a third less processor time."** It was about an eighth. Most of a wake-up's cost is cold caches, and the thread that is left must warm them instead.
- **"Sealing datagrams is dear, since each expands its key anew."** That is 0.4% of the time.

## What is left

The aims were 1.5 times `baseline` on the blocking `search`, and half of 7fccaff's processor time on the 10 ms one. We reached neither.

In the first, the kernel has two fifths of the cores, mostly for the tasks' own sleeps, and the rest is flat: the state and each task's bytes move between cores. Pinning each worker to two cores of its own
gave 385, 266 and 297 against 329, 218 and 242. We left that to operators (`taskset`): it helps only where a machine has many workers, and a busy one could no longer use its neighbours' cores.
In the second, a task needs one wake-up for its own timer, and each loan one for itself and one for its return. Only fewer loans and commits can take more away.
