# The tests' time

**The problem.** `scripts/test.sh` took 45 minutes on 32 cores, since it ran one step, and one program of tests, at a time. Few of those can fill such a machine:
a model uses at most 8 threads, a run of seeds 16, and the end of a build one.

| step | minutes alone | now |
|---|---|---|
| The build | 3 | beside the lints, the packages and the wheel |
| The simulator and the models | 12 | beside those too, several programs at once. The simulator is nice, so that the narrow steps end first. |
| The packages | 4 | not optimised, since nothing of that build is run |
| The wheel | 6 | starts first |
| End-to-end | 7 | alone |
| The black-box check | 5 | alone, with the tests' own build. `cargo build --bins` had left out the features that tests add to dependencies, and so compiled again. |
| Python | 5 | alone |
| The known issues | 3 | alone, since they [held up other tests' disks](bugs/tests-waited-for-a-busy-disk.md) |

What each change gains by itself was not measured. The steps that run alone are a floor of about 17 minutes.

| option that lost | why |
|---|---|
| Everything at once | Tests of real processes have deadlines, and a flaky suite costs more than a slow one. |
| Half of the cores for each of two suites | Each sizes itself by its cores, so it would take twice as long. Below 16 cores, some tests also shrink. |
| `cargo test -p` for each group | It chooses other features, and compiles again. The script runs the programs of one build instead. |
| `cargo-nextest` | It is one more tool to build, and gives each test a process, where the end-to-end tests take turns within one. |

## A process for each test

The run then grew to between 42 and 61 minutes and 40 GB, and failed now and then. One hang ended a whole program of tests, whose output then showed only panics that other tests had planted.
So we took `cargo-nextest` after all. Its configuration deals the turns that the tests had dealt among themselves, and it records each test's time, in `target/test-logs/*.xml`.

These are the seconds of one run on 32 cores, beside two other builds. Tests' own times add up to far more, since they mostly wait.

| step | begins | takes | |
|---|---|---|---|
| The build | 0 | 359 | without line tables in CI, and with [one decoder](unreleased/build-time.md) for a bank's state. The whole run now takes 14 GB. |
| The wheel, and its installation | 0 | 512 | |
| The lints, and the packages | 0 | 386, and 883 | nice |
| The models | 360 | 130 | |
| 1,135 tests of real processes and I/O | 360 | 328 | 16 clusters at once |
| Python | 513 | 543 | |
| The known issues | 513 | 307 | with their files in memory |
| The simulator | 360 | over 1,100 | only on cores that nothing else wants |
| 335 timed tests | last but one | 284 in an earlier run | alone, 8 clusters at once |
| The black-box check | last | 79 in that run | alone |

**What is left is the simulator's processor time.** Its largest sample alone takes over 5,000 s, and the machine is never idle until they end. So the aim of 25 minutes is missed, by about five. To draw fewer seeds would be less strict.

A profile of twelve of its modes is flat: no function has over 7%. So only the compiler and the allocator could help, in processor seconds for 80 seeds:

| change | before | after | |
|---|---|---|---|
| jemalloc, as the command has | 26.9 | 24.2 | Taken. |
| `opt-level` 3 and fat link-time optimisation, with the same assertions | 26.6 | 21.4 | It needs a second build of 17 processor minutes, and a slow link for each of 40 programs of tests. |

| what went wrong on the way | |
|---|---|
| Slurm did not start in a network of its own | glibc resolves no name while 127.0.0.1 is the only address. |
| With `nice -n 19`, 400 of the simulator's threads still took a third of the machine | They now have the scheduler's idle class. |
| A Python test found its cluster's ports taken | Each process of `pytest` now has a network of its own too. |
| The Rust tests said `skipped`, and the script looked for `SKIPPED` | It now reads both, from each test's own output. |
| Two examples had the name `traffic`, and so one file | The simulator's is now `pairing`. |

Drawn faults have fixed seeds, so CI explores no new cases. `ALLBACK_TEST_SEED` and `PROPTEST_RNG_SEED` do that elsewhere. The timed tests still rest on a real clock.

## Without root

- **Skips were invisible,** since the output of a test that passes is captured. The test of IP fragments was skipped on a fresh machine even as root, because `ip` was installed by a later step.
  Skips now bypass the capture and are listed at the end, and with `--no-skips` they fail.
- **Root is not bound by `ulimit -l`.** Only a run as an ordinary user showed that. Five tests map more from disk than the usual 8 MiB, and are skipped. Thirteen of the store's fit alone but share one process's limit, so there they take turns.
