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

So banks use [epoch-based reclamation](../crates/bank/src/bank/epochs.rs), and never try to find out which line was lost. Three details came from working through the cases:

- A borrower **lowers** a loan's epoch to its own. Then no descendant of anything that a bank covers is younger than that bank's epoch, and one round is enough.
- A worker refuses old loans only 1.5 s after it hears of a new epoch. Sound lines have caught up with the log by then. Refusing at once would have stalled every chain at each loss.
- A handle that outlives its loan needs a share, and the worker has none to split. It gets one from the table's home, which may issue more credit for an account that is
  known to be open. The same request serves a borrower that puts a table containing a borrowed one.

A worker remembers each loan for 2 s, and after that the highest serial number of each lender that it has forgotten. Time alone would not do: a datagram that came late enough
would run with no cover at all, and no safety promise may rest on a clock.

## The model

[`models/src/loans.rs`](../models/src/loans.rs) was written before the code: a chain whose runs toss coins, messages that are never removed from the network, and timeouts and
fences at any moment. It has 211,520 states with three workers and one fault, and 388,891 with two and two. It catches five planted flaws. It treats all banks as one, and has no kept
handles; the simulator covers both, with coins in every task, and with datagrams that are lost, repeated and up to 9 s late. Our first size, three tasks and two faults on three
workers, did not finish in six minutes.

## Datagrams

4,000 workers are 16 million pairs, and each pair meets about once in half a minute. A connection, or a QUIC handshake, would cost more than the hop that it saves. One link between each two
machines needs a process that relays, and two more wake-ups. So each identity draws a secret, banks pass it on, and a datagram is sealed with it. Nothing is acknowledged: the return is the
acknowledgement, and an owner that misses one sends the loan again.
