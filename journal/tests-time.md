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

## Without root

- **Skips were invisible,** since the output of a test that passes is captured. The test of IP fragments was skipped on a fresh machine even as root, because `ip` was installed by a later step.
  Skips now bypass the capture and are listed at the end, and with `--no-skips` they fail.
- **Root is not bound by `ulimit -l`.** Only a run as an ordinary user showed that. Five tests map more from disk than the usual 8 MiB, and are skipped. Thirteen of the store's fit alone but share one process's limit, so there they take turns.
