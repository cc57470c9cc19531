# What a tiny task costs

**The problem.** `uts` T1L ran at 0.37 to 0.40 of plain rayon, and the target is 0.5. Rayon spends about 92 ns of a core on a
node, nearly all of it hashing. Our workers spent about 200, and the banks 15 to 20 more.

## First: fewer moves

**What the profile showed.** Hardly any of it was work. Most samples lay on the instruction after a *move*: a task was decoded,
moved through three `Result`s at odd offsets, encoded on the stack, moved to the children, moved to the burst and moved again
to be run. A load that spans two fresh stores has to wait for both. The two atomic operations of the burst's lock were 40% of the
slot's loop.

**What we changed.** A child is encoded where it will stay, decoding and running are one function, and the running task stays
on the burst's stack. Counters are matched by the address of their name. The lock is released by a plain store.

Millions of tasks a second on 16 cores, in turns on one machine, with 8 workers:

| | 2 banks | ratio to rayon | 1 bank, 2 slots | worker CPU a task |
|---|---|---|---|---|
| before | 62.0, 68.3, 63.0 | 0.37, 0.40, 0.38 | 70.5, 71.6, 72.0 | 193 to 208 ns |
| fewer moves, [an ordinary lock](../lab/speed/README.md) | 65.5, 72.6, 70.3 | 0.38, 0.40, 0.42 | 75.4, 75.6, 73.0 | 179 to 192 |
| **fewer moves, a spin lock** | 70.4, 72.0, 69.0 | 0.40, 0.42, 0.41 | 78.1, 76.8, 73.8 | 177 to 188 |

**That was a miss.** We hoped for a quarter and got a tenth: when one stall goes, the next load waits instead.

**What did not help.** Fat LTO and one codegen unit (0.38 to 0.39, against 0.39 to 0.40 without). Four workers of four cores (63 million
against 69). Sixteen workers of one core (34 to 37 million against 59 to 62); we did not find out why that is so much worse.

## Second: no `Call` for a child that stays

**A wrong guess.** We then blamed encoding and decoding, and thought that only keeping children as Rust values could close the gap. Every
task type would have had to be `Send` and `Clone`, and an encoding error would have come at a commit instead of from `spawn`.

**What the profile showed.** Encoding was dear because of where it wrote. On 4 cores a task cost its worker 131 ns, of which 41 were the
hash, as in rayon. Each child was a 112-byte `Call` with two small vectors, and each byte that was added to one asked whether it was
inline, through a length that had just been stored: 13 ns a task. The `Call` was then copied to the burst, its payload copied out
again, and its parent's tally merged and cleared by way of a temporary, which stalled for another 6 ns.

**What we changed.** A child that may stay is [packed](../crates/allback/src/run_state/stack.rs): 20 bytes that give its kind, its depth
and its place in one plain vector of payloads. It becomes a `Call` only if the books are to see it, which happens to few tiny tasks. A task is
decoded from where it lies on the burst's stack. That takes one `unsafe`, since the thread reads it without the lock: a harvest only
copies payloads, and nothing but the thread itself changes them. Every task is still encoded at `spawn`, and every burst is still
harvested before a commit.

On 16 cores, with 8 workers and 2 banks, in turns on each of two VMs (`bench/workloads.py uts`):

| | million tasks a second | ratio to rayon | worker CPU a task |
|---|---|---|---|
| before, first VM | 67.4, 69.1, 63.2, 69.9, 63.8, 68.7 | 0.40, 0.40, 0.37, 0.42, 0.38, 0.41 | 184 to 191 ns |
| **packed** | 90.1, 94.4, 99.7, 101.4, 96.3, 102.7 | 0.54, 0.58, 0.56, 0.58, 0.54, 0.64 | 123 to 131 |
| before, second VM | 62.5, 67.9, 66.2, 62.7, 66.8, 70.9 | 0.39, 0.41, 0.41, 0.39, 0.41, 0.42 | 186 to 199 |
| **packed** | 90.4, 85.1, 87.6, 91.1, 94.9, 102.6 | 0.56, 0.51, 0.54, 0.57, 0.56, 0.62 | 125 to 138 |

Any other child is now encoded and then copied into its `Call`. That did not show:

| thousands of tasks a second | before | packed |
|---|---|---|
| `scatter`, first VM | 957, 1,052, 1,030 | 990, 1,051, 1,117 |
| `search`, first VM | 1,184, 1,164, 1,157 | 1,283, 1,270, 1,140 |
| `chain`, first VM, ms a hop | 1.41, 1.37, 1.40 | 1.29, 1.34, 1.41 |
| `search`, second VM | 1,174, 1,124, 1,129 | 1,157, 1,171, 972 |
| `search --blocking`, second VM | 249, 258, 303 | 276, 349, 206 |
| `fanout`, second VM | 428, 598, 674 | 600, 734, 576 |
| `uts` T3L, second VM, ratio to rayon | 0.40, 0.40, 0.40 | 0.52, 0.59, 0.46 |

The second VM's host was crowded during the last round of "packed": its cores waited 33 s for the host's, against 1 to 8 s in the others.

**What is left.** On 4 cores a task now costs about 101 ns. Taking the burst's lock is about 6 of those, and moving the decoded task
into `run` about 5. The banks take a tenth of the CPU.

**Afterwards** each task got a [streak](chains.md) to pass on. Nine runs of that code gave a median of 0.50 of rayon, on other VMs; the two
were not timed in turns.
