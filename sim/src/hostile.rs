//! Jobs that make as much as they may of one thing, or more.

use std::time::Duration;

use allback_protocol::limits::{MAX_COUNTERS, MAX_PAYLOAD_BYTES, MAX_RESULTS_BYTES};
use allback_protocol::task::Place;
use fastrand::Rng;

use crate::{Mission, Shape, Step, TaskNo, World, ms, pick};

/// The most padding that leaves room for the name of a task or result.
const MOST_PADDING: usize = MAX_PAYLOAD_BYTES - 32;
/// On a healthy cluster, an honest job that needs a fraction of a second has this long.
const ON_TIME: Duration = Duration::from_secs(5);

/// Makes a shape fit for megabytes, and lowers the one limit that would take too many.
pub(crate) fn prepare(shape: &mut Shape) {
    shape.job_results_bytes = 6 << 20;
    // One task for each entry would take minutes to drop 20,000.
    shape.work_per_entry = shape.work_per_entry.max(1000);
    shape.window_bytes = shape.window_bytes.max(256 << 10);
    // A round trip for every few of thousands of results would make one run take minutes.
    shape.forces_sending_ahead = false;
    (shape.snapshot_after_bytes, shape.chunk_bytes) = (16 << 20, 512 << 10);
}

/// Draws a hostile job, and gives its first task. The checker knows whether it is over a limit.
pub(crate) fn draw(world: &mut World, rng: &mut Rng) -> TaskNo {
    let steps = match rng.u8(..6) {
        0 => counters(world, rng),
        1 => {
            let bytes = around(rng, world.shape.job_results_bytes, 3);
            results(world, rng, bytes)
        }
        2 => {
            let bytes = around(rng, MAX_RESULTS_BYTES, 2);
            let steps = results(world, rng, bytes);
            let (member, then) = (world.task(steps), world.task([]));
            vec![Step::scope(then, 1), spawn(rng, member, 0)]
        }
        3 => {
            let (children, bytes) = pick(rng, &[(12_000, 3500), (5000, 4096), (50, 1 << 20)]);
            (0..rng.usize(1..=children))
                .map(|_| Step::spawn(world.task([Step::Rant(bytes)])))
                .collect()
        }
        4 => {
            let (children, padding) = pick(rng, &[(20, MOST_PADDING), (400, 50_000), (20_000, 0)]);
            (0..rng.usize(1..=children))
                .map(|_| world.task([]))
                .collect::<Vec<_>>()
                .into_iter()
                .map(|child| spawn(rng, child, padding))
                .collect()
        }
        _ => {
            // A reference is larger between banks than in a commit.
            let most = MOST_PADDING / 10;
            let (child, tables) =
                (world.task([Step::Emit { tables: 1, padding: 0 }]), rng.usize(1..=most));
            let place = Place::Away(rng.u64(..));
            let spawn = Step::Spawn { child, place, priority: 0, tables, padding: 0 };
            vec![Step::Put, Step::Clone(tables), spawn]
        }
    };
    // Often at another bank than the job's home.
    let task = world.task(steps);
    world.task([Step::spawn_at(Place::Away(rng.u64(..)), task)])
}

/// Without any fault, submits an honest job just after a hostile one, and insists that it is on time.
pub(crate) fn race(world: &mut World, rng: &mut Rng) {
    (0..world.machines.len()).for_each(|machine| world.inject(crate::Fault::Start(machine)));
    world.run(ms(3000));
    let hostile = draw(world, rng);
    world.submit(Mission { streams: rng.bool(), ..Mission::new(hostile) });
    world.run(ms(rng.u64(..200)));

    let mut honest = world.task([Step::Emit { tables: 0, padding: 0 }]);
    for _ in 0..4 {
        let step = Step::spawn_at(Place::Away(rng.u64(..)), honest);
        honest = world.task([Step::Work(ms(1)), step, Step::Emit { tables: 0, padding: 0 }]);
    }
    world.submit(Mission::new(honest));
    let end = world.now() + ON_TIME;
    while !world.shared.checker().is_done(honest) {
        assert!(world.step(end), "limits: an honest job was not done within {ON_TIME:?}");
    }
}

/// Any amount up to `factor` times the limit, and often one that is close to it.
fn around(rng: &mut Rng, limit: usize, factor: usize) -> usize {
    let (any, near) = (rng.usize(..=limit * factor), limit - 2 + rng.usize(..5));
    pick(rng, &[any, near])
}

/// One task counts, or several do, with names that overlap.
fn counters(world: &mut World, rng: &mut Rng) -> Vec<Step> {
    // Every task has two counters of its own.
    let names = around(rng, MAX_COUNTERS - 2, 2).max(pick(rng, &[0, 0, 0, 45_000])) as u32;
    let share = names.div_ceil(pick(rng, &[1, 3, 100])).max(1);
    let counts = (0..names)
        .step_by(share as usize)
        .map(|first| Step::Count { first: first.saturating_sub(5), end: names.min(first + share) });
    let children: Vec<_> = counts.map(|count| world.task([count])).collect();
    children.into_iter().map(|child| spawn(rng, child, 0)).collect()
}

/// One task emits about so much, or several do.
fn results(world: &mut World, rng: &mut Rng, bytes: usize) -> Vec<Step> {
    let padding = pick(rng, &[3000, 100_000, MOST_PADDING]);
    let mut emits = vec![Step::Emit { tables: 0, padding }; bytes / (padding + 64)];
    emits.push(Step::Emit { tables: 0, padding: (bytes % (padding + 64)).min(MOST_PADDING) });
    let share = emits.len().div_ceil(pick(rng, &[1, 4, 100]));
    let children: Vec<_> = emits.chunks(share).map(|emits| world.task(emits.to_vec())).collect();
    children.into_iter().map(|child| spawn(rng, child, 0)).collect()
}

fn spawn(rng: &mut Rng, child: TaskNo, padding: usize) -> Step {
    let key = rng.u64(..);
    let place = pick(rng, &[Place::Anywhere, Place::Key(key)]);
    Step::Spawn { child, place, priority: 0, tables: 0, padding }
}
