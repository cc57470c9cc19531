//! One worker of eight slots, whose tasks take their memory during the first half of their time.

use std::collections::VecDeque;

use allback_protocol::BankId;
use allback_protocol::task::Kind;
use fastrand::Rng;

use super::*;

const LIMIT_MIB: u32 = 305;
const TICK_MS: u64 = 2;
const RESTART_MS: u64 = 400;

#[derive(Clone, Copy)]
struct Task {
    ms: u64,
    mib: u64,
    needs: Needs,
}

struct Run {
    task: Task,
    ms: u64,
    mib: u64,
    is_growing: bool,
    is_held: bool,
    is_abandoned: bool,
}

#[derive(Debug, Default)]
struct Outcome {
    over_bound: f64,
    most_mib: u64,
    /// For how long it has been over its limit just now, and at most.
    over_ms: u64,
    longest_over_ms: u64,
    stops: u32,
    restarts: u32,
    failed: Vec<u64>,
}

fn task(ms: u64, mib: u64) -> Task {
    Task { ms, mib, needs: Needs::default() }
}

/// They take 5 to 200 MiB, and a long one tends to be a large one.
fn varied(seed: u64) -> Vec<Task> {
    let mut rng = Rng::with_seed(seed);
    let draw = |_| {
        let normal = (0..12).map(|_| rng.f64()).sum::<f64>() - 6.0;
        let length = (normal - 0.5).exp().min(10.0);
        let size = (length * 0.5 * 20f64.powf(rng.f64())).clamp(1.0, 40.0);
        task((250.0 * length) as u64, 5 * size as u64)
    };
    (0..3000).map(draw).collect()
}

fn work_off(tasks: Vec<Task>, on_threads: bool) -> Outcome {
    let work = (JobId::new(BankId::FIRST, 0), Kind(0));
    let bound_ms = tasks.iter().map(|it| it.ms).sum::<u64>() / 8;
    let (mut queue, mut runs) = (VecDeque::from(tasks), BTreeMap::<usize, Run>::new());
    let (mut ledger, mut outcome, mut ms) = (Ledger::new(Some(LIMIT_MIB)), Outcome::default(), 0);
    while !queue.is_empty() || !runs.is_empty() {
        ms += TICK_MS;
        assert!(ms < 100 * bound_ms, "it thrashes: {outcome:?}");
        let now = Time::from_millis(ms);
        while let Some(at) = (0..8).find(|at| !runs.contains_key(at))
            && let Some(task) = queue.pop_front_if(|it| match it.needs.is_large() {
                true => ledger.has_room_for(reserved(ledger.complete(work, it.needs))),
                false => !ledger.refuses(work.0) && ledger.admit(work),
            })
        {
            ledger.start(at, work, task.needs, now);
            let (ms, mib, is_growing, is_held, is_abandoned) = Default::default();
            runs.insert(at, Run { task, ms, mib, is_growing, is_held, is_abandoned });
        }
        for run in runs.values_mut().filter(|it| !it.is_held) {
            let due = (2 * run.task.mib * run.ms / run.task.ms.max(1) + 1).next_multiple_of(5);
            run.is_growing = due.min(run.task.mib) > run.mib;
            (run.ms, run.mib) = (run.ms + TICK_MS, due.min(run.task.mib));
        }
        let usage = |(&at, run): (&usize, &Run)| {
            let taker = if on_threads { Taker::Thread } else { Taker::Processes };
            let (bytes, is_growing) = (run.mib << 20, run.is_growing);
            Usage { run: ledger.id(at).unwrap(), bytes, taken: bytes, is_growing, taker }
        };
        let used = runs.values().map(|it| it.mib).sum::<u64>();
        outcome.most_mib = outcome.most_mib.max(used);
        outcome.over_ms = if used > LIMIT_MIB.into() { outcome.over_ms + TICK_MS } else { 0 };
        outcome.longest_over_ms = outcome.longest_over_ms.max(outcome.over_ms);
        let reading = Reading {
            used: used << 20,
            runs: runs.iter().map(usage).collect(),
            ..Reading::default()
        };
        let orders = ledger.read(&reading, |at| runs[&at].is_abandoned, now);
        if let Some(RunId { at, .. }) = orders.stop {
            let (run, finding) = (runs.get_mut(&at).unwrap(), ledger.finding(at).unwrap());
            (run.is_abandoned, outcome.stops) = (true, outcome.stops + 1);
            let (reserved_mib, stops) = (finding.reserved_mib, run.task.needs.stops + 1);
            match finding.cause {
                Cause::Outgrown(_) => outcome.failed.push(run.task.mib),
                _ => queue.push_front(Task {
                    needs: Needs { reserved_mib, stops, ..Needs::default() },
                    ..run.task
                }),
            }
        }
        runs.retain(|&at, run| {
            run.is_held = orders.hold.contains(&ledger.id(at).unwrap());
            let is_over = run.ms >= run.task.ms && !run.is_held || run.is_abandoned && !on_threads;
            is_over.then(|| ledger.stop(at, !run.is_abandoned)).is_none()
        });
        if orders.restart {
            let lost = std::mem::take(&mut runs).into_values().filter(|it| !it.is_abandoned);
            queue.extend(lost.map(|it| it.task));
            ledger = Ledger { lessons: ledger.lessons, ..Ledger::new(Some(LIMIT_MIB)) };
            (ms, outcome.restarts) = (ms + RESTART_MS, outcome.restarts + 1);
        }
    }
    Outcome { over_bound: ms as f64 / bound_ms as f64, ..outcome }
}

