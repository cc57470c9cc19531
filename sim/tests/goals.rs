//! Goals that run once, in stories of what seeds meet too seldom or cannot judge.

use allback_protocol::membership::Removal;
use allback_sim::{Fault, Mission, Shape, Step, World, ms};

const GOALS: u64 = 30;

#[test]
fn a_bank_that_owns_keys_is_retired_only_once_their_job_is_over() {
    let mut world = between_two_rounds_of_the_same_goals(Shape::default());
    world.inject(Fault::Retire(1));
    world.run(ms(3000));
    assert_eq!(world.removal(1), Some(Removal::Draining));
    let report = world.settle();
    assert_eq!((report.done, report.retired), (1, 1));
}

/// No task or credit of the job is at the bank, so nothing else would fail it.
#[test]
fn a_job_fails_if_a_bank_with_its_seen_keys_is_written_off() {
    let mut world = between_two_rounds_of_the_same_goals(Shape::default());
    world.inject(Fault::Destroy(1));
    world.inject(Fault::WriteOff(1));
    let report = world.settle();
    assert_eq!((report.done, report.lost_jobs), (0, 1));
}

#[test]
fn a_bank_that_joins_during_a_job_gets_none_of_its_keys() {
    let banks = vec![3; 3];
    let mut world =
        between_two_rounds_of_the_same_goals(Shape { banks, first_banks: 2, ..Shape::default() });
    world.replicas(2).for_each(|machine| world.inject(Fault::Start(machine)));
    let report = world.settle();
    assert_eq!((report.done, report.runs), (1, 1 + GOALS));
}

#[test]
fn seen_keys_outlast_every_disk_of_their_bank_being_wiped_in_turn() {
    wipe_every_disk_in_turn(true);
}

#[test]
fn and_that_needs_no_operator_if_the_bank_comes_to_rest_before_each() {
    wipe_every_disk_in_turn(false);
}

fn wipe_every_disk_in_turn(is_hasty: bool) {
    let shape = Shape { snapshot_after_bytes: 500, ..Shape::default() };
    let mut world = between_two_rounds_of_the_same_goals(shape);
    for machine in world.replicas(1) {
        if !is_hasty {
            world.run(ms(1000));
        }
        world.inject(Fault::Wipe(machine));
        world.inject(Fault::Start(machine));
        // A wipe just as the last seat is being filled leaves no leader, and then an empty folder needs an operator.
        let is_filled = |world: &World| world.replicas(1).all(|it| world.can_spare_disk(it));
        let patience = world.now() + ms(2000);
        world.run_until(|world| is_filled(world) || world.now() >= patience);
        if !is_filled(&world) {
            assert!(is_hasty && world.leader(1).is_none());
            world.inject(Fault::DeclareGone(machine));
            world.run_until(is_filled);
        }
    }
    assert!(world.report().done == 0 && world.report().restores >= 3);
    assert_eq!(world.settle().done, 1);
}

#[test]
fn the_files_of_seen_keys_go_in_time_though_another_job_has_more() {
    let mut world = World::new(Shape { snapshot_after_bytes: 2000, ..Shape::default() });
    let [_, short] = [(600, 2000, 100_000), (200, 0, 5000)].map(|(goals, at, work)| {
        let goals = Vec::from_iter((0..goals).map(|_| Step::goal(world.task([]))));
        let root = world.task([&goals[..], &[Step::Flush, Step::Work(ms(work))]].concat());
        world.submit(Mission { at: ms(at), ..Mission::new(root) });
        root
    });
    world.run_until(|world| world.is_done(short));
    world.run(ms(500));
    assert!(world.replicas(0).all(|replica| world.unused_blobs(replica) > 0));
    world.run(ms(30_000));
    assert!(world.replicas(0).all(|replica| world.unused_blobs(replica) == 0));
}

/// A task at the first bank has flushed its goals, and they have run. It will spawn them all again.
fn between_two_rounds_of_the_same_goals(shape: Shape) -> World {
    let banks = vec![3; shape.banks.len().max(2)];
    let workers = (0..banks.len() as u16).map(Some).collect();
    let mut world = World::new(Shape { banks, workers, note_units: u32::MAX, ..shape });
    world.run(ms(2000));
    let goals: Vec<_> = (0..GOALS).map(|_| Step::goal(world.task([]))).collect();
    let root = world.task([&goals[..], &[Step::Flush, Step::Work(ms(20_000))], &goals].concat());
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().tasks == GOALS);
    world.run(ms(500));
    world
}
