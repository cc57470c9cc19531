# Loans: logging the frontier, not the path

## The problem, and how we knew

A child that moved waited for two rounds of Raft, three trips and several batches. On 4,000 workers a level of 10 ms tasks took 63 ms, with four
slots in five idle. To keep chains moving, banks had to commit often, and committed so often that they were slow. [Recognising chains](chains.md)
helped only programs that spawn as our benchmark does. So *where a task runs* had to become independent of *when it is logged*.

## The designs, on paper

| design | why not, or why |
|---|---|
| **Start early.** Send the task straight to its worker, which holds its effects until the logged delivery comes. | The log still follows the chain a hop at a time. Measured below. |
| **Speculate in the banks.** A leader delivers before it has replicated. | Still three trips, and the banks' packets were the bottleneck. Keeping a line in one log would need every worker linked to every bank. Not built. |
| **Global cuts,** as in Flink. Everything runs freely, and all roll back on a failure. | With a machine lost every 5 s and a lease of 2.5 s, half of all work would be done twice. Not built. |
| **Each worker commits its piece on condition,** and a global watermark confirms them. | The watermark stands still while any worker is dead and not yet fenced, which is half the time. Every hop is still logged. Not built. |
| **Carry the effects forward** with the task, as Ray's lineage stash does. | One packet a hop, but only one child can carry them. With shuffled children the chain is that child less than half the time. Not built. |
| **Return to the lender,** which passes on whatever is still out at its next commit. | The head of a fast chain outruns the news of who owns it now, so returns must be forwarded along an ever longer path. And a loan can be returned and passed at once, so every return needs an answer. |
| **Return to the owner, within a term that is fixed when the loan is made.** | Chosen. |

The fixed term is what made it simple. Only the borrower decides whether a task is returned or passed on, and it says so in its one return. So there is no race
to settle and no answer to wait for, and a borrower forgets a task as soon as it has returned it. Every loan made within a term names the same owner, which therefore
never goes stale. A return lists the loans that were made in turn, with their tasks. So the owner can apply returns one by one, in the order of descent, and if one
borrower dies it reruns only that borrower's subtree.

We first meant to split a loan's credit among the borrowers and apply all returns together when it was back. It is the project's own idea, but one dead worker among the
hundreds that a bush reaches in a term would have spoiled all of it.

## Stray references

A lends to B, B lends on to C, and B dies. Nobody knows of C, which is live and holds a reference. It would be easy to let C's read fail, since its run cannot count
anyway. But P3 says that a live node's references are good, and C might be reading an outside object, or have left the reference in `cx.kept` for a later task.

So banks use [epoch-based reclamation](../crates/bank/src/bank/tables/epochs.rs), and never try to find out which line was lost. Three details came from working through the cases:

- A borrower **lowers** a loan's epoch to its own. Then no descendant of anything that a bank covers is younger than that bank's epoch, and one round is enough.
- A worker refuses old loans only 1.5 s after it hears of a new epoch. Sound lines have caught up with the log by then. Refusing at once would have stalled every chain at each loss.
- A handle that outlives its loan needs a share, and the worker has none to split. It gets one from the table's home, which may issue more credit for an account that is
  known to be open. The same request serves a borrower that puts a table containing a borrowed one.

A worker remembers each loan for 2 s, and after that the highest serial number of each lender that it has forgotten. Time alone would not do: a datagram that came late enough
would run with no cover at all, and no safety promise may rest on a clock.

## The model

[`models/src/loans.rs`](../models/src/loans.rs) was written before the code: a chain whose runs toss coins, messages that are never removed from the network, and timeouts and
fences at any moment. It has 221,182 states with three workers and one fault, and 422,154 with two and two. It catches six planted flaws. It treats all banks as one, and has no kept
handles; the simulator covers both, with coins in every task, and with datagrams that are lost, repeated and up to 9 s late. Our first size, three tasks and two faults on three
workers, did not finish in six minutes.

## Datagrams

4,000 workers are 16 million pairs, and each pair meets about once in half a minute. A connection, or a QUIC handshake, would cost more than the hop that it saves. One link between each two
machines needs a process that relays, and two more wake-ups. So each identity draws a secret, banks pass it on, and a datagram is sealed with it. Nothing is acknowledged: the return is the
acknowledgement, and an owner that misses one sends the loan again.

