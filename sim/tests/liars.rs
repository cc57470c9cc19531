//! Rechecked jobs beside a machine that lies: at random, and in stories of what seeds cannot judge.

use allback_protocol::recheck::Fraction;
use allback_protocol::settings::JobOptions;
use allback_protocol::task::Place;
use allback_sim::{
    ESCROWS, Fault, Health, Mission, Shape, Step, TaskNo, World, deceive, ms, run_seeds,
};

#[test]
fn every_promise_holds_for_rechecked_jobs_while_a_machine_lies() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(16);
    let run = |seed, trace| deceive(if seed % 7 == 0 { seed | ESCROWS } else { seed }, trace);
    let (report, failures) = run_seeds(0..40 * cores as u64, cores, 5, run);
    assert!(failures.is_empty(), "replay with `allback-sim --liars --seed N`: {failures:#?}");
    let common = [report.outvoted, report.tainted, report.turned_away, report.time_outs];
    assert!(common.iter().all(|&times| times > report.seeds / 4), "{report:#?}");
    assert!(report.resumed > 0 && report.rewinds > 0 && report.opened_escrows > 0, "{report:#?}");
}

#[test]
fn a_liar_is_soon_barred_at_any_bank_and_its_lies_never_count() {
    for (banks, liar) in [(1, 0), (2, 0), (2, 1), (4, 3)] {
        let mut world = fleet(banks, 4);
        let (root, liar) = (flat(&mut world, 600), world.worker(liar));
        world.inject(Fault::Health(liar, Health::Lying));
        submit(&mut world, root, 1.0);
        world.run_until(|world| world.is_done(root));
        assert!(world.runs_on(liar) < 100, "{} runs of 1,200", world.runs_on(liar));
        assert_eq!(world.settle().outvoted, 1);
    }
}

#[test]
fn a_job_is_not_done_once_a_liar_is_caught_that_was_trusted() {
    for banks in [1, 2] {
        let mut world = fleet(banks, 4);
        let root = flat(&mut world, 600);
        world.inject(Fault::Health(world.worker(1), Health::Lying));
        submit(&mut world, root, 0.2);
        let report = world.settle();
        assert_eq!((report.done, report.tainted), (0, 1));
    }
}

#[test]
fn a_drawn_task_waits_for_a_second_host_and_a_disputed_one_for_a_third() {
    let shape = Shape {
        workers: vec![None; 3],
        keepers: 1,
        first_workers: 1,
        copies: 1,
        ..Shape::default()
    };
    let mut world = World::new(shape);
    let root = world.task([Step::Work(ms(10))]);
    world.inject(Fault::Health(world.worker(0), Health::Lying));
    submit(&mut world, root, 1.0);
    for hosts in 1..=2 {
        world.run(ms(4000));
        assert_eq!((world.machines_of(root).len(), world.is_done(root)), (hosts, false));
        world.inject(Fault::Start(world.worker(hosts)));
    }
    let report = world.settle();
    assert_eq!((report.done, report.outvoted), (1, 1));
}

#[test]
fn two_hosts_are_enough_for_tasks_that_end_just_as_their_limits_do() {
    let mut world = fleet(1, 2);
    world.inject(Fault::Health(world.worker(0), Health::Slow));
    let tasks = Vec::from_iter((0..12).map(|key| {
        let limit = Step::Limit { time: ms(100), instead: world.task([]), place: Place::Anywhere };
        Step::spawn_at(Place::Key(key), world.task([limit, Step::Work(ms(10))]))
    }));
    let root = world.task(tasks);
    submit(&mut world, root, 1.0);
    let report = world.settle();
    assert!(report.done == 1 && report.time_outs >= 12, "{report:#?}");
}

fn fleet(banks: u16, workers: u16) -> World {
    let mut world = World::new(Shape {
        banks: vec![3; banks.into()],
        workers: (0..workers).map(|n| Some(n % banks)).collect(),
        keepers: workers.into(),
        ..Shape::default()
    });
    world.run(ms(4000));
    world
}

fn flat(world: &mut World, leaves: u64) -> TaskNo {
    let place = |n| if n % 3 == 0 { Place::Key(n) } else { Place::Anywhere };
    let leaves = (0..leaves).map(|n| Step::spawn_at(place(n), world.task([Step::Work(ms(20))])));
    let spawns = Vec::from_iter(leaves);
    world.task(spawns)
}

fn submit(world: &mut World, root: TaskNo, fraction: f64) {
    let options = JobOptions::new().recheck(Fraction::new(fraction).unwrap());
    world.submit(Mission { options, ..Mission::new(root) });
}
