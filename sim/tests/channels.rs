//! Jobs that have much to send between banks, beside jobs that have little.

use allback_protocol::goal::GoalKey;
use allback_protocol::task::{Members, Place};
use allback_sim::{Fault, Mission, Report, Shape, Step, TaskNo, World, ms};

/// Two banks of one replica, with all workers at the second. Links carry 4 MB in a second.
fn narrow_world() -> World {
    World::new(narrow_shape())
}

fn narrow_shape() -> Shape {
    let shape =
        Shape { banks: vec![1, 1], workers: vec![Some(1); 2], slots: 4, ..Shape::default() };
    let shape = Shape { bandwidth: Some(4_000_000), window_bytes: 256 << 10, ..shape };
    Shape { snapshot_after_bytes: 1 << 30, ..shape }
}

/// Cuts the banks from each other while three `large` jobs and a small one run. Says how long after the
/// heal the small one is done.
fn verdict_after_heal(large: impl Fn(&mut World) -> Vec<Step>) -> std::time::Duration {
    let mut world = narrow_world();
    for _ in 0..3 {
        let steps = large(&mut world);
        let root = world.task([Step::Work(ms(1000))].into_iter().chain(steps));
        world.submit(Mission::new(root));
    }
    let emit = Step::Emit { tables: 0, padding: 0 };
    let small = world.task([Step::Work(ms(14_000)), emit]);
    world.submit(Mission::new(small));
    world.run_until(|world| world.report().runs == 4);
    world.inject(Fault::CutSets(0b11, 0b11));
    world.run(ms(15_000));

    world.inject(Fault::Reconnect);
    let healed_at = world.now();
    world.run_until(|world| world.is_done(small));
    let took = world.now() - healed_at;
    expect_prompt_verdicts(&mut world, healed_at, 4);
    // The client needs more than 5 s to read the results on its link, which `settle` would hold against P5.
    world.run(ms(40_000));
    assert_eq!(world.settle().done, 4);
    took
}

/// Runs until so many `jobs` are done, and holds each against P5.
fn expect_prompt_verdicts(world: &mut World, healed_at: std::time::Duration, jobs: u64) {
    world.run_until(|world| world.report().done == jobs);
    let longest = world.longest_wait_for_a_verdict(healed_at);
    assert!(longest < ms(4000), "P5: a verdict came {longest:?} after its job's last task");
}

#[test]
fn a_verdict_does_not_wait_for_the_results_of_its_only_run() {
    expect_one_prompt_verdict(|world| {
        world.task(vec![Step::Emit { tables: 0, padding: 100_000 }; 400])
    });
}

#[test]
fn a_verdict_does_not_wait_for_the_results_of_many_runs() {
    expect_one_prompt_verdict(|world| {
        let steps = [Step::Work(ms(10)), Step::Emit { tables: 0, padding: 50_000 }];
        let children: Vec<_> = (0..800).map(|_| Step::spawn(world.task(steps))).collect();
        world.task(children)
    });
}

/// Many short runs, some that end together, and one with large results.
#[test]
fn a_verdict_does_not_wait_for_a_window_of_results_on_a_slow_link() {
    for (workers, runs, work, results, padding) in [
        (2, 3000, 1, 1, 2000),
        (2, 120, 1, 1, 50_000),
        (24, 96, 3000, 1, 60_000),
        (2, 4, 1, 3, 900_000),
    ] {
        let shape =
            Shape { window_bytes: 4 << 20, workers: vec![Some(1); workers], ..narrow_shape() };
        let mut world =
            World::new(Shape { bandwidth: None, bank_bandwidth: Some(500_000), ..shape });
        let emits = vec![Step::Emit { tables: 0, padding }; results];
        let steps = Vec::from_iter([Step::Work(ms(work))].into_iter().chain(emits));
        let children = Vec::from_iter((0..runs).map(|_| Step::spawn(world.task(steps.clone()))));
        let root = world.task(children);
        world.submit(Mission::new(root));
        expect_prompt_verdicts(&mut world, ms(0), 1);
    }
}

