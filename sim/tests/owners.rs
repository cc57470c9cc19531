//! Owners, weights and deadlines. No promise rests on shares, so no checker would notice if a job lacked its own.

use std::time::Duration;

use allback_protocol::membership::Removal;
use allback_protocol::settings::{Deadline, JobOptions, Weight};
use allback_sim::{Fault, Mission, Shape, Step, TaskNo, World, ms};

/// Each worker has four slots, and joins the bank of its number.
fn cluster(workers: &[u16]) -> World {
    let banks = 1 + usize::from(*workers.iter().max().unwrap());
    let mut world = World::new(Shape {
        banks: vec![3; banks],
        first_banks: banks,
        workers: workers.iter().copied().map(Some).collect(),
        keepers: 1,
        copies: 1,
        slots: 4,
        spreads_names: true,
        forces_bursts: false,
        ..Shape::default()
    });
    world.run(ms(4000));
    world
}

fn tree(world: &mut World, depth: u32, time: Duration) -> TaskNo {
    let children = (0..depth.min(1) * 2).map(|_| Step::spawn(tree(world, depth - 1, time)));
    let steps = Vec::from_iter([Step::Work(time)].into_iter().chain(children));
    world.task(steps)
}

fn submit(world: &mut World, root: TaskNo, options: JobOptions) -> TaskNo {
    world.submit(Mission { options, ..Mission::new(root) });
    root
}

fn search(world: &mut World, depth: u32, options: JobOptions) -> TaskNo {
    let root = tree(world, depth, ms(60));
    submit(world, root, options)
}

/// How many slots a job has on average, over three seconds after two.
fn mean_slots(world: &mut World, root: TaskNo) -> f64 {
    world.run(ms(2000));
    let samples = (0..1000).map(|_| (world.run(ms(3)), world.slots_of(root)).1);
    f64::from(samples.sum::<u32>()) / 1000.0
}

#[test]
fn nine_jobs_of_one_owner_get_no_more_than_one_job_of_another() {
    let mut world = cluster(&[0, 0, 1, 1]);
    (0..9).for_each(|_| _ = search(&mut world, 7, JobOptions::new().owner("bob")));
    let single = search(&mut world, 10, JobOptions::new().owner("alice"));
    let slots = mean_slots(&mut world, single);
    assert!((7.0..9.0).contains(&slots), "{slots} of 16");
    world.settle();
}

#[test]
fn a_job_of_three_times_the_weight_gets_three_times_the_slots() {
    let mut world = cluster(&[0, 0, 1, 1]);
    search(&mut world, 9, JobOptions::new().owner("bob"));
    let heavy = search(&mut world, 10, JobOptions::new().weight(Weight::new(3.0).unwrap()));
    let slots = mean_slots(&mut world, heavy);
    assert!((11.0..13.0).contains(&slots), "{slots} of 16");
    world.settle();
}

#[test]
fn a_new_weight_outlasts_a_blackout_and_a_retirement() {
    let mut world = cluster(&[0, 0, 1, 1]);
    search(&mut world, 12, JobOptions::new().owner("bob"));
    let (root, heavy) = (tree(&mut world, 12, ms(60)), Weight::new(3.0).unwrap());
    let updates = vec![(ms(500), JobOptions::new().weight(heavy))];
    world.submit(Mission { updates, ..Mission::new(root) });
    world.run(ms(1000));
    (0..world.worker(0)).for_each(|replica| world.inject(Fault::PowerOff(replica)));
    (0..world.worker(0)).for_each(|replica| world.inject(Fault::Start(replica)));
    world.inject(Fault::Retire(1));
    world.run_until(|world| world.removal(1) == Some(Removal::Retired));
    let slots = mean_slots(&mut world, root);
    assert!((11.0..13.0).contains(&slots), "{slots} of 16");
    world.settle();
}

#[test]
fn a_deadline_ends_a_job_that_has_moved_and_an_update_lifts_it() {
    let mut world = cluster(&[0, 1]);
    let late = JobOptions::new().deadline(Deadline::In(ms(10_000)));
    for _ in 0..6 {
        let root = tree(&mut world, 7, ms(400));
        submit(&mut world, root, late.clone());
    }
    let (root, never) =
        (tree(&mut world, 1, ms(6000)), JobOptions::new().deadline(Deadline::Never));
    world.submit(Mission { options: late, updates: vec![(ms(0), never)], ..Mission::new(root) });
    world.run(ms(500));
    world.inject(Fault::Retire(1));
    world.run(ms(9400));
    assert_eq!(world.report().late_jobs, 0);
    world.run(ms(1000));
    let report = world.report();
    assert!(report.late_jobs == 6 && report.moved_jobs > 0, "{report:#?}");
    assert_eq!(world.settle().done, 1);
}
