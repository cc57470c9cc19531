# Table traffic that is not our benchmarks'

The store had only met `search`, `library` and `tables`. [`bench/traffic.rs`](../bench/traffic.rs) has other shapes, and checks every byte that it reads.
Each figure is of one run. No run read a wrong byte, ran a task twice or had anybody fenced.

## On ten machines

Four-core VMs with four workers of four slots each, a budget of 4 GB a machine, and a round trip of 3 ms. No reader is keyed.

| | seconds, with the puts | slowest reader | fetched |
|---|---|---|---|
| 200,000 readers map one of four tables of 200 MB | 13.1 | 3.1 s | 5.8 GB: once a machine |
| 160 readers arrive at once for 500 MB, and check all of it | 12.7 | 4.7 s | 3.5 GB: once a machine |
| 2,000 tasks each put 3 MB for three readers | 8.7 | 2.3 s | 15.1 GB |
| 10,000 tasks each put 500 KB for three readers | 10.1 | 0.3 s | 12.7 GB |
| 50,000 readers take one of 500 tables of 1 MB out of another | 19.0 | 0.7 s | 4.6 GB: once a machine |
| five tasks each map 200 tables of 2 MB | 14.2 | 7.0 s | 1.5 GB |
| one task reads 400 MB, 64 KiB at a time; 100 MB at a time | 13.4; 5.8 | 7.7; 3.2 s | 0.4 GB |
| **20,000 tasks each read 20 places in 400 MB** | stopped at 30, with 43% done | 5.8 s | **21.6 GB** |
| **20,000 tiny readers of 30 tables of 250 MB** | stopped at 30, with 76% done | 12.9 s | **63 GB** |

## Many small reads fetched a table over and over

(Reads now [rent blocks, and read ahead](renting.md).) That is a prover that looks up lemmas. Chunks are kept by each worker, in its part of an eighth of the budget: 125 MB here, and 10 MB with 50 workers to a
machine. A table that is larger than that was fetched a chunk for each read, for ever, where `map` would have fetched it once.

Sharing chunks between workers would need thousands of lines in the cache's index. Telling users to call `map` leaves them to guess which is
cheaper. So the store guesses, by the ski-rental rule that also [spreads readers](readers.md): once a machine's chunks of one table add up to more than its size, it fetches the
whole table too. The sum is over the machine, or 50 workers would each pay the price first. One pass over a table never reaches it, and nobody waits for that fetch.

A test holds eight workers of one machine to five times a table's size for 2,240 reads, whose chunks come to 23 times. We did not repeat the run on ten machines.

## Left as it is

- **Tiny readers that are not keyed** are spread like any tasks, and every machine then fetches every table. That is bounded, once a machine while its cache holds them, but here the
  readers would have been quicker at home. Nothing knows that a task will map its table before one of its type has run, and the first ones leave at once. Keying them by their table avoids it.
- **A scan in small steps** waits a round trip for each chunk. Reading ahead would fetch chunks that were not asked for, and `map` does that better.

## Larger than memory

A table of 5 GB, among four one-core VMs with 4 GB of memory each and the default budget of 1 GB. A task made it through a writer, a megabyte at a time.

| | seconds |
|---|---|
| write it, and save three copies; four runs | 58 to 99 |
| map it and check every byte, on a machine that has a saved copy | 11 |
| the same on the machine that has none | 51 |
| 200 reads of 64 bytes at random places | 2.1 |
| read it from the worker's own disk, 64 MB at a time | 26 |

In the first three jobs, sampled every second, no worker had over 0.6 GB of memory of its own.
