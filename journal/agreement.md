# Replicas that must agree

## The problem

A bank's replicas were restarted one by one, under a search, onto a build that differed only in the order in which it hands out
ready tasks. In 4 of 14 runs the job was `done` and wrong, with such counts as 8,930 and 10,633 for 9,000 tasks. Worker and bank name a
delivery by its number, and each replica works out the placement for itself. So a new leader took "number 17 has finished" for another task.
All the credit came back, and nothing compared the replicas.

The versions that should have kept the builds apart were raised by hand. They had been forgotten three times.

## Other logic

| | why not |
|---|---|
| A number, with a rule to raise it | That is what failed. |
| The commit, or a hash of the program | A packaged crate has no commit, and the wheel's program differs from one built of the same sources. |
| A hash of the outcome of a fixed log | It misses whatever that log does not reach. |
| **A hash of the sources,** made by each crate's build script | chosen |

It is in every record of the log, and in the name by which replicas know their kin. So neither a disk nor a leader can bring an entry of other
logic, and entries need no stamp of their own. The price is that even a changed comment needs [`allback stop`](portable-state.md).
It does not cover the versions of libraries. The checksum is there for that, and for bad memory.

In six runs of the rolling restart, the other build refused its folder each time, and the remaining replicas counted 9,000 tasks.

## The checksum

Each entry begins with the leader's checksum, and a follower compares before it applies. A hash of the whole state would take seconds, so it
covers a summary: each worker's tasks in the order of their numbers, every sealed batch, and sizes and totals.
Under `bench scatter`, in the test profile, the summary takes 8 µs of an entry's 7.6 ms with 4 workers, and 23 µs of 20 ms with 60. That is 0.1%.
The three multiplications for each task were not measured. In the simulator, an order that depends on something outside the log
halts a replica in 5 of the first 9 seeds that fail. The checker's own comparisons come first in the others.

It has two limits. A leader answers before anyone has compared, and the followers then exit, so a fault of the leader stops the bank a few
entries late. And if a leader dies, its last three entries are never compared with its own state. To close these, a leader would have to wait for a follower to apply each
entry, and followers let entries gather for 20 ms. A task that is lost in that gap still leaves its mark, and fails its job.

## Encodings

Workers and clients need not have a replica's sources, so the protocol keeps a number. A test records the definition of every type that
serde encodes, and fails if one changes under the same number. Golden bytes would cover only the variants that someone thought of, and
`serde-reflection` takes neither generic types nor two of one name, of which we have several. So the test parses the sources. It also
trips on a type that is never sent, which costs only a number. It does not see a layout that is written by hand, or a type alias.

## Sizes

`size_of` was in three sums of the state. They are constants now, since another compiler or one more field would change them.
