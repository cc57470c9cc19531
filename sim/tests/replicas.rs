//! Stories of a bank that is short of a replica.

use allback_sim::{Fault, Mission, Shape, Step, World, ms};

#[test]
fn with_one_replica_off_the_processes_of_the_others_may_restart() {
    for seed in 0..20 {
        let mut world = without_its_first_replica(seed, 0);
        for replica in [1, 2, 1] {
            world.inject(Fault::Kill(replica));
            world.inject(Fault::Start(replica));
            world.run(ms(seed * 50));
        }
        world.run_until(|world| world.report().done == 1);
        world.settle();
    }
}

#[test]
fn a_swapped_disk_makes_the_bank_wait_for_the_replica_that_is_off() {
    let mut world = without_its_first_replica(0, 0);
    world.inject(Fault::SwapDisk(1));
    world.inject(Fault::Start(1));
    world.run(ms(10_000));
    assert_eq!((world.leader(0), world.report().done), (None, 0));
    assert_eq!(world.settle().done, 1);
}

#[test]
fn after_a_blackout_a_spare_takes_the_seat_whose_disk_is_declared_gone() {
    for seed in 0..20 {
        let mut world = without_its_first_replica(seed, 1);
        world.inject(Fault::Wipe(0));
        world.inject(Fault::Blackout);
        (1..=world.client(0)).for_each(|machine| world.inject(Fault::Start(machine)));
        world.run(ms(10_000));
        assert_eq!(world.leader(0), None);
        world.inject(Fault::DeclareGone(0));
        world.run(ms(1000));
        // Only with the spare's vote can the bank go on now.
        world.inject(Fault::PowerOff(1));
        world.run_until(|world| world.report().done == 1);
        world.settle();
    }
}

#[test]
fn a_leader_tells_nothing_that_no_follower_has_applied() {
    let mut world = World::new(Shape::default());
    world.run(ms(2000));
    let leader = world.leader(0).unwrap();
    world.inject(Fault::Stall((leader + 1) % 3, ms(1000)));
    world.inject(Fault::Stall((leader + 2) % 3, ms(3000)));
    let task = world.task([Step::Work(ms(1))]);
    world.submit(Mission::new(task));
    world.run(ms(990));
    assert_eq!(world.report().runs, 0);
    world.run(ms(500));
    assert_eq!(world.report().done, 1);
    world.settle();
}

#[test]
fn with_syncs_of_up_to_250_ms_a_leader_and_a_worker_may_die_and_the_verdict_is_in_time() {
    for seed in 0..50 {
        let mut world = World::new(Shape { seed, ..Shape::default() });
        world.run(ms(1000));
        world.replicas(0).for_each(|replica| world.inject(Fault::SlowDisk(replica, ms(250))));
        let task = world.task([Step::Work(ms(10))]);
        world.submit(Mission::new(task));
        world.run_until(|world| world.report().runs == 1);
        world.inject(Fault::PowerOff(world.leader(0).unwrap()));
        world.inject(Fault::PowerOff(world.worker(seed as usize % 2)));
        let healed_at = world.now();
        world.run_until(|world| world.report().done == 1);
        let took = world.now() - healed_at;
        assert!(took <= ms(5000), "seed {seed}: {took:?}");
        world.settle();
    }
}

/// A write is two syncs in a row, and the simulator draws the time of the whole.
#[test]
fn with_writes_of_up_to_500_ms_a_leader_and_a_worker_may_die_and_no_5_s_pass_idle() {
    let mut worst = ms(0);
    for seed in 0..100 {
        let mut world = World::new(Shape { seed, ..Shape::default() });
        world.run(ms(1000));
        world.replicas(0).for_each(|replica| world.inject(Fault::SlowDisk(replica, ms(500))));
        let task = world.task([Step::Work(ms(10))]);
        world.submit(Mission::new(task));
        world.run_until(|world| world.report().runs == 1);
        world.inject(Fault::PowerOff(world.leader(0).unwrap()));
        world.inject(Fault::PowerOff(world.worker(seed as usize % 2)));
        while world.report().done == 0 {
            let (since, runs) = (world.now(), world.report().runs);
            world.run_until(|world| world.report().done == 1 || world.report().runs > runs);
            worst = worst.max(world.now() - since);
            assert!(worst <= ms(5000), "seed {seed}: {worst:?}");
        }
        world.settle();
    }
    println!("the longest wait was {worst:?}");
}

/// A task is running, and the second replica's backup is out of date.
fn without_its_first_replica(seed: u64, spares: usize) -> World {
    let mut world = World::new(Shape { seed, spares, keeps_tokens: true, ..Shape::default() });
    world.run(ms(1000));
    world.inject(Fault::Backup(1));
    world.inject(Fault::PowerOff(0));
    let task = world.task([Step::Work(ms(2000))]);
    world.submit(Mission::new(task));
    world.run_until(|world| world.report().runs == 1);
    world
}
