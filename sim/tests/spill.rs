//! Tasks wait on disk while they are cancelled, and while banks fail and are removed.

use allback_protocol::task::{Members, Place};
use allback_sim::{Fault, Mission, Shape, Step, TaskNo, World, ms};

/// More than a worker keeps for itself.
const WIDE: usize = 30_000;

fn start(banks: u16) -> World {
    let (workers, spill_above) = ((0..banks).map(Some).collect(), Some(100_000));
    let (banks, keepers) = (vec![3; banks.into()], banks.into());
    let (snapshot_after_bytes, chunk_bytes, work_per_entry) = (200_000, 100_000, 1000);
    let sizes = Shape { snapshot_after_bytes, chunk_bytes, work_per_entry, ..Shape::default() };
    let note_units = u32::MAX;
    let mut world =
        World::new(Shape { banks, workers, keepers, copies: 1, note_units, spill_above, ..sizes });
    world.run(ms(2000));
    world
}

/// Children with a table each, and a thousand priorities.
fn children(world: &mut World, work_ms: u64) -> Vec<Step> {
    let spawn = |n| {
        let (child, priority) =
            (world.task([Step::Work(ms(work_ms))]), -1 - (n as i32 * 7919) % 1000);
        Step::Spawn { child, place: Place::Anywhere, priority, tables: 1, padding: 0 }
    };
    (0..WIDE).map(spawn).collect()
}

fn wide(world: &mut World, work_ms: u64) -> TaskNo {
    let children = children(world, work_ms);
    world.task([Step::Put].into_iter().chain(children))
}

fn run_until_spilled(world: &mut World) {
    world.run_until(|world| world.report().spilled_entries > 10);
}

#[test]
fn a_replica_with_an_empty_disk_is_sent_the_tasks_on_disk_and_then_leads() {
    let mut world = start(1);
    let root = wide(&mut world, 1);
    world.submit(Mission::new(root));
    run_until_spilled(&mut world);
    for replica in world.replicas(0) {
        world.inject(Fault::Kill(replica));
        world.inject(Fault::Wipe(replica));
        world.inject(Fault::Start(replica));
        world.run(ms(2500));
    }
    let report = world.settle();
    assert!(report.done == 1 && report.restores >= 3, "{report:#?}");
}

/// If they were only dropped when their turn came, the job would wait for hours of other tasks.
#[test]
fn the_members_of_a_cancelled_scope_are_found_on_disk() {
    let mut world = start(1);
    let (then, members) = (world.task([Step::Work(ms(1))]), children(&mut world, 10_000));
    let canceller = world.task([Step::Work(ms(1000)), Step::Cancel]);
    let first = [Step::Put, Step::scope(then, WIDE as u32 + 1), Step::spawn(canceller)];
    let root = world.task(first.into_iter().chain(members));
    world.submit(Mission::new(root));
    run_until_spilled(&mut world);
    let began = world.now();
    world.run_until(|world| world.report().done == 1);
    assert!(world.now() - began < ms(5000));
    assert!(world.settle().runs < 20);
}

/// Better tasks fill the bank's memory, so no member comes back from disk of its own accord.
#[test]
fn the_members_of_a_cancelled_scope_are_found_behind_better_tasks() {
    let mut world = start(1);
    let (then, members) = (world.task([Step::Flush]), children(&mut world, 100));
    let canceller = world.task([Step::Work(ms(1000)), Step::Cancel]);
    let urgent = |child, place| Step::Spawn { child, place, priority: 1, tables: 0, padding: 0 };
    let scope = Place::After(Members::new(WIDE as u32 + 1));
    let first = [Step::Put, urgent(then, scope), urgent(canceller, Place::Anywhere)];
    let better: Vec<_> =
        (0..WIDE).map(|_| Step::spawn(world.task([Step::Work(ms(100))]))).collect();
    let root = world.task(first.into_iter().chain(members).chain(better));
    world.submit(Mission { cancels_after: Some(ms(12_000)), ..Mission::new(root) });
    run_until_spilled(&mut world);
    world.run(ms(5000));
    assert_eq!(world.report().flushes, 1, "the continuation has not run");
    world.settle();
}

#[test]
fn a_cancelled_job_gives_back_the_credit_of_its_tasks_on_disk() {
    let mut world = start(2);
    let (then, members) = (world.task([]), children(&mut world, 100));
    let first = [Step::Put, Step::scope(then, WIDE as u32 / 2)];
    let opener = world.task(first.into_iter().chain(members));
    let root = world.task([Step::spawn_at(Place::Away(0), opener)]);
    world.submit(Mission { cancels_after: Some(ms(2000)), ..Mission::new(root) });
    run_until_spilled(&mut world);
    assert_eq!(world.settle().cancelled, 1);
}

#[test]
fn a_bank_retires_with_tasks_on_disk() {
    let mut world = start(2);
    let opener = wide(&mut world, 1);
    let root = world.task([Step::spawn_at(Place::Away(0), opener)]);
    world.submit(Mission::new(root));
    run_until_spilled(&mut world);
    world.inject(Fault::Retire(1));
    let report = world.settle();
    assert_eq!((report.done, report.retired), (1, 1));
}

#[test]
fn a_write_off_does_not_take_the_tasks_on_disk_for_lost() {
    let mut world = start(2);
    world.inject(Fault::Destroy(1));
    world.run(ms(1000));
    let root = wide(&mut world, 1);
    world.submit(Mission::new(root));
    run_until_spilled(&mut world);
    world.inject(Fault::WriteOff(1));
    let report = world.settle();
    assert_eq!((report.done, report.written_off), (1, 1));
}
