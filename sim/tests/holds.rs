//! Runs that are held back because a table of theirs is not saved, or has no share at their bank.
//!
//! The checker watches every story, so `settle` holds it against all of the promises.

use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, TaskNo, World, ms};

const EMIT: Step = Step::Emit { tables: 1, padding: 0 };

#[test]
fn a_run_that_waits_for_a_bank_that_is_down_costs_no_other_run() {
    let shape = Shape {
        banks: vec![1, 1],
        first_banks: 2,
        workers: vec![Some(1), Some(0)],
        keepers: 2,
        first_workers: 2,
        copies: 1,
        slots: 2,
        has_deep_tables: false,
        ..Shape::default()
    };
    // The inner table is put at the second bank, and the outer at the first.
    let mut world = World::new(shape);
    let leaf = world.task([]);
    let passer = world.task([Step::Work(ms(3000)), Step::References, with_table(leaf), EMIT]);
    let wrapper = world.task([Step::PutWith, with_table(passer)]);
    let putter = world.task([Step::Put, away(wrapper)]);
    let root = world.task([Step::Work(ms(1000)), away(putter)]);
    world.inject(Fault::PowerOff(world.worker(0)));
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs == 1);
    world.inject(Fault::Start(world.worker(0)));
    world.run_until(|world| world.report().runs == 4);
    world.run(ms(1000));
    world.replicas(1).for_each(|replica| world.inject(Fault::Pause(replica)));
    world.run(ms(3000));

    // The held task must not keep this job from either slot.
    let long =
        [(); 2].map(|()| Step::spawn_at(Place::Anywhere, world.task([Step::Work(ms(20_000))])));
    let other = world.task(long);
    world.submit(Mission::new(other));
    world.run(ms(22_000));
    let report = world.report();
    assert_eq!((report.done, report.departures, report.runs), (1, 0, 8));
    assert_eq!(world.settle().done, 2);
}

#[test]
fn a_run_whose_table_cannot_be_saved_costs_no_other_run() {
    let mut world = short_of_disks();
    let (putter, long) =
        (world.task([Step::UnsavedTable(100), EMIT]), world.task([Step::Work(ms(20_000))]));
    world.submit(Mission::new(putter));
    world.submit(Mission::new(long));
    world.run(ms(25_000));
    let report = world.report();
    assert_eq!((report.done, report.departures, report.runs), (1, 0, 2));
    let report = world.settle();
    assert_eq!((report.done, report.runs), (2, 2));
}

#[test]
fn held_tasks_leave_their_slots_to_those_that_wait_at_the_bank() {
    let mut world = short_of_disks();
    let putter = [Step::Work(ms(20)), Step::UnsavedTable(100), EMIT];
    let mut steps = Vec::from_iter((0..40).map(|_| with_table(world.task(putter))));
    steps.push(Step::Flush);
    let root = world.task(steps);
    world.submit(Mission::new(root));
    world.run(ms(4000));
    assert_eq!(world.report().runs, 41);
    world.settle();
}

#[test]
fn a_line_runs_only_a_few_seconds_ahead_of_a_save() {
    let mut world = short_of_disks();
    let mut line = world.task([]);
    for _ in 0..200 {
        line = world.task([Step::Work(ms(100)), with_table(line)]);
    }
    let root = world.task([Step::Work(ms(500)), Step::UnsavedTable(100), with_table(line)]);
    world.submit(Mission::new(root));
    world.run(ms(20_000));
    assert!((10..=60).contains(&world.report().runs), "{} runs", world.report().runs);
    assert_eq!(world.settle().runs, 202);
}

#[test]
fn a_line_through_other_workers_does_not_wait_for_a_save_of_seconds() {
    let shape = Shape { workers: vec![None; 4], keepers: 4, copies: 4, ..lenient() };
    let mut world = World::new(shape);
    world.inject(Fault::PowerOff(world.worker(3)));
    let mut line = world.task([]);
    for step in 0..100 {
        line = world.task([Step::Work(ms(40)), Step::spawn_at(Place::Away(step), line)]);
    }
    let root = world.task([Step::Work(ms(1000)), Step::UnsavedTable(5 << 20), away(line)]);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs == 2);
    world.run(ms(3000));
    assert!(world.report().runs >= 70, "{} runs", world.report().runs);
    assert_eq!(world.settle().runs, 102);
}

