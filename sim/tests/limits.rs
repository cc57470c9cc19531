//! Jobs that once stopped others, and a sample of drawn ones.

use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, World, besiege, ms, run_seeds};

/// Its only workers are at the second bank, so all that they report must cross to the first.
fn world() -> World {
    let (banks, workers) = (vec![1, 1], vec![Some(1); 2]);
    let (snapshot_after_bytes, chunk_bytes) = (64 << 20, 512 << 10);
    World::new(Shape { banks, workers, snapshot_after_bytes, chunk_bytes, ..Shape::default() })
}

/// Runs a job, and then an honest one. Says how many were done, and how many failed.
fn before_an_honest_job(mut world: World, steps: Vec<Step>) -> (u64, u64) {
    let (hostile, honest) = (world.task(steps), world.task([Step::Work(ms(1))]));
    world.submit(Mission::new(hostile));
    world.submit(Mission { at: ms(2000), ..Mission::new(honest) });
    let report = world.settle();
    assert_eq!(report.fences, 0);
    (report.done, report.failed)
}

#[test]
fn a_job_with_45_000_counters_fails_and_blocks_no_channel() {
    assert_eq!(before_an_honest_job(world(), vec![Step::Count { first: 0, end: 45_000 }]), (1, 1));
}

#[test]
fn the_errors_of_12_000_children_are_split_over_commits() {
    let mut world = world();
    let steps = (0..12_000).map(|_| Step::spawn(world.task([Step::Rant(3500)]))).collect();
    assert_eq!(before_an_honest_job(world, steps), (1, 1));
}

#[test]
fn many_jobs_with_the_most_counters_finish_behind_a_slow_disk() {
    let mut world = World::new(Shape {
        slots: 80,
        workers: vec![None],
        keepers: 1,
        copies: 1,
        snapshot_after_bytes: 64 << 20,
        ..Shape::default()
    });
    for _ in 0..80 {
        let task = world.task([Step::Work(ms(3000)), Step::Count { first: 0, end: 1022 }]);
        world.submit(Mission::new(task));
    }
    world.run_until(|world| world.report().runs == 80);
    world.replicas(0).for_each(|replica| world.inject(Fault::SlowDisk(replica, ms(400))));
    world.run_until(|world| world.report().tasks == 80);
    let report = world.settle();
    assert_eq!((report.done, report.fences), (80, 0));
}

#[test]
fn results_that_are_split_over_batches_keep_their_references() {
    let mut world = world();
    let mut emit = || world.task([Step::Clone(40_000), Step::Emit { tables: 40_000, padding: 0 }]);
    let children: Vec<_> = (0..20).map(|_| Step::spawn_at(Place::Anywhere, emit())).collect();
    assert_eq!(before_an_honest_job(world, [&[Step::Put], &children[..]].concat()), (2, 0));
}

#[test]
fn no_drawn_job_breaks_a_promise_or_delays_an_honest_one() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let (report, failures) = run_seeds(0..25 * cores as u64, cores, 5, besiege);
    assert!(failures.is_empty(), "replay with `allback-sim --hostile --seed N`: {failures:#?}");
    assert!(report.over_limit > report.seeds / 10, "{report:#?}");
}

/// Whether a short job is done within 3 s, while another keeps the only slot busy for ten.
fn is_a_new_job_served(banks: u16, is_chain: bool) -> bool {
    let (banks, workers) = (vec![1; banks.into()], vec![Some(banks - 1)]);
    let mut world =
        World::new(Shape { banks, workers, slots: 1, keepers: 1, copies: 1, ..Shape::default() });
    let (work, mut steps) = (Step::Work(ms(100)), Vec::new());
    for _ in 0..100 {
        let inner = if is_chain { std::mem::take(&mut steps) } else { Vec::new() };
        steps.push(Step::spawn(world.task([&[work], &inner[..]].concat())));
    }
    let (long, short) = (world.task(steps), world.task([]));
    world.submit(Mission::new(long));
    world.submit(Mission { at: ms(2000), ..Mission::new(short) });
    world.run(ms(5000));
    let is_served = world.report().done == 1;
    world.settle();
    is_served
}

#[test]
fn a_new_job_starts_on_a_busy_cluster_whose_first_bank_has_no_workers() {
    assert!(is_a_new_job_served(2, false));
}

#[test]
fn a_new_job_starts_beside_more_long_ones_than_a_summary_lists() {
    let (banks, workers) = (vec![1], vec![None]);
    let shape = Shape { banks, workers, slots: 1, keepers: 1, copies: 1, ..Shape::default() };
    let mut world = World::new(Shape { forces_bursts: false, ..shape });
    for _ in 0..2 * allback_protocol::summary::MAX_JOBS {
        // Its line always has a task waiting on the worker, and its flushed children wait at the bank.
        let mut line = world.task([]);
        for _ in 0..40 {
            line = world.task([Step::Work(ms(10)), Step::spawn(line)]);
        }
        let mut steps =
            Vec::from_iter((0..3).map(|_| Step::spawn(world.task([Step::Work(ms(10))]))));
        steps.extend([Step::Flush, Step::spawn(line)]);
        let long = world.task(steps);
        world.submit(Mission::new(long));
    }
    let short = world.task([]);
    world.submit(Mission { at: ms(4000), ..Mission::new(short) });
    world.run(ms(10_000));
    assert!(world.is_done(short));
    assert_eq!(world.report().done, 1, "the long ones are still running");
    world.settle();
}

/// Whether the newest job has a turn on the only slot, though no worker lasts for half a round.
fn is_the_newest_job_served_between_restarts(older: u64) -> bool {
    let (banks, workers) = (vec![1], vec![None]);
    let shape = Shape { banks, workers, slots: 1, keepers: 1, copies: 1, ..Shape::default() };
    let mut world = World::new(Shape { forces_bursts: false, ..shape });
    for _ in 0..older {
        let mut line = world.task([]);
        for _ in 0..100 {
            line = world.task([Step::Work(ms(3000 / older)), Step::spawn(line)]);
        }
        world.submit(Mission::new(line));
    }
    let (short, worker) = (world.task([]), world.worker(0));
    world.run(ms(1000));
    for restart in 0..20 {
        world.inject(Fault::Drain(worker));
        world.run(ms(1000));
        if restart == 0 {
            world.submit(Mission::new(short));
            world.run(ms(1000));
        }
        world.inject(Fault::Start(worker));
        world.run(ms(1200));
    }
    let is_served = world.is_done(short);
    assert!(world.report().done <= 2, "all but one of the long ones are still running");
    world.settle();
    is_served
}

#[test]
fn the_newest_job_has_a_turn_on_a_worker_that_keeps_restarting() {
    let served = [17, 30, 60].map(is_the_newest_job_served_between_restarts);
    assert_eq!(served, [true; 3]);
}

#[test]
fn a_new_job_starts_though_a_chain_fills_the_only_slot() {
    assert!(is_a_new_job_served(1, true));
    assert!(is_a_new_job_served(2, true));
}
