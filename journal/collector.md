# The collector

In credit recovery every share goes back to one place. At a million tasks a second, each with three shares, a home that
got a message for each could not keep up. The design had two answers: add returns up before they travel, and spread them
over the issuers of notes. We measured what each is worth.

**Outcome.** Adding up is what protects home. Spreading helps only where credit has run out, doubles the fleet's messages
and delays the verdict, so we gave most of it up.

## Measurements

    cargo run --release -p credit-rivals -- collector

The fleet is that of [unsplittable-credit.md](unsplittable-credit.md): one account, 32 banks, commits of up to 8 tasks,
means over 20 seeds. With borrowing and with fractions, all credit returns to home. With our first design it is spread over
the issuers. Even "with each commit" has pooled the commit's shares already. A bank that has no tasks sends at once, however
long it would otherwise add up. Bytes leave out the account's id and all framing.

### Deep, irregular tree from 2000 roots, for each 1,000 tasks

| scheme | returns leave | messages at the busiest bank | sums there | bytes there | messages at all banks | tasks a round |
|---|---|---|---|---|---|---|
| borrow from home | with each commit | 43.94 | 43.96 | 164.4 | 44.0 | 3112 |
| borrow from home | summed, each round | 9.82 | 9.89 | 41.5 | 9.9 | 3112 |
| borrow from home | summed, every 10 rounds | 4.71 | 4.82 | 20.4 | 4.8 | 3002 |
| exact fractions | with each commit | 43.82 | 158.27 | 211.2 | 43.8 | 3167 |
| exact fractions | summed, each round | 9.67 | 66.68 | 78.3 | 9.7 | 3167 |
| exact fractions | summed, every 10 rounds | 4.69 | 34.01 | 39.8 | 4.7 | 3167 |
| pledges, first design | with each commit | 10.03 | 10.06 | 43.9 | 96.8 | 3135 |
| pledges, first design | summed, each round | 3.10 | 3.14 | 14.6 | 31.4 | 3135 |
| pledges, first design | summed, every 10 rounds | 1.69 | 1.72 | 8.2 | 15.4 | 3133 |
| pledge and reissue | with each commit | 46.76 | 48.03 | 270.8 | 63.1 | 3162 |
| pledge and reissue | summed, each round | 9.56 | 10.62 | 63.4 | 16.3 | 3162 |
| pledge and reissue | summed, every 10 rounds | 4.58 | 5.20 | 30.9 | 8.5 | 3162 |

### Wide tree of 4^10 leaves, for each 1,000 tasks

| scheme | returns leave | messages at the busiest bank | sums there | bytes there | messages at all banks | tasks a round |
|---|---|---|---|---|---|---|
| borrow from home | with each commit | 52.96 | 52.96 | 185.5 | 53.0 | 2044 |
| borrow from home | summed, each round | 14.99 | 14.99 | 55.4 | 15.0 | 2044 |
| borrow from home | summed, every 10 rounds | 10.74 | 10.74 | 38.7 | 10.7 | 2044 |
| exact fractions | with each commit | 57.70 | 140.81 | 198.5 | 57.7 | 2044 |
| exact fractions | summed, each round | 15.00 | 63.73 | 78.7 | 15.0 | 2044 |
| exact fractions | summed, every 10 rounds | 10.74 | 41.71 | 52.4 | 10.7 | 2044 |
| pledges, first design | with each commit | 52.95 | 52.95 | 238.4 | 53.0 | 2044 |
| pledges, first design | summed, each round | 14.99 | 14.99 | 70.4 | 15.0 | 2044 |
| pledges, first design | summed, every 10 rounds | 10.73 | 10.73 | 49.4 | 10.8 | 2044 |
| pledge and reissue | with each commit | 52.99 | 53.00 | 238.7 | 53.0 | 2044 |
| pledge and reissue | summed, each round | 14.99 | 15.01 | 70.5 | 15.0 | 2044 |
| pledge and reissue | summed, every 10 rounds | 10.74 | 10.75 | 49.5 | 10.7 | 2044 |

## What they show

- **Pooling** takes the first step. Without it each leaf's share would be a message: 750 to 875 for 1,000 tasks on these
  trees. With it, home gets about 50.
- **Adding up** changes what the load depends on. Home gets at most one message from each other bank each time that banks
  send, however many tasks ended: 31 a round here, which is the 9.6 for 1,000 tasks of the deep tree.
- **Adding up for ten rounds** gave only 1.4 to 2.1 times fewer, not 10. Banks often run dry for a moment, and then send at
  once. That rule keeps the verdict prompt, but a bank that wants a bound on its messages needs a least gap as well.
- **Spreading** gave the busiest bank a third of the messages on the deep tree, and the fleet twice as many as we send now.
  On the wide tree it did nothing, because hardly any notes were issued. We had expected it to matter as much as adding up.
  A defence that is absent for shallow jobs cannot be the one that we rely on.
- **Whole units add up better than fractions.** A message of ours holds about one sum, and one of fractions four to seven.

## What follows for a real fleet

This is arithmetic, not measurement. If 32 banks each send every 10 ms, home gets 3,100 messages a second. At a million
tasks a second that is 0.31 for 100 tasks. The figure grows with the number of banks and not with the work, so no tree of
collectors is needed at our size.

The simulation has one account. A message also holds a sum for each table whose shares came back in that time, and those
go to the tables' homes, which are spread over all banks. That load is not measured here.