#[test]
fn tasks_that_vary_fortyfold_end_near_their_bound() {
    for (seed, on_threads) in [(1, true), (1, false), (2, true), (2, false)] {
        let outcome = work_off(varied(seed), on_threads);
        assert!(outcome.over_bound < 1.35 && outcome.failed.is_empty(), "{outcome:?}");
        assert!(outcome.most_mib < u64::from(LIMIT_MIB + LIMIT_MIB / 8), "{outcome:?}");
    }
}

#[test]
fn runs_that_have_passed_the_limit_together_do_not_stay_there() {
    for (on_threads, most_ms) in [(true, 300), (false, 10)] {
        for tasks in [varied(3), vec![task(8000, 155); 2], vec![task(8000, 40); 8]] {
            let outcome = work_off(tasks, on_threads);
            assert!(outcome.longest_over_ms <= most_ms && outcome.failed.is_empty(), "{outcome:?}");
        }
    }
}

#[test]
fn it_soon_learns_that_only_two_tasks_fit_at_once() {
    for on_threads in [true, false] {
        let outcome = work_off((0..200).map(|n| task(100 + n, 130)).collect(), on_threads);
        assert!(outcome.stops <= 8 && outcome.restarts <= 3, "{outcome:?}");
        assert!(outcome.over_bound < 4.3 && outcome.failed.is_empty(), "{outcome:?}");
    }
}

#[test]
fn only_a_task_that_does_not_fit_alone_is_given_up() {
    for on_threads in [true, false] {
        let sizes = [20, 280, 20, 900, 280, 20, 150, 150, 320, 280, 305, 306];
        let mut outcome = work_off(sizes.map(|mib| task(2000, mib)).into(), on_threads);
        outcome.failed.sort();
        assert_eq!(outcome.failed, [306, 320, 900]);
    }
}

/// A worker with 640 MiB, on a machine with 1024, that has one run.
#[derive(Clone, Copy)]
struct Lone {
    earlier_runs: usize,
    /// What the run has, and what the worker has with that.
    own_mib: u64,
    used_mib: u64,
    /// What the machine had left before any run, and what it has now.
    left_mib: [u64; 2],
    taker: Taker,
    has_panicked: bool,
}

const FULL: Lone = Lone {
    earlier_runs: 0,
    own_mib: 641,
    used_mib: 641,
    left_mib: [1000, 300],
    taker: Taker::Processes,
    has_panicked: false,
};

impl Lone {
    /// Why the run is stopped, if it is, and whether the worker restarts.
    fn fate(self) -> Option<(Cause, bool)> {
        let (mut ledger, work) = (Ledger::new(Some(640)), (JobId::new(BankId::FIRST, 0), Kind(0)));
        let [at_first, machine] =
            self.left_mib.map(|it| Some(Machine { all: 1 << 30, left: it << 20 }));
        ledger.read(&Reading { machine: at_first, ..Reading::default() }, |_| false, Time::ZERO);
        for _ in 0..self.earlier_runs {
            ledger.start(0, work, Needs::default(), Time::ZERO);
            ledger.stop(0, true);
        }
        // However often a task has been stopped, the rule stays the same.
        ledger.start(0, work, Needs { stops: u8::MAX, ..Needs::default() }, Time::ZERO);
        let Lone { taker, has_panicked, .. } = self;
        let (run, bytes) = (ledger.id(0).unwrap(), self.own_mib << 20);
        let usage = Usage { run, bytes, taken: bytes, is_growing: true, taker };
        let (used, runs) = (self.used_mib << 20, Vec::from_iter((bytes > 0).then_some(usage)));
        let reading = Reading { used, largest_idle: 0, machine, runs, has_panicked };
        let orders = ledger.read(&reading, |_| false, Time::ZERO);
        orders.stop.map(|_| (ledger.finding(0).unwrap().cause, orders.restart))
    }
}

#[test]
fn of_the_workers_on_a_machine_the_one_with_the_largest_run_stops_it_and_that_proves_nothing() {
    let fate = |mib| Lone { own_mib: mib, used_mib: mib, left_mib: [1000, 64], ..FULL }.fate();
    assert_eq!([400, 100].map(fate), [Some((Cause::Neighbours, false)), None]);
}

#[test]
fn a_run_that_is_crowded_out_of_a_used_process_gets_a_new_one_whatever_it_seems_to_have_taken() {
    for taker in [Taker::Processes, Taker::Thread, Taker::Unknown] {
        for own_mib in [0, 8, 100, 620, 641] {
            let fate = Lone { earlier_runs: 1, own_mib, taker, ..FULL }.fate();
            assert_eq!(fate, Some((Cause::Leftovers, true)), "{own_mib}");
        }
    }
}

#[test]
fn the_first_run_of_a_process_is_blamed_once_it_passes_the_limit_unless_it_has_panicked() {
    assert_eq!(Lone { own_mib: 640, used_mib: 640, ..FULL }.fate(), None);
    assert_eq!(FULL.fate(), Some((Cause::Outgrown(640), false)));
    assert_eq!(Lone { has_panicked: true, ..FULL }.fate(), Some((Cause::Error, false)));
}

#[test]
fn a_stop_on_a_full_machine_is_an_error_only_if_that_has_never_had_more_room() {
    for (at_first, cause) in [(1000, Cause::Neighbours), (450, Cause::Error)] {
        let lone = Lone { own_mib: 400, used_mib: 400, left_mib: [at_first, 50], ..FULL };
        assert_eq!(lone.fate(), Some((cause, false)));
    }
}
