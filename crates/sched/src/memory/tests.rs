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
            match finding.outgrown_mib {
                Some(_) => outcome.failed.push(run.task.mib),
                None => queue.push_front(Task {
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
        if orders.restart.is_some() {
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
        let sizes = [20, 280, 20, 900, 280, 20, 150, 150, 320, 280];
        let mut outcome = work_off(sizes.map(|mib| task(2000, mib)).into(), on_threads);
        outcome.failed.sort();
        assert_eq!(outcome.failed, [320, 900]);
    }
}

/// The orders of a worker whose one run has `mib`, of which it has `taken` so much itself, on a machine of 1024 MiB.
fn alone(mib: u64, taken: u64, left: u64) -> (Orders, Finding) {
    let mut ledger = Ledger::new(Some(640));
    let needs = Needs { stops: 1, ..Needs::default() };
    ledger.start(0, (JobId::new(BankId::FIRST, 0), Kind(0)), needs, Time::ZERO);
    let (run, bytes, taken) = (ledger.id(0).unwrap(), mib << 20, taken << 20);
    let runs = vec![Usage { run, bytes, taken, is_growing: true, taker: Taker::Processes }];
    let machine = Some(Machine { all: 1 << 30, left: left << 20 });
    let reading = Reading { used: bytes, largest_idle: 0, machine, runs };
    (ledger.read(&reading, |_| false, Time::ZERO), ledger.finding(0).unwrap())
}

#[test]
fn of_the_workers_on_a_machine_the_one_with_the_largest_run_stops_it_and_that_proves_nothing() {
    let [(large, finding), (small, _)] = [400, 100].map(|mib| alone(mib, mib, 64));
    assert!(large.stop.is_some() && small.stop.is_none() && finding.outgrown_mib.is_none());
}

#[test]
fn a_task_is_not_given_up_for_what_earlier_ones_have_left_in_its_prover() {
    let (orders, finding) = alone(638, 100, 300);
    assert!(orders.stop.is_some() && finding.outgrown_mib.is_none());
    assert_eq!(alone(638, 620, 300).1.outgrown_mib, Some(640));
}

#[test]
fn stops_on_a_full_machine_prove_something_only_if_it_has_never_had_more_room() {
    for (left_at_first, outgrown_mib) in [(1000, None), (450, Some(640))] {
        let mut ledger = Ledger::new(Some(640));
        let machine = |left: u64| Some(Machine { all: 1 << 30, left: left << 20 });
        ledger.read(
            &Reading { machine: machine(left_at_first), ..Reading::default() },
            |_| false,
            Time::ZERO,
        );
        let needs = Needs { stops: 20, ..Needs::default() };
        ledger.start(0, (JobId::new(BankId::FIRST, 0), Kind(0)), needs, Time::ZERO);
        let (run, bytes) = (ledger.id(0).unwrap(), 400 << 20);
        let runs =
            vec![Usage { run, bytes, taken: bytes, is_growing: true, taker: Taker::Processes }];
        let reading = Reading { used: bytes, largest_idle: 0, machine: machine(50), runs };
        assert!(ledger.read(&reading, |_| false, Time::ZERO).stop.is_some());
        assert_eq!(ledger.finding(0).unwrap().outgrown_mib, outgrown_mib);
    }
}
