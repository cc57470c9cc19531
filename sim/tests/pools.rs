//! Tasks that only the workers of one pool may run.

use std::collections::BTreeSet;

use allback_protocol::pool::DEFAULT;
use allback_protocol::suspension::Mode;
use allback_protocol::task::Place;
use allback_sim::{Fault, Machine, Mission, POOL, Shape, Step, TaskNo, World, ms};

/// Two banks, of which the second has the one worker of the pool. That is worker 3.
fn start(shape: Shape) -> World {
    let (workers, banks) = ([0, 0, 1, 1].map(Some).into(), vec![1, 1]);
    let pools: Vec<&[_]> = vec![&[DEFAULT], &[DEFAULT], &[DEFAULT], &[POOL]];
    let mut world = World::new(Shape { workers, banks, pools, keepers: 1, copies: 1, ..shape });
    world.run(ms(4000));
    world
}

fn machines(world: &World, tasks: &[TaskNo]) -> BTreeSet<Machine> {
    tasks.iter().flat_map(|&task| world.machines_of(task)).collect()
}

#[test]
fn no_task_crosses_between_pools_by_a_key_an_error_a_checkpoint_or_a_suspension() {
    let suspensions = vec![(ms(500), Mode::Stop { grace_ms: 0 })];
    let mut world = start(Shape { suspensions, spreads_names: true, ..Shape::default() });
    let (mut pooled, mut others, mut steps) = (Vec::new(), Vec::new(), Vec::new());
    for key in 0..90 {
        let place = [Place::Anywhere, Place::Key(key), Place::Away(key)][key as usize % 3];
        let leaf = world.task([Step::Work(ms(20)), Step::Err(1)]);
        let (work, spawn) = (Step::Work(ms(50)), Step::spawn_at(place, leaf));
        let member = world.task([Step::Pooled, Step::Checkpoint, work, Step::Err(1), spawn]);
        let then = world.task([Step::Pooled]);
        let opener = [Step::scope(then, 1), Step::spawn_at(place, member)];
        others.extend([leaf, world.task(opener)]);
        pooled.extend([member, then]);
        steps.extend(others.last().copied().map(Step::spawn));
    }
    let root = world.task(steps);
    world.submit(Mission::new(root));
    world.run_until(|world| world.is_done(root));
    assert_eq!(machines(&world, &pooled), [world.worker(3)].into());
    assert_eq!(machines(&world, &others), [0, 1, 2].map(|n| world.worker(n)).into());
    assert_eq!(world.settle().resumed, 1);
}

#[test]
fn the_tasks_of_a_pool_without_a_worker_wait_for_one_while_the_rest_go_on() {
    let mut world = start(Shape { first_workers: 3, spill_above: Some(4000), ..Shape::default() });
    let pooled = Vec::from_iter((0..600).map(|_| world.task([Step::Pooled])));
    let other = world.task([]);
    let root = world.task(pooled.iter().copied().chain([other]).map(Step::spawn));
    world.submit(Mission::new(root));
    world.run(ms(8000));
    assert!(machines(&world, &pooled).is_empty() && machines(&world, &[other]).len() == 1);
    assert!(world.spilled() > 400 && !world.is_done(root));
    world.inject(Fault::Start(world.worker(3)));
    assert_eq!(world.settle().runs, 602);
}
