//! Workers that differ in their task types.

use allback_sim::{Mission, Shape, Step, TaskNo, World, ms};

/// A task of the type that every second worker has in an older shape.
fn changed_task(world: &mut World, steps: Vec<Step>) -> TaskNo {
    while world.task([]) % 4 != 3 {}
    world.task(steps)
}

/// How many log entries a job takes that only the first of so many workers can run.
fn entries(workers: usize) -> u64 {
    let workers = vec![None; workers];
    let mut world =
        World::new(Shape { workers, keepers: 1, copies: 1, is_mixed: true, ..Shape::default() });
    let leaves = (0..1000).map(|_| Step::spawn(changed_task(&mut world, vec![Step::Work(ms(2))])));
    let leaves = leaves.collect();
    let root = changed_task(&mut world, leaves);
    world.submit(Mission::new(root));
    world.settle().entries
}

#[test]
fn an_idle_worker_of_another_shape_does_not_make_tasks_go_round() {
    let (alone, beside_an_idle_one) = (entries(1), entries(2));
    assert!(beside_an_idle_one < alone * 5 / 4, "{beside_an_idle_one} entries, against {alone}");
}
