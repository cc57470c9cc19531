//! Small jobs beside a huge one. No promise rests on how soon they start, so no checker would notice if they waited.

use std::time::Duration;

use allback_protocol::pool::DEFAULT;
use allback_protocol::settings::JobOptions;
use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, POOL, Shape, Step, TaskNo, World, ms};

const LONG: Duration = ms(5000);

fn cluster(banks: u16, workers: u16, slots: u32) -> World {
    let mut world = World::new(Shape {
        banks: vec![3; banks.into()],
        workers: (0..workers).map(|n| Some(n % banks)).collect(),
        keepers: 1,
        copies: 1,
        slots,
        spreads_names: true,
        forces_bursts: false,
        ..Shape::default()
    });
    world.run(ms(3000));
    world
}

/// Fills a cluster of 16 slots for two minutes, and has a first small job come and go. Gives the huge one.
fn beside_a_huge_job(banks: u16, slots: u32) -> (World, TaskNo) {
    let mut world = cluster(banks, 16 / slots as u16, slots);
    let leaves = Vec::from_iter((0..400).map(|_| Step::spawn(world.task([Step::Work(LONG)]))));
    let huge = world.task(leaves);
    world.submit(Mission::new(huge));
    world.run(ms(3000));
    let first = world.task([]);
    assert!(time_of(&mut world, first) < LONG);
    world.run(LONG);
    (world, huge)
}

fn time_of(world: &mut World, root: TaskNo) -> Duration {
    let began = world.now();
    world.submit(Mission::new(root));
    world.run_until(|world| world.is_done(root));
    world.now() - began
}

fn nested_scopes(world: &mut World) -> TaskNo {
    let innermost = world.task([]);
    (0..10).fold(innermost, |inner, _| {
        let then = world.task([]);
        world.task([Step::scope(then, 1), Step::spawn(inner)])
    })
}

#[test]
fn lines_of_nested_scopes_wait_for_no_long_task() {
    for (banks, slots) in [(1, 1), (1, 16), (2, 1), (2, 4)] {
        let (mut world, _) = beside_a_huge_job(banks, slots);
        for _ in 0..10 {
            let root = nested_scopes(&mut world);
            let time = time_of(&mut world, root);
            assert!(time < ms(400), "{time:?} on {banks} banks, with {slots} slots a worker");
            world.run(ms(1100));
        }
        world.settle();
    }
}

#[test]
fn a_small_jobs_keyed_tasks_do_not_wait_for_their_busy_workers() {
    let (mut world, _) = beside_a_huge_job(1, 1);
    let keyed = Vec::from_iter((0..6).map(|key| Step::spawn_at(Place::Key(key), world.task([]))));
    let root = world.task(keyed);
    assert!(time_of(&mut world, root) < ms(250));
    world.settle();
}

#[test]
fn a_huge_job_has_every_slot_again_once_it_is_alone() {
    let (mut world, huge) = beside_a_huge_job(1, 1);
    world.run(LONG / 2);
    assert_eq!(world.slots_of(huge), 15);
    world.run(9 * LONG);
    assert_eq!(world.slots_of(huge), 16);
    world.settle();
}

#[test]
fn a_flood_gets_its_owners_share_and_leaves_a_slot_for_others() {
    let (mut world, huge) = beside_a_huge_job(1, 4);
    for _ in 0..100 {
        let root = world.task([Step::Work(LONG)]);
        world.submit(Mission { options: JobOptions::new().owner("flood"), ..Mission::new(root) });
    }
    world.run(LONG);
    for _ in 0..10 {
        world.run(ms(1100));
        let root = nested_scopes(&mut world);
        assert!(time_of(&mut world, root) < ms(400));
        assert!((6..=9).contains(&world.slots_of(huge)), "{}", world.slots_of(huge));
    }
    world.settle();
}

