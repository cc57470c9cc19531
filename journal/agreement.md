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

## A leader that differs

That left a gap. A leader answered before anyone had compared, so a fault of its own stopped the bank a few entries late, and its last three entries were never compared if it died.

| | |
|---|---|
| Hold an answer until the next entry is committed | It costs a sync, and proves nothing: a follower acknowledges an entry before it applies the last. |
| Hold only verdicts, results and frees | A wrong batch makes another bank give the verdict, and a wrong delivery outlives its leader. Each new message would need a ruling. And followers could lag by seconds, which the verdict would then wait for. |
| **Hold every frame** but hellos and signs of life | chosen |

The leader tells its followers of each commit at once, on the lane that carries no entries. They apply it while the leader does, and send their checksums.
One queue between the server and the network lets a frame go once a majority has the state from which it was made. The server knows nothing of it, and a bank of one seat never waits.
Followers used to let entries gather for 20 ms, and now wake for each. The bank answers no sooner than its quickest follower applies.

With folders in memory, so that syncs cost nothing, `bench latency` had its median verdict after 0.36 to 0.49 ms before, and 0.63 to 0.69 after: three runs each in turn, on 4 cores of a busy machine.
The first was a release build and the second a test build, so 0.23 ms is an upper bound. On a disk, [the sync that went](one-sync.md) pays for it.
The wait alone was measured against the same build with its gate left open, in four runs each on a machine that was busier still: a verdict took 2.7 ms against 2.5, and `scatter` made 190,000 tasks/s against 195,000, which is within the noise.
What the followers' wake-ups cost in throughput was not measured by itself. With all nodes on 4 cores, the test build made 285,000 tasks/s where the earlier release build made 352,000.

The notices of commits made an old race likelier: in a hand-over, the successor's plea for votes overtook the leader's resignation, and was refused. The successor now passes that on first.

The bytes of results and of delivered tasks [are covered too](bugs/results-had-no-checksum.md). What remains: a follower that is sent a snapshot by a leader that differs agrees with it.
And the followers of such a leader exit, though they are the sound ones.

## Encodings

Workers and clients need not have a replica's sources, so the protocol has a version of its own. A test records the definition of every type that
serde encodes, and the version is a hash of that record. Golden bytes would cover only the variants that someone thought of, and
`serde-reflection` takes neither generic types nor two of one name, of which we have several. So the test parses the sources. It also
trips on a type that is never sent, which costs only a new version. It does not see a layout that is written by hand, or a type alias.

At first the version was a number that the test raised. It rose 23 times in 193 commits, and any two branches that touched a message met in that line.
Worse, both raised it to the same number, which git merges in silence.

| | |
|---|---|
| The protocol's build script hashes the ten crates' sources | Each edit of the bank would compile every crate again, and a packaged crate has no siblings. |
| Each crate hashes its own encodings | The handshake is in `net`, below most of them. It would need a version for each service, handed down to every listener. |
| **A hash of the record,** computed by the compiler | chosen |

The record has one sorted line for each type, and git merges it as a union, so it never conflicts. After a merge the test says whether it must be written again.
The price is that an error no longer tells which of two nodes is the older.

## Sizes

`size_of` was in three sums of the state. They are constants now, since another compiler or one more field would change them.
