# During one long save, a line opened thousands of escrows

**Found by** two models, one that tested early puts and one that pushed each dimension to its limit. No fault was needed.

**How it showed.** The first task of a chain put a table over a slow link, and each later one put a small table.

| | |
|---|---|
| 800 steps of 120 kB, with `--frontier-mb 64` | The job failed, over the limit for unfinished tasks. |
| 3,000 or 6,000 steps | `done` came 9 to 25 s after the last task. |
| 150 steps, with 24 MB of results below them | `done` came 14 to 16 s late. |
| Steps of 10 MB, on disks of 1 GB | The disks filled, and another client's put was refused. If the first task had a third table, that found no room, and all was done again. |

**Cause.** No escrow ends while one around it waits for a save. Each keeps its understudy in memory, with the tables that it came with, and at the end they are paid or made firm a link at a time.
The only limit was on a worker's unsaved tables, and these were saved.

**Fix.** A line may have 32 open escrows, or fewer if their tables are large, and a bank's may take 64 MiB. Beyond that a put waits for its own save, and opens none. [The decision](../bounding-escrows.md) has the options and the cost.

**Tests.** `a_put_waits_in_a_line_of_16_escrows` in `end_to_end/early_puts.rs`, two of the escrows' stories, and two in `worker/src/worker/tables.rs`.
