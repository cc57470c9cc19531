# Credit that cannot be split

A share has a fixed size, and every spawn divides it. With 32 bits, a chain that sheds a leaf at each hop runs out at
depth 33, and the main job is 50,000 deep.

**Outcome.** Mattern's exact fractions beat our first design overall. They taught us that credit should go straight
home, and we changed `crates/credit` so that most of it does. On a chain the verdict now comes 1.5 hops after the last
task instead of 7.2, and a deep tree sends half the messages. Fractions still have smaller shares and simpler code. We
keep pledges because their state and their messages have a bound that no job can raise.

## The schemes

All are in `lab/credit-rivals/src/schemes/`.

| scheme | when a share is too small |
|---|---|
| plain halving | The job cannot go on. |
| exact fractions (Mattern) | It never is: a share is 2^-k, written as k. Home keeps the binary ones of what is out. |
| borrow from home | The worker's commit waits for a loan. |
| indirection cells (Bevan) | It goes into a new cell, which hands out credit of its own. |
| counting by bank (Dijkstra and Scholten) | There are no shares. A bank counts its holders and answers each one that arrives. |
| pledges, first design | Like cells, but a bank has at most one for each account. |
| pledge and reissue | The same, and home passes on no other bank's notes. This is the real `crates/credit`. |

## How they were measured

    cargo run --release -p credit-rivals -- rivals

One account on a simulated fleet of 32 banks with 16 workers each, without Raft, faults or real time. In a round each
worker commits up to 8 tasks, and whatever a bank sends arrives in the next round. All schemes get the same trees, pool
the shares of a commit, add up their returns as far as their arithmetic allows, and send them once a round. Notes have
2^32 - 1 units. Every hop of a chain, and 30% of a tree's spawns, go to a random bank. The deep tree is like UTS's T3,
with a million tasks or two. Figures are means over 20 seeds, and repeat exactly. Halving's depth is that of the first run
that ran out.

- *Bytes* are as `postcard` encodes them. A share's bytes leave out the account's id.
- *Records* are books, cells or binary ones, in all banks at once. A bank's bytes are sampled every 16 rounds.
- *Messages* carry credit from one bank to another. One is *alone* if no task went the same way in that round.
- *Sums* are the numbers in those messages, each of which the receiver must enter in its books.
- *Hops to unwind* run from the last task's commit to the closing. In a real cluster each costs replication at two banks.

### Chain of depth 50000

| scheme | bytes a share | peak records | peak bytes at one bank | waits | messages | of them alone | sums at the busiest bank | hops to unwind (worst) |
|---|---|---|---|---|---|---|---|---|
| plain halving | runs out at depth 33 | | | | | | | |
| exact fractions | 2.7 | 1 | 6 | 0 | 46928 | 45416 | 46928 | 0.9 (1) |
| borrow from home | 2.8 | 2 | 13 | 1465 | 49858 | 48346 | 48393 | 0.9 (1) |
| indirection cells | 4.8 | 1514 | 389 | 0 | 46977 | 45515 | 1951 | 1469.0 (1480) |
| counting by bank | 0.0 | 23 | 5 | 0 | 48440 | 47983 | 1601 | 8.6 (15) |
| pledges, first design | 4.8 | 19 | 21 | 0 | 46969 | 45498 | 1951 | 7.8 (11) |
| pledge and reissue | 5.0 | 9 | 26 | 0 | 46971 | 45501 | 23828 | 1.5 (3) |

### Chain of depth 50000, with leaves that take up to 5000 rounds

