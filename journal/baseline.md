# The baseline

The tag `baseline` is commit `35e1a09674b6e3b27216951fd1d4624bedf27de9`: the whole architecture, running every workload.
Build it in a checkout of its own, and run today's script on that binary:

    ALLBACK=../baseline/target/release/allback bench/workloads.py search search-faults scatter uts chain-short chain-local latency tables fanout

On 16 cores of an AMD EPYC VM, with 8 workers of 256 slots, 2 banks of 3 replicas, fsync and TLS. Three runs, all right:

| workload | runs | CPU a task in banks; in workers |
|---|---|---|
| `search`, 5 million | 205, 216, 217 thousand/s | 7.1; 57 µs |
| `search`, 10 million, with kills | 233, 237, 253 thousand/s; 1.0014 to 1.0016 runs a task | 6.7; 52 µs |
| `scatter`, 10 million | 845, 781, 854 thousand/s | 5.7; 2.6 µs |
| `uts` T1L | 43.2, 43.2, 45.4 million/s; 0.26 to 0.27 of rayon | 22; 301 ns |
| `chain`, 5,000 | 1.39, 1.49, 1.35 ms a hop | 964; 117 µs |
| `chain --local`, 50,000 | 0.31, 0.32, 0.13 s | 0.4; 1.3 µs |
| `latency`, 500 jobs | 99th percentile 3.3 to 3.4 ms to the verdict, 3.2 to 3.4 to the free | |
| `tables` | 1.30, 0.75, 1.16 tables/s; the hot table in 1.4, 1.7, 1.3 s | |
| `fanout`, 10 million | 14.1, 13.5, 11.9 s | 3.4; 1.6 µs |

The baseline's default was 64 slots, and there each slot is a thread. With 64 it gave 48 to 50 million/s on `uts`, and 280 to
350 thousand/s on a `search` of 3 million. [A later page](earlier-figures.md#against-the-baseline) sets d3f06fb beside it.

## What scopes and the fair share cost a job that uses neither

`68bdce1` is before them and `e8de686` after. In thousands of tasks a second, in turns; only the third pair had a quiet host.

| | before | after |
|---|---|---|
| `scatter --tasks 4000000` | 675, 981, 913 | 594, 830, 963 |
| `search --tasks 1500000 --depth 200 --task-ms 0.5 --tables 200 --slots 64` | 237, 368, 372 | 214, 310, 347 |

We wanted under 5%, and did not show it. In the quiet pair `scatter` used 1% more CPU, but `search` was 7% slower, and it was
slower in all three. That was while its tasks still slept on threads; we did not find the cause.
