//! Tasks that stay with the worker of their key.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::membership::Removal;
use allback_protocol::suspension::Mode;
use allback_protocol::task::Place;
use allback_sim::{Fault, Health, Machine, Mission, Shape, Step, TaskNo, World, ms};

/// The tasks of each key.
type Keys = Vec<Vec<TaskNo>>;

fn world_of(workers: Vec<Option<u16>>, shape: Shape) -> World {
    let mut world = World::new(Shape { workers, keepers: 1, copies: 1, ..shape });
    world.run(ms(4000));
    world
}

fn two_banks(shape: Shape) -> World {
    world_of([0, 0, 1, 1].map(Some).into(), Shape { banks: vec![1, 1], ..shape })
}

/// Submits so many `keys`, `each` with as many tasks, which take the `steps` for their key.
fn submit<const N: usize>(
    world: &mut World,
    (keys, each): (u64, usize),
    steps: impl Fn(u64) -> [Step; N],
) -> (TaskNo, Keys) {
    let mut task = |key| world.task([Step::Sticky(key)].into_iter().chain(steps(key)));
    let keys = Keys::from_iter((0..keys).map(|key| (0..each).map(|_| task(key)).collect()));
    let root = world.task(keys.iter().flatten().map(|&task| Step::spawn(task)));
    world.submit(Mission::new(root));
    (root, keys)
}

/// Where the tasks of each key have run, once their job is done.
fn machines(world: &mut World, (root, keys): (TaskNo, Keys)) -> Vec<BTreeSet<Machine>> {
    world.run_until(|world| world.is_done(root));
    keys.iter().map(|tasks| tasks.iter().flat_map(|&it| world.machines_of(it)).collect()).collect()
}

/// The one machine of each key.
#[track_caller]
fn homes(world: &mut World, job: (TaskNo, Keys)) -> Vec<Machine> {
    let machines = machines(world, job);
    assert!(machines.iter().all(|it| it.len() == 1), "a key has moved: {machines:?}");
    machines.into_iter().flatten().collect()
}

#[track_caller]
fn homes_of_24_keys(world: &mut World) -> Vec<Machine> {
    let job = submit(world, (24, 3), |_| [Step::Work(ms(5))]);
    homes(world, job)
}

fn keys_on_each(homes: &[Machine]) -> Vec<usize> {
    let mut counts = BTreeMap::<_, usize>::new();
    homes.iter().for_each(|home| *counts.entry(home).or_default() += 1);
    counts.into_values().collect()
}

#[test]
fn keys_lie_evenly_and_only_a_fair_share_moves_as_workers_come_and_go() {
    let mut world = world_of(vec![None; 4], Shape { first_workers: 3, ..Shape::default() });
    let mut before = homes_of_24_keys(&mut world);
    assert_eq!(keys_on_each(&before), [8; 3]);
    let [second, third, fourth] = [1, 2, 3].map(|n| world.worker(n));
    for (fault, moved, counts) in [
        (Fault::Start(fourth), 6, &[6; 4][..]),
        (Fault::Barrier(world.leader(0).unwrap()), 0, &[6; 4]),
        (Fault::Kill(second), 6, &[8; 3]),
        (Fault::Drain(third), 8, &[12; 2]),
    ] {
        world.inject(fault);
        world.run(ms(15_000));
        let now = homes_of_24_keys(&mut world);
        assert_eq!(keys_on_each(&now), counts, "after {fault:?}");
        assert_eq!(now.iter().zip(&before).filter(|it| it.0 != it.1).count(), moved, "{fault:?}");
        before = now;
    }
    world.settle();
}

/// Its worker must not pass for a slow one either, though its tasks take a hundred times as long as the others'.
#[test]
fn a_key_with_far_more_work_stays_while_the_other_workers_are_idle() {
    let mut world = two_banks(Shape::default());
    let job = submit(&mut world, (8, 200), |key| [Step::Work(ms(if key == 0 { 300 } else { 3 }))]);
    homes(&mut world, job);
    assert_eq!(world.settle().runs, 1 + 8 * 200);
}