| scheme | bytes a share | peak records | peak bytes at one bank | waits | messages | of them alone | sums at the busiest bank | hops to unwind (worst) |
|---|---|---|---|---|---|---|---|---|
| plain halving | runs out at depth 33 | | | | | | | |
| exact fractions | 2.0 | 622 | 625 | 0 | 46304 | 46303 | 47022 | 0.8 (1) |
| borrow from home | 2.8 | 2 | 14 | 1270 | 48920 | 48918 | 47650 | 0.8 (1) |
| indirection cells | 4.8 | 394 | 190 | 0 | 48389 | 48340 | 2107 | 52.5 (76) |
| counting by bank | 0.0 | 32 | 5 | 0 | 48440 | 46896 | 1601 | 4.0 (10) |
| pledges, first design | 4.8 | 33 | 27 | 0 | 48347 | 48263 | 2102 | 6.8 (13) |
| pledge and reissue | 5.0 | 33 | 31 | 0 | 47843 | 47756 | 25013 | 1.2 (2) |

### Deep, irregular tree from 2000 roots

| scheme | bytes a share | peak records | peak bytes at one bank | waits | messages | of them alone | sums at the busiest bank | hops to unwind (worst) |
|---|---|---|---|---|---|---|---|---|
| plain halving | runs out at depth 37 | | | | | | | |
| exact fractions | 1.2 | 28 | 28 | 0 | 17193 | 7659 | 118520 | 1.0 (1) |
| borrow from home | 2.2 | 12 | 14 | 128 | 17575 | 7954 | 17580 | 1.0 (1) |
| indirection cells | 4.2 | 34 | 43 | 0 | 55365 | 22795 | 5803 | 20.7 (87) |
| counting by bank | 0.0 | 32 | 6 | 0 | 306633 | 124717 | 10365 | 5.9 (9) |
| pledges, first design | 4.2 | 18 | 23 | 0 | 55882 | 22990 | 5581 | 6.8 (13) |
| pledge and reissue | 4.3 | 10 | 30 | 0 | 28916 | 12658 | 18880 | 1.8 (3) |

### Wide tree of 4^10 leaves

| scheme | bytes a share | peak records | peak bytes at one bank | waits | messages | of them alone | sums at the busiest bank | hops to unwind (worst) |
|---|---|---|---|---|---|---|---|---|
| plain halving | runs out at depth 10 | | | | | | | |
| exact fractions | 1.0 | 21 | 21 | 0 | 20966 | 13419 | 89098 | 1.0 (1) |
| borrow from home | 2.1 | 1 | 13 | 0 | 20963 | 13417 | 20963 | 1.0 (1) |
| indirection cells | 4.1 | 1 | 18 | 0 | 20992 | 13441 | 20959 | 1.1 (2) |
| counting by bank | 0.0 | 32 | 6 | 0 | 249269 | 127352 | 15982 | 3.0 (4) |
| pledges, first design | 4.1 | 1 | 17 | 0 | 20992 | 13441 | 20959 | 1.1 (2) |
| pledge and reissue | 3.1 | 1 | 19 | 0 | 20978 | 13429 | 20985 | 1.1 (2) |

### Chain of depth 20

| scheme | bytes a share | peak records | peak bytes at one bank | waits | messages | of them alone | sums at the busiest bank | hops to unwind (worst) |
|---|---|---|---|---|---|---|---|---|
| plain halving | 3.7 | 1 | 11 | 0 | 19 | 18 | 19 | 0.9 (1) |
| exact fractions | 1.0 | 1 | 4 | 0 | 19 | 18 | 19 | 0.9 (1) |
| borrow from home | 3.7 | 1 | 11 | 0 | 19 | 18 | 19 | 0.9 (1) |
| indirection cells | 5.7 | 1 | 15 | 0 | 19 | 18 | 19 | 0.9 (1) |
| counting by bank | 0.0 | 11 | 5 | 0 | 20 | 19 | 2 | 9.1 (18) |
| pledges, first design | 5.7 | 1 | 15 | 0 | 19 | 18 | 19 | 0.9 (1) |
| pledge and reissue | 4.6 | 1 | 16 | 0 | 19 | 18 | 19 | 0.9 (1) |

## What the rivals showed

- **Halving** can fail even on the wide tree, which needs only 20 bits on paper. A commit divides its pool evenly, so a
  shallow task's children get no more than a deep task's. Any scheme has to expect exhaustion in ordinary jobs.
