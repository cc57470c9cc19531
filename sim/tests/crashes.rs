//! Tasks that crash their worker's process, and those that only stand beside them.

use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Report, Shape, Step, World, ms};

const ALWAYS: u32 = u32::MAX;

/// It takes four crashes on workers that succeed with such tasks, and six on any.
#[track_caller]
fn expect_every_crash_to_count(report: &Report, seed: u64) {
    assert_eq!((report.convicted, report.charged_crashes), (1, report.crashes), "seed {seed}");
    assert!((4..=6).contains(&report.crashes), "seed {seed}: {} crashes", report.crashes);
}

#[test]
fn a_child_that_crashes_before_it_is_logged_fails_its_job_at_the_fifth_crash() {
    let mut world = World::new(Shape::default());
    let child = world.task([Step::Crash { times: ALWAYS, misleads: false }]);
    let parent = world.task([Step::spawn(child)]);
    world.submit(Mission::new(parent));
    let report = world.settle();
    assert_eq!((report.convicted, report.crashes, report.charged_crashes), (1, 5, 5));
}

#[test]
fn the_task_on_whose_thread_another_crashes_is_not_blamed() {
    let mut world =
        World::new(Shape { workers: vec![None], keepers: 1, copies: 1, ..Shape::default() });
    for _ in 0..3 {
        let innocent = world.task([Step::Work(ms(500))]);
        world.submit(Mission::new(innocent));
    }
    let guilty = world.task([Step::Work(ms(50)), Step::Crash { times: ALWAYS, misleads: true }]);
    world.submit(Mission::new(guilty));
    let report = world.settle();
    assert_eq!((report.done, report.convicted), (3, 1));
    assert!(report.crashes > 3, "no crash was laid to an innocent task");
}

/// Each crash used to make a suspect of one more innocent task, for as long as there were any.
#[test]
fn a_task_that_always_crashes_on_anothers_thread_is_soon_found_out() {
    let shape = Shape { workers: vec![None], keepers: 1, copies: 1, slots: 4, ..Shape::default() };
    let mut world = World::new(shape);
    let innocents: Vec<_> =
        (0..200).map(|_| Step::spawn(world.task([Step::Work(ms(100))]))).collect();
    let innocent = world.task(innocents);
    world.submit(Mission::new(innocent));
    let guilty = world.task([Step::Work(ms(5)), Step::Crash { times: ALWAYS, misleads: true }]);
    world.submit(Mission { at: ms(500), ..Mission::new(guilty) });
    let report = world.settle();
    assert_eq!((report.done, report.convicted, report.crashes), (1, 1, 6));
}

#[test]
fn kills_and_power_losses_add_nothing_to_two_crashes() {
    let mut world =
        World::new(Shape { workers: vec![None], keepers: 1, copies: 1, ..Shape::default() });
    let task = world.task([Step::Crash { times: 2, misleads: false }, Step::Work(ms(1000))]);
    world.submit(Mission::new(task));
    let worker = world.worker(0);
    for (runs, fault) in
        (3..).zip([Fault::Kill(worker), Fault::PowerOff(worker), Fault::Kill(worker)])
    {
        world.run_until(|world| world.report().runs == runs);
        world.inject(fault);
        world.inject(Fault::Start(worker));
    }
    assert_eq!(world.settle().done, 1);
}

/// The cut that blames the child must first wait for the child's table to be saved.
#[test]
fn a_crasher_is_convicted_though_its_table_is_not_saved_yet() {
    for seed in 0..8 {
        let mut world = World::new(Shape { seed, ..Shape::default() });
        let crasher = world.task([Step::Crash { times: u32::MAX, misleads: false }]);
        let spawn = Step::spawn_at(Place::Anywhere, crasher);
        let root = world.task([Step::Work(std::time::Duration::from_millis(50)), Step::Put, spawn]);
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().crashes >= 3);
        world.run(std::time::Duration::from_secs(3));
        expect_every_crash_to_count(&world.report(), seed);
        world.settle();
    }
}

/// Only a task that a bank knows can be blamed. The last step of a chain that goes from worker to worker
/// is on loan, or descends from a claim that has yet to be confirmed.
#[test]
fn a_task_that_is_only_lent_to_the_worker_that_it_crashes_is_blamed_for_that_too() {
    for seed in 0..200 {
        let (banks, workers) = (vec![3; 1 + seed as usize % 2], vec![None; 4]);
        let mut world = World::new(Shape { seed, banks, workers, ..Shape::default() });
        let mut task = world.task([Step::Crash { times: ALWAYS, misleads: false }]);
        for hop in 0..=seed % 25 {
            let place = if hop < seed % 3 { Place::Anywhere } else { Place::Away(seed + hop) };
            let put = (seed % 4 == 0).then_some(Step::Put);
            let work = Step::Work(ms(seed % 7));
            task = world.task([work].into_iter().chain(put).chain([Step::spawn_at(place, task)]));
        }
        // By then the workers have found that their datagrams get through.
        let root = world.task([Step::Work(ms(1000)), Step::spawn_at(Place::Away(0), task)]);
        world.submit(Mission::new(root));
        let report = world.settle();
        assert!(report.loans > 0, "seed {seed}");
        expect_every_crash_to_count(&report, seed);
    }
}

/// Its worker then waits in vain for the claim, and ends without a word. One without a disk is not
/// known again when it restarts, so it is fenced for its lease.
#[test]
fn a_lent_crasher_is_convicted_in_the_end_though_its_return_is_lost() {
    let mut unreported = 0;
    // Only about one seed in 50 loses a return.
    for seed in 0..400 {
        let shape = Shape { keepers: 1, copies: 1, datagram_trouble: Some(3), ..Shape::default() };
        let mut world = World::new(Shape { seed, workers: vec![None; 4], ..shape });
        let crasher = world.task([Step::Crash { times: ALWAYS, misleads: false }]);
        let spawn = Step::spawn_at(Place::Away(seed), crasher);
        let root = world.task([Step::Work(ms(1000)), spawn]);
        world.submit(Mission::new(root));
        world.run(ms(8000));
        let report = world.settle();
        assert_eq!(report.convicted, 1, "seed {seed}");
        unreported += report.crashes - report.charged_crashes;
    }
    assert!(unreported > 0, "no return was lost");
}
