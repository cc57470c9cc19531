//! Bad machines and bad tasks, and how the two are told apart.

use allback_protocol::task::Place;
use allback_sim::{Fault, Health, Mission, Shape, Step, TaskNo, World, ms};

const ALWAYS: u32 = u32::MAX;

#[test]
fn a_sick_worker_is_named_and_gets_hardly_any_tasks_by_any_road() {
    let places: [fn(u64) -> Place; 3] = [|_| Place::Anywhere, Place::Key, Place::Away];
    for (banks, place) in [1, 2].into_iter().flat_map(|banks| places.map(|it| (banks, it))) {
        let mut world = fleet(banks, 4);
        let sick = world.worker(1);
        world.inject(Fault::Health(sick, Health::Sick));
        let mut line = |n: u64| {
            let last = world.task([]);
            (0..100).fold(last, |next, hop| {
                world.task([Step::Work(ms(20)), Step::spawn_at(place(100 * n + hop), next)])
            })
        };
        let lines = Vec::from_iter((0..20).map(|n| Step::spawn(line(n))));
        let root = world.task(lines);
        finish(&mut world, root);
        assert!(world.runs_on(sick) < 60, "{} of 2,000 tasks", world.runs_on(sick));
        assert_eq!(world.named().len(), 1);
        world.settle();
    }
}

#[test]
fn a_sick_worker_is_stopped_before_any_task_has_had_the_time_to_succeed_elsewhere() {
    for sick in 0..4 {
        let mut world = fleet(1, 4);
        let (root, sick) = (flat(&mut world, 300, &[Step::Work(ms(8000))]), world.worker(sick));
        world.inject(Fault::Health(sick, Health::LacksSolver));
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().runs > 0);
        // If it has run their parent, it fails them all before its bank has heard of one.
        let own = if world.runs_on(sick) > 0 { 300 } else { 0 };
        world.run(ms(7000));
        assert!(world.runs_on(sick) < own + 40, "{} runs", world.runs_on(sick));
        assert_eq!(world.settle().done, 1);
    }
}

/// The sick one is idle, so it is given whatever waits on the other.
#[test]
fn a_task_is_not_given_up_while_the_only_healthy_worker_is_busy() {
    let mut world = fleet(1, 2);
    world.inject(Fault::Health(world.worker(0), Health::LacksSolver));
    let root = flat(&mut world, 3, &[Step::Work(ms(20_000))]);
    finish(&mut world, root);
    world.settle();
}

#[test]
fn a_first_task_finds_the_one_healthy_machine_even_at_another_bank() {
    for (banks, workers, health) in [
        (1, 4, Health::Sick),
        (2, 4, Health::Sick),
        (1, 2, Health::Crashing),
        (2, 2, Health::Crashing),
        (1, 6, Health::Crashing),
        (3, 6, Health::Crashing),
    ] {
        for healthy in 0..workers {
            let mut world = fleet(banks, workers);
            for n in (0..workers).filter(|&n| n != healthy) {
                world.inject(Fault::Health(world.worker(n), health));
            }
            let root = world.task([]);
            finish(&mut world, root);
            world.settle();
        }
    }
}

/// They were sound until then, so their records speak for them.
#[test]
fn half_of_a_fleet_begins_to_crash_at_every_task_and_the_search_goes_on_without_them() {
    for (banks, tasks) in [(1, 600), (2, 600), (3, 600), (1, 8), (3, 8)] {
        let mut world = fleet(banks, 12);
        let before = flat(&mut world, 600, &[Step::Work(ms(50))]);
        finish(&mut world, before);
        (0..6).for_each(|n| world.inject(Fault::Health(world.worker(2 * n), Health::Crashing)));
        for _ in 0..3 {
            let root = flat(&mut world, tasks, &[Step::Work(ms(100))]);
            finish(&mut world, root);
        }
        assert!(world.named().len() <= 6);
        world.settle();
    }
}

