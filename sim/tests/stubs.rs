//! Tasks that are lent with a table whose bytes stay behind, and are not saved yet.
//!
//! The checker watches every story, so `settle` holds it against all of the promises.

use allback_protocol::task::Place;
use allback_sim::{Fault, Machine, Mission, Shape, Step, TaskNo, World, ms};

/// Long enough for the second worker to join, and to find that its datagrams get through.
const WARM_UP: Step = Step::Work(ms(1000));
const PUT: Step = Step::UnsavedTable(400_000);
const WRAP: Step = Step::NestedTable(100);
const KEEP: Step = Step::Keep(ms(20_000));
const EMIT: Step = Step::Emit { tables: 1, padding: 0 };

#[test]
fn a_borrower_reads_a_table_that_no_disk_has_and_counts_only_once_it_is_saved() {
    let mut world = cluster();
    let child = world.task([Step::Map, EMIT]);
    let root = world.task([WARM_UP, PUT, away(child)]);
    begin(&mut world, root);
    world.run(ms(3000));
    let report = world.report();
    assert_eq!((report.tasks, report.stubs, report.done), (2, 1, 0));
    assert_eq!(report.unsaved_reads, 1);
    let report = world.settle();
    assert_eq!((report.runs, report.done, report.departures), (2, 1, 0));
}

#[test]
fn a_borrower_opens_a_table_that_no_disk_has_and_counts_only_once_it_is_saved() {
    let mut world = cluster();
    let child = world.task([Step::References, Step::References, Step::Map, EMIT]);
    let root = world.task([WARM_UP, PUT, WRAP, WRAP, away(child)]);
    begin(&mut world, root);
    world.run(ms(3000));
    let report = world.report();
    assert_eq!((report.tasks, report.unsaved_references, report.done), (2, 2, 0));
    let report = world.settle();
    assert_eq!((report.runs, report.done, report.departures), (2, 1, 0));
}

#[test]
fn a_kept_table_keeps_its_contents_though_its_home_never_heard_of_them() {
    let mut world = cluster();
    let child = world.task([KEEP]);
    let root = world.task([WARM_UP, PUT, WRAP, WRAP, away(child)]);
    let putter = begin(&mut world, root);
    world.run(ms(900));
    world.replicas(0).for_each(|replica| world.inject(Fault::Cut(putter, replica)));
    world.run_until(|world| world.report().speculative_runs == 1);
    world.inject(Fault::Kill(putter));
    let report = world.settle();
    assert_eq!((report.done, report.departures), (1, 0));
}

#[test]
fn a_worker_leaves_if_a_run_that_counts_takes_up_a_table_that_died_with_its_putter() {
    let uses: [&[Step]; 4] =
        [&[Step::Map], &[EMIT], &[Step::PutWith, EMIT], &[Step::PutObject, Step::Drop]];
    for uses in uses {
        let mut world = cluster();
        let child = world.task([KEEP]);
        let root = world.task([WARM_UP, PUT, away(child)]);
        lose_the_putter(&mut world, root);

        // One of these runs where the reference is.
        let taker = [&[Step::Borrow], uses].concat();
        let takers = (0..8).map(|key| Step::spawn_at(Place::Key(key), world.task(taker.clone())));
        let takers: Vec<_> = takers.collect();
        let root = world.task(takers);
        world.submit(Mission::new(root));
        let report = world.settle();
        assert_eq!((report.done, report.departures), (2, 1), "{uses:?}");
    }
}

#[test]
fn no_worker_leaves_for_an_orphan_whose_table_died_with_its_putter() {
    let uses: [&[Step]; 4] =
        [&[Step::Map], &[EMIT], &[Step::PutWith, KEEP], &[Step::PutObject, Step::Drop]];
    for uses in uses {
        let mut world = cluster();
        let child = world.task([&[Step::Work(ms(50))], uses].concat());
        let root = world.task([WARM_UP, PUT, away(child)]);
        lose_the_putter(&mut world, root);
        let report = world.settle();
        assert_eq!((report.done, report.departures), (1, 0), "{uses:?}");
    }
}