## What real machines showed

The first version was right, and fast on one machine. On 20 four-core VMs with 800 workers it was slower than what it replaced. Each figure below is one run of
`search --shuffle --blocking` with 8,000 tasks of 10 ms to a level.

1. **The hottest key's worker melted.** One keyed task in 20 has the same key. Its worker answered "busy", and each lender backed off by doubling. But 800
   lenders that each try now and then are still a flood: it spent its time on datagrams, its returns came late, and about 4,700 loans were taken back. Now it *forwards* a loan
   that it has no room for, and holds each lender off for that lender's fair part of its time, 2 × workers × the gap between its starts.
2. **Chains stopped every second.** A line may be only a second ahead of the log, and a chain that is always on loan never got back into any worker's own books, where its lead begins anew.
   Our first guess was to allow 4 s. That was worse, at 49 ms a level, because every new epoch then refused those old lines. So an owner now renews the claims below it once
   its own task is logged. The model had to learn that too.
3. **Owners were swamped.** A bush reaches hundreds of workers within a term, and all returned to one owner: 5,000 to 10,000 returns a second. So a loan has a *breadth*, which its
   borrower's loans share out. With a breadth of 4 a level took 26.7 ms, and 100 loans were taken back. With 1, where every fork finds a new owner, it took 41.7 ms. We ship 8.
4. **Preferring a borrower on the same machine gained nothing,** at 90% of the loans. It is not in.

After that the workers' machines were the limit, at 70 to 95% CPU, most of it the kernel's waking of threads and tunnelling of packets. There loans gain nothing: 26.7 to 28.7 ms
a level, against 27.3 with loans off. With half the workers and half the work, a level took **18.9 ms with loans and 31.4 without**.

The black-box check found one fault that the simulator had not: a bank that doubts its own books exchanges no tasks with others, but its workers still lent them. The fleet now carries that doubt.

## The rivals, and what loans cost

`chain` on 8 workers and 2 banks, three runs in turns on a busy machine ([the patches](../lab/loans)):

| | ms a hop | logged, of 2,001 |
|---|---|---|
| no loans | 4.1 to 4.3 | all |
| start early | 3.3 to 3.4 | all |
| **loans** | **0.48 to 0.60** | 245 to 310 |

Loans are not free. On 16 quiet cores, in seconds, three runs each:

| `search` of 0.5 ms tasks | loans | at most 4,000 a second from a worker | at most 1,000 | no loans |
|---|---|---|---|---|
| bound by depth: 100,000 tasks, 1,000 deep | **0.91 to 1.12** | 0.90 to 1.26 | 1.39 to 1.40 | 1.61 to 1.73 |
| bound by cores: 2 million, 600 deep | 2.80 to 3.30 | 2.80 to 2.98 | 2.55 to 2.83 | **2.27 to 2.62** |
| the same with `--blocking`: 1 million | 4.61 to 5.02 | 4.40 to 5.05 | 4.22 to 5.08 | **3.93 to 4.18** |

A worker lends because slots elsewhere are idle. But where there are more slots than the cores can serve, slots are always idle, and a loan only adds datagrams and
wake-ups. A slower pace gives up the gain before it removes the cost, so we left it. What is missing is for a worker to tell idle slots from idle cores. We also suspected two scans that
run in every turn, of the early returns and of the branches. Making them rarer showed no gain, and came out again. [A closer look](when-cores-are-the-limit.md) found other causes.

## The main job is now bound by its puts

On 4,000 workers we traced where a level of a chain goes. One step in eight puts a table of 10 to 500 KB. In ms a level, one run each:

| | work | in `put` and `map` | keyed hops of over 40 ms | all other hops | whole job of 40 million |
|---|---|---|---|---|---|
| before loans | 10 | | | | 65.2 s |
| loans | 10.0 | 8.2 | 4.7 | 3.0 | **32.1 s** |
| loans and [drafts](drafts.md), with a `chain` and a `relay` beside it | 10.4 | 3.9 | 12.2 | 4.2 | 37.1 s |
| the same with parking, alone, on other VMs | 10.4 | 6.0 | 7.5 | 4.1 | 35.3 s |

