//! Tasks with time limits, and tasks that do not return.

use std::time::Duration;

use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, World, ms};

const NEVER_RETURNS: Step = Step::Overrun { lingers: Duration::MAX };

fn one_worker() -> World {
    World::new(Shape { workers: vec![None], keepers: 1, copies: 1, slots: 1, ..Shape::default() })
}

fn limit(world: &mut World, time: Duration) -> Step {
    Step::Limit { time, instead: world.task([]), place: Place::Anywhere }
}

#[test]
fn a_cancelled_task_that_never_returns_does_not_keep_the_only_slot() {
    let mut world = one_worker();
    let endless = world.task([NEVER_RETURNS]);
    world.submit(Mission { cancels_after: Some(ms(1000)), ..Mission::new(endless) });
    world.run_until(|world| world.report().overruns == 1);
    let next = world.task([]);
    world.submit(Mission::new(next));
    let report = world.settle();
    assert_eq!((report.cancelled, report.done, report.stuck_workers, report.fences), (1, 1, 1, 0));
}

#[test]
fn a_task_that_returns_soon_after_its_limit_costs_no_restart() {
    let mut world = one_worker();
    let steps = [limit(&mut world, ms(100)), Step::Overrun { lingers: ms(300) }];
    let task = world.task(steps);
    world.submit(Mission::new(task));
    let report = world.settle();
    assert_eq!((report.time_outs, report.runs, report.stuck_workers), (1, 2, 0));
}

#[test]
fn a_pause_of_the_process_does_not_use_up_a_limit() {
    let mut world = one_worker();
    let steps = [limit(&mut world, ms(600)), Step::Work(ms(100))];
    let task = world.task(steps);
    world.submit(Mission::new(task));
    world.run_until(|world| world.report().runs == 1);
    world.inject(Fault::Pause(world.worker(0)));
    world.run(ms(1500));
    let report = world.settle();
    assert_eq!((report.time_outs, report.runs), (0, 2));
}

#[test]
fn a_wait_for_a_table_does_not_use_up_a_limit() {
    let mut world = one_worker();
    let steps = [Step::Work(ms(300)), limit(&mut world, ms(600)), Step::Map, Step::Work(ms(10))];
    let task = world.task(steps);
    world.submit(Mission { puts: true, ..Mission::new(task) });
    world.run_until(|world| world.report().runs == 1);
    world.replicas(0).for_each(|replica| world.inject(Fault::Stall(replica, ms(1500))));
    world.run(ms(1400));
    assert_eq!(world.report().runs, 1, "the task did not have to wait");
    assert_eq!(world.settle().time_outs, 0);
}

/// The flush takes many commits, and the limit is over after the first.
#[test]
fn a_limit_waits_for_a_flush_that_has_begun() {
    let mut world = one_worker();
    let mut steps = vec![limit(&mut world, ms(1))];
    for _ in 0..60 {
        let (child, place) = (world.task([]), Place::Anywhere);
        steps.push(Step::Spawn { child, place, priority: 0, tables: 0, padding: 100_000 });
    }
    let task = world.task(steps.into_iter().chain([Step::Flush, Step::Overrun { lingers: ms(0) }]));
    world.submit(Mission::new(task));
    let report = world.settle();
    assert_eq!((report.done, report.time_outs, report.tasks), (1, 1, 62));
}

/// A crash halts every thread, while the process stays to tell its bank.
#[test]
fn a_limit_does_not_run_out_while_a_crashed_worker_waits_for_its_bank() {
    let mut world =
        World::new(Shape { workers: vec![None], keepers: 1, copies: 1, ..Shape::default() });
    let steps = [limit(&mut world, ms(700)), Step::Work(ms(200))];
    // Its offer takes the one commit that may be in flight, so the last one comes later.
    let offer = Step::Offer { is_max: false, cost: 0, tables: 0 };
    let crash =
        [Step::Work(ms(100)), offer, Step::Work(ms(10)), Step::Crash { times: 1, misleads: false }];
    for task in [world.task(steps), world.task(crash)] {
        world.submit(Mission::new(task));
    }
    world.run_until(|world| world.report().runs == 2);
    world.replicas(0).for_each(|replica| world.inject(Fault::Stall(replica, ms(950))));
    world.run(ms(1500));
    let report = world.settle();
    assert_eq!((report.crashes, report.time_outs), (1, 0));
}
