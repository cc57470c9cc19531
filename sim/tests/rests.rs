//! Banks that have nothing to say to each other ping seldom, and still notice in time that one is gone.

use std::time::Duration;

use allback_protocol::membership::Removal;
use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, World, ms};

fn idle(banks: usize) -> World {
    let mut world = World::new(Shape { banks: vec![1; banks], ..Shape::default() });
    world.run(ms(12_000));
    world
}

fn leader(world: &World, bank: u16) -> usize {
    world.replicas(bank).start
}

/// Isolates the banks that are `lost`, and says how long it takes until the last bank finds bank 1 unreachable.
fn time_to_notice(mut world: World, last: u16, lost: &[u16]) -> Duration {
    assert!(world.reaches(last, 1));
    lost.iter().for_each(|&bank| world.inject(Fault::Isolate(leader(&world, bank))));
    let began = world.now();
    while world.reaches(last, 1) {
        world.run(ms(10));
    }
    world.now() - began
}

#[test]
fn an_idle_bank_hears_no_more_among_48_than_among_12() {
    let bytes = |banks| {
        let mut world = idle(banks);
        let before = world.received_bytes(leader(&world, 5));
        world.run(ms(20_000));
        world.received_bytes(leader(&world, 5)) - before
    };
    let (few, many) = (bytes(12), bytes(48));
    assert!(few > 0 && many < few + few / 5, "{few} and {many}");
}

#[test]
fn a_lost_bank_is_noticed_within_a_second_though_its_links_rest() {
    for wait_ms in [0, 1100, 2200] {
        let mut world = idle(32);
        world.run(ms(wait_ms));
        let time = time_to_notice(world, 31, &[1]);
        assert!(time < ms(1000), "{time:?}");
    }
}

#[test]
fn nobody_rests_while_the_first_bank_is_unheard() {
    let time = time_to_notice(idle(32), 31, &[0, 1]);
    assert!(time < ms(1200), "{time:?}");

    let mut world = idle(32);
    world.inject(Fault::Isolate(leader(&world, 0)));
    for _ in 0..100 {
        world.run(ms(100));
        assert!(world.reaches(31, 1) && world.acts_as_home(31));
    }
}

#[test]
fn a_cut_between_two_banks_that_rest_is_found_by_the_end_of_the_rest() {
    let mut world = idle(32);
    world.inject(Fault::Cut(leader(&world, 1), leader(&world, 31)));
    world.run(ms(3600));
    assert!(!world.reaches(31, 1) && !world.reaches(1, 31) && world.reaches(31, 2));
}

/// Eight banks of three replicas or 24 of one, each with a worker, at some moment of a rest.
fn resting(seed: u64) -> (World, u16) {
    let (banks, replicas) = if seed.is_multiple_of(2) { (8, 3) } else { (24, 1) };
    let mut world = World::new(Shape {
        seed,
        banks: vec![replicas; banks.into()],
        workers: (0..banks).map(Some).collect(),
        keepers: 3,
        keeps_tokens: true,
        parting: allback_server::Settings::default().parting,
        ..Shape::default()
    });
    world.run(ms(8000 + seed * 370 % 2400));
    (world, banks)
}

fn machines(world: &World, bank: u16) -> u64 {
    world.replicas(bank).map(|it| 1 << it).sum()
}

/// Submits a job that has tasks at all banks.
fn scatter(world: &mut World, banks: u16) {
    let spawns = Vec::from_iter((0..4 * u64::from(banks)).map(|key| {
        let leaf = world.task([Step::Work(ms(5))]);
        let hop = world.task([Step::spawn_at(Place::Key(key + 1000), leaf)]);
        Step::spawn_at(Place::Key(key), hop)
    }));
    let root = world.task(spawns);
    world.submit(Mission::new(root));
}

/// The lost bank is cut off from the first and from one witness. It still hears the others.
#[test]
fn a_bank_that_has_rested_with_its_witness_is_no_home_once_its_write_off_has_waited() {
    for seed in 0..4 {
        let (mut world, banks) = resting(seed);
        let (lost, others) = (machines(&world, 1), machines(&world, 0) | machines(&world, 5));
        // A bank that still calls may still hear, so its own words must be among those that are cut.
        world.inject(Fault::CutSets(lost, others));
        if seed % 4 < 2 {
            world.inject(Fault::CutSets(others, lost));
        }
        let (cut_at, sound) = (world.now(), Vec::from_iter((0..banks).filter(|&it| it != 1)));
        while !world.write_off_waits(1, &sound).is_zero() {
            assert!(world.now() < cut_at + ms(16_000), "seed {seed}");
            world.run(ms(100));
        }
        assert!(!world.acts_as_home(1), "seed {seed}");
        world.inject(Fault::WriteOff(1));
        while world.removal(1) != Some(Removal::WrittenOff) {
            assert!(world.now() < cut_at + ms(33_000), "seed {seed}");
            world.run(ms(100));
        }
        assert!(!world.acts_as_home(1), "seed {seed}");
        assert!(sound.iter().all(|&it| world.acts_as_home(it)), "seed {seed}");
    }
}

#[test]
fn a_retirement_that_begins_in_a_rest_outlasts_a_cut_that_nobody_has_noticed() {
    for seed in 0..4 {
        let (mut world, banks) = resting(seed);
        let (retiree, third) = (machines(&world, 1), machines(&world, 5));
        let (from, to) = if seed % 4 < 2 { (retiree, third) } else { (third, retiree) };
        world.inject(Fault::CutSets(from, to));
        world.inject(Fault::Retire(1));
        scatter(&mut world, banks);
        world.run(ms(6000));
        let report = world.settle();
        assert_eq!((report.done, report.retired), (1, 1), "seed {seed}");
    }
}

#[test]
fn a_job_that_comes_after_a_fault_in_a_rest_is_done_within_five_seconds() {
    for seed in 0..8 {
        let (mut world, banks) = resting(seed);
        if seed % 4 == 0 {
            world.inject(Fault::PowerOff(world.leader(3).unwrap()));
        } else {
            world.inject(Fault::CutSets(machines(&world, 3), !machines(&world, 0)));
            world.run(ms(500 * seed));
            world.inject(Fault::Reconnect);
        }
        let began = world.now();
        scatter(&mut world, banks);
        world.run_until(|world| world.report().done == 1);
        assert!(world.now() - began < ms(5000), "seed {seed}: {:?}", world.now() - began);
    }
}
