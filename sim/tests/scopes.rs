//! Races of scopes and nested tables that random seeds hardly ever reach.

use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, World, ms};

/// Three banks with a worker each, all up and known to each other.
fn three_banks() -> World {
    let workers = vec![Some(0), Some(1), Some(2)];
    let mut world =
        World::new(Shape { banks: vec![1; 3], workers, keepers: 3, ..Shape::default() });
    world.run(ms(3000));
    world
}

#[test]
fn a_scope_is_not_done_because_a_worker_dropped_a_task_that_was_never_logged() {
    // Some pair of keys puts the scope's home at the third bank and its task at the second.
    for (home, member) in (0..8).flat_map(|home| (0..8).map(move |member| (home, member))) {
        let mut world = three_banks();
        let mut chain = world.task([]);
        for _ in 0..2000 {
            chain = world.task([Step::Work(ms(1) / 5), Step::spawn(chain)]);
        }
        let then = world.task([]);
        let opener = world.task([Step::scope(then, 1), Step::spawn_at(Place::Key(member), chain)]);
        let root = world.task([Step::spawn_at(Place::Key(home), opener)]);
        world.submit(Mission { cancels_after: Some(ms(300)), ..Mission::new(root) });

        // The scope's credit comes home before word of the cancellation does.
        world.run(ms(200));
        world.inject(Fault::Cut(world.replicas(0).start, world.replicas(2).start));
        world.run(ms(1000));
        // If the chain is at the third bank too, it finishes, and the continuation may run.
        assert_eq!(world.settle().cancelled, 1);
    }
}

#[test]
fn references_fetched_for_a_worker_that_has_stopped_are_given_back_at_its_fence() {
    for paused_after in (0..150).map(ms) {
        let mut world = three_banks();
        let reader = world.task([Step::References, Step::Map]);
        let root = world.task([Step::Put, Step::PutWith, Step::spawn_at(Place::Away(0), reader)]);
        world.submit(Mission::new(root));
        world.run(paused_after);
        (0..3).for_each(|worker| world.inject(Fault::Pause(world.worker(worker))));
        world.run(ms(3500));
        let report = world.settle();
        assert!(report.done == 1 && report.references > 0);
    }
}

/// A cancellation goes down a level at a time, for far longer than P5 allows a cluster to be idle.
#[test]
fn tasks_run_while_a_cancellation_goes_down_thousands_of_scopes() {
    let workers = vec![Some(0), Some(1)];
    let mut world = World::new(Shape { banks: vec![1; 2], workers, ..Shape::default() });
    world.run(ms(3000));
    let mut opener = world.task([]);
    for level in 0..5000 {
        let then = world.task([]);
        opener = world.task([Step::scope(then, 1), Step::spawn_at(Place::Away(level), opener)]);
    }
    let canceller = world.task([Step::Work(ms(15_000)), Step::Cancel]);
    let then = world.task([]);
    let root = world.task([Step::scope(then, 2), Step::spawn(canceller), Step::spawn(opener)]);
    world.submit(Mission::new(root));
    let report = world.settle();
    println!("{report:?}");
    assert!(report.done == 1 && report.cancelled_scopes == 1);
}

#[test]
fn a_bystander_hears_nothing_of_the_scopes_that_others_cancel() {
    let heard_by_bystander = |last_step| {
        let mut world = World::new(Shape { workers: vec![None; 3], ..Shape::default() });
        world.run(ms(3000));
        let (here, mut opener) = (Place::Key(0), world.task([]));
        for _ in 0..300 {
            let member = world.task([last_step]);
            let next = world.task([Step::spawn_at(here, opener)]);
            // Nobody is told of a cancellation that is over at once, so another member must be running.
            let other = Step::spawn_at(Place::Away(0), world.task([Step::Work(ms(10))]));
            opener = world.task([Step::scope(next, 2), Step::spawn_at(here, member), other]);
        }
        world.submit(Mission::new(opener));
        world.run(ms(10_000));
        // Continuations go to any worker, so it is the client that has no task at all.
        let heard = world.received_bytes(world.client(0));
        (heard, world.settle().cancelled_scopes)
    };
    let (calm, _) = heard_by_bystander(Step::Work(ms(0)));
    let (heard, cancelled) = heard_by_bystander(Step::Cancel);
    assert_eq!(cancelled, 300);
    assert!(heard < calm + 100, "{heard} bytes, against {calm} when nothing is cancelled");
}

/// Its bank has no task of that scope in its state for it, and the scope ends without waiting for it.
#[test]
fn a_borrower_soon_hears_that_the_scope_of_its_loan_is_cancelled() {
    let mut orphans = 0;
    for cancel_after in (0..12).map(ms) {
        let mut world = World::new(Shape { slots: 1, ..Shape::default() });
        world.run(ms(3000));
        let long = world.task([Step::Overrun { lingers: ms(0) }]);
        let canceller = world.task([Step::Work(cancel_after), Step::Cancel]);
        let member = world.task([Step::spawn_at(Place::Away(0), long), Step::spawn(canceller)]);
        let then = world.task([]);
        let root = world.task([Step::scope(then, 1), Step::spawn(member)]);
        world.submit(Mission::new(root));
        world.run(ms(500));
        let report = world.report();
        assert_eq!((report.done, report.overruns), (1, report.speculative_runs.min(1)));
        orphans += report.overruns;
        world.settle();
    }
    assert!(orphans > 0);
}

#[test]
fn a_cancellation_catches_up_with_a_branch_that_opens_scopes_at_one_bank_after_another() {
    const DEPTH: u64 = 1500;
    let mut world = three_banks();
    let mut branch = world.task([]);
    for key in 0..DEPTH {
        let then = world.task([]);
        branch = world.task([Step::scope(then, 1), Step::spawn_at(Place::Key(key), branch)]);
    }
    let (then, canceller) = (world.task([]), world.task([Step::Work(ms(100)), Step::Cancel]));
    let root = world.task([Step::scope(then, 2), Step::spawn(canceller), Step::spawn(branch)]);
    world.submit(Mission::new(root));
    let report = world.settle();
    assert!(report.done == 1 && report.runs < DEPTH / 4, "{report:#?}");
}

#[test]
fn a_job_is_paused_for_a_cancellation_that_is_far_behind_and_then_goes_on() {
    const LINES: u64 = 32;
    const DEPTH: u64 = 450;
    let workers = vec![Some(0), Some(1), Some(2)];
    let shape = Shape { banks: vec![1; 3], workers, keepers: 3, slots: 32, ..Shape::default() };
    let mut world = World::new(Shape { sync_time: ms(40), snapshot_after_bytes: 1 << 20, ..shape });
    world.run(ms(3000));
    // The continuation outlasts the pause, so it must be let go on.
    let mut then = world.task([]);
    for _ in 0..80 {
        then = world.task([Step::Work(ms(100)), Step::spawn(then)]);
    }
    let canceller = world.task([Step::Work(ms(10_000)), Step::Cancel]);
    let mut steps = vec![Step::scope(then, LINES as u32 + 1), Step::spawn(canceller)];
    for line in 0..LINES {
        let mut branch = world.task([]);
        for key in line * DEPTH..(line + 1) * DEPTH {
            let then = world.task([]);
            branch = world.task([Step::scope(then, 1), Step::spawn_at(Place::Key(key), branch)]);
        }
        steps.push(Step::spawn(branch));
    }
    let root = world.task(steps);
    world.submit(Mission::new(root));
    world.run(ms(10_000));
    let report = world.settle();
    // Without the pause there are 4,600.
    assert!(report.done == 1 && report.runs < 4400, "{report:#?}");
}