#[test]
fn kept_slots_outlast_their_leader() {
    let (mut world, huge) = beside_a_huge_job(1, 1);
    world.inject(Fault::Kill(world.leader(0).unwrap()));
    world.run(ms(3000));
    assert_eq!(world.slots_of(huge), 15);
    let root = nested_scopes(&mut world);
    assert!(time_of(&mut world, root) < ms(400));
    world.settle();
}

#[test]
fn a_small_job_that_always_errs_fails_though_only_one_slot_is_kept() {
    let (mut world, huge) = beside_a_huge_job(1, 1);
    let root = world.task([Step::Err(u32::MAX)]);
    world.submit(Mission::new(root));
    world.run(ms(50_000));
    world.run_until(|world| world.report().failed == 1);
    assert!(!world.is_done(huge));
    world.settle();
}

#[test]
fn a_small_job_whose_sticky_task_always_errs_fails_too() {
    let mut world = cluster(1, 4, 1);
    let leaves = Vec::from_iter((0..600).map(|_| Step::spawn(world.task([Step::Work(ms(500))]))));
    let huge = world.task(leaves);
    world.submit(Mission::new(huge));
    world.run(ms(3000));
    let root = world.task([Step::Sticky(0), Step::Err(u32::MAX)]);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().failed == 1 || world.machines_of(root).len() > 30);
    assert!(world.report().failed == 1, "it has run on {:?}", world.machines_of(root));
    assert!(!world.is_done(huge));
    world.settle();
}

#[test]
fn the_newest_job_has_a_turn_though_each_worker_lasts_for_one_task() {
    let mut world = cluster(1, 1, 1);
    for _ in 0..2 {
        let last = world.task([]);
        let step = |next, _| world.task([Step::Work(ms(2000)), Step::spawn(next)]);
        let root = (0..10).fold(last, step);
        world.submit(Mission::new(root));
    }
    world.run(ms(500));
    world.inject(Fault::Drain(world.worker(0)));
    let newest = world.task([]);
    world.submit(Mission::new(newest));
    for _ in 0..8 {
        world.run_until(|world| !world.is_running(world.worker(0)));
        world.inject(Fault::Start(world.worker(0)));
        world.run(ms(1500));
        world.inject(Fault::Drain(world.worker(0)));
    }
    assert!(world.is_done(newest));
    world.settle();
}

#[test]
fn the_only_slot_is_not_kept_beside_a_worker_that_drains() {
    let mut world = cluster(1, 2, 1);
    let long = world.task([Step::Work(ms(25_000))]);
    world.submit(Mission::new(long));
    world.run(ms(500));
    let leaves = Vec::from_iter((0..200).map(|_| world.task([Step::Work(ms(200))])));
    let huge = world.task(leaves.iter().map(|&it| Step::spawn(it)));
    world.submit(Mission::new(huge));
    world.run(ms(4000));
    world.inject(Fault::Drain(world.machines_of(long)[0]));
    let runs = |world: &World| leaves.iter().flat_map(|&it| world.machines_of(it)).count();
    let before = runs(&world);
    for _ in 0..10 {
        let small = world.task([]);
        world.submit(Mission::new(small));
        world.run(ms(500));
    }
    assert!(runs(&world) - before >= 20, "{} runs in 5 s", runs(&world) - before);
    world.settle();
}

#[test]
fn workers_of_one_slot_keep_one_together_though_their_pools_differ() {
    let pools: Vec<&[_]> = vec![&[DEFAULT], &[DEFAULT, POOL]];
    let mut world = World::new(Shape { pools, slots: 1, forces_bursts: false, ..Shape::default() });
    let leaves = Vec::from_iter((0..20).map(|_| Step::spawn(world.task([Step::Work(LONG)]))));
    let huge = world.task(leaves);
    world.submit(Mission::new(huge));
    for nth in 0..8 {
        world.run(ms(2100));
        let root = world.task([]);
        let time = time_of(&mut world, root);
        assert!(nth < 4 || time < ms(400), "{time:?}");
    }
    // The slot that is kept may be the only one for the pool.
    let root = world.task([Step::Pooled]);
    assert!(time_of(&mut world, root) < 2 * LONG);
    world.settle();
}