#[test]
fn an_orphan_that_waits_for_a_lost_table_soon_gives_up_its_slot() {
    let mut world = cluster();
    let child = world.task([Step::Work(ms(50)), Step::Map]);
    let root = world.task([WARM_UP, PUT, away(child)]);
    let putter = begin(&mut world, root);
    world.run_until(|world| world.report().runs == 2);
    // Its next identity displaces the old one at once.
    world.inject(Fault::Kill(putter));
    world.inject(Fault::Start(putter));
    world.run(ms(2500));
    assert_eq!(world.report().abandoned_reads, 1);
    assert_eq!(world.settle().done, 1);
}

#[test]
fn a_hold_whose_table_died_with_its_borrower_is_given_up() {
    let mut world = cluster();
    let child = world.task([PUT, EMIT]);
    let root = world.task([WARM_UP, away(child)]);
    begin(&mut world, root);
    world.run_until(|world| world.report().returned_stubs == 1);
    world.inject(Fault::Kill(world.worker(1)));
    let report = world.settle();
    assert_eq!((report.done, report.runs, report.departures), (1, 3, 0));
}

/// The putter's save ends for good, so it gives its hold up. No worker is lost, and no loan is overdue.
#[test]
fn the_loans_of_a_hold_that_is_given_up_count_as_taken_back() {
    let mut orphans = 0;
    for seed in 0..60 {
        let mut world = World::new(Shape { seed, ..Shape::default() });
        // Saves fail only once there has been a fault.
        world.inject(Fault::Tap(world.client(0)));
        let child = world.task([Step::Work(ms(100))]);
        let root = world.task([WARM_UP, Step::UnsavedTable(300_000), away(child)]);
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().loans == 1);
        let workers = [0, 1].map(|n| world.worker(n));
        for (from, to) in [(workers[0], workers[1]), (workers[1], workers[0])] {
            world.inject(Fault::Tap(to));
            world.inject(Fault::Cut(from, to));
        }
        world.run(ms(30));
        if world.report().unreadable_tables == 1 {
            world.inject(Fault::Reconnect);
            world.run_until(|world| world.is_done(root));
            assert!(world.loans_gone(0) > 0);
            workers.into_iter().for_each(|worker| world.inject(Fault::Replay(worker)));
            orphans += world.settle().orphan_runs;
        }
    }
    assert!(orphans > 0, "no save failed");
}

/// A line goes through three workers and back to the first, and each wraps the last one's table in a new one.
/// Meanwhile another task takes them apart again.
#[test]
fn nothing_is_freed_inside_a_table_that_comes_home_by_two_ways() {
    // The tables' sizes are drawn, and so is the worker of each key.
    for seed in 0..60 {
        let (banks, workers) = (vec![1; 2], vec![Some(0), Some(0), Some(1)]);
        let shape = Shape { seed, banks, workers, slots: 4, ..Shape::default() };
        let mut world = World::new(Shape { forces_bursts: false, ..shape });
        let at = |n: u64, child, tables| Step::Spawn {
            child,
            place: Place::Key(3 * seed + n),
            priority: 0,
            tables,
            padding: 0,
        };
        let (nap, back) = (world.task([Step::Work(ms(5))]), world.task([Step::Work(ms(200))]));
        let unwrap = [Step::Clone(1), Step::References, Step::References];
        let read = world.task(unwrap.into_iter().chain([Step::Work(ms(800)), Step::Map]));
        let third = world.task([at(2, read, 1), Step::PutWith, Step::PutWith, at(0, back, 1)]);
        let second = world.task([Step::PutWith, at(1, nap, 0), at(2, third, 1)]);
        let first = world.task([Step::Put, WARM_UP, Step::PutWith, at(1, second, 1)]);
        let root = world.task([WARM_UP, at(0, first, 0)]);
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().runs == 2);
        world.run(ms(950));
        let leader = world.leader(1).expect("nothing has failed");
        world.inject(Fault::Pause(leader));
        world.run(ms(500));
        world.inject(Fault::Start(leader));
        assert_eq!(world.settle().done, 1);
    }
}

