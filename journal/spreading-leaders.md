# Spreading the leaders

**The problem.** Elections put leaders anywhere, and a machine that has restarted leads nothing. With 20 banks on 10 machines, one can
lead up to six, and the busiest bank machine bounds the whole cluster.

**The options.** These were weighed, and only the last was built.

| | |
|---|---|
| Each bank prefers a fixed seat | It is even only if the operator's layout makes it so, and not while a machine is down. |
| Each leader moves if one of its followers' machines has two leaders fewer | It sticks at counts of 3, 2 and 1 when no bank spans the first and the last, and two leaders may move to the same machine at once. |
| **The first bank plans chains of moves** | It finds the most even spread that the seats allow. Each chain lowers the sum of squares, so it cannot flap. |

**The hand-over** is an ordinary election, in which the old leader says who stands first. The Raft library's own transfer drops
proposals while it waits, and our teller relies on each being applied unless it is told that it follows. So we hold proposals, and append
them after all if the successor has not caught up in 200 ms.

**Measured** on one busy machine with 32 cores (load about 40), in a test build, with loopback addresses standing for machines:

- 20 banks on 10 machines, with a chain running: 2 leaders each, and again 7 s after one machine's replicas were killed and started. Nobody
  was fenced, and no leader moved in the next 8 s.
- The longest that a client's commit and a status query took together, across a hand-over of their bank: 23, 29, 47, 55 and 59 ms.

What it does for the throughput of a fleet was not measured here.

**The price of not flapping.** A follower that was handed the lead rests for 5 s before it can be again, and twice as long each time. So
if the same machine dies again and again, its leaders come back ever later, after 11 minutes at most.
