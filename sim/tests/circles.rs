//! One bank is away for long, while loans go on among the workers of the others.
//!
//! The checker watches every story, so `settle` holds it against all of the promises.

use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Report, Shape, Step, TaskNo, World, ms, outage, run_seeds};

/// The bank that goes away. Each bank has one replica, and worker `n` belongs to bank `n`.
const AWAY: u16 = 2;

#[test]
fn new_tables_of_lent_tasks_are_freed_while_a_bank_is_down() {
    let mut world = cluster();
    world.inject(Fault::PowerOff(world.replicas(AWAY).start));
    world.run(ms(6000));
    put_along_a_chain(&mut world, 400);
    world.run_until(|world| world.report().done == 1);
    world.run(ms(8000));
    let Report { drafts, frees, returns, .. } = world.report();
    assert!(drafts > 300 && returns > 300, "the chain was not lent: {:#?}", world.report());
    // Only the blanks that were opened before the bank went down can be older than the circle.
    assert!(frees > 400 - 64, "only {frees} tables were freed");
    world.settle();
}

#[test]
fn the_same_holds_while_that_bank_is_only_cut_from_the_others() {
    let mut world = cluster();
    let away = 1 << world.replicas(AWAY).start;
    let others = 1 << world.replicas(0).start | 1 << world.replicas(1).start;
    world.inject(Fault::CutSets(away, others));
    world.inject(Fault::CutSets(others, away));
    world.run(ms(6000));
    put_along_a_chain(&mut world, 400);
    world.run_until(|world| world.report().frees > 400 - 64);
    world.settle();
}

#[test]
fn every_promise_holds_through_outages_and_other_faults() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(16);
    let (report, failures) = run_seeds(0..15 * cores as u64, cores, 5, outage);
    assert!(failures.is_empty(), "replay with `allback-sim --outages --seed N`: {failures:#?}");
    assert!(report.frees > report.seeds, "{report:#?}");
}

/// Three banks with a worker each, which have found that their datagrams get through.
fn cluster() -> World {
    let workers = vec![Some(0), Some(1), Some(AWAY)];
    let shape = Shape { banks: vec![1; 3], workers, keepers: 2, copies: 1, ..Shape::default() };
    let mut world = World::new(shape);
    world.run(ms(1500));
    world
}

/// Submits a chain whose every step is on another worker, and hands the next a table of its own.
fn put_along_a_chain(world: &mut World, steps: u64) {
    let last = world.task([Step::Map]);
    let root: TaskNo = (0..steps).fold(last, |next, key| {
        world.task([Step::Work(ms(5)), Step::Draft(100), Step::spawn_at(Place::Away(key), next)])
    });
    world.submit(Mission::new(root));
}