#[test]
fn a_task_that_crashes_everywhere_costs_few_processes_however_old_its_job_and_large_its_fleet() {
    for (banks, workers) in [(1, 1), (1, 3), (1, 24), (3, 24)] {
        for (age, most_crashes, most_ms) in [(0, 6, 2500), (900_000, 10, 10_500)] {
            let mut world = fleet(banks, workers);
            let bad = world.task([Step::Crash { times: ALWAYS, misleads: false }]);
            let root = world.task([Step::Work(ms(age)), Step::spawn(bad)]);
            world.submit(Mission::new(root));
            world.run(ms(age + most_ms));
            let (report, case) = (world.report(), (banks, workers, age));
            assert!(report.convicted == 1 && report.crashes <= most_crashes, "{case:?} {report:?}");
            assert_eq!(world.named(), []);
            world.settle();
        }
    }
}

#[test]
fn an_old_job_outlasts_seconds_in_which_every_task_crashes() {
    let mut world = fleet(2, 4);
    let wide = flat(&mut world, 200, &[Step::Work(ms(50))]);
    let root = world.task([Step::Work(ms(40_000)), Step::spawn(wide)]);
    world.submit(Mission::new(root));
    world.run(ms(41_000));
    (0..4).for_each(|n| world.inject(Fault::Health(world.worker(n), Health::Crashing)));
    world.run(ms(6000));
    (0..4).for_each(|n| world.inject(Fault::Health(world.worker(n), Health::Well)));
    world.run_until(|world| world.is_done(root));
    assert!(world.settle().crashes > 12);
}

#[test]
fn a_typo_fails_its_job_in_a_second_on_any_number_of_workers_and_names_none() {
    for (banks, workers) in [(1, 1), (1, 6), (3, 6)] {
        let mut world = fleet(banks, workers);
        let (root, began) = (flat(&mut world, 50, &[Step::Err(ALWAYS)]), world.now());
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().failed == 1);
        assert!((ms(1000)..ms(1500)).contains(&(world.now() - began)), "{:?}", world.now() - began);
        assert_eq!(world.named(), []);
        world.settle();
    }
}

#[test]
fn tries_span_as_long_as_the_job_has_run_whatever_the_clocks_of_its_leaders_say() {
    for (age, span) in [(20, 20), (900, 600)].map(|(age, span)| (ms(1000 * age), ms(1000 * span))) {
        let mut world = fleet(2, 2);
        let bad = world.task([Step::Err(ALWAYS)]);
        let root = world.task([Step::Work(age), Step::spawn(bad)]);
        world.submit(Mission::new(root));
        for (bank, time) in
            [age, span].into_iter().flat_map(|time| [0, 1, 0, 1].map(|it| (it, time)))
        {
            let leader = world.leader(bank).unwrap();
            let next = world.replicas(bank).find(|&it| it != leader).unwrap();
            world.run(ms(500));
            world.inject(Fault::HandOver(leader, next));
            world.run(time / 4 - ms(510));
        }
        assert_eq!(world.report().failed, 0);
        world.run(span / 20 + ms(2000));
        assert_eq!(world.report().failed, 1);
        assert!(world.settle().runs < span.as_secs() / 2 + 20);
    }
}

#[test]
fn an_old_job_outlasts_an_outage_and_is_at_full_speed_soon_after() {
    let mut world = fleet(2, 4);
    let wide = flat(&mut world, 800, &[Step::Work(ms(50))]);
    let root = world.task([Step::Work(ms(40_000)), Step::spawn(wide)]);
    world.submit(Mission::new(root));
    world.run(ms(41_000));
    for (health, time) in [(Health::Sick, 30_000), (Health::Well, 2300 + 4500)] {
        (0..4).for_each(|n| world.inject(Fault::Health(world.worker(n), health)));
        world.run(ms(time));
        assert_eq!(world.named(), []);
    }
    assert!(world.is_done(root));
    world.settle();
}