#[test]
fn every_table_in_a_result_of_a_done_job_has_its_copies() {
    // Which keys and moments meet the race depends on the code, so it tries a few.
    for keys in [[1, 2, 3], [6, 2, 1], [7, 5, 1], [2, 3, 6], [4, 5, 0]] {
        for lead_in in [65, 100, 230] {
            come_back_twice(keys, lead_in);
        }
    }
}

/// A table that a worker has in `cx.kept` comes back to a claim twice, with a renewal in between.
fn come_back_twice(keys: [u64; 3], lead_in: u64) {
    let (workers, save_rate) = (vec![None; 3], Some(2_500_000));
    let shape = Shape { workers, keepers: 3, copies: 3, slots: 4, save_rate, ..Shape::default() };
    // The large put must return before its save.
    let mut world = World::new(Shape { forces_bursts: false, unsaved_bytes: 6_000_000, ..shape });
    let at = |n: usize, child, tables| Step::Spawn {
        child,
        place: Place::Key(keys[n]),
        priority: 0,
        tables,
        padding: 0,
    };
    let emit = Step::Emit { tables: 1, padding: 0 };

    // One worker puts a small table, passes it on, and keeps it for a moment. A later task there emits it.
    let user = world.task([]);
    let putter = world.task([Step::UnsavedTable(100), Step::Keep(ms(245)), at(2, user, 1)]);
    let emitter = world.task([Step::Borrow, emit]);
    // Both are lent from a claim on a second worker, which lasts while the first task's large table is saved.
    let later = world.task([Step::Work(ms(200)), at(1, emitter, 0)]);
    let claimed = world.task([Step::Work(ms(lead_in)), at(1, putter, 0), at(0, later, 0)]);
    let root =
        world.task([Step::Work(ms(1000)), Step::UnsavedTable(5 << 20), emit, at(0, claimed, 0)]);
    world.submit(Mission::new(root));

    // Another job has that second worker commit now and then.
    let mut line = world.task([]);
    for _ in 0..200 {
        line = world.task([Step::Work(ms(10)), at(0, line, 0)]);
    }
    world.submit(Mission::new(line));

    // The only fault: one commit takes 200 ms.
    world.run_until(|world| world.report().unsaved_tables >= 2);
    world.run(ms(50));
    let leader = world.leader(0).unwrap();
    world.inject(Fault::Pause(leader));
    world.run(ms(200));
    world.inject(Fault::Start(leader));

    world.run_until(|world| world.is_done(root));
    let copies: usize = (0..3).map(|n| world.copies(world.worker(n))).sum();
    assert_eq!(copies, 6, "P7: the job is done, and its two results' tables lack copies");
    world.settle();
}

/// Kills the first worker as soon as its child has started.
fn lose_the_putter(world: &mut World, root: TaskNo) {
    let putter = begin(world, root);
    world.run_until(|world| world.report().speculative_runs == 1);
    world.inject(Fault::Kill(putter));
}

/// A table needs all three disks, so none is saved until the world is healed.
fn cluster() -> World {
    let shape = Shape { workers: vec![None; 3], keepers: 3, copies: 3, ..Shape::default() };
    let mut world = World::new(Shape { unsaved_bytes: 6_000_000, ..shape });
    (1..3).for_each(|n| world.inject(Fault::PowerOff(world.worker(n))));
    world
}

/// Starts the job on the first worker, which it names, and then the second worker.
fn begin(world: &mut World, root: TaskNo) -> Machine {
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs == 1);
    world.inject(Fault::Start(world.worker(1)));
    world.worker(0)
}

fn away(child: TaskNo) -> Step {
    Step::spawn_at(Place::Away(0), child)
}
