# Checking the promises from outside

The check sees only the public API, processes and files. Its results are in `docs/faults.md`.

**Which run counted?** Tasks run at least once, so a list of runs cannot show an early `done` or a free under a live
reader: the late run may be a zombie's. So each run draws a number and emits it as its task's result. The results then
name the runs that counted, and a run that counted proves that its worker was live until it ended. P1, P3 and P4 become
comparisons of two recorded times, each a bound in a known direction.

**P5 can be passed by never healing.** With faults at a fixed pace, no healed stretch need last 5 s. The rig instead
waits for the verdicts of the jobs in flight before the next fault, which tests P5 every time and wastes no time.

**SIGKILL is a kind death.** The kernel resets the connections, and a worker that restarts on its folder is fenced at
once. The first scenarios never took over 2.6 s. Machines that go silent, with the clock running from that moment, take
3.1 s, and block a `put` for up to 4.6 s. The first load also never wrote enough log for a snapshot.

**Power loss on one machine** is ext4's shutdown ioctl on a loop device, which drops what was not synced.

## Where the check itself was wrong

None of these changed a limit of P5.

- It reported 13 healthy nodes as wrongly fenced. All had been cut off from their whole bank for longer than a lease,
  by a cut that named the bank as its victim.
- It timed a free at 23.9 s, on a machine that was silent for most of that. A file's clock now starts when its machine
  is back, as it did already for a worker that was down.
- The rig gave up on jobs that were open 20 s after a fault, which nobody promises: on a busy machine a chain of 190
  hops took 16 s without ever stalling. It now gives up after 20 s in which they got no further.

These three were reviewed independently, by someone who wrote neither the check nor the changes. Each is as strict as
the promises demand, and nothing had to be tightened.

- *Fences.* The promises allow a fence after 2.5 s of silence, whichever side of the cut is called its victim. The rule
  applies only to cuts that take in every replica of the node's own bank, and no clock of P5 looks at who was hit.
- *Frees.* P5's clock starts at the last fault's end. `Back` is recorded before the network heals, so the clock starts
  early if anything, and only for files on that machine. Every other file is still timed from the moment of the silence.
- *Slow jobs.* This decides only when the rig stops waiting. Every job is still held to 5 s without a run, and to having
  a verdict, from the record. Reruns do not count as getting further, so a job that goes round in circles is still
  reported, and the wait is bounded by the job's size.

The same commits made one rule stricter: a run that was stopped no longer hides a stall.
