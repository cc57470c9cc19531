//! Jobs that are suspended, in stories of what seeds meet too seldom or cannot judge.

use std::time::Duration;

use allback_protocol::suspension::{LEASE, Mode};
use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, TaskNo, World, ms};

const STOP: Mode = Mode::Stop { grace_ms: 0 };
const EMIT: Step = Step::Emit { tables: 1, padding: 0 };

#[test]
fn a_job_whose_client_dies_goes_on_by_itself_and_loses_no_run() {
    for (seed, mode) in (0..8).zip([STOP, Mode::KeepRunning].into_iter().cycle()) {
        let mut world = world(two_banks(seed, ms(1000), mode));
        let root = fan_out(&mut world, 12, |_| vec![Step::Work(ms(4000)), EMIT]);
        world.run_until(|world| world.report().cuts == 1);
        world.inject(Fault::Kill(world.client(0)));
        world.run(ms(9000));
        assert_eq!(world.is_done(root), mode == Mode::KeepRunning, "seed {seed}");
        world.run(LEASE);
        assert!(world.is_done(root), "seed {seed}");
        assert_eq!(world.report().runs, 1 + 12, "seed {seed}");
        world.settle();
    }
}

#[test]
fn a_run_that_saves_its_progress_in_the_grace_goes_on_from_there() {
    let mut world = world(two_banks(0, ms(1000), Mode::Stop { grace_ms: 30_000 }));
    let steps = [Step::Work(ms(3000)), Step::Checkpoint, Step::Work(ms(50_000)), EMIT];
    let began = world.now();
    fan_out(&mut world, 2, |_| steps.into());
    world.run_until(|world| world.report().resumed == 1);
    assert!(world.now() < began + ms(6000), "it has waited for the end of the grace");
    let report = world.settle();
    assert_eq!((report.done, report.resumed_runs), (1, 2));
}

/// The copy takes hundreds of entries, and a run ends every few.
#[test]
fn a_large_frontier_on_disk_is_cut_while_runs_keep_ending() {
    let shape =
        Shape { slots: 64, work_per_entry: 12, ..two_banks(0, ms(6000), Mode::KeepRunning) };
    let (spill_above, snapshot_after_bytes) = (Some(20_000), 1 << 20);
    let mut world =
        world(Shape { spill_above, snapshot_after_bytes, note_units: u32::MAX, ..shape });
    let began = world.now();
    fan_out(&mut world, 3000, |n| vec![Step::Work(ms(n * 7919 % 12_000))]);
    world.run_until(|world| world.spilled() > 2000);
    world.run_until(|world| world.report().whole_cuts == 1);
    assert!(world.now() < began + ms(11_000), "the cut came after {:?}", world.now() - began);
    let report = world.settle();
    assert!(report.cut_tasks > 2500 && report.resumed == 1, "{report:#?}");
}

/// Workers die in every way, and come back. A copy takes as long as several of them.
#[test]
fn a_job_is_cut_while_a_worker_dies_every_two_seconds() {
    const TASKS: u64 = 1500;
    let steps = |n: u64| {
        let work = Step::Work(ms(1000 + n * 7919 % 12_000));
        match n % 4 {
            0 => vec![Step::Sticky(n), work],
            1 => vec![Step::Err(2), work],
            2 => vec![Step::Put, Step::Emit { tables: 1, padding: 50_000 }, work],
            _ => vec![work],
        }
    };
    for (seed, mode) in (0..4).zip([Mode::KeepRunning, STOP].into_iter().cycle()) {
        let shape = Shape { slots: 16, work_per_entry: 1, ..two_banks(seed, ms(20_000), mode) };
        let workers = [0, 1].repeat(3).into_iter().map(Some).collect();
        let shape = Shape { workers, note_units: u32::MAX, ..shape };
        let mut world = world(Shape { snapshot_after_bytes: 1 << 20, ..shape });
        fan_out(&mut world, TASKS, steps);
        world.run(ms(19_000));
        // Each entry copies one task.
        let replicas = world.replicas(0).chain(world.replicas(1));
        replicas.for_each(|it| world.inject(Fault::SlowDisk(it, ms(30))));
        let mut deaths = 0;
        while world.report().whole_cuts == 0 {
            // One copy takes 12. If deaths cost cuts, one would begin only after 6, when no worker has a task left.
            assert!(deaths < 14, "seed {seed}: there is no cut");
            let worker = world.worker(deaths % 6);
            world.inject([Fault::Kill, Fault::PowerOff, Fault::Drain][(deaths + deaths / 6) % 3](
                worker,
            ));
            world.run(ms(1500));
            world.inject(Fault::Kill(worker));
            world.inject(Fault::Start(worker));
            world.run(ms(500));
            deaths += 1;
        }
        // A shorter one would fit in after those 6 too.
        assert!(deaths >= 8, "seed {seed}: the copy was too quick to show anything");
        // A client sometimes cannot write what it has read, and then the job goes on in its place.
        let report = world.settle();
        assert_eq!((report.cuts, report.lost_cuts, report.done), (1, 0, 1), "seed {seed}");
    }
}

/// Unless their ends are kept back, no copy is whole until few runs are left.
#[test]
fn a_cut_does_not_wait_for_runs_to_stop_ending() {
    cut_while_runs_end(&[]);
}