- **Fractions** never wait, unwind in one hop, send the fewest messages and have shares of 1 to 3 bytes. Their weakness is
  that shares from different depths do not add up to one number. Home enters 4 to 6 times as many sums as ours on the
  trees, and with slow leaves it kept 622 records for one account. Both grow with the job, not with the fleet.
- **Borrowing** is as lean and has fixed-size sums, but a chain waits 1,465 times. While home is cut off it stops.
- **Cells** take 1,469 hops to unwind the chain. That alone would break P5.
- **Counting** needs no share at all, which is hard to beat. But it sends over 10 times the messages on the trees, and every
  bank that touches an account opens a book. The short chain stands for a short-lived table: 11 books and 9 hops, where
  credit needs one of each.
- **Our first design** sent three times the messages of fractions on the deep tree and took about 7 hops to unwind. Every
  bank ends up as an issuer, so every bank owes credit to every other.

## What we changed

Home can issue as much as it likes without asking anyone, as in borrowing. And credit that goes straight home needs no
unwinding, as with fractions. So we tried these in the real crate, with the same fleet and seeds:

| variant | hops: chain | slow leaves | deep tree | messages: deep tree | bytes a share: wide tree |
|---|---|---|---|---|---|
| first design | 7.2 | 8.4 | 7.1 | 60,403 | 3.1 |
| A: home pledges a reserved unit of the account's own credit | 6.0 | 7.6 | 6.7 | 60,403 | 3.1 |
| A, and a bank swaps its pledge for home's credit when some comes by | 5.8 | 2.0 | 4.7 | 60,403 | 3.1 |
| B: when home splits another bank's note, it swaps it for its own | 3.9 | 3.6 | 3.6 | 28,917 | 3.1 |
| **A and B** | **1.5** | **1.2** | **1.8** | **28,916** | **3.1** |
| A and B, and swapping pledges | 1.5 | 1.2 | 1.8 | 28,915 | 3.1 |
| A and B, and home tops up any share below 2^16 units | 1.4 | 1.4 | 1.5 | 17,682 | 4.7 |
| home issues a fresh note at every split | 1.4 | 1.1 | 1.3 | 17,226 | 5.7 |

We took A and B, about ten lines. The last two rows are a little better on deep jobs, but they give shallow accounts,
which is most tables, a second book and larger shares. With A and B an account that never runs out is untouched.

The first row is the real crate before the change. "Pledges, first design" above is a short rewrite of it that stays
runnable, and rounds its divisions differently.

Our first guess was wrong. We expected most from swapping pledges, and were ready to weaken the rule that a pledge is
never swapped. It does little alone, since home's credit seldom comes by, and nothing once B is in. The rule stays.

The gain depends on how often work passes through home. The worst case is still one hop for each bank:

| hops to unwind, mean (worst) | chain, first design | chain, now | deep tree, first design | deep tree, now |
|---|---|---|---|---|
| 4 banks | 3.0 (5) | 0.8 (2) | 2.5 (5) | 1.0 (2) |
| 32 banks | 7.8 (11) | 1.5 (3) | 6.8 (13) | 1.8 (3) |
| 128 banks | 14.7 (37) | 4.0 (11) | 13.3 (27) | 3.0 (6) |

The price is that home again gets most returns. [collector.md](collector.md) shows why that is affordable.

## Why not fractions

It is close, and for a system without our size limits we would pick them. With pledges an account costs a bank one book
(two at home), and a message holds at most two sums for it, whatever the job does. With fractions both are limited only by
the number of shares out, and they sit in replicated state, for each of 300,000 tables. We pay 2 to 4 bytes a share and
under one hop at the end for that bound.

## How it is tested

`crates/credit/tests/` runs up to five ledgers on random schedules with notes of 1 to 3 units. Of 13 bugs planted by hand
in the ledger and the pool, 12 were caught at once. The other was a pooled sum that wraps at 2^32, which small notes cannot
reach. It now has a test of its own. [credit-model.md](credit-model.md) adds commits and fencing.