#[test]
fn a_backlog_waits_on_disk_and_follows_its_key_to_another_bank() {
    let (spill_above, snapshot_after_bytes) = (Some(20_000), 1 << 20);
    let shape =
        Shape { banks: vec![1, 1], window_bytes: 3000, note_units: u32::MAX, ..Shape::default() };
    let mut world =
        world_of(vec![Some(0), Some(1)], Shape { spill_above, snapshot_after_bytes, ..shape });
    // A worker that has only seen a tiny task takes thousands.
    let (root, keys) = submit(&mut world, (1, 8000), |_| [Step::Work(ms(4))]);
    world.run_until(|world| world.spilled() > 2000 && world.report().runs > 10);
    let first = keys[0].iter().flat_map(|&it| world.machines_of(it)).collect::<BTreeSet<_>>();
    assert_eq!(first.len(), 1);
    first.into_iter().for_each(|machine| world.inject(Fault::Drain(machine)));
    assert_eq!(machines(&mut world, (root, keys))[0].len(), 2);
    world.settle();
}

/// The backlog leaves a window at a time, so most of it is still there when the bank's turn comes to hand over.
#[test]
fn a_bank_that_retires_leaves_no_backlog_behind() {
    for spill_above in [None, Some(0)] {
        let mut world = two_banks(Shape { window_bytes: 300, spill_above, ..Shape::default() });
        let (root, _) = submit(&mut world, (8, 150), |_| [Step::Work(ms(50))]);
        world.run_until(|world| world.report().runs > 200);
        world.inject(Fault::Retire(1));
        world.run_until(|world| world.removal(1) == Some(Removal::HandingOver));
        assert!(!world.is_done(root));
        let report = world.settle();
        assert_eq!((report.done, report.retired), (1, 1));
    }
}

#[test]
fn a_task_keeps_its_key_through_errors_and_checkpoints_however_wide_it_is() {
    let mut world = two_banks(Shape::default());
    let steps =
        |key| [Step::Slots(1 + key as u16 % 2), Step::Checkpoint, Step::Work(ms(5)), Step::Err(2)];
    let job = submit(&mut world, (6, 10), steps);
    homes(&mut world, job);
    assert_eq!(world.settle().runs, 1 + 3 * 60);
}

#[test]
fn a_first_task_a_continuation_and_the_child_of_a_lent_task_meet() {
    let mut world = two_banks(Shape::default());
    let mut line = vec![world.task([Step::Sticky(7)])];
    for hop in 0..30 {
        let (then, member) = (*line.last().unwrap(), world.task([Step::Sticky(7)]));
        let lent = world.task([Step::Work(ms(1)), Step::scope(then, 1), Step::spawn(member)]);
        line.extend([
            member,
            world.task([Step::Sticky(7), Step::spawn_at(Place::Away(hop), lent)]),
        ]);
    }
    let root = *line.last().unwrap();
    world.submit(Mission::new(root));
    homes(&mut world, (root, vec![line]));
    assert!(world.settle().speculative_runs > 0);
}

#[test]
fn keys_hold_in_a_job_that_is_resumed() {
    let suspensions = vec![(ms(1000), Mode::Stop { grace_ms: 0 })];
    let mut world = two_banks(Shape { spreads_names: true, suspensions, ..Shape::default() });
    let job = submit(&mut world, (8, 50), |_| [Step::Work(ms(100))]);
    homes(&mut world, job);
    assert_eq!(world.settle().resumed, 1);
}

#[test]
fn only_the_keys_of_a_sick_worker_move() {
    let mut world = world_of(vec![None; 4], Shape::default());
    let (before, sick) = (homes_of_24_keys(&mut world), world.worker(2));
    world.inject(Fault::Health(sick, Health::LacksSolver));
    let (root, keys) = submit(&mut world, (24, 200), |_| [Step::Work(ms(5))]);
    let now = machines(&mut world, (root, keys));
    for (home, now) in before.into_iter().zip(now) {
        assert_eq!(now == [home].into(), home != sick, "from {home} to {now:?}");
    }
    world.settle();
}

