//! Counts what three kinds of job cost in messages, in simulated time. They are like `search --shuffle --blocking`,
//! `scatter` and `chain` of `allback bench`, on 16 workers of 8 slots in 4 banks.

use allback_protocol::task::Place;
use allback_sim::{Mission, Shape, Step, TaskNo, World, ms};
use fastrand::Rng;

/// Writes a job down, and gives its first task.
type Write = fn(&mut World, &mut Rng) -> TaskNo;

const SEEDS: u64 = 24;

fn search(world: &mut World, rng: &mut Rng, tasks: u32) -> TaskNo {
    let left = rng.u32(..tasks);
    let mut steps = vec![Step::Work(ms(rng.u64(1..20)))];
    for size in [left, tasks - 1 - left].into_iter().filter(|&size| size > 0) {
        steps.push(Step::spawn_at(Place::Away(rng.u64(..)), search(world, rng, size)));
    }
    world.task(steps)
}

fn scatter(world: &mut World, rng: &mut Rng) -> TaskNo {
    let mut leaf = || Step::spawn_at(Place::Key(rng.u64(..)), world.task([Step::Work(ms(10))]));
    let steps = Vec::from_iter((0..10_000).map(|_| leaf()));
    world.task(steps)
}

fn chain(world: &mut World, rng: &mut Rng) -> TaskNo {
    let last = world.task([]);
    (0..1000).fold(last, |next, _| world.task([Step::spawn_at(Place::Away(rng.u64(..)), next)]))
}

/// Gives milliseconds, turns of processes, log entries, loans and KiB on links.
fn run(seed: u64, write: Write) -> [u64; 5] {
    let mut world = World::new(Shape {
        seed,
        banks: vec![1; 4],
        workers: (0..16).map(|n| Some(n % 4)).collect(),
        slots: 8,
        note_units: u32::MAX,
        snapshot_after_bytes: 1 << 30,
        forces_bursts: false,
        ..Shape::default()
    });
    let root = write(&mut world, &mut Rng::with_seed(seed));
    let counts = |world: &World| {
        let bytes: usize = (0..world.client(0)).map(|it| world.received_bytes(it)).sum();
        let report = world.report();
        [
            world.now().as_millis() as u64,
            report.turns,
            report.entries,
            report.loans,
            bytes as u64 >> 10,
        ]
    };
    world.run(ms(3000));
    let before = counts(&world);
    world.submit(Mission::new(root));
    world.run_until(|world| world.is_done(root));
    let after = counts(&world);
    std::array::from_fn(|n| after[n] - before[n])
}

fn main() {
    let jobs: [(_, Write); 3] = [
        ("search", |world, rng| search(world, rng, 10_000)),
        ("scatter", scatter),
        ("chain", chain),
    ];
    for (name, write) in jobs {
        let runs: Vec<_> = std::thread::scope(|scope| {
            let threads =
                Vec::from_iter((0..SEEDS).map(|seed| scope.spawn(move || run(seed, write))));
            threads.into_iter().map(|it| it.join().expect("a promise was broken")).collect()
        });
        let [time, turns, entries, loans, kib] =
            std::array::from_fn(|n| runs.iter().map(|run| run[n]).sum::<u64>() / SEEDS);
        println!("{name}: {time} ms, {turns} turns, {entries} entries, {loans} loans, {kib} KiB");
    }
}