#[test]
fn no_long_wait_follows_a_run_that_has_spawned_much() {
    let mut world = narrow_world();
    let (place, priority, tables, padding) = (Place::Anywhere, 0, 0, 100_000);
    let spawn = |_| Step::Spawn { child: world.task([]), place, priority, tables, padding };
    let steps = Vec::from_iter((0..400).map(spawn));
    let root = world.task(steps);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().tasks > 0);
    let ended_at = world.now();
    world.run_until(|world| world.report().runs > 1);
    assert!(world.now() - ended_at < ms(4000), "P5: nothing ran for {:?}", world.now() - ended_at);
    assert_eq!(world.settle().done, 1);
}

#[test]
fn the_children_of_a_cancelled_job_or_scope_do_not_cross_a_slow_link() {
    for is_scope in [false, true] {
        let mut world = World::new(Shape { workers: vec![Some(0), Some(1)], ..narrow_shape() });
        world.run(ms(2000));
        let (priority, tables, padding) = (0, 0, 100_000);
        let (then, place) = (world.task([]), Place::After(Members::new(800)));
        let mut steps = vec![Step::Spawn { child: then, place, priority, tables, padding: 0 }];
        for key in 0..800 {
            let child = world.task([
                Step::Work(ms(200)),
                if is_scope { Step::Cancel } else { Step::Work(ms(60_000)) },
            ]);
            steps.push(Step::Spawn { child, place: Place::Key(key), priority, tables, padding });
        }
        let root = world.task(steps);
        let cancels_after = (!is_scope).then(|| ms(23_000));
        world.submit(Mission { cancels_after, ..Mission::new(root) });
        world.run_until(|world| world.report().runs > 1);
        let began = world.now();
        world.run_until(|world| world.report().done + world.report().cancelled == 1);
        assert!(world.now() - began < ms(5000), "{:?}", world.now() - began);
        world.run(ms(60_000));
        world.settle();
    }
}

#[test]
fn a_run_that_keeps_flushing_does_not_fill_its_bank_while_another_is_away() {
    let mut world = narrow_world();
    let mut steps = vec![Step::Work(ms(1000))];
    for _ in 0..200 {
        let (child, priority, tables, padding) = (world.task([]), 0, 0, 100_000);
        let place = Place::Once(GoalKey::of(&child.to_le_bytes()));
        steps.extend([Step::Spawn { child, place, priority, tables, padding }, Step::Flush]);
    }
    let root = world.task(steps);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs == 1);
    world.inject(Fault::CutSets(0b11, 0b11));
    world.run(ms(20_000));
    assert!(world.bank_bytes(1) < 3 << 20, "{} bytes", world.bank_bytes(1));
    assert_eq!(world.settle().done, 1);
}

/// The job has 40 MB of results, and a window of the usual size.
fn expect_one_prompt_verdict(root: impl Fn(&mut World) -> TaskNo) {
    let mut world = World::new(Shape { window_bytes: 4 << 20, ..narrow_shape() });
    let root = root(&mut world);
    world.submit(Mission::new(root));
    expect_prompt_verdicts(&mut world, ms(0), 1);
    world.run(ms(20_000));
    world.settle();
}

#[test]
fn a_verdict_does_not_wait_for_the_results_of_other_jobs() {
    let took = verdict_after_heal(|_| vec![Step::Emit { tables: 0, padding: 100_000 }; 120]);
    assert!(took < ms(2500), "{took:?}");
}

/// Links between banks carry 0.5 MB in a second, and a window may grow to its usual size.
fn slow_world() -> World {
    let shape = Shape { window_bytes: 4 << 20, ..narrow_shape() };
    World::new(Shape { bandwidth: None, bank_bandwidth: Some(500_000), ..shape })
}