We had expected drafts to remove the 8.2 ms. They only moved it: most of these tables are too large for a datagram, so the child waited for a commit, which only then began the
save, and then went through the banks. So we **parked** such a child until the save, which began at once, and then lent it. The slow hops shrank, but these are single runs on
different machines, so **that parking gains is not proven,** and the job is still no faster than without drafts. The last run also took back 15,260 loans without any fault, where the two
before took back 9 and 43. That [was not parking](stubs.md#what-is-left).

That still leaves a save of about 65 ms on the path at each put. To remove it, a task would have to be lent with a reference whose bytes are still on their way to the disks, while its
putter holds back its return. Counted work would be safe. But if the putter died, a stray could leave in `cx.kept` a reference to bytes that exist nowhere, and a later task could commit it.
That needed an answer, and a model, first: see [stubs](stubs.md), which replaced parking.

## The start of a job

A quarter of `search` hangs from its root, in bushes about 40 deep. While those fill every slot, the chains stand nearly still: on 4,000 workers they were at depth 67 after 15 s, and then
made 35 levels a second. We found no rule for this, and believe that there is none that does not guess. A chain's step and a bush's root are siblings of the same type and depth, and
differ only in their futures. Deepest first serves the bush as soon as it has a child. Oldest first, even in one slot of eight, grows the frontier with the work done, and the chain then waits in that.
The old streaks "solved" it by knowing our benchmark. A program that knows its long line can give it a priority.

That holds only while the line is as shallow as the bushes. Once it is far deeper, its depth tells them apart. It was still slow then, for two reasons. A long queue runs deepest first, so each
step waited for its siblings' subtrees. And with no slot idle, nothing was lent. Now tasks that are 16 levels and a quarter of the depth behind [do not count](../crates/protocol/src/queue.rs) for either rule.
On 96 workers of 8 slots, with tasks of 10 ms and every slot busy, twice each in turns:

| depth after | 5 s | 10 s | 15 s | tasks a second |
|---|---|---|---|---|
| before | 234, 264 | 472, 482 | 705, 724 | 71 to 75 thousand |
| after | 321, 369 | 696, 769 | 1,015, 1,128 | 74 to 75 thousand |

That is 46 levels a second against 68 and 75. With tasks of 0.5 ms the extra loans cost 13%, so they are made only for tasks of 2 ms or more. On 32 workers a whole job gained 1%, which is
within the noise. **This has not run on 4,000 workers,** where the line needed 15 s just to get that far ahead. The rule that would help from the first step is to give each of the top few branches of a job a turn of its own, as
jobs have. It needs a tag in every task, and we did not build it.

## The protocol as it was built

A worker **lends** the task, and keeps it in its own state. So the shares at its bank still cover the task, and if anything goes
wrong it can be run again. That worker is the loan's **owner**.

The **borrower** runs the task and its descendants. It may lend some of them on, in the owner's name. When none is left, or the loan's
**term** is over, it sends the owner a **return**: the counts and results, the loans that it has made, and the tasks that are still alive. The
owner treats all of that as the work of one of its own tasks, and its next commit tells the bank. A step that began and ended within
a term is never logged, wherever it ran.

A task that is still alive at the end of the term is **claimed** by its borrower. The owner's commit passes it there through the bank, with
its shares. The borrower does not wait for that. It goes on running the task and its descendants, and lending them as their new owner. When the delivery
comes, all that it has done since becomes its own, and goes into its next commit.

So the log follows a fast chain in strides of many hops. A term is twice as long as such a stride takes: between 4 and 250 ms.

Two bounds keep this safe and cheap:

- **Lead.** No line runs more than a second ahead of the log, which bounds the work that a loss wastes. An owner whose own task has been
  logged **renews** the claims below it, so a chain that the log keeps up with never has to stop. Claims that wait for a slow save are kept until it ends.
- **Breadth.** A chain passes one owner on for a whole term. A tree that spreads uses up its loan's breadth and finds new owners, so that no
  worker gets thousands of returns at once.

## What is lent, and why

- A child stays at home unless its wait there, times the chance of finding an idle slot in three tries, is more than a loan costs. A borrower judges it the same way, and may pass it on.
- A keyed child goes to the worker that its key maps to, and will wait half a task's time longer there. If that worker has much more waiting, it tells the lender how long to
  leave it alone. So a hot key gets its worker's slots, and does not drown it.
- While every slot in the cluster is busy, a worker that has more of the job waiting lends nothing. Nobody is in a hurry then, and
  the banks' batches are cheaper. It also commits less often, the more work it has waiting.
- Nor does a worker lend while it has more than about 6,700 tasks a second to send away. Lending only some of them costs much and gains little.
- A worker whose tasks mostly last half a second or more lends none. The head start would be a small part of that.
- The exception to the first of these is [a line that is far deeper](../docs/scheduling.md) than what fills the slots, if tasks take 2 ms or more. It is lent as if those slots were idle.

These go through the log instead: tasks whose key maps to a worker of another bank, tasks of over 16 KiB or with over 136 [unsaved tables](../docs/tables.md#unsaved-tables), the members of a new scope, flushed children, a task with thousands of children,
and any task that is run again. A borrowed task that flushes or errs is claimed at once, and waits until it has been passed.
So a line of very short keyed tasks is quickest with one bank: with two, [a hop takes](earlier-figures.md#hops) ten times as long or more.

## Each loss, and its answer

| | what happens |
|---|---|
| A loan or its return is lost | The owner sends the loan again, 50 ms after the term. A borrower runs each loan once, and repeats its return. |
| The borrower dies or hangs | The owner takes the task back, at most a second after the term, and has a bank place it. |
| The borrower has passed the loan on to a worker that has gone | It says so when it is asked again, and the owner takes the task back at once. |
| The borrower answers, but waits for a bank | The same, but the owner does not avoid it afterwards. |
| The borrower is out of reach when its claim comes | The bank places the task elsewhere, which counts as taking it back. |
| The claimed task does not reach the borrower in 4 s | The borrower drops its run, which counts as taken back from one that had `gone`. The task runs anew. |
| The return comes after its epoch is cleared | The owner takes the task back at once. |
| The owner dies | Its bank fences it and runs its tasks again, as ever. What it had lent is never returned to anyone, and so never counts. |
| Workers reach their banks but not each other | A worker lends only after a ping of its own has been answered, and avoids one that has let it down. |

`allback status` and the metrics count the loans that were taken back, by cause: the borrower had `gone`, was `silent` or was `unready`, or the return had `expired`. Many silent ones without a fault mean that datagrams are being dropped.

Runs that descend from something lost are **orphans**. They never count, just as a fenced worker's runs do not, and a job does not wait for them: an orphan may
still be running on a live worker after the verdict. A worker abandons an orphan within 5 s, so that
`is_cancelled` is true.

**No table is freed under an orphan,** for as long as it holds a reference. It cannot read a table whose putter died before [saving it](../docs/tables.md#unsaved-tables). After any loss the bank holds a share of each table concerned, and begins a new **epoch**. Each of its workers
then refuses loans from earlier epochs, waits until it has no such work left, and fetches shares of its own for any references that it still
holds. When all have done so, the bank lets the tables go. That takes 2 to 7 s, and counts toward the 30 s of P5.
`allback explain` shows such shares as held back.

**While a bank is down,** the others free their tables as usual, with one exception. A worker that keeps a borrowed table of that bank can get no share of it. Until it can, or drops the
reference, its own bank goes on holding back the tables that might contain that one: those of other banks, and those with references inside.
The disks of a bank that is down could not be told of a free, so they get new copies only if no other disk will do.

A task that crashes its borrower is claimed at once, and the dying process waits until it has been passed before it reports the crash. So that
crash [counts](../docs/cli.md#a-task-that-crashes-its-worker) like any other.

## Details that the manual leaves out

[The manual](../docs/loans.md) has what a user must do. These details hold too.

- Every datagram is encrypted and authenticated with AES-128-GCM, under a secret that its bank passes on over TLS.
- No datagram waits for a name: a worker looks up its own `--advertise`, and tells the others the number.
