//! Tasks that take several slots.

use std::time::Duration;

use allback_sim::{Fault, Mission, Shape, Step, TaskNo, World, ms};

fn world_of(workers: Vec<Option<u16>>, shape: Shape) -> World {
    World::new(Shape { workers, keepers: 1, copies: 1, slots: 4, forces_bursts: false, ..shape })
}

/// Submits so many tasks, each with these slots and a time that `millis` gives for its number.
fn submit(world: &mut World, tasks: u64, slots: u16, millis: impl Fn(u64) -> u64) -> TaskNo {
    let child = |n| Step::spawn(world.task([Step::Slots(slots), Step::Work(ms(millis(n)))]));
    let children = Vec::from_iter((0..tasks).map(child));
    let root = world.task(children);
    world.submit(Mission::new(root));
    root
}

fn time_until_done(world: &mut World, root: TaskNo) -> Duration {
    let began = world.now();
    world.run_until(|world| world.is_done(root));
    world.now() - began
}

#[test]
fn a_wide_task_is_not_starved_by_narrower_ones() {
    for slots in [1, 2] {
        let mut world = world_of(vec![None], Shape::default());
        submit(&mut world, 400, slots, |n| 100 + n * 37 % 90);
        world.run_until(|world| world.report().runs > 20);
        let wide = submit(&mut world, 1, 4, |_| 100);
        let time = time_until_done(&mut world, wide);
        assert!(time < ms(2500), "{time:?} among tasks of {slots} slots");
        world.settle();
    }
}

#[test]
fn small_tasks_use_the_slots_that_a_wide_one_cannot_have_yet() {
    let mut world = world_of(vec![None], Shape::default());
    submit(&mut world, 1, 1, |_| 15_000);
    world.run_until(|world| world.report().runs == 2);
    let wide = submit(&mut world, 1, 4, |_| 100);
    world.run(ms(500));
    let small = submit(&mut world, 60, 1, |_| 100);
    assert!(time_until_done(&mut world, small) < ms(4000) && !world.is_done(wide));
    assert_eq!(world.settle().done, 3);
}

#[test]
fn small_tasks_are_not_starved_by_wide_ones() {
    let mut world = world_of(vec![None], Shape::default());
    let wide = submit(&mut world, 20, 4, |_| 1000);
    world.run_until(|world| world.report().runs > 2);
    let small = submit(&mut world, 200, 1, |_| 20);
    assert!(time_until_done(&mut world, small) < ms(6000) && !world.is_done(wide));
    world.settle();
}

#[test]
fn wide_tasks_fill_the_workers_of_every_bank() {
    let workers = [0, 0, 1, 1].map(Some).into();
    let mut world = world_of(workers, Shape { banks: vec![1, 1], ..Shape::default() });
    world.run(ms(4000));
    let root = submit(&mut world, 24, 2, |_| 1000);
    let time = time_until_done(&mut world, root);
    assert!(time < ms(4500), "{time:?}, where one bank alone would take 6 s");
    world.settle();
}

#[test]
fn a_task_that_is_too_wide_waits_for_a_larger_worker_at_any_bank() {
    let shape =
        Shape { banks: vec![1, 1], first_workers: 2, larger_worker: Some(2), ..Shape::default() };
    let mut world = world_of([0, 1, 1].map(Some).into(), shape);
    let (wide, small) = (submit(&mut world, 5, 6, |_| 10), submit(&mut world, 50, 1, |_| 10));
    world.run(ms(8000));
    assert!(world.is_done(small) && !world.is_done(wide));
    world.inject(Fault::Start(world.worker(2)));
    assert!(time_until_done(&mut world, wide) < ms(3000));
    world.settle();
}

#[test]
fn a_wide_task_leaves_a_busy_worker_for_an_idle_one_of_another_bank() {
    for (busy, idle) in [(0, 1), (1, 0)] {
        let shape = Shape { banks: vec![1, 1], first_workers: 1, ..Shape::default() };
        let mut world = world_of(vec![Some(busy), Some(idle)], shape);
        submit(&mut world, 3, 1, |_| 90_000);
        world.run_until(|world| world.report().runs == 4);
        world.inject(Fault::Start(world.worker(1)));
        world.run(ms(4000));
        for _ in 0..12 {
            let wide = submit(&mut world, 1, 2, |_| 100);
            let time = time_until_done(&mut world, wide);
            assert!(time < ms(2500), "{time:?}");
        }
        world.settle();
    }
}

#[test]
fn a_job_whose_home_has_no_workers_is_not_starved_by_wide_tasks() {
    for slots in [2, 3, 4] {
        let mut world = world_of(vec![Some(1)], Shape { banks: vec![1, 1], ..Shape::default() });
        world.run(ms(4000));
        let wide = submit(&mut world, 1200, slots, |_| 50);
        for _ in 0..8 {
            world.run(ms(1000));
            let small = submit(&mut world, 0, 1, |_| 0);
            let time = time_until_done(&mut world, small);
            assert!(time < ms(2500) && !world.is_done(wide), "{time:?} beside {slots} slots");
        }
        world.settle();
    }
}