#[test]
fn results_pile_up_in_an_outage_only_as_far_as_a_slow_link_can_make_up_for() {
    let mut world = slow_world();
    let emits = vec![Step::Emit { tables: 0, padding: 100_000 }; 20];
    for _ in 0..3 {
        let root = world.task([Step::Work(ms(2000))].into_iter().chain(emits.clone()));
        world.submit(Mission::new(root));
    }
    world.run_until(|world| world.report().runs == 3);
    world.inject(Fault::CutSets(0b11, 0b11));
    world.run(ms(5000));
    world.inject(Fault::Reconnect);
    let healed_at = world.now();
    expect_prompt_verdicts(&mut world, healed_at, 3);
}

/// The goals of one run all set out as it ends.
#[test]
fn a_small_job_does_not_wait_for_a_window_of_another_on_a_slow_link() {
    let mut world = slow_world();
    let goal = |n: u64| {
        let place = Place::Once(GoalKey::of(&n.to_le_bytes()));
        Step::Spawn { child: world.task([]), place, priority: 0, tables: 0, padding: 100_000 }
    };
    let goals = Vec::from_iter((0..40).map(goal));
    let large = world.task(goals);
    let small = world.task([Step::Work(ms(1000)), Step::Emit { tables: 0, padding: 0 }]);
    [large, small].into_iter().for_each(|root| world.submit(Mission::new(root)));
    world.run_until(|world| world.report().runs == 2);
    let began = world.now();
    world.run_until(|world| world.is_done(small));
    assert!(world.now() - began < ms(2500), "{:?}", world.now() - began);
}

#[test]
fn a_verdict_does_not_wait_for_the_goals_of_other_jobs() {
    let took = verdict_after_heal(|world| {
        let goal = |n: u64| {
            let place = Place::Once(allback_protocol::goal::GoalKey::of(&n.to_le_bytes()));
            Step::Spawn { child: world.task([]), place, priority: 0, tables: 0, padding: 100_000 }
        };
        (0..120).map(goal).collect()
    });
    assert!(took < ms(2500), "{took:?}");
}

/// A line of tasks of 10 ms, each of which takes `step` and spawns the next on its own worker.
fn line(world: &mut World, length: usize, step: Step) -> TaskNo {
    let last = world.task([]);
    (0..length).fold(last, |next, _| world.task([Step::Work(ms(10)), step, Step::spawn(next)]))
}

#[test]
fn with_the_first_bank_down_a_job_that_fills_the_outbox_waits_and_another_keeps_its_pace() {
    let mut world = narrow_world();
    let noisy = line(&mut world, 1000, Step::Emit { tables: 0, padding: 20_000 });
    let quiet = line(&mut world, 3000, Step::Count { first: 0, end: 100 });
    [noisy, quiet].into_iter().for_each(|root| world.submit(Mission::new(root)));
    world.run_until(|world| world.report().runs >= 10);
    world.inject(Fault::Kill(0));
    world.run(ms(10_000));

    let (runs, bytes) = (world.report().runs, world.bank_bytes(1));
    world.run(ms(10_000));
    assert!(bytes < 4 << 20, "{bytes} bytes");
    assert!(world.bank_bytes(1) < bytes + 50_000, "{bytes}, then {}", world.bank_bytes(1));
    assert!(world.report().runs - runs > 950, "{} runs", world.report().runs - runs);

    world.inject(Fault::Start(0));
    while world.report().done < 2 {
        let (Report { runs, done, .. }, limit) = (world.report(), world.now() + ms(5000));
        world.run_until(|world| world.report().runs > runs || world.report().done > done);
        assert!(world.now() <= limit, "P5: neither a task nor a verdict");
    }
    // The client needs more than 5 s to read 20 MB on its link, which `settle` would hold against P5.
    world.run(ms(20_000));
    world.settle();
}

