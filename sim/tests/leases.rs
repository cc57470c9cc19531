//! A dead worker's task must run again within P5's 5 s, however late its bank gets a leader.

use std::time::Duration;

use allback_sim::{Fault, Machine, Mission, Shape, Step, World, ms};

const P5: Duration = ms(5000);

/// One bank, and a worker without a disk that runs the only task.
fn world_with_a_doomed_worker(seed: u64, replicas: usize) -> (World, Machine) {
    let shape = Shape { seed, banks: vec![replicas], keepers: 1, copies: 1, ..Shape::default() };
    let mut world = World::new(shape);
    let (other, doomed) = (world.worker(0), world.worker(1));
    world.inject(Fault::Kill(other));
    let task = world.task([Step::Work(ms(60_000))]);
    world.submit(Mission::new(task));
    world.run_until(|world| world.report().runs == 1);
    world.inject(Fault::Start(other));
    world.run(ms(500));
    (world, doomed)
}

/// Ends every fault but the worker's death, and says how long its task then takes to start again.
fn heal_and_await_the_rerun(world: &mut World) -> Duration {
    world.inject(Fault::Reconnect);
    for replica in world.replicas(0) {
        world.inject(Fault::Lag(replica, Duration::ZERO));
        world.inject(Fault::SlowDisk(replica, ms(1)));
        world.inject(Fault::Start(replica));
    }
    let healed_at = world.now();
    world.run_until(|world| world.report().runs == 2);
    world.now() - healed_at
}

#[test]
fn frames_that_come_long_after_their_worker_died_do_not_renew_its_lease() {
    for cut_ms in (2000..4500).step_by(50) {
        let (mut world, doomed) = world_with_a_doomed_worker(cut_ms, 3);
        // The bank loses its majority, and the worker leaves its hello with each replica that is left.
        world.inject(Fault::Kill(world.leader(0).unwrap()));
        world.inject(Fault::CutSets(0b111, 0b111));
        world.run(ms(1000));

        // Its next pings are held up. The network tries them again ever more seldom, even once it is dead.
        world.inject(Fault::CutSets(1 << doomed, 0b111));
        world.run(ms(1000));
        world.inject(Fault::PowerOff(doomed));
        world.run(ms(cut_ms - 1000));
        let took = heal_and_await_the_rerun(&mut world);
        assert!(took <= P5, "{took:?} after a cut of {cut_ms} ms");
    }
}

#[test]
fn nor_do_those_that_were_held_up_while_the_leader_was_paused() {
    for cut_ms in (3000..5500).step_by(50) {
        let (mut world, doomed) = world_with_a_doomed_worker(cut_ms, 1);
        world.inject(Fault::Pause(0));
        world.inject(Fault::Cut(doomed, 0));
        world.run(ms(500));
        world.inject(Fault::PowerOff(doomed));
        world.run(ms(cut_ms - 500));
        let took = heal_and_await_the_rerun(&mut world);
        assert!(took <= ms(4200), "{took:?} after a cut of {cut_ms} ms");
    }
}

/// A seed once took 5.23 s in this way. Here a cut stands in for whatever kept its election waiting.
#[test]
fn a_lease_does_not_start_afresh_after_an_election_of_nearly_three_seconds() {
    let (mut world, doomed) = world_with_a_doomed_worker(0, 3);
    world.inject(Fault::PowerOff(doomed));
    world.inject(Fault::PowerOff(world.leader(0).unwrap()));
    let last_fault_at = world.now();
    world.inject(Fault::CutSets(0b111, 0b111));
    world.run(ms(2000));
    world.inject(Fault::Reconnect);
    world.run_until(|world| world.leader(0).is_some());
    let election = world.now() - last_fault_at;
    assert!((ms(2500)..ms(3100)).contains(&election), "the story needs a slow one: {election:?}");

    world.run_until(|world| world.report().runs == 2);
    assert!(world.now() - last_fault_at <= P5, "{:?}", world.now() - last_fault_at);
    assert_eq!(world.report().fences, 1, "only the dead worker");
}

#[test]
fn a_worker_that_was_cut_off_with_the_whole_bank_has_time_to_call_the_new_leader() {
    for cut_ms in (3000..4600).step_by(40) {
        let (mut world, _) = world_with_a_doomed_worker(cut_ms, 3);
        world.run(ms(3000));
        let fences = world.report().fences;
        world.inject(Fault::CutSets(!0, !0));
        world.run(ms(cut_ms));
        world.inject(Fault::Reconnect);
        world.run(ms(5000));
        assert_eq!(world.report().fences, fences, "after a cut of {cut_ms} ms");
    }
}

/// The leader and the worker die, while links between replicas lag and are cut, or disks are slow. What
/// was sent or written just before the heal is still on its way for seconds after it.
fn rerun_after_a_troubled_election(seed: u64) -> Duration {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (replicas, kind) = ([3, 5][seed as usize % 2], seed / 2 % 6);
    let (mut world, doomed) = world_with_a_doomed_worker(seed, replicas);
    let leader = world.leader(0).unwrap();
    for replica in (0..replicas).filter(|_| kind != 5 && rng.u8(..4) > 0) {
        world.inject(Fault::Lag(replica, ms(1000)));
    }
    for replica in (0..replicas).filter(|_| kind >= 4) {
        world.inject(Fault::SlowDisk(replica, ms(1000)));
    }
    world.inject(match kind {
        0 => Fault::PowerOff(leader),
        1 => Fault::Blackout,
        2 => Fault::Isolate(leader),
        _ => Fault::Kill(leader),
    });
    (0..replicas).filter(|_| kind == 1).for_each(|replica| world.inject(Fault::Start(replica)));
    world.inject(Fault::PowerOff(doomed));
    for _ in 0..rng.u8(..4) {
        world.run(ms(rng.u64(..2500)));
        world.inject(match rng.bool() {
            true => Fault::Reconnect,
            false => Fault::CutSets(rng.u64(..1 << replicas), rng.u64(..1 << replicas)),
        });
    }
    world.run(ms(rng.u64(..2500)));
    world.inject(Fault::Start(world.worker(0)));
    heal_and_await_the_rerun(&mut world)
}

#[test]
fn a_troubled_election_leaves_time_for_a_lease() {
    for seed in (0..300).chain([1917, 3661, 4804, 5917, 6712, 9059, 15503]) {
        let took = rerun_after_a_troubled_election(seed);
        assert!(took <= P5, "seed {seed}: {took:?}");
    }
}

/// The first five had a roll call fail, and the rest a leader that lasted for a moment.
#[test]
fn neither_a_failed_roll_call_nor_a_fleeting_leader_uses_up_the_last_second() {
    for seed in [22640, 7530, 3416, 16724, 3006, 18428, 6632, 7057, 18580] {
        let took = rerun_after_a_troubled_election(seed);
        assert!(took <= ms(4200), "seed {seed}: {took:?}");
    }
}

#[test]
#[ignore = "takes minutes"]
fn so_do_very_many() {
    let sweep =
        |first| (first..24_000).step_by(8).map(|it| (rerun_after_a_troubled_election(it), it));
    let threads = (0..8).map(|first| std::thread::spawn(move || sweep(first).collect::<Vec<_>>()));
    let threads: Vec<_> = threads.collect();
    let mut all: Vec<_> = threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect();
    all.sort_unstable_by(|a, b| b.cmp(a));
    println!("the slowest, with their seeds: {:?}", &all[..10]);
    assert!(all[0].0 <= P5);
}
