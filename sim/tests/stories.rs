//! Races that the simulator found, and others worth telling, each scripted by hand.
//!
//! The checker watches every story, so `settle` holds it against all of the promises.

use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, TaskNo, World, ms};

#[test]
fn a_client_finds_a_leader_that_was_a_spare_when_the_client_was_set_up() {
    let mut world = World::new(Shape { spares: 1, ..Shape::default() });
    let (client, spare) = (world.client(0), 3);
    world.inject(Fault::Kill(client));
    world.run(ms(1000));

    // A follower dies, and the spare takes its seat. Leaders are deposed until the spare leads.
    let follower = (0..3).find(|&seat| Some(seat) != world.leader(0)).unwrap();
    world.inject(Fault::Kill(follower));
    world.run(ms(5000));
    while let Some(leader) = world.leader(0).filter(|&leader| leader != spare) {
        world.inject(Fault::Pause(leader));
        world.run(ms(2000));
        world.inject(Fault::Start(leader));
        world.run(ms(1000));
    }
    assert_eq!(world.leader(0), Some(spare));

    // Restarted, the others remember nothing of the times when they led.
    for seat in 0..3 {
        world.inject(Fault::Kill(seat));
        world.inject(Fault::Start(seat));
        world.run(ms(1000));
    }

    // The client knows only the first three addresses, and none of them leads.
    let task = world.task([Step::Work(ms(1))]);
    world.submit(Mission::new(task));
    assert_eq!(world.settle().done, 1);
}

#[test]
fn a_leader_is_deposed_just_as_it_would_send_a_snapshot() {
    // The race is one turn wide, so try every turn at which the leader could freeze.
    for turns in 0..150 {
        let mut world =
            World::new(Shape { banks: vec![5], snapshot_after_bytes: 6000, ..Shape::default() });
        let chain = chain(&mut world, 200);
        world.submit(Mission::new(chain));
        world.run_until(|world| world.report().tasks == 1);
        let leader = world.leader(0).unwrap();
        let followers = [(leader + 1) % 5, (leader + 2) % 5];

        // Two followers fall behind the start of the log. The first has the leader take a snapshot.
        followers.into_iter().for_each(|follower| world.inject(Fault::Kill(follower)));
        world.run_until(|world| world.report().done == 1);
        world.inject(Fault::Start(followers[0]));
        world.run(ms(300));
        world.inject(Fault::Start(followers[1]));
        let moment = world.report().turns + turns;
        world.run_until(|world| world.report().turns >= moment);

        // The leader wakes to the second's plea and its successor's first word at once.
        world.inject(Fault::Pause(leader));
        world.run_until(|world| world.leader(0) != Some(leader));
        world.settle();
    }
}

#[test]
fn a_zombie_finishes_a_task_that_was_rerun_and_only_one_run_counts() {
    let mut world = World::new(Shape::default());
    let child = world.task([Step::Emit { tables: 0, padding: 0 }]);
    let root = world.task([Step::Work(ms(100)), Step::spawn(child)]);
    let (zombie, other) = (world.worker(0), world.worker(1));
    world.inject(Fault::Kill(other));
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs == 1);

    world.inject(Fault::Pause(zombie));
    world.inject(Fault::Start(other));
    world.run_until(|world| world.report().runs == 2);
    world.inject(Fault::Start(zombie));
    let report = world.settle();
    assert_eq!((report.done, report.fences, report.tasks), (1, 1, 2));
}

#[test]
fn a_rerun_flushes_again_and_its_children_are_not_doubled() {
    let mut world = World::new(Shape::default());
    let child = world.task([Step::Emit { tables: 0, padding: 0 }]);
    let root = world.task([Step::spawn(child), Step::Flush, Step::Err(2)]);
    world.submit(Mission::new(root));
    let report = world.settle();
    assert_eq!((report.done, report.flushes, report.runs), (1, 3, 4));
}

/// Tasks that each send the next to another worker.
fn chain(world: &mut World, length: u64) -> TaskNo {
    let last = world.task([]);
    (1..length).fold(last, |next, key| world.task([Step::spawn_at(Place::Away(key), next)]))
}

#[test]
fn a_bank_that_lived_a_second_history_halts_before_its_credit_counts_twice() {
    let shape = Shape { banks: vec![1, 1], workers: vec![Some(1)], keepers: 1, ..Shape::default() };
    let mut world = World::new(Shape { note_units: 1, slots: 8, ..shape });
    let (home, other, worker) = (0, 1, world.worker(0));
    let [short, long] = [2000, 60_000].map(|time| world.task([Step::Work(ms(time))]));
    for root in [short, long] {
        world.submit(Mission::new(root));
    }
    world.run(ms(1000));

    // The other bank tells home that the short task has finished, and is then rolled back.
    world.inject(Fault::Backup(other));
    world.run_until(|world| world.report().done == 1);
    world.inject(Fault::RollBack(other));

    // Nobody who remembers can reach it, so it runs the task again, and seals other batches.
    world.inject(Fault::CutSets(1 << home | 1 << other, 1 << home | 1 << other));
    world.inject(Fault::Kill(worker));
    world.inject(Fault::Start(worker));
    world.inject(Fault::Start(other));
    world.run(ms(5000));

    // By their numbers alone, home would take the later batches for news.
    world.inject(Fault::Reconnect);
    world.run(ms(3000));
    assert_eq!((world.leader(0), world.leader(1)), (Some(home), None));
}

#[test]
fn a_bank_that_numbered_two_deliveries_alike_halts_when_their_worker_returns() {
    let shape = Shape { banks: vec![1], workers: vec![None], keepers: 1, ..Shape::default() };
    let mut world = World::new(shape);
    let (replica, worker, client) = (0, world.worker(0), world.client(0));
    world.run(ms(500));
    world.inject(Fault::Backup(replica));
    let task = world.task([Step::Work(ms(5000))]);
    world.submit(Mission::new(task));
    world.run_until(|world| world.report().runs == 1);

    // The client submits anew, and the bank's count of deliveries is back where it was.
    world.inject(Fault::Isolate(worker));
    world.inject(Fault::RollBack(replica));
    world.inject(Fault::Kill(client));
    world.inject(Fault::Start(replica));
    world.inject(Fault::Start(client));
    world.run(ms(500));
    world.inject(Fault::Reconnect);
    world.run(ms(3000));
    assert_eq!(world.leader(0), None);
}
