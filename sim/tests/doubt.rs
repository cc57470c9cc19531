//! Stories of a bank that has restarted, and so may have been rolled back.
//!
//! Each has three banks: the home of the jobs, the one that restarts, which has the only worker, and a
//! witness. For all that the restarted bank knows, it gave its tasks to the witness and forgot it.
//! The patches in `sim/planted/stories` take the cures out again.

use allback_protocol::task::Place;
use allback_sim::{Fault, Machine, Mission, Shape, Step, World, ms};

const HOME: u16 = 0;
const RESTARTED: u16 = 1;
const WITNESS: u16 = 2;

#[test]
fn a_restarted_bank_returns_no_credit_while_a_witness_is_out_of_reach() {
    let mut world = running_a_task(0, 1);
    let replica = world.leader(RESTARTED).unwrap();
    cut_off_the_witness(&mut world);
    world.inject(Fault::Kill(replica));
    world.inject(Fault::Start(replica));
    is_done_only_with_the_witness(world);
}

#[test]
fn a_replica_that_outlived_the_other_two_doubts_all_the_same() {
    let mut world = running_a_task(0, 3);
    let (_, followers) = leader_and_followers(&world);
    cut_off_the_witness(&mut world);

    // The survivor has the best log. But the others may have gone on without it, and been rolled back.
    followers.iter().for_each(|&follower| world.inject(Fault::Kill(follower)));
    world.run(ms(1500));
    followers.iter().for_each(|&follower| world.inject(Fault::Start(follower)));
    is_done_only_with_the_witness(world);
}

#[test]
fn a_leader_that_froze_before_its_first_word_leaves_the_doubt_to_the_next() {
    let mut world = running_a_task(0, 3);
    let (leader, followers) = leader_and_followers(&world);
    cut_off_the_witness(&mut world);
    followers.iter().for_each(|&follower| world.inject(Fault::Kill(follower)));
    world.run(ms(1500));
    world.inject(Fault::Kill(leader));
    world.replicas(RESTARTED).for_each(|replica| world.inject(Fault::Start(replica)));

    // With the best log it wins the roll call, but its server never gets to hear of that.
    world.inject(Fault::Stall(leader, ms(60_000)));
    world.run(ms(5000));
    assert_eq!(world.leader(RESTARTED), None);
    world.inject(Fault::Kill(leader));
    is_done_only_with_the_witness(world);
}

#[test]
fn an_ordinary_change_of_leader_needs_no_witness() {
    let mut world = running_a_task(0, 3);
    cut_off_the_witness(&mut world);
    for replica in world.replicas(RESTARTED) {
        world.inject(Fault::Kill(replica));
        world.inject(Fault::Start(replica));
        world.run(ms(1000));
    }
    let task = world.task([]);
    world.submit(Mission::new(task));
    world.run_until(|world| world.report().done == 2);
}

#[test]
fn a_batch_from_before_a_restart_arrives_just_after_the_new_hello() {
    for seed in 0..40 {
        let mut world = with_a_late_batch(seed);
        let replica = world.leader(RESTARTED).unwrap();
        cut_off_the_witness(&mut world);
        world.inject(Fault::Kill(replica));
        world.inject(Fault::Lag(replica, ms(0)));
        world.inject(Fault::Start(replica));

        // In doubt, it does not send the batch again. Home must still expect the one after it.
        world.run(ms(4000));
        assert_eq!(world.settle().done, 2);
    }
}

#[test]
fn no_bank_vouches_while_a_batch_of_the_lost_history_is_in_its_log() {
    for seed in 0..40 {
        let mut world = with_a_late_batch(seed);
        let replica = world.leader(RESTARTED).unwrap();
        world.inject(Fault::RollBack(replica));
        world.inject(Fault::Lag(replica, ms(0)));
        world.inject(Fault::Kill(world.worker(0)));
        world.inject(Fault::Start(replica));

        // If the batch was not lost on its way, it gives the bank away. That must come first.
        let was_vouched_for = std::cell::Cell::new(false);
        let end = world.now() + ms(4000);
        world.run_until(|world| {
            was_vouched_for.set(was_vouched_for.get() || world.trades(RESTARTED));
            world.now() >= end
        });
        let has_halted = world.leader(RESTARTED).is_none();
        assert_ne!(has_halted, was_vouched_for.get(), "seed {seed}");
    }
}