#[test]
fn credit_for_a_bank_that_is_down_adds_up_instead_of_piling_up() {
    let shape =
        Shape { banks: vec![1, 1], workers: vec![Some(1); 2], slots: 4, ..Shape::default() };
    let mut world = World::new(Shape { note_units: u32::MAX, ..shape });
    // A tree so shallow that no share runs out of units, so that every leaf owes the first bank a return.
    let mut level: Vec<_> = (0..1 << 13).map(|_| world.task([Step::Work(ms(50))])).collect();
    while level.len() > 1 {
        let parent = |pair: &[TaskNo]| world.task(pair.iter().map(|&child| Step::spawn(child)));
        level = level.chunks(2).map(parent).collect();
    }
    world.submit(Mission::new(level[0]));
    world.run_until(|world| world.report().runs >= 100);
    world.inject(Fault::Kill(0));
    world.run(ms(5000));
    let (runs, bytes) = (world.report().runs, world.bank_bytes(1));
    world.run(ms(30_000));
    assert!(world.report().runs - runs > 5000, "{} runs", world.report().runs - runs);
    assert!(world.bank_bytes(1) < bytes + 10_000, "{bytes}, then {}", world.bank_bytes(1));
    world.inject(Fault::Start(0));
    world.run_until(|world| world.report().done == 1);
    world.settle();
}

#[test]
fn a_bank_that_has_lost_its_workers_hands_out_its_tasks_as_fast_as_they_are_run() {
    const TASKS: u64 = 40_000;
    let shape = Shape { banks: vec![1, 1], workers: vec![Some(1), Some(0)], ..Shape::default() };
    let shape = Shape { snapshot_after_bytes: 1 << 30, note_units: u32::MAX, ..shape };
    let mut world = World::new(Shape { keepers: 1, copies: 1, ..shape });
    let (successor, lost) = (world.worker(0), world.worker(1));
    world.inject(Fault::Kill(successor));
    let work = Step::Work(std::time::Duration::from_micros(100));
    let children: Vec<_> = (0..TASKS).map(|_| Step::spawn(world.task([work]))).collect();
    let root = world.task(children);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs > 1000);
    world.inject(Fault::Kill(lost));
    world.run(ms(3000));

    // Its two slots need 2 s for them.
    world.inject(Fault::Start(successor));
    let began = world.now();
    world.run_until(|world| world.is_done(root));
    assert!(world.now() - began < ms(4000), "{:?}", world.now() - began);
    world.settle();
}

/// Tasks that emit much keep the way to the job's home full, while another offers and looks for its offer.
#[test]
fn an_offer_does_not_wait_behind_the_results_of_its_job() {
    let mut world = narrow_world();
    let offer = Step::Offer { is_max: false, cost: 1000, tables: 0 };
    let look = Step::AwaitBound { is_max: false, cost: 1000 };
    let offerer = world.task([Step::Work(ms(2000)), offer, look]);
    let steps = [Step::Work(ms(10)), Step::Emit { tables: 0, padding: 20_000 }];
    let mut children = Vec::from_iter((0..800).map(|_| Step::spawn(world.task(steps))));
    let (place, tables, padding) = (Place::Anywhere, 0, 0);
    children.push(Step::Spawn { child: offerer, place, priority: 1, tables, padding });
    let root = world.task(children);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().done == 1);
    let took = world.report().worst_spread;
    assert!((ms(1)..=ms(250)).contains(&took), "it took {took:?}");
}

/// One result after another keeps a window of the usual size on the link.
#[test]
fn an_offer_does_not_wait_behind_what_is_on_the_link_already() {
    let shape = Shape { bandwidth: None, bank_bandwidth: Some(1_000_000), ..narrow_shape() };
    let mut world = World::new(Shape { window_bytes: 4 << 20, ..shape });
    let flood = world.task(vec![Step::Emit { tables: 0, padding: 900_000 }; 20]);
    let offer = Step::Offer { is_max: false, cost: 1000, tables: 0 };
    let look = Step::AwaitBound { is_max: false, cost: 1000 };
    let offerer = world.task([Step::Work(ms(3000)), offer, look]);
    [offerer, flood].into_iter().for_each(|root| world.submit(Mission::new(root)));
    world.run_until(|world| world.is_done(offerer));
    let took = world.report().worst_spread;
    assert!((ms(1)..=ms(250)).contains(&took), "it took {took:?}");
}
