//! Protected jobs go back to their backups: at random, and in stories of what seeds cannot judge.

use allback_protocol::settings::{JobOptions, Weight};
use allback_protocol::suspension::Mode;
use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, World, ms, relapse, run_seeds};

#[test]
fn every_promise_holds_while_jobs_go_back() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(16);
    let (report, failures) = run_seeds(0..40 * cores as u64, cores, 5, relapse);
    assert!(failures.is_empty(), "replay with `allback-sim --rewinds --seed N`: {failures:#?}");
    assert!(report.rewinds > report.seeds / 4 && report.written_off > 0, "{report:#?}");
}

/// Each job has work at both banks, and the home of some is the one that is lost.
#[test]
fn no_protected_job_is_lost_with_a_bank_even_if_its_client_dies_meanwhile() {
    for seed in 0..8 {
        let (workers, suspensions) = (vec![Some(0), Some(1)], vec![(ms(500), Mode::KeepRunning)]);
        let shape = Shape { seed, banks: vec![3, 3], workers, keepers: 2, ..Shape::default() };
        let shape = Shape { suspensions, rewinds: true, spreads_names: true, slots: 16, ..shape };
        let mut world = World::new(shape);
        world.run(ms(3000));
        for _ in 0..6 {
            let steps = [Step::Work(ms(20_000)), Step::Emit { tables: 0, padding: 0 }];
            let (here, there) = (world.task(steps), world.task(steps));
            let root = world.task([Step::spawn(here), Step::spawn_at(Place::Away(0), there)]);
            world.submit(Mission { streams: true, ..Mission::new(root) });
        }
        world.run(ms(5000));
        let before = world.report().rewinds;
        world.inject(Fault::Destroy(1));
        world.inject(Fault::WriteOff(1));
        world.run_until(|world| world.report().rewinds > before);
        world.inject(Fault::Kill(world.client(0)));
        let report = world.settle();
        assert_eq!((report.done, report.lost_jobs, report.lost_homes), (6, 0, 0), "seed {seed}");
    }
}

/// The first bank would bring the job back, so a home that it cannot hear must keep a verdict or a cancel to itself.
#[test]
fn a_home_that_is_cut_off_gives_no_verdict_that_its_write_off_would_undo() {
    for seed in 0..4 {
        let (workers, suspensions) = (vec![Some(0), Some(1)], vec![(ms(500), Mode::KeepRunning)]);
        let shape = Shape { seed, banks: vec![3, 3], workers, keepers: 2, ..Shape::default() };
        let shape = Shape { suspensions, rewinds: true, spreads_names: true, slots: 16, ..shape };
        let mut world = World::new(shape);
        world.run(ms(3000));
        for cancels_after in [None, Some(ms(9000))].repeat(4) {
            let root = world.task([Step::Work(ms(12_000)), Step::Emit { tables: 0, padding: 0 }]);
            world.submit(Mission { cancels_after, ..Mission::new(root) });
        }
        world.run(ms(5000));
        let [first, other] = [0, 1].map(|bank| world.replicas(bank).map(|it| 1 << it).sum());
        world.inject(Fault::CutSets(first, other));
        world.inject(Fault::CutSets(other, first));
        world.run(ms(30_000));
        let before = world.report();
        assert!(before.done + before.cancelled < 8, "seed {seed}: {before:#?}");
        world.inject(Fault::Destroy(1));
        world.inject(Fault::WriteOff(1));
        let report = world.settle();
        assert_eq!((report.done, report.cancelled, report.lost_homes), (4, 4, 0), "seed {seed}");
    }
}

#[test]
fn every_update_that_a_home_has_confirmed_outlasts_its_write_off() {
    for (seed, is_cut_off) in (0..6).zip([false, true].repeat(3)) {
        let (workers, suspensions) = (vec![Some(0), Some(1)], vec![(ms(500), Mode::KeepRunning)]);
        let shape = Shape { seed, banks: vec![3, 3], workers, keepers: 2, ..Shape::default() };
        let shape = Shape { suspensions, rewinds: true, spreads_names: true, slots: 16, ..shape };
        let mut world = World::new(shape);
        world.run(ms(3000));
        let weight = Weight::try_from(3.0).unwrap();
        let roots = [(); 8].map(|()| {
            let root = world.task([Step::Work(ms(100_000))]);
            let late_updates = vec![(ms(9000), JobOptions::new().weight(weight))];
            world.submit(Mission { late_updates, ..Mission::new(root) });
            root
        });
        world.run(ms(5000));
        if is_cut_off {
            let [first, other] = [0, 1].map(|bank| world.replicas(bank).map(|it| 1 << it).sum());
            world.inject(Fault::CutSets(first, other));
            world.inject(Fault::CutSets(other, first));
        }
        world.run(ms(15_000));
        assert_eq!(world.report().updates == 8, !is_cut_off, "seed {seed}");
        world.inject(Fault::Destroy(1));
        world.inject(Fault::WriteOff(1));
        let before = world.report().rewinds;
        world.run_until(|world| world.report().rewinds > before);
        world.run(ms(10_000));
        let updated =
            roots.iter().filter(|&&root| world.latest_status(root).settings.weight == weight);
        assert_eq!(updated.count() as u64, world.report().updates, "seed {seed}");
    }
}

/// The client asks by the job's first id, and has told the home that it is there only once.
#[test]
fn a_job_that_ends_with_its_client_outlasts_its_patience_after_a_rewind() {
    let (workers, suspensions) = (vec![Some(0), Some(1)], vec![(ms(500), Mode::KeepRunning)]);
    let shape = Shape { banks: vec![3, 3], workers, keepers: 2, ..Shape::default() };
    let mut world =
        World::new(Shape { suspensions, rewinds: true, spreads_names: true, slots: 16, ..shape });
    world.run(ms(3000));
    for _ in 0..6 {
        let (here, there) =
            (world.task([Step::Work(ms(40_000))]), world.task([Step::Work(ms(40_000))]));
        let root = world.task([Step::spawn(here), Step::spawn_at(Place::Away(0), there)]);
        world.submit(Mission { patience: Some(ms(10_000)), ..Mission::new(root) });
    }
    world.run(ms(5000));
    world.inject(Fault::Destroy(1));
    world.inject(Fault::WriteOff(1));
    world.run(ms(90_000));
    let report = world.settle();
    assert!(report.done == 6 && report.rewinds >= 6, "{report:#?}");
}