#[test]
fn nor_for_them_to_stop_erring() {
    cut_while_runs_end(&[Step::Err(1)]);
}

fn cut_while_runs_end(last: &[Step]) {
    for seed in 0..3 {
        let shape = two_banks(seed, ms(6000), Mode::KeepRunning);
        let shape = Shape { slots: 64, work_per_entry: 2, note_units: u32::MAX, ..shape };
        let mut world = world(Shape { snapshot_after_bytes: 1 << 20, ..shape });
        fan_out(&mut world, 1000, |n| [&[Step::Work(ms(4000 + n * 7919 % 12_000))], last].concat());
        world.run(ms(6000));
        let began = world.now();
        world.run_until(|world| world.report().whole_cuts == 1);
        let took = world.now() - began;
        assert!(took < ms(3000), "seed {seed}: the cut took {took:?}");
        assert_eq!(world.settle().resumed, 1);
    }
}

#[test]
fn a_job_is_cut_while_its_runs_keep_offering() {
    let shape = Shape { work_per_entry: 1, ..two_banks(0, ms(5000), Mode::KeepRunning) };
    let mut world = world(Shape { note_units: u32::MAX, snapshot_after_bytes: 1 << 20, ..shape });
    let offer =
        |n: i64| [Step::Offer { is_max: false, cost: -100 * n, tables: 0 }, Step::Work(ms(100))];
    let (seeker, began) = (world.task((0..200).flat_map(offer)), world.now());
    let seeker =
        Step::Spawn { child: seeker, place: Place::Anywhere, priority: 1, tables: 0, padding: 0 };
    let others = (0..200).map(|_| Step::spawn(world.task([Step::Work(ms(2000))])));
    let steps = Vec::from_iter(others.chain([seeker]));
    let root = world.task(steps);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().whole_cuts == 1);
    assert!(world.report().offers > 10);
    assert!(world.now() < began + ms(9000), "the cut came after {:?}", world.now() - began);
    assert_eq!(world.settle().resumed, 1);
}

#[test]
fn a_job_goes_on_with_more_banks_than_it_had() {
    for seed in 0..6 {
        let shape =
            Shape { banks: vec![3, 1, 1], first_banks: 1, ..two_banks(seed, ms(1000), STOP) };
        let mut world =
            world(Shape { workers: vec![Some(0), Some(1), Some(2)], copies: 1, ..shape });
        // Each is spawned twice before the cut, or once before it and once after.
        let first = world.next_task();
        for n in 0..60 {
            let others = [(n + 1) % 60, n * 7 % 60].map(|other| Step::goal(first + other));
            world.task([Step::Work(ms(100)), EMIT].into_iter().chain(others));
        }
        let root = world.task([Step::goal(first)]);
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().suspended == 1);
        world.inject(Fault::Kill(world.client(0)));
        (0..world.client(0)).for_each(|machine| world.inject(Fault::Start(machine)));
        world.run(ms(5000));
        assert!(world.is_member(2));
        let report = world.settle();
        assert_eq!((report.resumed, report.done), (1, 1), "seed {seed}");
    }
}

#[test]
fn parked_tasks_stay_parked() {
    let mut world = world(two_banks(0, ms(20_000), STOP));
    let bad = (0..3).map(|_| Step::spawn(world.task([Step::ErrUntil(ms(40_000)), EMIT])));
    let steps = Vec::from_iter(bad);
    let root = world.task(steps);
    world.submit(Mission { retries_at: Some(ms(40_000)), ..Mission::new(root) });
    world.run_until(|world| world.report().resumed == 1);
    let runs = world.report().runs;
    world.run(ms(39_000) - world.now());
    assert_eq!((world.parked(root), world.report().runs), (3, runs));
    assert_eq!(world.settle().done, 1);
}

#[test]
fn of_two_clients_that_suspend_a_job_at_once_only_one_ends_it() {
    for seed in 0..20 {
        let mut world = world(Shape { clients: 2, ..two_banks(seed, ms(500), STOP) });
        let root = fan_out(&mut world, 30, |_| vec![Step::Work(ms(1000)), EMIT]);
        world.submit(Mission::new(root));
        let report = world.settle();
        assert_eq!((report.cuts, report.suspended), (1, 1), "seed {seed}");
        assert!(report.done > 0, "seed {seed}");
    }
}

fn two_banks(seed: u64, after: Duration, mode: Mode) -> Shape {
    let (workers, suspensions) = (vec![Some(0), Some(1), Some(1)], vec![(after, mode)]);
    let shape = Shape { seed, banks: vec![3, 3], workers, keepers: 3, ..Shape::default() };
    Shape { suspensions, spreads_names: true, ..shape }
}

fn world(shape: Shape) -> World {
    let mut world = World::new(shape);
    world.run(ms(3000));
    world
}

/// Submits a job whose first task puts a table, and gives it to so many children.
fn fan_out(world: &mut World, children: u64, steps: impl Fn(u64) -> Vec<Step>) -> TaskNo {
    let spawn = |n| Step::spawn(world.task(steps(n)));
    let steps = Vec::from_iter([Step::Put].into_iter().chain((0..children).map(spawn)));
    let root = world.task(steps);
    world.submit(Mission::new(root));
    root
}
