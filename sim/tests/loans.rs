//! Loans whose datagrams are lost, late or repeated, and whose workers fail, each scripted by hand.
//!
//! The checker watches every story, so `settle` holds it against all of the promises.

use std::time::Duration;

use allback_protocol::task::Place;
use allback_sim::{Fault, Machine, Mission, Shape, Step, TaskNo, World, ms};

/// Long enough for workers that start late to join, and to find that their datagrams get through.
const WARM_UP: Step = Step::Work(ms(1000));

#[test]
fn a_loan_that_comes_after_its_owner_gave_up_still_finds_its_table() {
    let (mut world, borrower) = lose_a_loan();
    world.run(ms(200));
    world.inject(Fault::Replay(borrower));
    assert_eq!(world.settle().orphan_runs, 2, "it starts and completes after the verdict");
}

#[test]
fn a_loan_that_comes_after_its_table_was_freed_is_refused() {
    let (mut world, borrower) = lose_a_loan();
    world.run_until(|world| world.report().frees == 1);
    world.inject(Fault::Replay(borrower));
    assert_eq!(world.settle().speculative_runs, 0);
}

#[test]
fn a_claim_that_lapses_counts_as_a_loan_taken_back() {
    let mut world = cluster(2);
    let child = world.task([Step::Work(ms(6000))]);
    let root = world.task([WARM_UP, away(child)]);
    let (owner, _) = begin(&mut world, Mission::new(root));
    world.run_until(|world| world.report().speculative_runs == 1);
    world.inject(Fault::PowerOff(owner));
    world.run(ms(6000));
    assert_eq!(world.loans_gone(0), 1);
    world.settle();
}

#[test]
fn a_loan_is_run_once_whenever_it_is_repeated() {
    let mut world = cluster(2);
    let child = world.task([Step::Map]);
    let root = world.task([WARM_UP, away(child)]);
    let (_, borrower) = begin(&mut world, with_table(root));
    world.inject(Fault::Tap(borrower));
    for _ in 0..20 {
        world.run(ms(400));
        world.inject(Fault::Replay(borrower));
    }
    let report = world.settle();
    assert_eq!((report.runs, report.speculative_runs), (2, 1));
}

#[test]
fn a_handle_that_a_borrowed_task_keeps_outlasts_the_loan() {
    let mut world = cluster(2);
    let child = world.task([Step::Keep(ms(3000))]);
    let root = world.task([WARM_UP, away(child)]);
    begin(&mut world, with_table(root));
    assert_eq!(world.settle().speculative_runs, 1);
}

#[test]
fn a_logged_task_passes_on_a_table_that_its_worker_has_only_borrowed() {
    let mut world = cluster(2);
    let taker =
        world.task([Step::Work(ms(300)), Step::Borrow, Step::Emit { tables: 1, padding: 0 }]);
    let giver = world.task([Step::Keep(ms(1000)), Step::Work(ms(1000))]);
    let empty_handed =
        Step::Spawn { child: taker, place: Place::Away(0), priority: 0, tables: 0, padding: 0 };
    let root = world.task([WARM_UP, empty_handed, Step::Flush, away(giver)]);
    let (owner, _) = begin(&mut world, with_table(root));

    // While the owner is frozen, no claim is passed, and so no share comes with a delivery.
    world.run_until(|world| world.report().loans == 1);
    world.inject(Fault::Pause(owner));
    world.run(ms(600));
    let report = world.settle();
    assert_eq!((report.done, report.speculative_runs, report.fences), (1, 1, 0));
}

#[test]
fn an_owner_is_fenced_while_its_loan_runs_and_nothing_else_keeps_the_table() {
    // The job must be cancelled just before the fence, so try many moments.
    for cancel_ms in (2000..5000).step_by(100) {
        let mut world = cluster(2);
        let child = world.task([Step::Work(ms(5000))]);
        let root = world.task([WARM_UP, away(child)]);
        let mission = Mission { cancels_after: Some(ms(cancel_ms)), ..with_table(root) };
        let (owner, borrower) = begin(&mut world, mission);
        world.run_until(|world| world.report().loans == 1);
        world.inject(Fault::Pause(owner));

        // The borrower learns of the cancel, but its request for a share is slow.
        world.run(ms(cancel_ms - 1100));
        world.inject(Fault::Lag(borrower, ms(600)));
        world.run(ms(3000));
        assert_eq!(world.settle().cancelled, 1);
    }
}

#[test]
fn a_hot_keys_loans_are_forwarded_and_each_counts_once_whoever_dies() {
    let mut forwarding_keys = 0;
    for key in 0..6 {
        for victim in [None, Some(0), Some(1), Some(2), Some(3)] {
            let mut world = cluster(4);
            let child = [Step::Work(ms(30)), Step::Map, Step::Emit { tables: 1, padding: 0 }];
            let mut steps = vec![WARM_UP];
            steps.extend((0..40).map(|_| Step::spawn_at(Place::Key(key), world.task(child))));
            let root = world.task(steps);
            begin(&mut world, with_table(root));
            let workers: Vec<_> = (0..4).map(|n| world.worker(n)).collect();
            workers.iter().for_each(|&worker| world.inject(Fault::Tap(worker)));
            world.run_until(|world| world.report().forwards > 0 || world.report().done == 1);
            world.run(ms(5));

            // A repeat must go the way that the first went, or two workers would take the loan.
            workers.iter().for_each(|&worker| world.inject(Fault::Replay(worker)));
            victim.inspect(|&n| world.inject(Fault::PowerOff(workers[n])));
            world.run(ms(2000));
            let report = world.settle();
            assert_eq!((report.done, report.tasks), (1, 41));
            if victim.is_none() {
                assert_eq!(report.runs, 41, "a task ran twice though nothing was lost");
                forwarding_keys += u32::from(report.forwards > 0);
            }
        }
    }
    // The others map to the parent's own worker.
    assert!(forwarding_keys >= 3, "only {forwarding_keys} keys had loans forwarded");
}

