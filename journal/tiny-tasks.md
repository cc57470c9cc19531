# What a tiny task costs

**The problem.** `uts` T1L ran at 0.37 to 0.40 of plain rayon, and the target is 0.5. Rayon spends about 92 ns of a core on a
node, nearly all of it hashing. Our workers spent about 200, and the banks 15 to 20 more.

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

**That is a miss.** We hoped for a quarter and got a tenth: when one stall goes, the next load waits instead.

**What did not help.** Fat LTO and one codegen unit (0.38 to 0.39, against 0.39 to 0.40 without). Four workers of four cores (63 million
against 69). Sixteen workers of one core (34 to 37 million against 59 to 62); we did not find out why that is so much worse.

**What is left.** Every task is still encoded and decoded, about a fifth of a slot's time, so that the worker can log it at any
moment. Keeping children as Rust values until a commit needs them would save that. We did not build it: every task type would
have to be `Send` and `Clone`, an encoding error would come at a commit instead of from `spawn`, and a task that takes 10 µs
would gain under 1%. Besides, the banks take 7% of the CPU, and about a tenth of the cores' time is idle.
