//! Tasks that take memory without saying so.

use allback_sim::{Mission, Shape, Step, TaskNo, World, ms};

fn shape(workers: usize) -> Shape {
    let workers = vec![None; workers];
    Shape { workers, keepers: 1, copies: 1, slots: 4, task_memory: Some(1000), ..Shape::default() }
}

/// Submits a job whose tasks take so many MiB, and then work for a while.
fn submit(world: &mut World, sizes: &[u32]) -> TaskNo {
    let child = |&mib| Step::spawn(world.task([Step::Take(mib), Step::Work(ms(300))]));
    let children = Vec::from_iter(sizes.iter().map(child));
    let root = world.task(children);
    world.submit(Mission::new(root));
    root
}

#[test]
fn tasks_that_do_not_fit_together_take_turns_and_few_are_stopped() {
    let mut world = World::new(shape(2));
    submit(&mut world, &[600; 40]);
    let report = world.settle();
    assert!(report.done == 1 && (1..=12).contains(&report.memory_stops), "{report:?}");
}

#[test]
fn a_job_that_lacks_memory_leaves_the_other_slots_to_one_that_needs_none() {
    let mut world = World::new(shape(1));
    let heavy = submit(&mut world, &[600; 30]);
    world.run(ms(3000));
    let (light, began) = (submit(&mut world, &[0; 18]), world.now());
    world.run_until(|world| world.is_done(light));
    assert!(world.now() - began < ms(3500) && !world.is_done(heavy), "{:?}", world.now() - began);
    world.settle();
}

#[test]
fn a_task_that_fits_nowhere_fails_its_own_job_and_no_other() {
    for seed in 0..10 {
        let mut world = World::new(Shape { seed, ..shape(2) });
        submit(&mut world, &[900, 50, 700, 50, 900, 400, 400]);
        submit(&mut world, &[100_000]);
        world.run(ms(12_000));
        assert_eq!(world.report().outgrown, 1, "seed {seed}");
        assert_eq!(world.settle().done, 1, "seed {seed}");
    }
}

/// The small tasks fill the cache again as soon as a new process lets them.
#[test]
fn what_other_tasks_leave_in_a_process_neither_fails_a_task_nor_shields_one() {
    for (seed, workers) in (0..12).zip([1, 2, 3].into_iter().cycle()) {
        let mut world = World::new(Shape { seed, ..shape(workers) });
        let small = |_| Step::spawn(world.task([Step::Cache(400), Step::Work(ms(100))]));
        let children = Vec::from_iter((0..800 * workers).map(small));
        let busy = world.task(children);
        world.submit(Mission::new(busy));
        world.run(ms(2000));
        let fitting = submit(&mut world, &[980, 700]);
        submit(&mut world, &[1100]);
        world.run_until(|world| world.is_done(fitting) && world.report().outgrown == 1);
        assert!(!world.is_done(busy), "seed {seed}");
        let report = world.settle();
        assert!((report.done, report.fences) == (2, 0) && report.memory_stops < 20, "{report:?}");
    }
}

#[test]
fn a_task_that_outgrows_its_worker_goes_to_a_larger_one_at_another_bank() {
    let (banks, workers) = (vec![1, 1], [0, 0, 1].map(Some).into());
    let mut world = World::new(Shape { banks, workers, larger_worker: Some(2), ..shape(0) });
    world.run(ms(4000));
    let root = submit(&mut world, &[1500; 6]);
    world.run_until(|world| world.is_done(root));
    assert!(world.settle().memory_stops > 0);
}

/// A worker without a disk is not known again, so it is fenced only after its successor has joined.
#[test]
fn a_task_for_which_the_kernel_kills_its_worker_is_not_tried_for_ever() {
    for workers in [1, 3] {
        let mut world = World::new(Shape { kernel_memory: Some(500), ..shape(workers) });
        submit(&mut world, &[300, 300, 20, 20]);
        submit(&mut world, &[100_000]);
        world.run_until(|world| world.report().outgrown == 1);
        let report = world.settle();
        assert!(report.done == 1 && report.memory_kills <= 10, "{report:?}");
    }
}

#[test]
fn a_task_waits_while_the_only_worker_that_it_fits_on_is_away() {
    let mut world = World::new(Shape { larger_worker: Some(1), ..shape(2) });
    world.run(ms(3000));
    world.inject(allback_sim::Fault::Kill(world.worker(1)));
    let root = submit(&mut world, &[1500]);
    world.run(ms(20_000));
    assert!(world.report().memory_stops >= 2);
    world.inject(allback_sim::Fault::Start(world.worker(1)));
    world.run_until(|world| world.is_done(root));
    world.settle();
}
