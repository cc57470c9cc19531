//! Jobs that end with their clients.

use std::time::Duration;

use allback_protocol::membership::Removal;
use allback_sim::{Fault, Mission, Shape, Step, TaskNo, World, ms};

const PATIENCE: Duration = ms(10_000);

/// Begins a job of a hundred tasks of 2 s, one after another.
fn begin(shape: Shape, patience: Option<Duration>) -> (World, TaskNo) {
    let (skipped, mut world) = (shape.seed, World::new(shape));
    world.run(ms(3000));
    // The job's name, and so its home, goes by the number of its first task.
    (0..skipped).for_each(|_| _ = world.task([]));
    let last = world.task([]);
    let root = (0..100).fold(last, |next, _| world.task([Step::Work(ms(2000)), Step::spawn(next)]));
    world.submit(Mission { patience, ..Mission::new(root) });
    world.run(ms(2000));
    (world, root)
}

fn has_ended(world: &World, root: TaskNo) -> bool {
    world.status(root).verdict.is_some()
}

#[test]
fn only_a_job_of_run_ends_once_its_client_is_gone() {
    for (patience, ends) in [(Some(PATIENCE), true), (None, false)] {
        let (mut world, root) = begin(Shape::default(), patience);
        world.inject(Fault::PowerOff(world.client(0)));
        world.run(PATIENCE - ms(500));
        assert!(!has_ended(&world, root));
        world.run(PATIENCE);
        assert_eq!(has_ended(&world, root), ends);
        assert_eq!(world.settle().failed, u64::from(ends));
    }
}

#[test]
fn absences_do_not_add_up_and_an_old_job_bears_a_longer_one() {
    let (mut world, _) = begin(Shape::default(), Some(PATIENCE));
    let client = world.client(0);
    let faults = [Fault::Pause(client), Fault::Isolate(client)].into_iter().cycle();
    for (fault, seconds) in faults.zip([8; 10].into_iter().chain([25])) {
        world.inject(fault);
        world.run(Duration::from_secs(seconds));
        world.inject(Fault::Start(client));
        world.inject(Fault::Reconnect);
        world.run(ms(5000));
    }
    let report = world.settle();
    assert!(report.done == 1 && report.fences > 10, "{report:#?}");
}

#[test]
fn no_time_counts_in_which_the_home_could_not_have_heard_the_client() {
    for fault in [Fault::Pause, Fault::Kill, Fault::Isolate] {
        for replicas in [1, 3] {
            // A single replica that is cut off still leads, and cannot tell that from a client that is.
            if replicas == 1 && matches!(fault(0), Fault::Isolate(_)) {
                continue;
            }
            let (mut world, _) =
                begin(Shape { banks: vec![replicas], ..Shape::default() }, Some(PATIENCE));
            world.replicas(0).for_each(|replica| world.inject(fault(replica)));
            world.run(4 * PATIENCE);
            assert_eq!(world.settle().done, 1, "{replicas} after {:?}", fault(0));
        }
    }
}

#[test]
fn a_job_ends_with_its_client_though_its_home_has_retired() {
    let moved_jobs = (0..4).map(|seed| {
        let shape = Shape { seed, banks: vec![1, 1], spreads_names: true, ..Shape::default() };
        let (mut world, root) = begin(shape, Some(PATIENCE));
        world.inject(Fault::Retire(1));
        world.run_until(|world| world.removal(1) == Some(Removal::Retired));
        world.run(2 * PATIENCE);
        assert!(!has_ended(&world, root));
        world.inject(Fault::Kill(world.client(0)));
        world.run_until(|world| has_ended(world, root));
        world.settle().moved_jobs
    });
    assert!(moved_jobs.sum::<u64>() > 0);
}
