//! Times the scheduler on drawn programs, in simulated time.
//!
//! The programs are like those of `allback bench shapes`, without tables. Processors cost nothing here,
//! so this shows only the waits that a policy causes. But it shows them without any noise.

use std::time::Duration;

use allback_protocol::task::Place;
use allback_sim::{Mission, Shape, Step, TaskNo, World, ms};
use clap::Parser;
use fastrand::Rng;

/// Prints the time that each drawn program takes, over its bound
#[derive(Parser)]
struct Flags {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many programs to run
    #[arg(long, default_value_t = 60)]
    count: u64,
    /// How many workers there are
    #[arg(long, default_value_t = 8)]
    workers: usize,
    /// How many slots each has
    #[arg(long, default_value_t = 8)]
    slots: u32,
    /// How many banks there are
    #[arg(long, default_value_t = 2)]
    banks: usize,
    /// The longest that a packet takes, in microseconds
    #[arg(long, default_value_t = 150)]
    delay_us: u64,
}

/// The traits of one program.
#[derive(Debug)]
struct Traits {
    task: Duration,
    is_heavy_tailed: bool,
    lines: u32,
    depth: u32,
    steps_move: bool,
    /// The bushes' work, over what the slots can do while a line runs.
    load: f32,
    keyed_percent: u8,
    has_hot_keys: bool,
    has_scopes: bool,
}

/// Writes a program down, and adds up its work.
struct Writer<'a> {
    world: &'a mut World,
    traits: &'a Traits,
    rng: Rng,
    work: Duration,
    tasks: u64,
    /// The least time from one worker to another.
    trip: Duration,
}

/// A task, and the longest path from its start.
type Written = (TaskNo, Duration);

impl Traits {
    fn draw(rng: &mut Rng, slots: f64) -> Traits {
        let task = Duration::from_secs_f64(log_uniform(rng, 200e-6, 0.1));
        let (lines, load) = (log_uniform(rng, 1.0, 65.0) as u32, log_uniform(rng, 0.02, 8.0));
        let depth = (20_000.0 / (load * slots + f64::from(lines))).clamp(30.0, 200.0) as u32;
        Traits {
            task: Duration::from_micros(task.as_micros() as u64),
            is_heavy_tailed: rng.bool(),
            lines,
            depth,
            steps_move: rng.bool(),
            load: load as f32,
            keyed_percent: [0, 30, 100][rng.usize(..3)],
            has_hot_keys: rng.bool(),
            has_scopes: rng.u8(..3) == 0,
        }
    }
}

impl Writer<'_> {
    fn line(&mut self, mean_bush: f64) -> Written {
        let mut next = None;
        for _ in 0..self.traits.depth {
            let size = (mean_bush * -(1.0 - self.rng.f64()).ln() + self.rng.f64()) as u64;
            let mut children = Vec::from_iter((size > 0).then(|| {
                let (place, bush) = (self.place(), self.bush(size));
                (place, bush, self.traits.has_scopes)
            }));
            let away = Place::Away(self.rng.u64(..));
            let place = if self.traits.steps_move { away } else { Place::Anywhere };
            children.extend(next.map(|next| (place, next, false)));
            next = Some(self.task(children));
        }
        next.expect("a line has steps")
    }

    fn bush(&mut self, size: u64) -> Written {
        let mut cuts = vec![1, size];
        cuts.extend((0..self.rng.u8(1..=4)).map(|_| self.rng.u64(1..=size)));
        cuts.sort_unstable();
        cuts.dedup();
        let children = cuts.windows(2).map(|cut| (self.place(), self.bush(cut[1] - cut[0]), false));
        let children = children.collect();
        self.task(children)
    }

    fn place(&mut self) -> Place {
        match (self.rng.u8(..100) < self.traits.keyed_percent, self.traits.has_hot_keys) {
            (false, _) => Place::Anywhere,
            (true, false) => Place::Key(self.rng.u64(..)),
            (true, true) => {
                Place::Away(allback_protocol::fleet::mix(
                    log_uniform(&mut self.rng, 1.0, 1e6) as u64
                ))
            }
        }
    }

    /// Each child comes with its place, and with whether it gets a scope of its own.
    fn task(&mut self, mut children: Vec<(Place, Written, bool)>) -> Written {
        let pareto = 0.348 * (1.0 - self.rng.f64()).powf(-1.0 / 1.5).min(250.0);
        let time = self.traits.task.mul_f64(if self.traits.is_heavy_tailed { pareto } else { 1.0 });
        (self.work, self.tasks) = (self.work + time, self.tasks + 1);
        let (mut steps, mut below) = (vec![Step::Work(time)], Duration::ZERO);
        self.rng.shuffle(&mut children);
        for (place, (child, path), has_scope) in children {
            steps.extend(has_scope.then(|| Step::scope(self.world.task([]), 1)));
            steps.push(Step::spawn_at(place, child));
            below = below.max(path + self.trip * u32::from(place != Place::Anywhere));
        }
        (self.world.task(steps), time + below)
    }
}

fn log_uniform(rng: &mut Rng, least: f64, most: f64) -> f64 {
    least * (most / least).powf(rng.f64())
}

/// Gives a program's time over its bound, and its loans for each task.
fn run(flags: &Flags, seed: u64) -> [f64; 2] {
    let delay = Duration::from_micros(flags.delay_us);
    let mut world = World::new(Shape {
        seed,
        banks: vec![3; flags.banks],
        workers: (0..flags.workers).map(|n| Some((n % flags.banks) as u16)).collect(),
        slots: flags.slots,
        note_units: u32::MAX,
        snapshot_after_bytes: 1 << 30,
        delay,
        forces_bursts: false,
        ..Shape::default()
    });
    let (mut rng, slots) = (Rng::with_seed(seed), flags.workers as f64 * f64::from(flags.slots));
    let traits = Traits::draw(&mut rng, slots);
    let (work, trip) = (Duration::ZERO, delay * 5 / 8);
    let mut writer = Writer { world: &mut world, traits: &traits, rng, work, tasks: 0, trip };
    let mean_bush = f64::from(traits.load) * slots / f64::from(traits.lines);
    let lines = (0..traits.lines).map(|_| (Place::Anywhere, writer.line(mean_bush), false));
    let lines = lines.collect();
    let (root, path) = writer.task(lines);
    let (bound, tasks) = (path.max(writer.work.div_f64(slots)), writer.tasks as f64);

    world.run(ms(3000));
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs > 0);
    let began = world.now();
    while world.report().done == 0 {
        world.run(bound / 500);
    }
    let ratio = (world.now() - began).div_duration_f64(bound);
    let loans = world.report().loans as f64 / tasks;
    println!("seed {seed}: {ratio:.2}, with {loans:.2} loans a task; {traits:?}");
    [ratio, loans]
}

fn main() {
    let flags = &Flags::parse();
    let mut runs: Vec<_> = std::thread::scope(|scope| {
        let seeds = flags.seed..flags.seed + flags.count;
        let threads: Vec<_> = seeds.map(|seed| scope.spawn(move || run(flags, seed))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a promise was broken")).collect()
    });
    runs.sort_by(|a, b| a[0].total_cmp(&b[0]));
    let mean = |n: usize| runs.iter().map(|run| run[n]).sum::<f64>() / runs.len() as f64;
    let [median, worst] = [runs.len() / 2, runs.len() - 1].map(|n| runs[n][0]);
    let [ratio, loans] = [0, 1].map(mean);
    println!("median {median:.3}, mean {ratio:.3}, worst {worst:.2}; {loans:.2} loans a task");
}
