//! Shared goals, in stories of what seeds meet too seldom or cannot judge.

use allback_sim::{Fault, Mission, Search, Shape, World, ms};

/// The limit on shared goals allows a ring of 2.6 million, which is 80 for each unit that an entry may
/// spend. This has the same proportion, and so takes as many entries, each of some milliseconds.
#[test]
fn the_largest_ring_is_told_within_five_seconds() {
    let (work_per_entry, sync_time, snapshot_after_bytes) = (100, ms(5), 1 << 20);
    let shape = Shape { work_per_entry, sync_time, snapshot_after_bytes, ..Shape::default() };
    let mut world = World::new(Shape { slots: 16, note_units: u32::MAX, ..shape });
    world.run(ms(2000));
    let root = world.search(Search { ring: 80 * work_per_entry, ..Search::default() });
    world.submit(Mission::new(root));
    assert_eq!(world.settle().done, 1);
}

/// A paused worker keeps the scope open, and a cut keeps the cancellation from the scope's home or the graph.
#[test]
fn a_premise_that_fails_after_a_cancellation_takes_no_result_away() {
    for seed in 0..600 {
        let (banks, rng) = (1 + seed as u16 % 2 * 2, &mut fastrand::Rng::with_seed(seed));
        let workers = (0..3).map(|worker| Some(worker % banks)).collect();
        let banks = vec![1; banks.into()];
        let mut world =
            World::new(Shape { seed, workers, banks: banks.clone(), ..Shape::default() });
        world.run(ms(3000));
        let root = world.search(Search { race: Some(ms(400)), ..Search::default() });
        world.submit(Mission::new(root));
        world.run(ms(rng.u64(..200)));
        let [from, to] = [(); 2].map(|()| world.replicas(rng.u16(..banks.len() as u16)).start);
        let pause = Fault::Pause(world.worker(rng.usize(..3)));
        world.inject(if from == to { pause } else { Fault::Cut(from, to) });
        world.run(ms(1000));
        assert_eq!(world.settle().done, 1);
    }
}

/// No table is saved in time, so the cancellation has to leave a line of open escrows.
#[test]
fn nor_does_it_if_the_cancellation_comes_from_a_line_of_escrows() {
    for seed in 0..200 {
        let (banks, rng) = (1 + seed as u16 % 2 * 2, &mut fastrand::Rng::with_seed(seed));
        let workers = (0..3).map(|worker| Some(worker % banks)).collect();
        let shape = Shape { seed, workers, banks: vec![1; banks.into()], ..Shape::default() };
        let mut world = World::new(Shape { early_save_time: Some(ms(4000)), ..shape });
        world.run(ms(3000));
        let search = Search { race: Some(ms(400)), race_puts: rng.u8(1..6), ..Search::default() };
        let root = world.search(search);
        world.submit(Mission::new(root));
        world.run(ms(rng.u64(..200)));
        let [from, to] = [(); 2].map(|()| world.replicas(rng.u16(..banks)).start);
        if from != to {
            world.inject(Fault::Cut(from, to));
        }
        world.run(ms(1000));
        assert_eq!(world.settle().done, 1);
    }
}
