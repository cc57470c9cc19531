# The first build

This page describes [9d16dd4c](README.md), which was never released.

**The problem.** At d30d071b a release build took 230 s on 32 cores and 15 minutes on three, and gave a file of 370 MB. The tutorial's
build of an example then compiled 73 crates again.

**The result is a miss.** Without LTO it took a third less time, not half, and we then [took LTO back](#the-profiles-that-we-tried). Each figure is the median of three clean builds in turns on 32 quiet cores, with its range.
The workloads are those [below](#the-profiles-that-we-tried). The later build also has other changes of the same days.

| | bef220b0 | with the changes below, and without LTO |
|---|---|---|
| `cargo run --release -- --version`, s | 205 (197 to 222) | 132 (123 to 138) |
| its processor time, s | 2,654 (2,555 to 2,841) | 2,074 (1,901 to 2,109) |
| the file, MB | 408 | 76 |
| then `cargo build --release --bin allback --example subsets`, s | not measured | 2.9, and 12 of processor time |
| scatter, k/s | 914 (894 to 980) | 859 (846 to 873) |
| uts, M/s | 93 (86 to 97) | 83 (78 to 90) |
| search, k/s | 1,244 (1,222 to 1,291) | 1,136 (1,077 to 1,150) |

With LTO back, these are single clean builds, one after the other on 32 quiet cores. The crates had been downloaded before.

| | d30d071b | ae0ecb0c |
|---|---|---|
| `cargo run --release -- --version`, s | 186 | 141 |
| its processor time, s | 2,448 | 2,383 |
| the file, MB | 374 | 80 |
| then `cargo build --release --bin allback --example subsets` | had begun 68 crates again when we stopped it, after 15 s | 15 s, and 376 of processor time, for `seccompiler` and `allback-cli` |

So a machine with few cores gains next to nothing on its first build.

## Where the time went

We logged the processor time of each call of `rustc`, and added up the command's functions by name with `nm -S -C`.

- **Thin LTO.** With line tables gone and the decoder below fixed, the last step took 1,337 s of the 2,450 that `rustc` used, on six busy cores.
  The command's own 7,000 lines were not the cause. The step optimises all 49 MB of code again, and each example repeats it for the library.
- **The decoder of a bank's portable state.** `allback-replica` has 5,700 lines, and took 195 s in a test build. Of its 15 MB of code, 13 were
  serde's: `Unfinished::read` was generic in its source, so the replica compiled a MessagePack decoder for all of `Bank` for its file, and another
  for the bytes that a migration leaves. The bank had a third for the migrations' own types.
- **A test's browser.** Cargo builds an example with its crate's dev-dependencies, and joins the features of those of all default members.
  `fantoccini` added features to `syn`, `time` and `stable_deref_trait`, and `proptest` to `regex-syntax`. Nearly every crate of ours lies above one of these.

## What changed

| change | its gain |
|---|---|
| The portable state is read from a `dyn Read` | 1,085 copies of rmp-serde's `any_inner` in the command, from 2,085 in a test build. Its seconds were not measured alone |
| No line tables | With the line above, a file of 78 MB. Its seconds were not measured alone |
| No LTO between crates (undone) | 8% of the processor time, and an example no longer optimises the library again |
| The tests drive the browser with `curl` | An example's build adds one small crate, `seccompiler` |
| The default members are the command and the check | No feature changes for an example. A plain `cargo build --release` leaves out the simulator and the models |

A backtrace still names functions, but has no lines and no inlined frames. A panic's own message has its file and line.
`CARGO_PROFILE_RELEASE_DEBUG=line-tables-only` brings them back.

## The profiles that we tried

All five were built at once on 32 quiet cores, without line tables and with the one decoder. The speeds are medians of three short runs:
`scatter --tasks 2000000`, `uts --tree T1L`, and `search --seed 1 --tasks 600000 --depth 100 --task-ms 0 --tables 0`.

| profile | build, CPU s | MB | scatter, k/s | uts, M/s | search, k/s | scatter, bank µs a task | search, worker µs a task |
|---|---|---|---|---|---|---|---|
| **thin LTO** | 2,338 | 77 | 917 | 97 | 1,294 | 10.2 | 6.3 |
| cargo's default: LTO within a crate | 2,157 | 76 | 938 | 95 | 1,271 | 10.7 | 7.1 |
| that, and 15 cold crates at `opt-level = "s"` | 2,123 | 75 | 942 | 96 | 1,250 | 10.6 | 7.0 |
| `lto = "off"` | 1,651 | 85 | 776 | 68 | 1,045 | 13.3 | 9.9 |
| thin LTO, all at `opt-level = "s"` | 1,874 | 65 | 786 | 81 | 1,106 | 13.2 | 8.9 |

**We first chose cargo's default.** Here the rates were the same within their noise, though a task cost a bank about 5% more processor time, and a worker up to 13%.
We took the rates to be equal, and were wrong: the table at the top, measured afterwards, has them 6 to 11% lower.

**So thin LTO is back.** A build is paid for once, and a tenth of the speed for as long as the program runs, by all who never read of a switch.
It costs 8% of a first build's processor time, and each example repeats its last step. `CARGO_PROFILE_RELEASE_LTO=false` gives the other build.

## What did not help

- **Our guess that dropping LTO would save half.** Cargo's default runs the same second pass within each crate. Only `lto = "off"` skips it, and that costs 15 to 30% of the speed.
- **Cold crates at a lower level:** under 2%, for a list of 15 names to keep.
- **Trimming dependencies.** All of them together take about 320 s in `rustc`. The 21 crates that `url` needs for Unicode take 14, and the two `syn`s 12.
- **One build for Python too.** `pip install` reuses the command. But maturin builds the extension alone, with narrower features of `cc`, `serde_core`, `hyper` and
  seven more, so it compiles its libraries again. Cargo's `feature-unification` would end that, and is not stable.

What is left is a long tail of generic code: 431 copies of a B-tree's insertion, 393 of tokio's task harness, and 169 of `Identity::with`.
