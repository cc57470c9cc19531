# What a bank must know before it confirms

**The problem.** A write-off gives a bank's names to others. If that bank still answers for them, one name means two jobs. Only other banks can tell it, but it must go on while the first bank is down.
[Our first rule](bugs/written-off-bank-confirms.md) had a bank wait after an outage of 10 s, until any other let it in. It had five holes.

| hole | now |
|---|---|
| The other may have been [written off too](bugs/written-off-banks-vouched-for-each-other.md). | Only a bank that has no such doubt itself says that a caller is still a member. |
| A [paused](bugs/paused-bank-missed-its-write-off.md) leader holds no election, so it noticed no outage. | Every replica looks at the clock before it acts. A leader then drops its links, on which old assurances may wait. |
| A write-off took under 10 s, so it fitted into an outage that the bank overlooks. | It waits until the bank has been silent for 12 s. |
| A bank that is cut off never stops. | One that misses the first bank and another is no home until it hears either. |
| One that misses only the first went on for ever. | It has [a lease](#the-lease) of 10 minutes. |

## Options that we did not take

| | why not |
|---|---|
| Only the first bank's word counts | It needs no new message. But with three banks, one that restarts during the first's outage would wait though another knows. |
| Call 2 s an outage, so that a write-off need not wait | One slow election during the first's outage would stop a bank. |
| Wait after the order, before the command returns | Others can use the names meanwhile, and every write-off would wait. Now one that comes a minute after the failure does not. |
| Go on while any other bank is heard | Two banks behind one cut hear each other. |
| A short lease from the first bank | Every outage of the first would stop every other bank. |

## The lease

Cut all other banks off from the first and from the operator, and write them all off. Or let the first bank's machines die at the moment of that cut. Those banks get the same messages in both cases, and in the second they must answer.
With two banks, `wait` thus gave a lost job's result, and `submit` confirmed jobs that then vanished. We took that for a proof that nothing can be done. But it needs an outage without a bound.

So a bank is a home for 10 minutes after the first bank's last word, and a write-off waits 11. The extra minute is for clocks whose rates differ, for words on their way, and for a deposed leader that has yet to notice.

| which write-offs wait that long | |
|---|---|
| All | It is the simplest rule. But every loss of a bank would hold up its jobs for 11 minutes. |
| The one that leaves the first bank alone | That was our plan, and it is wrong. A bank that is added after the cut is unknown behind it, so the lost bank still misses only the first. And a bank that was cut off later has a later lease. |
| None if every address refuses connections | A firewall can do that, and the seats may have moved behind the cut. |
| **Those without a witness** | A witness is another member that has traded with the lost bank, and has had no word from it for 12 s. The lost bank then misses two. Without a witness, every bank that could pass on a lease must have been silent for the 11 minutes. |

Silence counts on the links of both sides, since a bank that still calls may still hear. `--replicas-are-stopped` skips the lease, on the operator's word.

**An election must not prolong the lease.** The leader logs every 2 s how much is spent, and its successor takes off 20 s more. A time of day in the log would be simpler, but a successor whose clock is behind would gain by it.
A bank that was down knows nothing of its lease, and gets what is left of that of the bank which lets it in.

In the simulator, the write-off waits 12 to 15 s with a witness and 660 to 664 s without. Leaders behind the cut are killed meanwhile. They still answer after 5 minutes, and never once the wait is over.

The outside check has the same on real processes, with a client behind the cut. In one run each, that was last answered so long after the cut:

| scenario | last answer | the command returned |
|---|---|---|
| `lease-crashes`, with a witness | 2.4 s | 19 s |
| `lease-runs-out` | 600 s | 665 s |
| `lease-without-a-witness`, where a replica is killed every 4 s and each election takes 20 s off | 148 s | 664 s |

A bank that overlooked its pause and the second bank that it missed failed both `lease-crashes` and `lease-sleep`.

**The first bank looks again as it takes the order.** At first only the command looked, and we took the gap for a round trip. But each look waits 2 s for the lost bank, and the command may be paused.
On real processes, a bank that had returned and was sound was then written off with its job. Now the order says for how long the first bank had not heard that bank. The leader refuses it if that silence has been broken, and otherwise closes that bank's link.
A new link is welcomed only through the log, and so behind the order. A position in the order would have needed a stored field, and would miss a bank that only calls.

**The witness does not look again, so every member waits before it reports its count.** The witness's word is 2 s old when the order is taken, or older if the command was paused. If the lost bank hears it in between, that bank is a home again.
It is told as soon as the witness knows, unless the cut begins anew. It then takes up to 2.7 s to miss the witness, and on real processes it gave a job's status after the command had returned.

| option | |
|---|---|
| Orders perish, or the command looks once more | The order still takes time from the first bank to the witness. |
| After missing two banks, only the first bank's word will do | It is complete, and the least code. But a bank that has missed another for 10 s during the first's outage would then wait for the first. So would one that was down. |
| A witness turns the lost bank away from the moment of its word | That must outlast its elections, and end if the command is interrupted. A question would change the log. |
| **Each member reports its count only 14 s after its last contact with the lost bank** | Chosen. Names are given out only after the counts, and a member that knows of the order never speaks to that bank again. It usually costs nothing. |
| The same, with the time of that contact in the log | An election would not start the wait anew. But it needs a stored field, and an entry before each word to another bank or else a margin. |

A new leader takes its election for the last contact, so P5's clock starts only when that wait is over. No stored field is new: a count already waited for lanes, and now also waits for that of the lost bank, which the leader ends.
A welcome counts as contact, since the lost bank hears it even if nothing more comes back. We had planned 12 s. But a bank may read a last word after a pause of just under 10 s, and takes 2.7 s more to miss its sender.

**A bank whose leaders never lasted missed nobody.** It went by the banks that its log called away, and a leader says that only after 2 s. With a new one every 1.5 s, the simulator's lost bank was still a home after the wait.
Now each leader goes by its own clock, and misses a bank until that has answered it. So after an election, calls about jobs wait for one round trip to the first bank, or to all the others.

The simulator's storms have the whole wait in one seed of five, and none in the others or in the older stories. Most are over within 12 s, and would otherwise never strike the end of a recount.
The tests are `a_bank_that_heard_its_witness_again_…` in `sim/tests/removals.rs`, and the check's `lease-glimpse`, in which the old build confirmed two submits and two verdicts after the command had returned.
In `lease-crashes` the command still returned after 19 s, of which the recount took 0.1 s.

**That run failed P1, and the judge was wrong.** A submit was still open at the cut. The lost bank had finished that job, and announced `done` to the watcher. After the write-off the same call made the job anew at the first bank,
and the judge held the second job's runs against the first one's verdict. It now leaves out what a lost bank announced of a job that another home confirmed only afterwards, and after the order. The same record then passes.

**A replica's server goes by `CLOCK_BOOTTIME`.** We had argued that a suspended machine looks just like an outage of the first bank. That was wrong, since only `CLOCK_MONOTONIC` leaves a suspend out.
With that clock held back by a preloaded library, a bank that was written off meanwhile gave a lost job's verdict.

**What it trusts.** A hypervisor that freezes a VM may stop every clock in it. The replica then sees the first bank vanish and nothing else, as a sound replica does in an outage. The time of day is no help, since it may jump.
So each query now [waits for an echo](bugs/thawed-bank-confirmed-jobs.md), which leaves only a thawed bank that is also cut off, without a witness.

## What it costs

- A write-off within 12 s of a failure, or of an election at the first bank, waits for the rest of them. Without a witness that is 11 minutes, which each such election starts anew.
- A recount waits for 14 s after any member's election.
- After 10 minutes without the first bank, calls about all jobs and pins wait.
- While the first bank and another are both down, calls about all jobs and pins wait. The jobs run on.
- Banks that were all down or paused for 10 s wait for the first.
- One message on each link between banks, and an entry every 2 s at each while the first is down. The stored state has one more optional field.
