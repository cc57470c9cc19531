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
    let Report { unsaved_tables, frees, returns, .. } = world.report();
    assert!(unsaved_tables > 300 && returns > 300, "the chain was not lent: {:#?}", world.report());
    // Only the reserved ids that were opened before the bank went down can be older than the circle.
    assert!(frees > 400 - 64, "only {frees} tables were freed");
    world.settle();
}

#[test]
fn no_new_table_gets_an_id_from_before_the_circle() {
    let mut world = cluster();
    world.inject(Fault::PowerOff(world.replicas(AWAY).start));
    world.run(ms(6000));
    put_along_a_chain(&mut world, 400);
    world.run_until(|world| world.report().done == 1);
    world.run(ms(20_000));
    let freed = world.report().frees;
    assert_eq!(freed, world.settle().frees, "the rest have waited for that bank");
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
fn the_disks_of_its_workers_get_no_copies_since_they_would_hear_of_no_free() {
    let workers = vec![Some(0), Some(1), Some(AWAY)];
    let shape = Shape { banks: vec![1; 3], workers, keepers: 3, copies: 2, ..Shape::default() };
    let mut world = World::new(shape);
    world.run(ms(1500));
    world.inject(Fault::PowerOff(world.replicas(AWAY).start));
    world.run(ms(6000));
    put_along_a_chain(&mut world, 400);
    world.run_until(|world| world.report().done == 1);
    assert!(world.report().newly_saved > 100, "{:#?}", world.report());
    assert_eq!(world.copies(world.worker(AWAY.into())), 0);
    world.settle();
}

#[test]
fn a_borrowed_table_of_that_bank_delays_no_other_free_and_is_kept() {
    let mut stuck = 0;
    for (first, second) in (0..4).flat_map(|first| (0..4).map(move |second| (first, second))) {
        let mut world = cluster();
        let keeper = world.task([Step::Keep(ms(25_000))]);
        let pass = Step::spawn_at(Place::Away(second), keeper);
        let putter = world.task([Step::Put, Step::Work(ms(1000)), pass]);
        let root = world.task([Step::spawn_at(Place::Away(first), putter)]);
        world.submit(Mission::new(root));
        // If the putter ran at that bank, the keeper's worker can now get no share of the table.
        world.run_until(|world| world.report().runs == 3);
        world.inject(Fault::Pause(world.replicas(AWAY).start));
        world.run(ms(6000));
        stuck += u64::from(world.report().done == 0);
        put_along_a_chain(&mut world, 400);
        world.run(ms(14_000));
        assert!(world.report().frees > 400 - 64, "only {} were freed", world.report().frees);
        world.settle();
    }
    assert!(stuck > 0, "no key had a task run at that bank");
}

/// The lines nest their tables, and take up those that others have left on their workers. Many of those can
/// never be saved without the bank that stops under them.
#[test]
fn lines_of_nested_tables_that_need_that_bank_keep_no_circle_from_holding_in_time() {
    for seed in 0..4 {
        let workers = (0..6).map(|n| Some(n % 3)).collect();
        let shape = Shape { banks: vec![1; 3], workers, keepers: 6, slots: 4, ..Shape::default() };
        let mut world = World::new(Shape { seed, snapshot_after_bytes: 1 << 30, ..shape });
        world.run(ms(1500));
        let mut lines = Vec::new();
        for line in 0..6 {
            let mut next = world.task([]);
            for n in 0..200 {
                let mut steps = vec![Step::Work(ms(5)), Step::Keep(ms(100))];
                steps.extend((seed % 2 == 0).then_some(Step::Borrow));
                steps.push(if n % 8 == 0 { Step::UnsavedTable(100) } else { Step::PutWith });
                let place = Place::Key(seed << 32 | line << 16 | n);
                steps.push(Step::Spawn { child: next, place, priority: 0, tables: 1, padding: 0 });
                next = world.task(steps);
            }
            lines.push(Step::spawn(next));
        }
        let root = world.task(lines);
        world.submit(Mission::new(root));
        world.run(ms(1000));
        world.inject(Fault::Pause(world.replicas(AWAY).start));
        world.run(ms(10_000));
        let before = world.report();
        put_along_a_chain(&mut world, 600);
        world.run(ms(20_000));
        let after = world.report();
        let (put, freed) =
            (after.unsaved_tables - before.unsaved_tables, after.frees - before.frees);
        assert!(put >= 600 && freed > 600 - 64, "seed {seed}: {freed} of {put} were freed");
        world.settle();
    }
}

#[test]
fn a_table_that_was_lent_to_a_worker_of_that_bank_stays() {
    let mut orphans = 0;
    // These are all the sizes that `Step::Put` draws from. With some of them, no task is lent.
    let sizes = [0, 100, 4000, 10_000, 100_000, 300_000, 5 << 20, 8 << 20];
    for (key, size) in (0..8).flat_map(|key| sizes.map(|size| (key, size))) {
        let mut world = cluster();
        let child = world.task([Step::Work(ms(300)), Step::Map]);
        let root = world.task([Step::UnsavedTable(size), Step::spawn_at(Place::Away(key), child)]);
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().runs == 2);
        // Nobody fences the worker, so it keeps the right to go on with its run.
        world.inject(Fault::Pause(world.replicas(AWAY).start));
        world.inject(Fault::Pause(world.worker(AWAY.into())));
        world.run(ms(4000));
        // These keep the circle's epochs coming.
        put_along_a_chain(&mut world, 100);
        world.run(ms(12_000));
        orphans += world.settle().orphan_runs;
    }
    assert!(orphans > 0, "no key had the task lent to that worker");
}

#[test]
fn a_bank_frees_nothing_by_itself_while_another_still_trades_with_the_one_that_it_misses() {
    let mut held = 0;
    for (first, second) in (0..6).flat_map(|first| (0..6).map(move |second| (first, second))) {
        let mut world = cluster();
        let (here, away) = (world.replicas(0).start, world.replicas(AWAY).start);
        world.inject(Fault::Cut(here, away));
        world.inject(Fault::Cut(away, here));
        world.run(ms(6000));
        // The table goes by way of bank 1's worker to that of the other, which hears of no cancel.
        let last = world.task([Step::Work(ms(20_000))]);
        let middle = world.task([Step::spawn_at(Place::Away(second), last)]);
        let mut steps = [Step::Put, Step::Work(ms(100))].to_vec();
        steps.push(Step::spawn_at(Place::Away(first), middle));
        let root = world.task(steps);
        world.submit(Mission { cancels_after: Some(ms(500)), ..Mission::new(root) });
        world.run(ms(15_000));
        // The run does not return, so its worker restarts. Only that one's four reserved ids may go.
        let Report { frees, speculative_runs, .. } = world.report();
        held += u64::from([0, 4].contains(&frees) && speculative_runs == 2);
        world.settle();
    }
    assert!(held > 0, "the task was never lent on");
}

#[test]
fn every_promise_holds_through_outages_and_other_faults() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(16);
    let (report, failures) = run_seeds(0..120 * cores as u64, cores, 5, outage);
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
        world.task([
            Step::Work(ms(5)),
            Step::UnsavedTable(100),
            Step::spawn_at(Place::Away(key), next),
        ])
    });
    world.submit(Mission::new(root));
}
