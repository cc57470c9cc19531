# What a bank must know before it confirms

**The problem.** A write-off gives a bank's names to others. If that bank still answers for them, one name means two jobs. Only other banks can tell it, but it must go on while the first bank is down.
[Our first rule](bugs/written-off-bank-confirms.md) had a bank wait after an outage of 10 s, until any other let it in. It had four holes.

| hole | now |
|---|---|
| The other may have been [written off too](bugs/written-off-banks-vouched-for-each-other.md). | Only a bank that has no such doubt itself says that a caller is still a member. |
| A [paused](bugs/paused-bank-missed-its-write-off.md) leader holds no election, so it noticed no outage. | Every replica looks at the clock before it acts. A leader then drops its links, on which old assurances may wait. |
| A write-off took under 10 s, so it fitted into an outage that the bank overlooks. | It waits until the bank has been silent for 12 s. |
| A bank that is cut off never stops. | One that misses the first bank and another is no home until it hears either. |

## Options that we did not take

| | why not |
|---|---|
| Only the first bank's word counts | It needs no new message. But with three banks, one that restarts during the first's outage would wait though another knows. |
| Call 2 s an outage, so that a write-off need not wait | One slow election during the first's outage would stop a bank. |
| Wait after the order, before the command returns | Others can use the names meanwhile, and every write-off would wait. Now one that comes a minute after the failure does not. |
| Go on while any other bank is heard | Two banks behind one cut hear each other. |
| A lease from the first bank | It closes the last hole, and the first bank's outage then stops every other. |

## What cannot be fixed

Cut all other banks off from the first and from the operator, and write them all off. Or let the first bank's machines die at the moment of that cut. Those banks, and a client that reaches only them, get the same messages at the same times in both cases.
In the second they must answer, since only one bank is down. So they do in the first. And a write-off that waited for their word would never end for a bank that is really lost.

`known/operator/written_off_bank_confirms.py` shows it with two banks. A replica whose clock stands still while it is paused, as on a machine that is suspended, is in the same position: it sees the first bank vanish and nothing else.

## What it costs

- A write-off within 12 s of a failure, or of an election at the first bank, waits for the rest of them.
- While the first bank and another are both down, calls about all jobs and pins wait. The jobs run on.
- Banks that were all down or paused for 10 s wait for the first.
- One message on each link between banks, and an entry every 2 s at each while the first is down. No stored format changes.
