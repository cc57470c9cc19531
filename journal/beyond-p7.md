# Losses beyond P7

**The problem.** Three known issues ended in a lost table. P7 covers one failure domain, or any two machines. Were they bugs, or limits?

| what was seen | with |
|---|---|
| A table's three machines went without notice within about 12 s, and the others were too starved to copy it between the last two. The [wait before a repair](repair-at-once.md), which is now gone, made that likelier over 8 MiB. | Two runs at once of `allback bench weather --kinds churn,broken,slow,memory,hog --machines 18 --seed 9301` on four cores. |
| Its machines had notice, but were too starved to hand over before that ended. | Four unoptimised runs at once of `--kinds churn --seed 9403 --banks 4` on two cores, all four. |
| A SIGTERM is [lost in a restart](bugs/notice-during-a-restart.md). | Found by reading. |

## Why the first two are limits

**Without notice.** Until they go, the three machines give allback the very same inputs as three that stay, so it can do nothing special for their tables. It can only keep more copies of all, and some number of deaths beats any number of copies.
Quicker repairs shorten the 12 s, and never end the case in which all three go at once.

**With notice.** A hand-over can move at most the notice times the rate that the machine gives it. Until the notice ends, a starved machine looks the same as one that is about to recover, and the worker does the same for both: it stays, and copies.
It never exits with 0, and `drain --wait` never succeeds, so nobody was told that the disk could go.

In both cases the job waits, `status` names the table, and no `done` is given.

## The missed signal is a bug

We first called it a limit too, since the program after the `exec` has the same inputs as one that was never signalled. But the program before it did get the signal, so it stays a known issue.
It loses nothing by itself: the worker gives no exit code 0, and P7 covers a death without notice. `drain` repeats its notice, and is not affected.

| way to close it | why it is not built |
|---|---|
| Block the signal in every thread from the start | Every process that a user's program starts would inherit the block. |
| Have each thread block it before the `exec`, from the handler of another signal | That handler may interrupt the first, whose return lifts the block again. Nor can it reach a thread that blocks the other signal. |

## What else would help

The chance of losing some table, calculated for 4,000 machines and 3,000 live tables:

| machines gone at once | 1% | 10% | a third |
|---|---|---|---|
| three random disks, as today | 0.3% | 95% | certain: 111 tables |
| 1,333 fixed triples | 0.1% | 73% | certain |
| five copies | none | 3% | certain |
| a copy in S3, 5 s late, at 14 tables a second | none | 7% | 93% |

With 60 machines and 6,000 tiny tables, the job stood still in 6 of 7 runs after 6 machines went at once, and in 9 of 9 after 20. With notice of 5 s or 30 s it did in 0 of 9.
To rerun a table's maker fails too: that task may never have been logged, need not be deterministic, and needs its own tables, which are freed.

Two things work, and each was tried once. With all eight spot workers in one `--domain` and `--tables-only` workers in another, the eight were destroyed and the job was exact 3.4 s later. And a job that had lost tables gave exact counts 3 s after its backup was resumed. A job now [does that by itself](rewinds.md).
