//! Long tasks on an uneven fleet, in which slots fall idle and machines join at any time.
//!
//! Other modes' tasks end so soon that one which is left beside an idle slot still starts in time.

use allback_protocol::pool::DEFAULT;
use allback_protocol::task::Place;
use fastrand::Rng;

use crate::{Mission, POOL, Report, Shape, Step, TaskNo, World, ms, one_in, pick};

/// Runs one such seed. It has no faults.
///
/// # Panics
/// If a task waits beside an idle slot, or a promise is broken.
pub fn lulls(seed: u64, trace: bool) -> Report {
    let rng = &mut Rng::with_seed(seed);
    let (banks, workers, has_pool) = (rng.u16(1..=4), rng.usize(3..=8), rng.bool());
    // The first can run any task.
    let pools = (0..workers).map(|nth| match nth {
        2.. if has_pool => pick::<&[_]>(rng, &[&[DEFAULT], &[POOL], &[DEFAULT, POOL]]),
        0 if has_pool => &[DEFAULT, POOL],
        _ => &[DEFAULT],
    });
    let shape = Shape {
        seed,
        trace,
        pools: pools.collect(),
        banks: (0..banks).map(|_| pick(rng, &[1, 1, 3])).collect(),
        workers: (0..workers).map(|_| Some(rng.u16(..banks))).collect(),
        first_workers: rng.usize(2..=workers),
        slots: pick(rng, &[1, 2, 4]),
        larger_worker: rng.bool().then(|| rng.usize(..workers)),
        has_wide_tasks: one_in(rng, 3),
        is_mixed: one_in(rng, 3),
        spreads_names: rng.bool(),
        ..Shape::default()
    };
    let (mut world, late) = (World::new(shape.clone()), shape.first_workers..workers);
    for _ in 0..rng.usize(1..=3) {
        let pooled_rarity = if has_pool { pick(rng, &[1, 2, u32::MAX]) } else { u32::MAX };
        let root = tree(&mut world, rng, pooled_rarity, 2);
        world.submit(Mission { at: ms(rng.u64(..8000)), ..Mission::new(root) });
    }
    for worker in late {
        world.run(ms(rng.u64(..6000)));
        world.start(world.worker(worker));
    }
    world.settle()
}

/// Quick inner tasks have their workers ask for far more of the long leaves than they can run.
fn tree(world: &mut World, rng: &mut Rng, pooled_rarity: u32, levels: u32) -> TaskNo {
    let mut steps = Vec::from_iter(one_in(rng, pooled_rarity).then_some(Step::Pooled));
    if levels == 0 || levels == 1 && rng.bool() {
        steps.push(Step::Work(ms(pick(rng, &[1, 300, 4000, 8000]))));
        return world.task(steps);
    }
    for _ in 0..rng.usize(1..=6) {
        let key = rng.u64(..4);
        let place =
            pick(rng, &[Place::Anywhere, Place::Anywhere, Place::Key(key), Place::Away(key)]);
        steps.push(Step::spawn_at(place, tree(world, rng, pooled_rarity, levels - 1)));
    }
    world.task(steps)
}
