//! No task waits while a slot that could run it is idle.

use std::time::Duration;

use allback_protocol::pool::DEFAULT;
use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, POOL, Shape, Step, TaskNo, World, lulls, ms, run_seeds};

/// Each bank has one replica, and each worker the bank and the pool that it is listed with.
fn start(workers: &[(u16, &'static [&'static str])], shape: Shape) -> World {
    let banks = vec![1; workers.iter().map(|it| usize::from(it.0) + 1).max().unwrap()];
    let (workers, pools) = workers.iter().map(|&(bank, pools)| (Some(bank), pools)).unzip();
    let mut world = World::new(Shape { banks, workers, pools, keepers: 1, copies: 1, ..shape });
    world.run(ms(4000));
    world
}

fn leaves(world: &mut World, count: usize, steps: &[Step]) -> Vec<TaskNo> {
    (0..count).map(|_| world.task(steps.iter().copied())).collect()
}

fn submit(world: &mut World, children: &[TaskNo]) -> TaskNo {
    let root = world.task(children.iter().copied().map(Step::spawn));
    world.submit(Mission::new(root));
    root
}

fn started(world: &World, tasks: &[TaskNo]) -> usize {
    tasks.iter().filter(|&&task| !world.machines_of(task).is_empty()).count()
}

fn time_until_done(world: &mut World, roots: &[TaskNo]) -> Duration {
    let began = world.now();
    world.run_until(|world| roots.iter().all(|&root| world.is_done(root)));
    world.now() - began
}

#[test]
fn long_tasks_go_to_the_workers_that_join_another_bank() {
    let workers = [(0, &[DEFAULT][..]), (1, &[DEFAULT]), (1, &[DEFAULT])];
    let mut world = start(&workers, Shape { slots: 4, first_workers: 1, ..Shape::default() });
    let tasks = leaves(&mut world, 12, &[Step::Work(ms(20_000))]);
    submit(&mut world, &tasks);
    world.run(ms(3000));
    assert_eq!(started(&world, &tasks), 4);
    for (worker, expected) in [(1, 8), (2, 12)] {
        world.inject(Fault::Start(world.worker(worker)));
        world.run(ms(2000));
        assert_eq!(started(&world, &tasks), expected);
    }
    assert_eq!(world.settle().runs, 13);
}

#[test]
fn idle_workers_of_another_pool_keep_no_job_in_one_bank() {
    let mut workers = vec![(0, &[DEFAULT][..]), (1, &[DEFAULT]), (2, &[DEFAULT])];
    workers.extend((0..48).map(|nth| (nth % 3, &[POOL][..])));
    let mut world = start(&workers, Shape { slots: 8, ..Shape::default() });
    let mut level = leaves(&mut world, 2048, &[Step::Work(ms(50))]);
    while level.len() > 2 {
        level = level.chunks(2).map(|it| world.task(it.iter().copied().map(Step::spawn))).collect();
    }
    let root = submit(&mut world, &level);
    let (took, bound) = (time_until_done(&mut world, &[root]), ms(2048 * 50 / 24));
    assert!(took < bound * 5 / 4, "{took:?}, against {bound:?}");
}

/// Each bank has as many tasks to spare as it lacks, so by their numbers neither has any to give.
#[test]
fn two_banks_swap_the_tasks_for_which_the_other_has_idle_slots() {
    let workers = [(0, &[DEFAULT][..]), (1, &[POOL]), (1, &[DEFAULT]), (0, &[POOL])];
    let mut world = start(&workers, Shape { slots: 4, first_workers: 2, ..Shape::default() });
    let work = Step::Work(ms(10_000));
    let (plain, pooled) =
        (leaves(&mut world, 8, &[work]), leaves(&mut world, 8, &[Step::Pooled, work]));
    submit(&mut world, &[&plain[..], &pooled].concat());
    world.run(ms(2000));
    (2..4).for_each(|nth| world.inject(Fault::Start(world.worker(nth))));
    world.run(ms(2000));
    assert_eq!([started(&world, &plain), started(&world, &pooled)], [8, 8]);
}

#[test]
fn a_task_that_is_placed_away_goes_to_its_parents_worker_if_no_other_has_a_slot() {
    let workers = [(0, &[DEFAULT][..]), (0, &[DEFAULT])];
    let mut world = start(&workers, Shape { slots: 1, ..Shape::default() });
    let tasks = leaves(&mut world, 2, &[Step::Work(ms(10_000))]);
    let [first, second] = [0, 1].map(|nth| Step::spawn_at(Place::Away(0), tasks[nth]));
    let root = world.task([first, Step::Flush, Step::Work(ms(1000)), second, Step::Flush]);
    world.submit(Mission::new(root));
    world.run(ms(3000));
    assert_ne!(world.machines_of(tasks[0]), world.machines_of(root));
    assert_eq!(world.machines_of(tasks[1]), world.machines_of(root));
}

/// Only a try on the busy worker can show that the task is bad, and not the idle one.
#[test]
fn a_task_that_keeps_failing_waits_for_the_worker_that_it_was_aimed_at() {
    let workers = [(0, &[DEFAULT][..]), (0, &[DEFAULT])];
    let mut world = start(&workers, Shape { slots: 1, ..Shape::default() });
    let long = world.task([Step::Work(ms(30_000))]);
    world.submit(Mission::new(long));
    world.run(ms(1000));
    let bad = world.task([Step::Err(u32::MAX)]);
    world.submit(Mission::new(bad));
    world.run(ms(25_000));
    let runs = world.machines_of(bad).len();
    assert!(runs <= 12, "{runs} runs");
    assert_eq!(world.settle().failed, 1);
}

#[test]
fn no_drawn_fleet_leaves_a_task_beside_an_idle_slot() {
    let (report, failures) = run_seeds(0..40, 4, 1, lulls);
    assert!(failures.is_empty(), "{failures:?}");
    assert_eq!(report.seeds, 40);
}

#[test]
fn a_task_that_keeps_erring_does_not_wait_for_good_for_a_busy_worker() {
    let mut world =
        start(&[(0, &[DEFAULT]), (0, &[DEFAULT])], Shape { slots: 1, ..Shape::default() });
    let long = world.task([Step::Work(ms(100_000))]);
    world.submit(Mission::new(long));
    world.run(ms(1000));
    let flaky = world.task([Step::ErrUntil(world.now() + ms(900))]);
    world.submit(Mission::new(flaky));
    world.run(ms(15_000));
    assert!(world.is_done(flaky), "it has run on {:?}", world.machines_of(flaky));
    world.settle();
}