#[test]
fn a_flush_below_an_unsaved_table_does_not_keep_its_slot_for_long() {
    let shape = Shape { workers: vec![None; 3], keepers: 3, copies: 3, slots: 1, ..lenient() };
    let mut world = World::new(shape);
    world.inject(Fault::PowerOff(world.worker(2)));
    let leaf = world.task([]);
    let flusher = world.task([with_table(leaf), Step::Flush]);
    let root = world.task([Step::Work(ms(1000)), Step::UnsavedTable(5 << 20), away(flusher)]);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs == 2);

    // These tasks want both workers.
    let long = |key| Step::spawn_at(Place::Key(key), world.task([Step::Work(ms(6000))]));
    let steps = Vec::from_iter((0..8).map(long));
    let other = world.task(steps);
    world.submit(Mission::new(other));
    world.run(ms(4900));
    assert_eq!(world.report().runs, 5);
    assert_eq!(world.settle().done, 2);
}

#[test]
fn a_task_that_always_crashes_before_its_parents_table_is_saved_is_convicted() {
    let mut world = short_of_disks();
    let child = world.task([Step::Crash { times: u32::MAX, misleads: false }]);
    let root = world.task([Step::Work(ms(500)), Step::UnsavedTable(100), with_table(child)]);
    world.submit(Mission::new(root));
    world.run(ms(20_000));
    assert_eq!(world.report().crashes, 1, "after that, the child waits for the save");
    assert_eq!(world.settle().convicted, 1);
}

/// A put of 5 MiB returns at once, for the stories that need a hold to wait for a long save.
fn lenient() -> Shape {
    Shape { unsaved_bytes: 16 << 20, ..Shape::default() }
}

/// A table needs both disks, so none is saved until the world is healed.
fn short_of_disks() -> World {
    let shape = Shape {
        workers: vec![None; 2],
        keepers: 2,
        first_workers: 2,
        copies: 2,
        slots: 2,
        ..Shape::default()
    };
    let mut world = World::new(shape);
    world.inject(Fault::PowerOff(world.worker(1)));
    world
}

fn with_table(child: TaskNo) -> Step {
    Step::spawn_at(Place::Anywhere, child)
}

fn away(child: TaskNo) -> Step {
    Step::spawn_at(Place::Away(0), child)
}

/// How long the verdict takes after a task that puts and emits so many tables of `len` bytes.
fn verdict_with_slow_disks(tables: usize, len: usize) -> std::time::Duration {
    let mut world = World::new(Shape { save_rate: Some(4_000_000), ..Shape::default() });
    let puts = std::iter::repeat_n(Step::UnsavedTable(len), tables);
    let root = world.task(puts.chain([Step::Emit { tables, padding: 0 }]));
    world.submit(Mission::new(root));
    world.run_until(|world| world.is_done(root));
    let took = world.longest_wait_for_a_verdict(ms(0));
    world.settle();
    took
}

#[test]
fn a_verdict_does_not_wait_for_slow_disks_to_save_large_tables() {
    let took = verdict_with_slow_disks(20, 5 << 20);
    assert!(took < ms(4000), "{took:?}");
}

#[test]
fn a_verdict_does_not_wait_for_slow_disks_to_save_many_small_tables() {
    let took = verdict_with_slow_disks(1000, 100);
    assert!(took < ms(4000), "{took:?}");
}

/// Sixteen workers share three disks, and so each gets a sixteenth of their 4 MB/s.
#[test]
fn a_verdict_does_not_wait_for_the_tables_that_many_workers_put_at_once() {
    for len in [400_000, 2_000_000, 5 << 20] {
        let (workers, save_rate) = (vec![None; 16], Some(250_000));
        let shape = Shape { workers, keepers: 3, slots: 1, save_rate, ..Shape::default() };
        let mut world = World::new(shape);
        let putter = [Step::Work(ms(1000)), Step::UnsavedTable(len), EMIT];
        let mut steps = vec![Step::Work(ms(1000))];
        steps.extend((0..16).map(|_| with_table(world.task(putter))));
        let root = world.task(steps);
        world.submit(Mission::new(root));
        world.run_until(|world| world.is_done(root));
        let took = world.longest_wait_for_a_verdict(ms(0));
        assert!(took < ms(4000), "{len}: {took:?}");
        world.settle();
    }
}

