# Removing a bank

**The problem.** A bank could be added, but never removed. With one lost, a job that had work there could not even be cancelled, since
a verdict waits for all its credit. And once the other banks restarted, they waited for the lost one to vouch for them, so new jobs hung too.

A bank is tied to the others in four ways. It holds shares of their accounts. They hold shares of its accounts, and a pinned table may stay for
years. They hold notes that it issued. And items are on their way in both directions.

## Who keeps its accounts

| option | |
|---|---|
| Wait until its accounts have closed | Simple, but one pinned table would keep a retiring bank for ever, and it is no answer for a lost one. |
| Give each table a new id | References are inside users' payloads, and in file names on every disk. |
| Spread them over the other banks | Every bank then needs a map from accounts to homes, and heirs of heirs. |
| **The first bank is the heir** | One rule: what is addressed to a removed bank goes to bank 0. That cannot be removed, so there are no chains. It costs the first bank memory for tables that outlive their home. |

None but the last was built.

## Retiring: park, do not forward

Our first design had the retiring bank hand over, and then forward whatever still came. But a return that goes straight to the heir may overtake
the books that it is for, and a forwarded `Cancel` may come after its `Forget`. So the others send a last word in each lane and *park* the rest.
The bank hands over books that nothing can change any more, and what was parked is released when the first bank says so.
That holds up its accounts for a few round trips. Parking is also what a write-off needs, so both use the same code.

## Writing off: what is missing?

