//! Nodes that are short of cores. They must not answer that with more work, or take each other for dead.

use std::time::Duration;

use allback_protocol::task::Place;
use allback_sim::{Fault, Machine, Mission, Shape, Step, TaskNo, World, ms};

const WORKERS: usize = 6;

/// Two banks whose workers have all joined.
fn cluster() -> World {
    let workers = (0..WORKERS).map(|n| Some(n as u16 % 2)).collect();
    let mut world = World::new(Shape { banks: vec![3, 3], workers, slots: 8, ..Shape::default() });
    world.run(ms(5000));
    world
}

/// Starts 20 lines of tasks that each take so long, and then go on at another worker.
fn start_lines(world: &mut World, hops: u64, work: Duration) -> TaskNo {
    let hop = |child, key| Step::Spawn {
        child,
        place: Place::Away(key),
        priority: 0,
        tables: 0,
        padding: 0,
    };
    let mut steps = vec![Step::Work(work)];
    for line in 0..20 {
        let last = world.task([Step::Work(work)]);
        let first = (1..hops)
            .fold(last, |next, n| world.task([Step::Work(work), hop(next, n * 20 + line)]));
        steps.push(hop(first, line));
    }
    let root = world.task(steps);
    world.submit(Mission::new(root));
    root
}

/// Gives a machine a core for only a moment in each `period`.
fn starve(world: &mut World, machine: Machine, period: Duration) {
    for _ in 0..10 {
        world.inject(Fault::Pause(machine));
        world.run(period);
        world.inject(Fault::Start(machine));
        world.run(ms(5));
    }
}

#[test]
fn a_leader_that_keeps_falling_behind_is_not_dialed_again_and_its_followers_only_once() {
    for stall in [800, 1400, 2000, 4000].map(ms) {
        let mut world = cluster();
        start_lines(&mut world, 30, ms(100));
        world.run(ms(500));
        let (leader, calls) = (world.leader(1).unwrap(), world.calls());
        for _ in 0..10 {
            world.inject(Fault::Stall(leader, stall));
            world.run(stall + ms(20));
        }
        // Half of the workers call it, and the other bank.
        let calls = world.calls() - calls;
        assert!(calls <= 2 * (WORKERS / 2 + 1), "{calls} calls in stalls of {stall:?}");
        assert_eq!(world.settle().fences, 0, "in stalls of {stall:?}");
    }
}

#[test]
fn a_worker_that_has_a_core_once_in_a_lease_keeps_its_link_and_its_identity() {
    for period in [1000, 1600, 2300].map(ms) {
        let mut world = cluster();
        start_lines(&mut world, 30, ms(100));
        world.run(ms(500));
        let (worker, calls) = (world.worker(1), world.calls());
        starve(&mut world, worker, period);
        assert_eq!(world.calls(), calls, "with a core every {period:?}");
        assert_eq!(world.settle().fences, 0, "with a core every {period:?}");
    }
}

#[test]
fn a_replica_that_comes_to_lead_while_it_keeps_old_hellos_serves_their_callers_from_where_they_are()
{
    for is_killed in [false, true] {
        let mut world = cluster();
        let root = start_lines(&mut world, 60, ms(100));
        world.run(ms(500));
        let leader = world.leader(1).unwrap();
        world.inject(Fault::Stall(leader, ms(1000)));
        world.run(ms(3000));
        let next = world.replicas(1).find(|&replica| replica != leader).unwrap();
        world.inject(if is_killed { Fault::Kill(leader) } else { Fault::HandOver(leader, next) });
        assert!(!world.is_done(root));
        world.run(ms(10_000));
        assert!(world.is_done(root) && world.leader(1) != Some(leader));
        assert_eq!(world.settle().fences, 0);
    }
}

#[test]
fn busy_workers_stop_lending_once_they_know_that_their_tasks_are_long() {
    let loans = |work| {
        let mut world = cluster();
        // A worker that has nothing to run forgets what it knew.
        (0..5).for_each(|_| _ = start_lines(&mut world, 20, work));
        world.run(10 * work);
        let at_first = world.report().loans;
        world.run(10 * work);
        world.report().loans - at_first
    };
    assert!(loans(ms(40)) > 0);
    assert_eq!(loans(ms(2000)), 0);
}

#[test]
fn idle_banks_tell_each_other_little_more_than_that_they_are_alive() {
    let bytes_in_a_minute = |banks: usize| {
        let workers = (0..banks).map(|n| Some(n as u16)).collect();
        let mut world = World::new(Shape { banks: vec![1; banks], workers, ..Shape::default() });
        world.run(ms(20_000));
        let before = world.received_bytes(1);
        world.run(ms(60_000));
        world.received_bytes(1) - before
    };
    // A ping and a pong take a byte each, and come five times in two seconds.
    let from_each = (bytes_in_a_minute(12) - bytes_in_a_minute(2)) / 10;
    assert!(from_each <= 2 * 300, "{from_each} bytes");
}

#[test]
fn a_stream_of_keyed_tasks_goes_on_while_the_other_leader_is_frozen() {
    let mut world = cluster();
    let mut steps = Vec::new();
    for key in 0..4000 {
        let (child, place) = (world.task([]), Place::Key(key));
        steps.push(Step::Spawn { child, place, priority: 0, tables: 0, padding: 4000 });
        if key % 20 == 19 {
            steps.extend([Step::Flush, Step::Work(ms(5))]);
        }
    }
    let root = world.task(steps);
    world.submit(Mission::new(root));
    let runs_in_a_quarter_second = |world: &mut World| {
        let before = world.report().runs;
        world.run(ms(250));
        world.report().runs - before
    };
    world.run(ms(500));
    let usual = runs_in_a_quarter_second(&mut world);
    world.inject(Fault::Pause(world.leader(1).unwrap()));
    let [first, second] = [(); 2].map(|()| runs_in_a_quarter_second(&mut world));
    assert!(
        usual > 100 && first > usual * 2 / 5 && second > usual * 4 / 5,
        "{usual}, {first}, {second}"
    );
    world.settle();
}