#[test]
fn a_task_runs_only_a_few_tables_ahead_of_its_saves_however_quick_they_were() {
    let mut world = short_of_disks();
    let puts = std::iter::repeat_n(Step::UnsavedTable(100), 3000);
    let root = world.task([Step::Work(ms(1000))].into_iter().chain(puts));
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs == 1);
    world.inject(Fault::Start(world.worker(1)));
    world.run_until(|world| world.report().unsaved_tables >= 1000);
    world.inject(Fault::PowerOff(world.worker(1)));
    let before = world.report().unsaved_tables;
    world.run(ms(900));
    let ahead = world.report().unsaved_tables - before;
    assert!(ahead < 200, "{ahead}");
    world.settle();
}

/// A task wraps a table of a bank that has stopped. If that one is deep, the new table must have the same home.
#[test]
fn a_table_that_cannot_be_saved_while_its_bank_is_down_slows_no_other_put() {
    let mut stuck = 0;
    for seed in 0..12 {
        let workers = vec![Some(1), Some(0)];
        let shape = Shape { seed, banks: vec![1, 1], workers, copies: 1, ..Shape::default() };
        let mut world = World::new(Shape { note_units: u32::MAX, ..shape });
        let wrapper = world.task([Step::Work(ms(1000)), Step::PutWith, EMIT]);
        let puts = vec![Step::UnsavedTable(100); 1 + seed as usize % 4];
        let putter = world.task(puts.into_iter().chain([away(wrapper)]));
        let root = world.task([Step::Work(ms(1000)), away(putter)]);
        world.inject(Fault::PowerOff(world.worker(0)));
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().runs == 1);
        world.inject(Fault::Start(world.worker(0)));
        world.run_until(|world| world.report().runs == 3);
        world.run(ms(500));
        world.replicas(1).for_each(|replica| world.inject(Fault::Pause(replica)));
        world.run(ms(10_000));
        stuck += u32::from(!world.is_done(root));

        let before = world.report().unsaved_tables;
        let other =
            world.task([Step::UnsavedTable(100), Step::Drop, Step::UnsavedTable(100), Step::Drop]);
        world.submit(Mission::new(other));
        world.run_until(|world| world.is_done(other));
        assert_eq!(world.report().unsaved_tables, before + 2, "a put waited for its save");
        world.settle();
    }
    assert!(stuck > 0, "no table needed that bank");
}

#[test]
fn a_claim_waits_for_a_slow_save_and_its_task_runs_once() {
    let shape = Shape {
        workers: vec![Some(0); 3],
        keepers: 3,
        first_workers: 2,
        copies: 3,
        ..Shape::default()
    };
    let mut world = World::new(shape);
    let child = world.task([Step::Work(ms(500))]);
    let root = world.task([Step::Work(ms(1000)), Step::UnsavedTable(100_000), away(child)]);
    world.submit(Mission::new(root));
    // The third copy has no disk to go to.
    world.run(ms(15_000));
    assert_eq!((world.report().runs, world.is_done(root)), (2, false));
    world.inject(Fault::Start(world.worker(2)));
    world.run_until(|world| world.is_done(root));
    assert_eq!(world.report().runs, 2);
    world.settle();
}

#[test]
fn a_hold_takes_no_more_returns_than_fit_in_a_commit() {
    overfill_a_hold(5_000_000);
}

/// The checker sees to it that no loan is taken back.
#[test]
fn returns_that_wait_for_a_full_hold_outlast_a_slow_save() {
    overfill_a_hold(2_000_000);
}

fn overfill_a_hold(save_rate: u32) {
    let shape = Shape {
        workers: vec![None; 8],
        keepers: 3,
        copies: 3,
        slots: 16,
        save_rate: Some(save_rate),
        snapshot_after_bytes: 1 << 30,
        chunk_bytes: 512 << 10,
        note_units: u32::MAX,
        ..lenient()
    };
    let (mut world, mut keys) = (World::new(shape), 0..);
    let mut keyed = |child| Step::spawn_at(Place::Key(keys.next().unwrap()), child);
    // No fault. 150 children with 6 children each, and those emit 20 KB: 18 MB, of the 256 MiB that a job may have.
    let mut root = vec![Step::Work(ms(1000)), Step::UnsavedTable(5 << 20)];
    for _ in 0..150 {
        let leaves =
            [(); 6].map(|()| keyed(world.task([Step::Emit { tables: 0, padding: 20_000 }])));
        root.push(keyed(world.task(leaves)));
    }
    let root = world.task(root);
    world.submit(Mission::new(root));
    assert_eq!(world.settle().done, 1);
}
