# The waits of a cut

A job stands still while [its cut](cuts.md) is taken, so each wait of a cut is a wait of the whole job. Tests on real processes found three without a bound:
[for saves](bugs/cut-waited-for-a-save.md), [for a page](bugs/cut-off-client-kept-its-cut.md) and [for the home](bugs/pause-outlasted-its-home.md).

## Open escrows

One table of 100 MB on links of 5 MB/s paused a job for 20 s, and one that lacked a third disk paused it for good.

| option | |
|---|---|
| Wait for the escrows before the job is paused | A job that keeps putting always has some open, and a save that lacks a disk never ends. |
| Make them void at once | Each backup throws away every run that descends from an unsaved table. |
| Make them void after 2.5 s | Built first. The pause is 2.5 s, and a job with longer saves still loses those runs to each backup. |
| Record open escrows in the copy | Their tables are unsaved, so the copy would wait for the same saves. Every later release would have to read pens. |
| **Copy the job as if they were void, and leave them alone** | No wait and no lost run. The format stays, since an understudy is a task like any other. |

A copy is thus behind its job by at most the saves that are under way. A `suspend` ends the job, so it waits for them during its grace.

Two things could go wrong.

- **Saves end during the pause.** Each would make an escrow firm, and so stir the job, and the job would stand until the last save after all. So no escrow becomes firm while its job is frozen.
  To be late with that is harmless: once its tables are saved, the putter's death no longer makes it void. One that is to be void is decided at once, which costs a cut.
- **Banks disagree.** The escrow's bank made it firm just before it came to rest, and has no understudy. Another has not heard yet, and leaves out the members. The copy would have neither.
  The news arrives before the markers, but names no job and so stirred none. A part now remembers the escrows whose members it has left out, and is stirred if one of those turns out firm.

The credit in understudies and pens is counted with the rest, so that witness still covers the whole job.

## Every other wait

| for | bound |
|---|---|
| runs and saves | the grace, which a backup does not have |
| the job to come to rest, as behind a slow link | 5 minutes, after which the call fails. That limit used to count only when a cut was spoiled. |
| a bank's markers or its part | until a link between two banks is away. The copying itself takes as long as the job is large. |
| the client | its lease of 10 s |
| a page | 10 s of its bank's silence |
| the home | until the link to it is away, with one exception |

## The wait that stays

A bank has reported its part of a `suspend`, and loses the home. The home may have ended the job, and the copy may be running elsewhere. If the bank went on, it would confirm flushes that the copy lacks.
It cannot tell this from a `suspend` that was killed, so it waits until the link is back or the home is written off. That is the blocking of any two-phase commit.
A further round just before the end would shorten the window from the time of the whole copy to a round trip, but not close it. It was [built later](bugs/reported-part-waited-for-its-home.md), so only a bank that is cut off within that round trip waits.