#[test]
fn a_slow_worker_is_named_and_holds_up_neither_the_end_of_a_job_nor_the_lines_of_the_next() {
    for banks in [1, 2] {
        let mut world = fleet(banks, 6);
        world.inject(Fault::Health(world.worker(0), Health::Slow));
        let (wide, began) = (flat(&mut world, 900, &[Step::Work(ms(100))]), world.now());
        finish(&mut world, wide);
        assert!(world.now() - began < ms(9000 + 1000), "{:?}", world.now() - began);
        assert_eq!(world.named().len(), 1);

        let last = world.task([]);
        let line = (0..200).fold(last, |next, key| {
            world.task([Step::Work(ms(100)), Step::spawn_at(Place::Key(key), next)])
        });
        let began = world.now();
        finish(&mut world, line);
        assert!(world.now() - began < ms(26_000), "{:?}", world.now() - began);
        assert!(world.settle().late_runs > 0);
    }
}

/// Such a task is late wherever it runs, and would be moved for ever if that were reason enough.
#[test]
fn long_tasks_among_slow_workers_are_moved_early_and_then_left_to_finish() {
    let moves = |banks, slow, seed| {
        let mut world = seeded_fleet(banks, 10, seed);
        (0..slow).for_each(|n| world.inject(Fault::Health(world.worker(n), Health::Slow)));
        let warm_up = flat(&mut world, 1500, &[Step::Work(ms(100))]);
        finish(&mut world, warm_up);
        assert_eq!(world.named().len(), slow);
        // By then their spells are over, so they are given some of the long tasks.
        world.run(ms(17_000));
        let (moved, began) = (world.report().late_runs, world.now());
        let long = |key| Step::spawn_at(Place::Key(key), world.task([Step::Work(ms(20_000))]));
        let mut steps = Vec::from_iter((0..12).map(long));
        steps.push(Step::spawn(flat(&mut world, 20, &[Step::Work(ms(100))])));
        let root = world.task(steps);
        finish(&mut world, root);
        let (time, report) = (world.now() - began, world.settle());
        assert!(time < ms(22_000), "{time:?}");
        report.late_runs - moved
    };
    // Whether a slow worker is given a long task at all is a matter of chance.
    for (banks, slow) in [(1, 1), (1, 3), (2, 2)] {
        let moved = Vec::from_iter((0..8).map(|seed| moves(banks, slow, seed)));
        assert!(moved.iter().filter(|&&runs| runs > 0).count() >= 3, "{moved:?}");
        assert!(moved.iter().all(|&runs| runs <= 34), "{moved:?}");
    }
}

#[test]
fn long_tasks_among_short_ones_run_once_though_slots_are_idle() {
    let mut world = fleet(1, 6);
    let time = |n| if n % 100 == 50 { ms(20_000) } else { ms(20) };
    let children = Vec::from_iter((0..600).map(|n| Step::spawn(world.task([Step::Work(time(n))]))));
    let root = world.task(children);
    finish(&mut world, root);
    assert_eq!((world.named(), world.settle().runs), (Vec::new(), 601));
}

/// Workers of two slots that have all joined, at the banks in turn.
fn fleet(banks: u16, workers: usize) -> World {
    seeded_fleet(banks, workers, Shape::default().seed)
}

fn seeded_fleet(banks: u16, workers: usize, seed: u64) -> World {
    let mut world = World::new(Shape {
        seed,
        banks: vec![3; banks.into()],
        workers: (0..workers as u16).map(|n| Some(n % banks)).collect(),
        keepers: workers,
        copies: 1,
        has_skewed_clocks: true,
        ..Shape::default()
    });
    world.run(ms(4000));
    world
}

fn flat(world: &mut World, tasks: usize, steps: &[Step]) -> TaskNo {
    let children = Vec::from_iter((0..tasks).map(|_| Step::spawn(world.task(steps.to_vec()))));
    world.task(children)
}

#[track_caller]
fn finish(world: &mut World, root: TaskNo) {
    world.submit(Mission::new(root));
    world.run_until(|world| world.is_done(root));
}
