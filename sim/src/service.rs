//! A cluster that is sold as a service: small jobs keep coming, beside a huge one and one owner's flood.

use std::time::Duration;

use allback_protocol::settings::JobOptions;
use allback_protocol::task::Place;
use fastrand::Rng;

use crate::{Fault, Mission, Report, Shape, Step, TaskNo, World, ms, one_in, pick};

/// The size of such a cluster, and of its jobs.
#[derive(Clone, Debug)]
pub struct Service {
    /// The source of all randomness.
    pub seed: u64,
    /// How many banks there are.
    pub banks: u16,
    /// How many workers.
    pub workers: usize,
    /// How many slots each has.
    pub slots: u32,
    /// The mean time of a task of the huge job, and of the flood.
    pub long_task: Duration,
    /// That of a small job's.
    pub short_task: Duration,
    /// How many small jobs come in a second.
    pub rate: f64,
    /// For how long they come.
    pub span: Duration,
    /// Among how many owners they are divided.
    pub owners: u32,
    /// How many jobs one more owner submits at once, after a quarter of that time.
    pub flood: usize,
    /// What befalls a machine after half of it.
    pub fault: Option<fn(&World) -> Fault>,
}

/// What came of a [`Service`].
pub struct Delays {
    /// How much longer than its longest path each small job took, in order.
    pub small: Vec<Duration>,
    /// The part of the slots that were busy while they came.
    pub busy: f64,
}

/// A task, and the longest path from its start.
type Written = (TaskNo, Duration);

/// Runs a service of a size and with a fault that the seed draws.
///
/// # Panics
/// Unless every job is done with exact counts, and most small ones have not waited for a long task.
pub fn service(seed: u64, trace: bool) -> Report {
    let rng = &mut Rng::with_seed(seed);
    let (banks, slots) = (rng.u16(1..=2), pick(rng, &[1, 1, 2, 8]));
    let faults: [fn(&World) -> Fault; 5] = [
        |world| Fault::Kill(world.worker(3)),
        |world| Fault::PowerOff(world.worker(3)),
        |world| Fault::Drain(world.worker(0)),
        |world| Fault::BreakLink(world.worker(0)),
        |world| Fault::Kill(world.leader(0).unwrap_or(0)),
    ];
    let service = Service {
        seed,
        banks,
        workers: usize::from(banks) * if slots == 1 { 8 } else { 4 },
        slots,
        long_task: ms(rng.u64(1000..3000)),
        short_task: ms(rng.u64(1..20)),
        rate: 4.0,
        span: ms(20_000),
        owners: rng.u32(1..8),
        flood: pick(rng, &[0, 40]),
        fault: Some(pick(rng, &faults)),
    };
    let mut world = service.world(trace);
    let median = service.run(&mut world).quantile(0.5);
    assert!(median <= ms(250), "reserve: half of the small jobs were {median:?} late");
    world.settle()
}

impl Service {
    /// Its cluster, once all have joined.
    pub fn world(&self, trace: bool) -> World {
        let mut world = World::new(Shape {
            seed: self.seed,
            banks: vec![3; self.banks.into()],
            workers: (0..self.workers).map(|n| Some(n as u16 % self.banks)).collect(),
            slots: self.slots,
            note_units: u32::MAX,
            snapshot_after_bytes: 1 << 30,
            delay: Duration::from_micros(300),
            forces_bursts: false,
            spreads_names: true,
            trace,
            ..Shape::default()
        });
        world.run(ms(3000));
        world
    }

    /// Runs until the last small job is done. The huge one then has work left.
    pub fn run(&self, world: &mut World) -> Delays {
        let (rng, slots) = (&mut Rng::with_seed(self.seed), self.workers as u32 * self.slots);
        let head_start = self.long_task + ms(3000);
        let work = (head_start + self.span + 2 * self.long_task) * slots;
        let huge = self.tree(world, rng, work.div_duration_f64(self.long_task) as usize);
        world.submit(Mission::new(huge));
        world.run(head_start);

        let (began, mut at, mut small) = (world.now(), world.now(), Vec::new());
        while at < began + self.span {
            let (root, path) = self.small_job(world, rng);
            world.submit(Mission {
                at,
                options: JobOptions::new().owner(rng.u32(..self.owners).to_string()),
                ..Mission::new(root)
            });
            small.push((root, at + path));
            at += exponential(rng, Duration::from_secs_f64(1.0 / self.rate));
        }
        for _ in 0..self.flood {
            let root = self.tree(world, rng, 2);
            world.submit(Mission {
                at: began + self.span / 4,
                options: JobOptions::new().owner("flood"),
                ..Mission::new(root)
            });
        }
        let worked = world.report().worked_ms;
        world.run(self.span / 2);
        self.fault.into_iter().for_each(|fault| world.inject(fault(world)));
        world.run(self.span / 2);
        let busy = ms(world.report().worked_ms - worked).div_duration_f64(self.span * slots);
        let mut small = Vec::from_iter(small.into_iter().map(|(root, earliest)| {
            world.run_until(|world| world.is_done(root));
            world.shared.checker().announced_at(root).saturating_sub(earliest)
        }));
        small.sort_unstable();
        Delays { small, busy }
    }

    /// So many long tasks, which are the leaves of a tree.
    fn tree(&self, world: &mut World, rng: &mut Rng, leaves: usize) -> TaskNo {
        if leaves <= 1 {
            return world.task([Step::Work(self.long_task.mul_f64(0.5 + rng.f64()))]);
        }
        let parts = leaves.min(8);
        let child = |nth| Step::spawn(self.tree(world, rng, (leaves + nth) / parts));
        let children = Vec::from_iter((0..parts).map(child));
        world.task(children)
    }

    /// A line of nested scopes, or a task with a few children of which some have keys.
    fn small_job(&self, world: &mut World, rng: &mut Rng) -> Written {
        let mut task = |rng: &mut Rng, spawns: Vec<Step>, below: Duration| {
            let time = exponential(rng, self.short_task);
            (world.task([Step::Work(time)].into_iter().chain(spawns)), time + below)
        };
        if one_in(rng, 3) {
            let innermost = task(rng, Vec::new(), Duration::ZERO);
            return (0..rng.u8(1..=10)).fold(innermost, |(inner, path), _| {
                let (then, time) = task(rng, Vec::new(), Duration::ZERO);
                task(rng, vec![Step::scope(then, 1), Step::spawn(inner)], path + time)
            });
        }
        let (mut spawns, mut longest) = (Vec::new(), Duration::ZERO);
        for _ in 0..rng.u8(..=8) {
            let (child, time) = task(rng, Vec::new(), Duration::ZERO);
            let place = if one_in(rng, 4) { Place::Key(rng.u64(..)) } else { Place::Anywhere };
            spawns.push(Step::spawn_at(place, child));
            longest = longest.max(time);
        }
        task(rng, spawns, longest)
    }
}

impl Delays {
    /// The delay that this `part` of the small jobs did not exceed.
    pub fn quantile(&self, part: f64) -> Duration {
        self.small[((self.small.len() - 1) as f64 * part) as usize]
    }
}

fn exponential(rng: &mut Rng, mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - rng.f64()).ln())
}
