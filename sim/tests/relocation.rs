//! Workers that all joined the first bank, because it was the only one, even out later.

use std::time::Duration;

use allback_sim::{Fault, Mission, Shape, Step, World, ms};

/// Keeps the workers busy with tasks of this length, and gives how many the late bank has in the end.
fn join_late(workers: Vec<Option<u16>>, task_time: Duration, seconds: u64) -> usize {
    let chains = 2 * workers.len();
    let shape = Shape {
        banks: vec![3, 1],
        first_banks: 1,
        keepers: workers.len(),
        workers,
        ..Shape::default()
    };
    let mut world = World::new(shape);
    world.run(ms(3000));
    let mut root = vec![Step::Put];
    for chain in 0..chains as u32 {
        let mut next = world.task([Step::Map]);
        for _ in 0..Duration::from_secs(seconds).div_duration_f64(task_time) as u32 {
            next = world.task([Step::Work(task_time + chain * task_time / 50), Step::spawn(next)]);
        }
        root.push(Step::spawn(next));
    }
    let root = world.task(root);
    world.submit(Mission::new(root));
    world.run(ms(1000));
    world.inject(Fault::Start(world.replicas(1).start));
    world.run(Duration::from_secs(seconds));
    let moved = world.identities(1).unwrap();
    let report = world.settle();
    assert_eq!((report.done, report.fences, report.departures), (1, 0, moved as u64));
    assert_eq!(report.runs, report.tasks, "no task ran twice");
    moved
}

#[test]
fn half_of_the_busy_workers_move_to_a_bank_that_comes_late() {
    assert_eq!(join_late(vec![None; 12], ms(200), 30), 6);
}

#[test]
fn a_worker_whose_tasks_are_long_moves_without_losing_one() {
    assert_eq!(join_late(vec![None; 2], ms(7000), 70), 1);
}

#[test]
fn workers_whose_operator_named_their_bank_stay() {
    assert_eq!(join_late(vec![Some(0); 4], ms(200), 20), 0);
}

#[test]
fn nobody_is_sent_away_while_the_first_bank_is_down() {
    let (banks, workers) = (vec![1; 3], vec![None; 8]);
    let mut world = World::new(Shape { banks, first_banks: 2, workers, ..Shape::default() });
    world.run(ms(30_000));
    world.inject(Fault::Start(world.replicas(2).start));
    world.run(ms(3000));
    assert_eq!([1, 2].map(|bank| world.identities(bank)), [Some(4), Some(0)]);
    world.inject(Fault::Pause(world.replicas(0).start));
    world.run(ms(30_000));
    assert_eq!(world.identities(1), Some(4));
    world.settle();
}

#[test]
fn a_worker_that_restarts_is_not_sent_back_to_a_bank_that_is_down() {
    // One of the two was at the second bank.
    for restarted in 0..2 {
        let shape =
            Shape { banks: vec![1; 2], workers: vec![None; 2], keepers: 2, ..Shape::default() };
        let mut world = World::new(shape);
        (0..2).for_each(|n| world.inject(Fault::Kill(world.worker(n))));
        world.run(ms(3000));
        (0..2).for_each(|n| world.inject(Fault::Start(world.worker(n))));
        world.run(ms(3000));
        assert_eq!(world.identities(1), Some(1));
        world.inject(Fault::Kill(world.leader(1).expect("nothing has failed")));
        (0..2).for_each(|n| world.inject(Fault::Kill(world.worker(n))));
        world.run(ms(4000));
        world.inject(Fault::Start(world.worker(restarted)));
        let root = world.task([]);
        world.submit(Mission::new(root));
        world.run(ms(5000));
        assert!(world.is_done(root), "worker {restarted} has joined no bank");
        world.settle();
    }
}

#[test]
fn a_crowd_that_starts_with_the_first_bank_mostly_waits_for_the_others() {
    let (banks, workers) = (vec![1; 3], vec![None; 900]);
    let mut world = World::new(Shape { banks, first_banks: 1, workers, ..Shape::default() });
    while world.identities(0).unwrap_or(0) == 0 {
        world.run(ms(100));
    }
    world.run(ms(500));
    (1..3).for_each(|bank| world.inject(Fault::Start(world.replicas(bank).start)));
    world.run(ms(4000));
    let counts = [0, 1, 2].map(|bank| world.identities(bank).unwrap());
    // The first bank also has the cluster's client.
    assert!(counts.iter().sum::<usize>() == 901 && counts[0] < 400, "{counts:?}");
}

#[test]
fn a_crowd_evens_out_soon_though_a_bank_is_often_late() {
    let (banks, workers) = (vec![1; 2], vec![None; 150]);
    let mut world = World::new(Shape { banks, first_banks: 1, workers, ..Shape::default() });
    world.run(ms(3000));
    world.inject(Fault::Start(world.replicas(1).start));
    for _ in 0..4 {
        world.run(ms(4000));
        world.inject(Fault::Pause(world.replicas(1).start));
        world.run(ms(1000));
        world.inject(Fault::Start(world.replicas(1).start));
    }
    world.run(ms(1000));
    assert!(world.identities(1) >= Some(70), "{:?}", world.identities(1));
}