#[test]
fn tasks_that_wait_follow_their_keys_to_a_newcomer() {
    let mut world = world_of(vec![None; 2], Shape { first_workers: 1, ..Shape::default() });
    let (began, job) = (world.now(), submit(&mut world, (2, 200), |_| [Step::Work(ms(100))]));
    world.run(ms(1000));
    world.inject(Fault::Start(world.worker(1)));
    assert_eq!(machines(&mut world, job).iter().flatten().count(), 3);
    assert!(world.now() < began + ms(13_000), "one worker alone would take 20 s");
    world.settle();
}

#[test]
fn one_jobs_backlog_on_a_worker_does_not_keep_another_job_from_it() {
    let mut world = world_of(vec![None], Shape::default());
    // A worker that has only seen tiny tasks takes all of the long ones at once.
    let tiny = submit(&mut world, (1, 500), |_| []);
    homes(&mut world, tiny);
    submit(&mut world, (1, 300), |_| [Step::Work(ms(200))]);
    world.run(ms(2000));
    let (began, small) = (world.now(), submit(&mut world, (1, 3), |_| []));
    homes(&mut world, small);
    assert!(world.now() < began + ms(2000), "it took {:?}", world.now() - began);
    world.settle();
}

#[test]
fn tasks_that_wait_follow_their_keys_to_another_bank_that_gets_a_worker() {
    let shape = Shape { banks: vec![1, 1], first_workers: 1, ..Shape::default() };
    let mut world = world_of(vec![Some(0), Some(1)], shape);
    let (root, keys) = submit(&mut world, (8, 60), |_| [Step::Work(ms(100))]);
    world.run(ms(1000));
    world.inject(Fault::Start(world.worker(1)));
    world.run(ms(3000));
    let left = |tasks: Vec<_>| tasks.into_iter().filter(|&it| world.machines_of(it).is_empty());
    let mut keys = Keys::from_iter(keys.into_iter().map(|tasks| left(tasks).collect()));
    let (newer, more) = submit(&mut world, (8, 1), |_| []);
    keys.iter_mut().zip(more).for_each(|(tasks, more)| tasks.extend(more));
    world.run_until(|world| world.is_done(newer));
    assert_eq!(keys_on_each(&homes(&mut world, (root, keys))).len(), 2);
    world.settle();
}

#[test]
fn no_key_moves_while_a_bank_changes_its_leader() {
    for is_orderly in [true, false] {
        let shape = Shape { banks: vec![3, 3], ..Shape::default() };
        let mut world = world_of(vec![Some(0), Some(1)], shape);
        let (mut keys, mut steps) = (vec![Vec::new(); 8], Vec::new());
        for line in 0..8 {
            let mut next = None;
            for _ in 0..100 {
                let key = keys.len() as u64 - 1 - line;
                let leaf = world.task([Step::Sticky(key)]);
                let own = [Step::Sticky(line), Step::Work(ms(20)), Step::spawn(leaf)];
                let task = world.task(own.into_iter().chain(next));
                next = Some(Step::spawn(task));
                keys[key as usize].push(leaf);
                keys[line as usize].push(task);
            }
            steps.extend(next);
        }
        let root = world.task(steps);
        world.submit(Mission::new(root));
        for bank in [0, 1] {
            world.run(ms(1500));
            let leader = world.leader(bank).unwrap();
            let other = world.replicas(bank).find(|&it| it != leader).unwrap();
            let fault =
                if is_orderly { Fault::HandOver(leader, other) } else { Fault::Kill(leader) };
            world.inject(fault);
        }
        assert_eq!(keys_on_each(&homes(&mut world, (root, keys))).len(), 2);
        world.settle();
    }
}