#[test]
fn a_first_bank_that_forgot_a_newcomer_halts_before_another_passes_on_the_newcomers_credit() {
    const NEWCOMER: u16 = 2;
    let (banks, workers) = (vec![1, 1, 1], vec![Some(1), Some(NEWCOMER)]);
    let shape = Shape { banks, workers, keepers: 0, first_workers: 0, ..Shape::default() };
    let mut world = World::new(Shape { first_banks: 2, note_units: u32::MAX, ..shape });
    let (home, other, newcomer) = (0, 1, 2);
    let child = world.task([Step::Work(ms(1500))]);
    // It is too large to be lent, so its share goes with it.
    let spawn =
        Step::Spawn { child, place: Place::Away(0), priority: 0, tables: 0, padding: 100_000 };
    let root = world.task([Step::Work(ms(8000)), spawn]);
    world.submit(Mission::new(root));
    world.run(ms(1000));
    [home, other].into_iter().for_each(|replica| world.inject(Fault::Backup(replica)));

    // A bank joins, and takes the task.
    world.inject(Fault::Start(newcomer));
    world.inject(Fault::Start(world.worker(1)));
    world.run_until(|world| world.report().runs == 1);

    // The other two forget it and vouch for each other, and the same task starts again.
    [home, other].into_iter().for_each(|replica| world.inject(Fault::RollBack(replica)));
    world.inject(Fault::Kill(world.client(0)));
    let (cut_off, rest) = (1 << newcomer | 1 << world.worker(1), 1 << home | 1 << other);
    world.inject(Fault::CutSets(cut_off, rest));
    world.inject(Fault::CutSets(rest, cut_off));
    [home, other].into_iter().for_each(|replica| world.inject(Fault::Start(replica)));
    world.run(ms(3000));
    world.inject(Fault::Start(world.client(0)));
    world.inject(Fault::Start(world.worker(0)));
    world.run_until(|world| world.report().runs == 2);
    world.run(ms(1000));

    // The newcomer never reaches the first bank, but its credit would, by way of the child.
    world.inject(Fault::Reconnect);
    world.inject(Fault::CutSets(cut_off, 1 << home));
    world.inject(Fault::CutSets(1 << home, cut_off));
    world.run(ms(10_000));
    assert_eq!((world.report().done, world.leader(HOME)), (0, None));
}

#[test]
fn a_bank_in_doubt_is_given_no_tasks_and_no_workers() {
    let (banks, workers) = (vec![1; 3], [vec![None; 6], vec![Some(2)]].concat());
    let shape = Shape { banks, first_banks: 2, workers, first_workers: 0, ..Shape::default() };
    let mut world = World::new(Shape { keepers: 0, ..shape });
    world.run(ms(3000));
    world.inject(Fault::Kill(world.replicas(1).start));
    world.run(ms(3000));
    (0..4).for_each(|n| world.inject(Fault::Start(world.worker(n))));
    world.inject(Fault::Start(world.replicas(2).start));
    world.run(ms(3000));
    (4..7).for_each(|n| world.inject(Fault::Start(world.worker(n))));
    world.run(ms(20_000));

    let leaf = world.task([Step::Work(ms(50))]);
    let keys = (0..40).map(|key| Place::Key(allback_protocol::fleet::mix(key)));
    let root = world.task(keys.map(|place| Step::spawn_at(place, leaf)));
    world.submit(Mission::new(root));
    world.run(ms(5000));
    assert!(!world.trades(2));
    assert_eq!((world.report().done, world.identities(2)), (1, Some(1)), "one asked to be there");
    world.settle();
}

fn three_banks(seed: u64, seats: usize) -> World {
    let (banks, workers) = (vec![1, seats, 1], vec![Some(RESTARTED)]);
    World::new(Shape { seed, banks, workers, keepers: 1, ..Shape::default() })
}

/// The task has a second left to run.
fn running_a_task(seed: u64, seats: usize) -> World {
    let mut world = three_banks(seed, seats);
    let task = world.task([Step::Work(ms(4000))]);
    world.submit(Mission::new(task));
    world.run_until(|world| world.report().runs == 1);
    world.run(ms(3000));
    world
}

/// One of two jobs has just ended, and its credit is on a slow way to a home with a slow disk.
fn with_a_late_batch(seed: u64) -> World {
    let mut world = three_banks(seed, 1);
    for time in [2000, 4000] {
        let task = world.task([Step::Work(ms(time))]);
        world.submit(Mission::new(task));
    }
    world.run_until(|world| world.report().runs == 2);
    world.run(ms(1990));
    let [home, replica] = [HOME, RESTARTED].map(|bank| world.leader(bank).unwrap());
    world.inject(Fault::Backup(replica));
    world.inject(Fault::Lag(replica, ms(200)));
    world.inject(Fault::SlowDisk(home, ms(400)));
    world.run(ms(30));
    world
}

fn leader_and_followers(world: &World) -> (Machine, Vec<Machine>) {
    let leader = world.leader(RESTARTED).unwrap();
    (leader, world.replicas(RESTARTED).filter(|&replica| replica != leader).collect())
}

fn cut_off_the_witness(world: &mut World) {
    let [restarted, witness] =
        [RESTARTED, WITNESS].map(|bank| world.replicas(bank).map(|machine| 1 << machine).sum());
    world.inject(Fault::CutSets(restarted, witness));
    world.inject(Fault::CutSets(witness, restarted));
}

#[track_caller]
fn is_done_only_with_the_witness(mut world: World) {
    world.run(ms(10_000));
    assert_eq!(world.report().done, 0);
    world.inject(Fault::Reconnect);
    world.run(ms(3000));
    assert_eq!(world.report().done, 1);
}
