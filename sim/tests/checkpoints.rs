//! Long tasks that save their progress.

use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, TaskNo, World, ms};

const EMIT: Step = Step::Emit { tables: 1, padding: 0 };

#[test]
fn a_task_goes_on_from_its_checkpoint_after_a_blackout() {
    for seed in 0..10 {
        let mut world = two_banks(seed);
        let root = long_task(&mut world);
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().checkpoints == 6);
        world.inject(Fault::Blackout);
        (0..=world.client(0)).for_each(|machine| world.inject(Fault::Start(machine)));
        let report = world.settle();
        assert_eq!((report.done, report.checkpoints), (1, 10), "seed {seed}");
        assert!(report.resumed_runs > 0);
    }
}

#[test]
fn a_draining_worker_hands_its_task_on_at_the_next_checkpoint() {
    let mut world =
        World::new(Shape { workers: vec![Some(0)], keepers: 1, copies: 1, ..Shape::default() });
    let (root, worker) = (long_task(&mut world), world.worker(0));
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().checkpoints == 3);
    world.run(ms(100));
    world.inject(Fault::Drain(worker));
    world.run_until(|world| !world.is_running(worker));
    assert_eq!(world.report().checkpoints, 4);
    world.inject(Fault::Start(worker));
    let report = world.settle();
    assert_eq!((report.done, report.checkpoints, report.resumed_runs), (1, 10, 1));
}

#[test]
fn another_worker_goes_on_from_that_checkpoint_while_the_drained_one_stays_away() {
    for seed in 0..10 {
        let drain = |n| {
            let shape = Shape { workers: vec![Some(0); 4], keepers: 4, ..Shape::default() };
            let mut world = World::new(Shape { seed, copies: 3, ..shape });
            let root = long_task(&mut world);
            world.submit(Mission::new(root));
            world.run_until(|world| world.report().checkpoints == 3);
            world.run(ms(100));
            world.inject(Fault::Drain(world.worker(n)));
            world.run_until(|world| world.report().resumed_runs + world.report().done > 0);
            let moved_at = world.report().checkpoints;
            world.run_until(|world| world.report().done > 0);
            let report = world.settle();
            assert_eq!((report.done, report.checkpoints), (1, 10));
            (moved_at, report.resumed_runs)
        };
        // One of the four has the task.
        let mut ends = [0, 1, 2, 3].map(drain);
        ends.sort_unstable();
        assert_eq!(ends, [(4, 1), (10, 0), (10, 0), (10, 0)], "seed {seed}");
    }
}

#[test]
fn a_flush_counts_once_though_only_the_rerun_took_a_checkpoint_before_it() {
    for seed in 0..30 {
        let mut world = World::new(Shape { seed, forces_checkpoints: true, ..Shape::default() });
        let rounds = (0..20).flat_map(|_| [Step::spawn(world.task([])), Step::Flush]);
        let steps = Vec::from_iter(rounds.chain([Step::Err(2)]));
        let root = world.task(steps);
        world.submit(Mission::new(root));
        assert_eq!(world.settle().done, 1);
    }
}

#[test]
fn megabytes_of_children_and_results_count_with_their_checkpoint_whenever_the_workers_die() {
    for seed in 0..20 {
        let mut world = two_banks(seed);
        let mut steps = vec![Step::Put];
        for _ in 0..12 {
            let (child, place, padding) = (world.task([]), Place::Anywhere, 90_000);
            steps.push(Step::Spawn { child, place, priority: 0, tables: 1, padding });
            steps.push(Step::Emit { tables: 1, padding });
        }
        let root = world.task(steps.into_iter().chain([Step::Checkpoint, Step::Err(1), EMIT]));
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().runs > 0);
        world.run(ms(15 * seed));
        for worker in [0, 1, 2].map(|n| world.worker(n)) {
            world.inject(Fault::Kill(worker));
            world.inject(Fault::Start(worker));
        }
        let report = world.settle();
        assert!(report.done == 1 && report.resumed_runs > 0, "seed {seed}");
    }
}

#[test]
fn large_results_for_a_scope_count_with_their_checkpoint() {
    let mut world = two_banks(0);
    // Unlike those for a job, they cannot go ahead while the run works.
    let large = Step::Emit { tables: 1, padding: 90_000 };
    let member = world.task([Step::Put, large, large, Step::Checkpoint, Step::Err(1), EMIT]);
    let scope = Step::scope(world.task([]), 1);
    let root = world.task([scope, Step::spawn_at(Place::Away(0), member)]);
    world.submit(Mission::new(root));
    let report = world.settle();
    assert_eq!((report.done, report.scopes, report.resumed_runs), (1, 1, 1));
}

#[test]
fn sound_work_after_an_early_error_does_not_use_up_a_tasks_tries() {
    for early_errors in [1, 3] {
        let mut world = two_banks(0);
        let work = (0..30).flat_map(|_| [Step::Work(ms(1000)), Step::Checkpoint]);
        let outage = Step::ErrUntil(world.now() + ms(36_000));
        let steps = [Step::Err(early_errors)].into_iter().chain(work).chain([outage]);
        let root = world.task(Vec::from_iter(steps));
        world.submit(Mission::new(root));
        assert_eq!(world.settle().done, 1);
    }
}

#[test]
fn a_task_that_errs_after_each_new_checkpoint_is_soon_given_up() {
    for seed in 0..10 {
        let mut world = two_banks(seed);
        let root = world.task(Vec::from_iter((0..400).flat_map(|n| {
            [Step::Checkpoint, Step::Work(ms(seed % 2 * 1500)), Step::Err(2 * n + 1)]
        })));
        world.submit(Mission::new(root));
        world.run(ms(15_000 + seed % 2 * 25_000));
        assert_eq!(world.report().failed, 1, "seed {seed}");
    }
}

/// Ten times it works for a second, makes a table, a child and a result, and saves.
fn long_task(world: &mut World) -> TaskNo {
    let rounds = Vec::from_iter((0..10).flat_map(|_| {
        let child = Step::spawn(world.task([Step::Map]));
        let table = Step::UnsavedTable(100);
        [Step::Map, Step::Work(ms(1000)), Step::Drop, table, child, EMIT, Step::Checkpoint]
    }));
    world.task(rounds)
}

fn two_banks(seed: u64) -> World {
    let workers = vec![Some(0), Some(1), Some(1)];
    let mut world =
        World::new(Shape { seed, banks: vec![3, 3], workers, keepers: 3, ..Shape::default() });
    world.run(ms(3000));
    world
}
