//! Tasks that must run on another host than their parent. The checker fails any run that begins on that host.

use std::collections::BTreeSet;

use allback_protocol::suspension::Mode;
use allback_protocol::task::Place;
use allback_sim::{Fault, Health, Machine, Mission, Shape, Step, TaskNo, World, ms};

fn start(workers: &[u16], shape: Shape) -> World {
    let banks = vec![1; usize::from(workers.iter().max().unwrap() + 1)];
    let workers = workers.iter().copied().map(Some).collect();
    let mut world = World::new(Shape { workers, banks, keepers: 1, copies: 1, ..shape });
    world.run(ms(4000));
    world
}

fn machines(world: &World, tasks: &[TaskNo]) -> BTreeSet<Machine> {
    tasks.iter().flat_map(|&task| world.machines_of(task)).collect()
}

fn away(task: TaskNo) -> Step {
    Step::spawn_at(Place::OtherHost, task)
}

/// Submits a task whose children take these steps on other hosts.
fn submit(world: &mut World, count: usize, steps: &[Step]) -> (TaskNo, Vec<TaskNo>) {
    let children = Vec::from_iter((0..count).map(|_| world.task(steps.iter().copied())));
    let root = world.task(children.iter().copied().map(away));
    world.submit(Mission::new(root));
    (root, children)
}

#[test]
fn children_wait_on_disk_and_through_a_suspension_until_another_bank_has_another_host() {
    let suspensions = vec![(ms(3000), Mode::Stop { grace_ms: 0 })];
    let shape = Shape { hosts: Some(3), spill_above: Some(4000), ..Shape::default() };
    let mut world = start(&[0, 1, 1, 1, 1], Shape { first_workers: 1, suspensions, ..shape });
    world.inject(Fault::Start(world.worker(3)));
    let (root, children) = submit(&mut world, 600, &[]);
    world.run(ms(12_000));
    assert!(machines(&world, &children).is_empty() && !world.is_done(root));
    assert!(world.spilled() > 400 && world.report().resumed == 1);
    world.inject(Fault::Start(world.worker(4)));
    world.run_until(|world| world.is_done(root));
    assert_eq!(machines(&world, &children), [world.worker(4)].into());
}

#[test]
fn a_child_is_tried_again_on_the_one_other_host_even_while_that_is_sick() {
    let mut world = start(&[0, 0], Shape::default());
    let steps = [Step::Checkpoint, Step::Work(ms(300)), Step::Err(2)];
    let (root, children) = submit(&mut world, 20, &steps);
    world.run_until(|world| !machines(world, &children).is_empty());
    let other = machines(&world, &children).pop_first().unwrap();
    world.inject(Fault::Health(other, Health::Sick));
    world.run(ms(300));
    world.inject(Fault::Kill(other));
    world.inject(Fault::Health(other, Health::default()));
    world.run(ms(8000));
    assert!(!world.is_done(root));
    world.inject(Fault::Start(other));
    world.run_until(|world| world.is_done(root));
    assert_eq!(machines(&world, &children), [other].into());
}

#[test]
fn the_child_of_a_lent_task_shuns_the_borrowers_host_and_may_run_on_the_lenders() {
    let mut world = start(&[0, 0], Shape::default());
    let mut line = world.task([]);
    for key in 0..50 {
        let lent = world.task([away(line)]);
        line = world.task([Step::spawn_at(Place::Away(key), lent)]);
    }
    world.submit(Mission::new(line));
    let report = world.settle();
    assert!(report.loans > 10 && report.away_runs == 50, "{report:#?}");
}

#[test]
fn long_and_wide_children_fill_every_other_host_of_every_bank() {
    for slots in [1, 2] {
        let mut world = start(&[0, 0, 1, 1], Shape { slots: 2, ..Shape::default() });
        let (began, steps) = (world.now(), [Step::Slots(slots), Step::Work(ms(1000))]);
        let (root, children) = submit(&mut world, 60 / usize::from(slots), &steps);
        world.run_until(|world| world.is_done(root));
        assert_eq!(machines(&world, &children).len(), 3);
        // They are ten seconds of work for three workers.
        assert!(world.now() - began < ms(12_500), "{:?}", world.now() - began);
    }
}
