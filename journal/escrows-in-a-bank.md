# Escrows in a bank

A line of tasks that waits for each save uses about 61% of a large fleet. An escrow lets the work go on, and keeps its
effects from counting until the tables are safe. This page has the bank's side of that. The code is `bank/src/bank/escrows/`.

A prototype of 290 lines took every scope for an escrow, and had counts climb through every ancestor. It showed the gain
(62% to 91% of the slots on one machine), but broke real scopes and could not last a long job. Nothing here was timed:
the choices below are reasoned, and checked by the bank's stories.

## An escrow is one more share

A member has the share of its escrow among those of its tables, and keeps it there while it waits. So queues, the disk,
channels, recounts and the audit needed no new case, and a task has grown by one byte, which fits in its padding.

The other way was a third [holding](holdings.md) beside job and scope. A void would then give back its queued members
unread. But every queue would be sorted by escrow as it is by scope, and a search has hundreds of escrows a second. Voids are rare,
so their queued members were simply dropped as they came up. That was a wrong guess, since some never come up: they are now [sifted out](bugs/void-members-needed-a-worker.md).

The price is that a void member may wait in a queue for long. Three things had to allow for that:

- It is never given up or parked. A task that has had its tries pauses until its escrow has a fate, and asks for that to be void.
  At first it only paused, which was a wrong guess: with a slow save, a job then had no task running and no verdict for as long as that took (9 s in a test).
  Now the putter runs again and waits inside its run, as it did before escrows.
- A cut leaves it out, with the scopes that it has opened. A paused job's queues do not move, so waiting for it would never end.
- It counts toward the frontier beside the work that replaces it.

## Three fates, not four

The first design had a step between: an escrow whose own tables are saved is *released*, and can drop its understudy's payload
and tables, though the one around it is still open. That frees a table sooner, which may spare its save.

But a released escrow could then not be made void, and void is the way out of all that is rare: a pen that holds too much, a bank that
retires, a write-off. Each would have needed an answer of its own. So the understudy stays whole until its escrow is firm or paid. In a line
the older table is saved first anyway. Where saves are the slower, every table is now saved, as it was before escrows.

A task with any history has puts that wait. Listing the fields that an understudy would lose was the alternative, and the next new field
would have been forgotten. It also bounds the waste: a descendant that crashes its putter each time is found out at the second try.

## A wrong guess: a void member need not warn its scope

A dropped task tells its scope that it will never finish, and the continuation is then dropped too. A void member must not,
since its understudy stands for it. The plan was to look whether the escrow is void, and give the share back in silence if so.

That loses a continuation. Take a scope S inside the escrow, whose continuation C is in a scope R outside. A third bank drops S's members and
warns S. S's home drops C. If that home has not heard of the void yet, it warns R, whose continuation then never runs. The marks would
fail the job, with the runtime at fault. Channels are ordered only between two banks, so no order of sending helps.

The warning is a report, and now goes through the escrow like any other. Only the escrow's home has to know. The story is
`a_scope_inside_a_void_escrow_neither_runs_on_half_nor_harms_the_one_outside`.

## Who hears of a fate

Every bank hears that an escrow is firm or void, and later that its account has closed. A paid one costs no message.
[Audiences](../crates/bank/src/bank/audiences.rs) would spare some banks. But a bank that misses a cancellation only wastes work, and one
that misses a firm escrow would have runs wait for ever. If the broadcast ever shows in a profile, a bank could ask the home instead.

The news does not wait for the pace of credit. An escrow is firm only after the one around it, so a quick line would otherwise open
them faster than they end. Payments climb at once for the same reason.

A member leaves a firm escrow as it is placed or delivered. Deliveries are made in eight places, most without the ledger at hand, so one pass at
the end of the entry does it for all. Over 50,000 levels on two banks, with four saves under way, all that the banks remember stays within
a tenth of what it was in the first thousand.

## When the home is written off

Some banks may have heard a fate and others not, and the job may have lost no credit at all.

| | |
|---|---|
| The news holds a share of the job | The recount would find the loss. But each verdict would wait for every bank, even one that is down and has none of its work. |
| The home keeps a share until the account closes | Cuts, retirements and cancellations would each have to know of it. |
| **Whoever needs the fate fails the job** | A report, a run that waits, a task that is given up and an inner escrow each find out by themselves. |

So a write-off may fail a job whose escrow was in fact firm. It had work at that bank a moment before, and would most likely have failed anyway.

## Limits

All pens of a bank may hold 64 MiB, or an eighth of its frontier. Beyond that, a pen that grows and has more than a 256th of it is made void, and its task
runs again with puts that wait. To fail the job instead would fail one that ran before there were escrows.

An open escrow is listed under each thing that can decide it: its tables, its putter, its job, its scope, the escrow around it, and two banks. Each of those
changes only once, so a chore takes the entries out as it reviews them, and needs no cursor.

## How it is checked

One story plays trees of scopes and escrows on three banks, with saves, fences and one-way cuts at random. 1,000 seeds opened 25,558 escrows, of which 2,189
were void, and every task counted once. Its only failure was its own: it let a task move between opening a table and passing that on.

A rewind needs nothing new. The job that takes over has an account of its own, and the old one is cancelled, which makes its escrows void. A bank tells every other of
a write-off before it can fail a job for a lost escrow, so a protected job is stranded first. That is reasoned, and has no story.
