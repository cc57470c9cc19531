//! What a job's home says of the slots' time, and what a trace has, held against what the tasks are known to do.

use std::collections::BTreeSet;

use allback_protocol::trace::{Doing, LEASE, RunEnd};
use allback_sim::{Fault, Mission, Shape, Step, TaskNo, WATCHED, World, ms, run_seeds, simulate};

/// Its jobs' home is the first bank, which has no worker. The last bank has one.
fn start() -> World {
    let workers = vec![Some(1), Some(1), Some(2)];
    let shape =
        Shape { banks: vec![3; 3], workers, slots: 4, is_watched: true, ..Shape::default() };
    let mut world = World::new(shape);
    world.run(ms(3000));
    world
}

fn submit(world: &mut World, children: usize, steps: &[Step]) -> TaskNo {
    let spawns = Vec::from_iter((0..children).map(|_| Step::spawn(world.task(steps.to_vec()))));
    let root = world.task(spawns);
    world.submit(Mission::new(root));
    root
}

#[test]
fn the_home_knows_of_every_banks_slots_even_if_its_leader_is_new_and_they_are_idle() {
    let mut world = start();
    let root = submit(&mut world, 1, &[Step::Slots(3), Step::Work(ms(50_000))]);
    for _ in 0..2 {
        world.run(ms(16_000));
        let time = world.slot_time(0, root).unwrap();
        assert_eq!((time.now.computing, time.now.idle, time.now.all()), (3.0, 9.0, 12.0));
        assert!((time.seconds.computing / time.measured_seconds - 3.0).abs() < 0.01, "{time:?}");
        let leader = world.leader(0).unwrap();
        world.inject(Fault::Kill(leader));
        world.inject(Fault::Start(leader));
    }
    world.settle();
}

#[test]
fn a_trace_has_each_run_once_and_nothing_is_sent_once_nobody_asks() {
    let mut world = start();
    let root = submit(&mut world, 3000, &[Step::Work(ms(100))]);
    world.run(ms(3000));
    let (mut after, mut runs, mut us) = (Default::default(), BTreeSet::new(), 0);
    for _ in 0..25 {
        let recorded = world.trace(1, root, 1, after).unwrap();
        for relayed in recorded.stretches {
            us += relayed.stretch.until_us - relayed.stretch.since_us;
            for span in relayed.stretch.ended {
                assert!(matches!(span.doing, Doing::Run { end: RunEnd::Finished(1), .. }));
                assert!((100_000..101_000).contains(&span.us()), "{span:?}");
                assert!(runs.insert((relayed.worker, span.run, span.since_us)));
            }
        }
        after = recorded.cursor;
        world.run(ms(200));
    }
    assert!(us > 4_000_000 && (4 * us / 100_000).abs_diff(runs.len() as u64) <= 4, "{us}");
    assert_eq!(BTreeSet::from_iter(runs.iter().map(|run| run.0)).len(), 1);

    let mut bytes_in_a_while = || {
        let before = world.received_bytes(world.leader(1).unwrap());
        world.run(2 * LEASE);
        world.received_bytes(world.leader(1).unwrap()) - before
    };
    assert!(bytes_in_a_while() > bytes_in_a_while());
    assert!(world.trace(1, root, 1, after).unwrap().stretches.is_empty());
    world.settle();
}

#[test]
fn every_promise_holds_while_jobs_are_traced() {
    let (report, failures) = run_seeds(0..60, 4, 1, |seed, trace| simulate(seed | WATCHED, trace));
    assert!(failures.is_empty() && report.traced_runs > report.seeds, "{report:#?}");
}
