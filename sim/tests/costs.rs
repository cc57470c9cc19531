//! What a job is charged, and how many unfinished tasks it is said to have.
//!
//! The checker sees in every story and seed that no time is counted twice.

use std::ops::Range;

use allback_protocol::membership::Removal;
use allback_protocol::suspension::Mode;
use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, TaskNo, World, ms};

/// Its jobs' home is the first bank, and all of its workers are at the second.
fn far_from_home() -> Shape {
    Shape { banks: vec![3, 3], workers: vec![Some(1); 2], slots: 4, ..Shape::default() }
}

fn start(shape: Shape) -> World {
    let mut world = World::new(shape);
    world.run(ms(3000));
    world
}

/// Submits a job whose first task spawns a child for each list of steps.
fn submit(world: &mut World, children: impl IntoIterator<Item = Vec<Step>>) -> TaskNo {
    let steps = Vec::from_iter(children.into_iter().map(|steps| Step::spawn(world.task(steps))));
    let root = world.task(steps);
    world.submit(Mission::new(root));
    root
}

#[track_caller]
fn expect_cost(world: &World, root: TaskNo, seconds: Range<f64>) {
    let cost = world.status(root).slot_seconds;
    assert!(seconds.contains(&cost), "it has cost {cost} s, and not {seconds:?}");
}

#[test]
fn failed_runs_cost_their_time_and_wide_ones_that_of_each_slot() {
    let mut world = start(far_from_home());
    let wide = vec![Step::Slots(3), Step::Work(ms(2500))];
    let root = submit(&mut world, [wide, vec![Step::Work(ms(100)), Step::Err(2)]]);
    world.run_until(|world| world.is_done(root));
    expect_cost(&world, root, 7.79..7.9);
    world.settle();
}

#[test]
fn the_losers_of_a_race_cost_until_they_return() {
    let mut world = start(far_from_home());
    let then = world.task([Step::Work(ms(6000))]);
    let winner = world.task([Step::Work(ms(500)), Step::Cancel]);
    let losers = [(); 2].map(|()| Step::spawn(world.task([Step::Work(ms(800))])));
    let root = world.task([Step::scope(then, 3), Step::spawn(winner), losers[0], losers[1]]);
    world.submit(Mission::new(root));
    world.run_until(|world| world.is_done(root));
    expect_cost(&world, root, 8.09..8.2);
    world.settle();
}

#[test]
fn a_verdict_comes_with_the_cost_of_runs_on_loan() {
    let mut world = start(far_from_home());
    let last = world.task([]);
    let hop = |next, key| world.task([Step::Work(ms(1)), Step::spawn_at(Place::Away(key), next)]);
    let root = (0..200).fold(last, hop);
    world.submit(Mission::new(root));
    world.run_until(|world| world.is_done(root));
    expect_cost(&world, root, 0.1995..0.21);
    assert!(world.settle().speculative_runs > 100);
}

#[test]
fn a_worker_that_dies_in_a_long_run_loses_only_its_last_second() {
    let mut world = start(far_from_home());
    let root = submit(&mut world, [vec![Step::Work(ms(30_000))]]);
    world.run_until(|world| world.report().runs == 2);
    world.run(ms(20_500));
    (0..2).for_each(|n| world.inject(Fault::PowerOff(world.worker(n))));
    (0..2).for_each(|n| world.inject(Fault::Start(world.worker(n))));
    world.run_until(|world| world.is_done(root));
    expect_cost(&world, root, 49.4..50.6);
    world.settle();
}

#[test]
fn elections_and_an_outage_of_the_home_change_neither_figure() {
    let mut world = start(far_from_home());
    let root = submit(&mut world, vec![vec![Step::Work(ms(25_000))]; 12]);
    for bank in [0, 1, 0, 1] {
        world.run(ms(3000));
        assert_eq!(world.status(root).unfinished, 12);
        let leader = world.leader(bank).unwrap();
        world.inject(Fault::Kill(leader));
        world.inject(Fault::Start(leader));
    }
    world.run(ms(3000));
    world.replicas(0).for_each(|it| world.inject(Fault::Isolate(it)));
    world.run(ms(15_000));
    world.inject(Fault::Reconnect);
    world.run(ms(8000));
    assert_eq!(world.status(root).unfinished, 4);
    world.run_until(|world| world.is_done(root));
    expect_cost(&world, root, 299.99..300.1);
    world.settle();
}

#[test]
fn both_figures_outlast_the_retirement_of_a_bank() {
    for seed in 0..4 {
        let workers = vec![Some(0), Some(1)];
        let mut world = start(Shape { seed, workers, spreads_names: true, ..far_from_home() });
        (0..seed).for_each(|_| _ = world.task([]));
        let root = submit(&mut world, vec![vec![Step::Work(ms(4000))]; 80]);
        world.run(ms(3000));
        assert_eq!(world.status(root).unfinished, 80);
        world.inject(Fault::Retire(1));
        world.run_until(|world| world.removal(1) == Some(Removal::Retired));
        world.run(ms(1000));
        let status = world.status(root);
        assert_eq!(status.tally.finished + status.unfinished, 81, "seed {seed}");
        world.run_until(|world| world.is_done(root));
        expect_cost(&world, root, 319.99..320.1);
        world.settle();
    }
}

#[test]
fn a_resumed_job_goes_on_from_what_it_had_cost() {
    let suspensions = vec![(ms(10_500), Mode::Stop { grace_ms: 0 })];
    let mut world = start(Shape { suspensions, ..far_from_home() });
    let root = submit(&mut world, vec![vec![Step::Work(ms(20_000))]; 2]);
    world.run_until(|world| world.report().resumed == 1);
    world.run(ms(3000));
    assert_eq!(world.status(root).unfinished, 2);
    world.run_until(|world| world.is_done(root));
    expect_cost(&world, root, 59.0..63.0);
    world.settle();
}

#[test]
fn tasks_that_a_scope_has_dropped_are_not_unfinished() {
    let mut world = start(far_from_home());
    let then = world.task([Step::Work(ms(10_000))]);
    let mut steps = vec![Step::scope(then, 100)];
    steps.extend((0..100).map(|_| Step::spawn(world.task([Step::Work(ms(4000)), Step::Cancel]))));
    let root = world.task(steps);
    world.submit(Mission::new(root));
    world.run(ms(3000));
    assert_eq!(world.status(root).unfinished, 101);
    world.run(ms(7000));
    assert_eq!(world.status(root).unfinished, 1);
    world.settle();
}
