# A line of nested tables crawled when the banks' disks were slow

**What happened.** A test failed on a slow machine. With syncs delayed by 20 ms on average, its chain of 10,000 tables across two banks took 415 s.

**Why.** A put takes an id that was reserved in advance, and a deep table needs one of the other bank's. The stock doubled only if it was ordered twice within 100 ms. Once an order took longer than that,
it never grew, and the line made four puts for each round trip through two logs.

**The fix** takes the threshold away: a stock doubles if it ran low while an order was on its way. The chain then took 27 s. Those are single runs on a busy machine.

**The test was wrong too.** It wanted exactly 10,000 live tables at the moment of the verdict. But a step may run twice, and P5 gives the other run's tables 30 s. Under load it found up to 87 more, in about half of its runs.

## A timeout that we could not explain

On the same machine, 15 queens in C had no verdict 120 s after two of three workers were killed. Its status was not kept. Our guesses:

- **A stall after the kills.** We repeated them over 600 times, on boards of 13 to 15, with slow and stalling syncs and at low priority. No run stood still.
- **Slow syncs.** At 200 ms each, it took 97 s instead of 80.
- **`SCHED_BATCH`,** which provers inherit. Beside spinning processes it made no difference.
- **A slow machine.** The search is 575,000 exchanges with a prover. It took from 14 to 97 s here, by what else ran. This is likely, and not proven.

The test now fails if no task finishes for 15 s, which tells a stall from slowness. Its 120 s are stretched only if a smaller search without faults shows the machine to be slow.