#[test]
fn a_line_that_never_rests_is_renewed_and_survives_the_loss_of_any_worker() {
    const HOPS: u64 = 1500;
    for victim in [None, Some(0), Some(1), Some(2)] {
        let mut world = cluster(3);
        let root = chain(&mut world, HOPS);
        begin(&mut world, with_table(root));
        world.run_until(|world| world.report().renewals > 0);
        victim.inspect(|&n| world.inject(Fault::PowerOff(world.worker(n))));
        world.run(ms(4000));
        let report = world.settle();
        assert_eq!((report.done, report.tasks), (1, HOPS + 1));
        if victim.is_none() {
            assert_eq!(report.runs, HOPS + 1);
            assert!(report.speculative_runs > HOPS * 9 / 10, "it waited for the log: {report:#?}");
        }
    }
}

#[test]
fn workers_that_reach_their_bank_but_not_each_other_go_through_the_log() {
    const HOPS: u64 = 200;
    // Gives the time until the verdict, if the workers are cut off after so many loans.
    let run = |loans: u64| -> Duration {
        let mut world = cluster(3);
        let workers = (0..3).map(|n| 1 << world.worker(n)).sum();
        let root = chain(&mut world, HOPS);
        begin(&mut world, with_table(root));
        world.run_until(|world| world.report().loans >= loans);
        world.inject(Fault::CutSets(workers, workers));
        world.run_until(|world| world.report().done == 1);
        let (took, report) = (world.now(), world.settle());
        assert_eq!((report.tasks, report.fences), (HOPS + 1, 0));
        assert!(loans > 0 || report.loans == 0, "a task was lent though no ping was answered");
        took
    };
    // Each worker learns it from one lost loan, which costs it a second.
    let (from_the_start, midway) = (run(0), run(20));
    assert!(from_the_start < ms(1500 + 20 * HOPS), "{from_the_start:?}");
    assert!(midway < from_the_start + 3 * ms(1300), "{midway:?} against {from_the_start:?}");
}

/// A world in which the job is done, and a loan of its task with a table has yet to reach this machine.
fn lose_a_loan() -> (World, Machine) {
    let mut world = cluster(2);
    let child = world.task([Step::Map]);
    let root = world.task([WARM_UP, away(child)]);
    let (owner, borrower) = begin(&mut world, with_table(root));
    world.run_until(|world| world.report().loans == 1);
    world.inject(Fault::Tap(borrower));
    world.inject(Fault::Cut(owner, borrower));
    world.run_until(|world| world.report().done == 1);
    (world, borrower)
}

/// Only the first worker is up, and only it has a disk.
fn cluster(workers: usize) -> World {
    let shape = Shape { keepers: 1, first_workers: 1, copies: 1, ..Shape::default() };
    World::new(Shape { workers: vec![None; workers], ..shape })
}

/// Starts the job on the first worker, and only then the other workers. Names the first two.
fn begin(world: &mut World, mission: Mission) -> (Machine, Machine) {
    world.submit(mission);
    world.run_until(|world| world.report().runs == 1);
    (world.worker(1)..world.client(0)).for_each(|worker| world.inject(Fault::Start(worker)));
    (world.worker(0), world.worker(1))
}

fn with_table(root: TaskNo) -> Mission {
    Mission { puts: true, ..Mission::new(root) }
}

fn away(child: TaskNo) -> Step {
    Step::spawn_at(Place::Away(0), child)
}

/// A first task, and then so many that each hand the table to the next, on another worker.
fn chain(world: &mut World, hops: u64) -> TaskNo {
    let last = world.task([Step::Map]);
    let first = (1..hops).fold(last, |next, key| {
        world.task([Step::Work(ms(1)), Step::spawn_at(Place::Away(key), next)])
    });
    world.task([WARM_UP, away(first)])
}

#[test]
fn a_line_that_only_keeps_away_is_lent_within_a_bank_and_one_with_keys_follows_them() {
    let loans = |place: fn(u64) -> Place| {
        let workers = (0..8).map(|n| Some(n % 2)).collect();
        let mut world = World::new(Shape { banks: vec![3, 3], workers, ..Shape::default() });
        world.run(ms(3000));
        let last = world.task([]);
        let root = (0..500).fold(last, |next, key| {
            world.task([Step::Work(ms(1)), Step::spawn_at(place(key), next)])
        });
        world.submit(Mission::new(root));
        world.settle().loans
    };
    let [away, keyed] = [Place::Away, Place::Key].map(loans);
    assert!(away > 450 && keyed < 275, "{away} and {keyed} of 500 hops were lent");
}
