# A crowd at the first bank

This page describes [9d16dd4c](README.md), which was never released.

## The problem, and how we knew

On 213 machines, 16 banks and 4,000 workers were started in the same second. Bank 0 was up first, so it had "the fewest workers", and 3,880 joined it. Each of its replicas had
5,000 to 6,000 sockets and a full core. Leases ran out by thousands, `status` got no answer, and after 50 s fourteen banks were still empty. Handshakes were dear there, since the
network was tunnelled through the machines' own cores. Started after the banks, the same workers joined evenly within seconds.

`bench/crowd.py` has 600 workers and 8 banks on 4 cores. The first bank starts 5 s before the others, and shares its core with some busy loops.

## The causes

| | what happened | now |
|---|---|---|
| no limit | A bank was sent all who asked. | It is sent 256 at once, and then an eighth more each second. The rest wait on the link that they have. It gets only 16 a second while a tenth of its workers are silent, or while it has twice as many as another. |
| probes | A worker without an answer made a handshake with every replica each 0.9 s, only to word its warning. For 4,000 workers that is up to 13,000 a second. | It probes when it is time to warn: after 2.5 s, and then every 10 s. |
| a second line | A worker without a lease asked the first bank whether its own had moved. At the first bank that doubled its sockets. | That line leaves out the replicas that it dials already. |
| no way out | A fenced worker joined the same bank, and one without an answer called it for ever. | At its second fence in a minute, or idle and without a lease for 10 s, it asks the others for a bank. They send it back only if its own is neither down nor crowded. |
| a dear move | To leave the first bank, a worker made three more handshakes with it, to ask the way, and gave up after 2 s. | The order to move has the addresses. |
| endless patience | [Evening out](../evening-out.md) waited for 10 s without a break. A bank that was 0.7 s late began them anew, and each round of moves made it late. | Only even counts or a roll call begin the wait anew, and it is 3 s at a difference of over 100. |

The probes, the second line and the dear move were found by reading, and we have not measured them apart.

## What it gained

Single runs, on a machine with a load of 80 to 170.

| | busy loops | at the first bank, at most | |
|---|---|---|---|
| before | 20 | 0 | It had not even chosen a leader after 35 s. A build shared the cores. |
| before | 6 | 600 | The first moves came after 30 s. |
| a quarter more each second, and the old patience | 6 | 577 | The other banks took 6 s to begin trading, and the first grew meanwhile. |
| the same | 12 | 284 | One other bank got 258, as the only one in reach for a moment. Rounds of moves were 12 s apart. |
| now | 6 | 480 | The first moves came after 15 s, and all were even after 34 s. No fence. |
| now | 20 | about 330 | The first joined after 21 s. Over 100 then had no lease for 20 s, and did not leave; we do not know why. After 76 fences all had joined by 48 s, and were even by 54 s. |

The two middle rows led to the slower growth, the rule for a crowded bank, and the last row of causes. In the simulator, 900 workers that start with the first of three banks end at 300 each within 5 s.
None of these runs had the fleet's storm of fences, so the ways out are shown only by tests of single workers.

**On 496 machines,** at ae0ecb0c, 16 banks and 3,929 workers were started by one command, and no worker named a bank. After 21 s all had joined, 244 to 257 at each bank, and none was fenced in 77 s.
That is one run, without a job. The banks were not made to differ in when they came up, as they may have in the run that failed.

## Options that lost

- **Backing off in the dialer.** After a bank's outage all its workers must be back within one lease, or they are fenced.
- **Turning newcomers away at the hello.** They have had their handshakes by then, and would make more. A question that waits costs only pings.
- **A fixed limit for each bank.** What a bank can serve depends on its machine and on the job, and one bank must be able to take all.
- **Letting a busy worker leave a silent bank.** If that only lacks a leader, the worker's runs will still count.

These were judged by reading.

## What is left

Workers with `--bank` are not paced. Every starting worker still makes one handshake with each replica of the first bank. A lone bank now takes 11 s to be sent 1,000 workers, and 22 s for 4,000.

## The pace of joins

A bank is sent 256 workers at once, and then an eighth more each second.