| option | |
|---|---|
| Fail every running job, and never free a table that was open | Safe and simple. But it fails the innocent, and leaks for good. |
| Have each bank keep a running balance with each other bank, by account | A write-off would be instant. But every item between banks would pay for it, and the balances must be forgotten somehow when accounts close. |
| Stop all banks, and count | Needs a way to stop and start them that itself survives faults. |
| **Count at a consistent cut, while they run** | Costs nothing until a bank is lost. At first the count was the audit that the simulator has always made; now it reads [a balance](#a-running-balance-after-all). |

The cut is Chandy and Lamport's, with a marker in each lane. Nothing has to pause, because missing credit keeps its account open by itself, and stays
the same amount until it is written off. For each book, *out* minus *held* is then what the lost bank had. A job fails if that is not zero.

- **What was sent to the lost bank and not acknowledged is dropped,** not sent elsewhere. It may have run. If so its credit came back and nothing is missing,
  and if not, the count says so.
- **The lost bank's notes need a new pledge.** We first wanted to take it out of the missing credit. But a live bank's pledge may itself be such a note,
  and the two would wait for each other for ever. So the account's home adds one unit, as it does for its own issues.
- **A scope can lose something that its job does not:** a result on its way holds a share of the scope only. So each loss goes to the account's home,
  which fails the job first and gives the credit back afterwards.
- **The decision travels beside the channels.** A bank that waits for a vouch takes no batches, and that is just the bank that needs to hear.
- **A job that holds the lost bank's notes fails, though it may have lost nothing.** Only the issuer knew how many there were. In a deep search that is
  nearly every job that ever ran there.
- **Tables whose home is lost are called lost,** though their bytes may be on live disks. The record of which disks, the checksum and the references inside are gone,
  and nobody could say when to stop waiting for a disk that might have a copy. Salvaging the bytes is possible, and not built.

## What went wrong

The simulator found the first four within minutes, and reading the fifth.

- The pace of batches was kept as a sum over channels, which went down when one was dropped.
- A retiring bank took one step for each log entry. With nothing to hand over, no entry came for the last step.
- The workers of a bank that was written off while it ran waited for their lease, and 3 s more, before they asked where to go. That broke P5.
- An errand from a worker of the first bank to a retired bank ended at the first bank, whose answer went into a channel to itself.
- [A table that was only borrowed was freed](bugs/borrowed-from-a-lost-bank.md).

## Measurements

On 8 cores of a busy 32-core machine, in a build with debug assertions. The times are rough.

`bench search` with 400,000 tasks of 10 ms, on 3 banks and 9 workers. In every second run, bank 1 was retired after 3 s. All answers were right. Tasks were not lent yet.

| | | | |
|---|---|---|---|
| the job, without a retirement | 8.2 s | 8.8 s | 8.4 s |
| the job, with one | 8.7 s | 8.2 s | 8.5 s |
| `allback retire` | 0.87 s | 0.82 s | 0.67 s |

A write-off, with the slowest request to the first bank meanwhile. The command's first 2 s go on making sure that the bank does not answer.

| tasks waiting at the first bank | count | `allback write-off bank` | slowest request |
|---|---|---|---|
| none | in one entry | 2.0 s | 0.04 s |
| 1 million | in one entry | 2.2 s | 0.24 s |
| 10 million, twice | in one entry | 3.0 s, 3.9 s | 1.0 s, 1.9 s |
| 1 million | packs in parts | 2.4 s | 0.23 s |
| 10 million, three times | packs in parts | 3.8 s, 4.8 s, 5.3 s | 0.16 s, 0.29 s, 0.33 s |

A count in one entry held the leader up for too long. Tasks that wait are packed, and a pack never changes. So the cut now only takes a
second reference to each pack's bytes, and later entries read them. The last two rows were taken later, with loans, on a still busier machine.
A request there is a whole command, which starts, joins and commits.

## Large books

At first a retiring bank sent all its accounts in one entry, each bank added up its tables in one, and the first bank wrote off all losses in one.
Now each of these has an entry's allowance, as has what was parked.

- **Accounts leave a few at a time.** The retiring bank is cut off by then, so no credit moves in those that are left. It sets its catalog aside
  first, or the tables that had gone would look freed.
- **Losses are borne before the first bank inherits, not after.** A loss must come before the return of the pledge that was made with it. Until
  the inheritance no such return is taken, so the parts may take as long as they like. Each leaves its accounts in balance, so a census that
  starts over finds only the rest.
- **The cut only copies the figures into two lists.** Adding them up in a tree is left to later entries. We thought that their order
  could not matter, since the sum is the same. The simulator showed replicas whose books differed half way, so what comes from a hash map is sorted.

The longest entry, in time on a core, from `bank/src/bank/removal/stories.rs` in the dev profile. The 32-core VM had a load average of 80 to 210.
The removed bank is home to the tables and scopes, and holds as many tables of the first bank, where the tasks wait.

| tables, scopes, tasks | retiring | a write-off: the cut | any other entry |
|---|---|---|---|
| 100,000, 30,000, 300,000 | 20 ms | 31 ms | 41 ms |
| 300,000, 90,000, 900,000 | 20 ms | 71 ms | 36 ms |
| 1 million, 300,000, 3 million | 19 ms | 267 to 314 ms (4 runs) | 41 to 48 ms |

With real processes, one run each: a bank with 300,000 tables, 180,000 scopes and 840,000 tasks retired in 2.7 s, and the first bank's longest turn was 78 ms.
One with 10 million tasks took 9.6 s and 35 ms. Writing off one like the former took 4 s and 41 ms, with 1.6 million tasks at the first bank.

So the cut still grew with the books. We guessed that fresh memory was most of it, and halved the size of a figure. It made no
difference, and came out again.

Those runs had syncs stubbed out. With real ones, at a load average over 100, and with 31,000 tables and some 3 million tasks at each of three banks, one was retired in 8.9 s and
another written off in 2.5 s. No leader that was left had computed for over 80 ms at a time (one run of the ignored test in `end_to_end/stalls.rs`, with the balance below).

## A running balance after all

A search for shares must see them all at one moment, since they move between places.

| option | |
|---|---|
| Search a part at a time, and note every share that moves meanwhile | Every place that keeps a share would have to take part, and so would each that is added later. |
| Search in a forked child, as `explain` does | Free until a bank is lost. But its result must go through the log, and a new leader must count again and correct for what has crossed the channels since. |
| **Do not search** | A bank's *out* minus *held* changes only when credit crosses a channel. So it keeps that difference as it goes. |

Only the last was built. We had turned down a balance with each *other bank*, rightly: credit that goes round three banks never cancels in those. One
balance for the whole bank does cancel, and so is forgotten by itself. The cut now sets a cursor. Later entries read on from it, and a change to a book that is not read yet is
undone in the count. The census no longer needs to know where shares are kept, and never reads a task. The simulator compares each balance with a full search, every eighth entry.

The price is a step in a tree for each share that crosses between banks, and some 50 bytes at both ends for each table that is held away from its home.
We have not timed what that costs `scatter`.

One more entry had no bound. If a bank was written off while another was handing over, all that was parked at the first bank was passed on at
once, so that no return could overtake the losses among it. Those losses now wait by themselves, and are borne a part at a time after the last book has
arrived and before the first bank inherits.

The same stories with a million tables, 300,000 scopes and 3 million tasks, one run each at a load average of 50:

| | the cut | any other entry |
|---|---|---|
| a write-off | at most 4 ms, which is a tick of the clock (267 to 314 before) | 44 ms |
| a write-off during a hand-over, with a million losses | the same | 72 ms |
