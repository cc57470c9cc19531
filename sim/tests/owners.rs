//! Owners, weights, limits on slots and deadlines. The checker holds every run to its job's limit, so these ask
//! whether a job gets what it may.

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

/// A task with so many children of this length.
fn flat(world: &mut World, tasks: usize, time: Duration) -> TaskNo {
    let children = Vec::from_iter((0..tasks).map(|_| Step::spawn(world.task([Step::Work(time)]))));
    world.task(children)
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

fn capped(slots: impl Into<Option<u32>>) -> JobOptions {
    JobOptions::new().max_slots(slots)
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
fn a_capped_job_gets_most_of_what_it_may_on_any_number_of_banks() {
    let mut report = Vec::new();
    for workers in [&[0, 0, 0][..], &[0, 1, 2], &[1, 1, 3]] {
        for (cap, is_flat) in [(1, true), (3, false), (7, true), (7, false), (100, true)] {
            let mut world = cluster(workers);
            let root = if is_flat {
                flat(&mut world, 300 * cap.min(12), ms(20))
            } else {
                tree(&mut world, 10, ms(20))
            };
            submit(&mut world, root, capped(cap as u32));
            let part = mean_slots(&mut world, root) / cap.min(12) as f64;
            report.push((part, workers, cap, is_flat));
            assert_eq!(world.settle().done, 1);
        }
    }
    assert!(report.iter().all(|it| it.0 > 0.75), "{report:?}");
}

#[test]
fn a_capped_job_gets_its_slots_beside_another_and_leaves_it_the_rest() {
    let report = [2, 3, 5, 7].map(|cap| {
        let mut world = cluster(&[0, 0, 1, 1]);
        let free = search(&mut world, 11, JobOptions::new());
        let limited = search(&mut world, 10, capped(cap));
        let slots = [limited, free].map(|root| mean_slots(&mut world, root));
        world.settle();
        (f64::from(cap), slots)
    });
    let is_right =
        |&(cap, [limited, free]): &(f64, [f64; 2])| limited > 0.75 * cap && free > 15.5 - cap;
    assert!(report.iter().all(is_right), "{report:?}");
}

#[test]
fn wide_tasks_count_with_all_of_their_slots_and_banks_do_not_split_them() {
    let mut world = cluster(&[0, 1]);
    let wide = (0..12).map(|_| Step::spawn(world.task([Step::Slots(3), Step::Work(ms(200))])));
    let wide = Vec::from_iter(wide);
    let root = world.task(wide);
    submit(&mut world, root, capped(4));
    assert_eq!(world.settle().done, 1);
}

#[test]
fn a_job_that_is_capped_as_it_runs_starts_nothing_until_it_is_under_its_limit() {
    let mut world = cluster(&[0, 1]);
    let tasks = (0..14).map(|n| Step::spawn(world.task([Step::Work(ms(5000 + 700 * n))])));
    let tasks = Vec::from_iter(tasks);
    let root = world.task(tasks);
    world.submit(Mission { updates: vec![(ms(1500), capped(2))], ..Mission::new(root) });
    world.run_until(|world| world.slots_of(root) == 8);
    assert!(world.settle().runs_at_cap >= 5);
}

#[test]
fn a_pause_outlasts_a_blackout_and_the_retirement_of_any_home() {
    let mut world = cluster(&[0, 1, 2]);
    let roots = Vec::from_iter((0..6).map(|_| tree(&mut world, 6, ms(100))));
    for &root in &roots {
        let updates = vec![(ms(500), capped(0)), (ms(40_000), capped(1))];
        world.submit(Mission { updates, ..Mission::new(root) });
    }
    world.run(ms(2000));
    let runs = world.report().runs;
    (0..world.worker(0)).for_each(|replica| world.inject(Fault::PowerOff(replica)));
    (0..world.worker(0)).for_each(|replica| world.inject(Fault::Start(replica)));
    for bank in [1, 2] {
        world.inject(Fault::Retire(bank));
        world.run_until(|world| world.removal(bank) == Some(Removal::Retired));
    }
    world.run(ms(2000));
    assert_eq!(world.report().runs, runs);
    world.run_until(|world| roots.iter().all(|&root| world.is_done(root)));
    assert!(world.settle().moved_jobs > 0);
}

#[test]
fn a_deadline_ends_a_job_that_has_moved_or_is_paused_and_an_update_lifts_it() {
    let mut world = cluster(&[0, 1]);
    let late = capped(0).deadline(Deadline::In(ms(10_000)));
    (0..6).for_each(|_| _ = search(&mut world, 1, late.clone()));
    let (root, never) = (tree(&mut world, 1, ms(6000)), capped(None).deadline(Deadline::Never));
    world.submit(Mission { options: late, updates: vec![(ms(0), never)], ..Mission::new(root) });
    world.run(ms(500));
    world.inject(Fault::Retire(1));
    world.run(ms(9400));
    assert_eq!(world.report().late_jobs, 0);
    world.run(ms(600));
    let report = world.report();
    assert!(report.late_jobs == 6 && report.moved_jobs > 0, "{report:#?}");
    assert_eq!(world.settle().done, 1);
}
