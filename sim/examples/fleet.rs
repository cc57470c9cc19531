//! The main job on a fleet of one-slot workers, in simulated time.
//!
//! The tree follows the laws of `allback bench search --shuffle`. A table only takes time to make. Processors cost nothing
//! here, so this shows the waits that the scheduler and the banks' paces cause, with as many workers to a bank as a fleet has.

use std::time::Duration;

use allback_protocol::fleet::mix;
use allback_protocol::task::Place;
use allback_sim::{Mission, Shape, Step, TaskNo, World, ms};
use clap::Parser;
use fastrand::Rng;

const TASK_S: f64 = 0.043;
const LEVEL_S: f64 = 0.43;
const CHAINS: u64 = 4;
/// A chain's last levels have no bushes.
const BARE_LEVELS: u32 = 32;

/// Prints the share of the slots' time that the search uses, and what its chains waited
#[derive(Parser)]
struct Flags {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 500)]
    workers: usize,
    #[arg(long, default_value_t = 2)]
    banks: usize,
    /// The slice has 550
    #[arg(long, default_value_t = 200)]
    depth: u32,
    /// The mean seconds in which a table is made
    #[arg(long, default_value_t = 0.9)]
    making: f64,
}

/// Writes the tree down, and adds up its work.
struct Writer<'a> {
    world: &'a mut World,
    flags: &'a Flags,
    rng: Rng,
    work: Duration,
}

/// The steps of one chain that have not begun, the next one last, each with its time.
type Chain = Vec<(TaskNo, Duration)>;

impl Writer<'_> {
    fn chain(&mut self, tasks: u64) -> Chain {
        let (mut steps, depth) = (Chain::new(), self.flags.depth);
        for level in (0..depth).rev() {
            let mean = tasks as f64 / f64::from(depth - BARE_LEVELS);
            let side = if level < depth - BARE_LEVELS { 2.0 * self.rng.f64() * mean } else { 0.0 };
            let mut children = self.bushes(side as u64);
            children.extend(steps.last().map(|&(next, _)| next));
            steps.push(self.task(children, 12));
        }
        steps
    }

    fn bushes(&mut self, mut tasks: u64) -> Vec<TaskNo> {
        let count = self.rng.u64(1..=5).min(tasks);
        let bush = |left: u64| {
            let part = if left == 1 { 1.0 } else { 2.0 * self.rng.f64() / left as f64 };
            let size = 1 + ((tasks - left) as f64 * part) as u64;
            tasks -= size;
            let children = self.bushes(size - 1);
            self.task(children, 7000).0
        };
        (1..=count).rev().map(bush).collect()
    }

    /// It makes a table in one of so many cases.
    fn task(&mut self, mut children: Vec<TaskNo>, makes_one_in: u32) -> (TaskNo, Duration) {
        let pareto = (1.0 - self.rng.f64() * (1.0 - 256_f64.powf(-1.5))).powf(-1.0 / 1.5) / 2.813;
        let tables = f64::from(self.rng.u32(..makes_one_in) == 0) * 2.0 * self.rng.f64();
        let time = Duration::from_secs_f64(TASK_S * pareto + tables * self.flags.making);
        self.work += time;
        self.rng.shuffle(&mut children);
        let spawn = |child| match self.rng.u8(..100) {
            ..30 => Step::spawn_at(Place::Away(mix((20.0 * self.rng.f64()).exp2() as u64)), child),
            _ => Step::spawn_at(Place::Anywhere, child),
        };
        let steps = [Step::Work(time)].into_iter().chain(children.into_iter().map(spawn));
        (self.world.task(Vec::from_iter(steps)), time)
    }
}

fn main() {
    let flags = &Flags::parse();
    let mut world = World::new(Shape {
        seed: flags.seed,
        banks: vec![1; flags.banks],
        workers: (0..flags.workers).map(|n| Some((n % flags.banks) as u16)).collect(),
        slots: 1,
        note_units: u32::MAX,
        snapshot_after_bytes: 1 << 30,
        delay: ms(2),
        sync_time: ms(10),
        forces_bursts: false,
        ..Shape::default()
    });
    let slots = flags.workers as f64;
    let tasks = (slots * f64::from(flags.depth) * LEVEL_S / TASK_S) as u64;
    let (rng, work) = (Rng::with_seed(flags.seed), Duration::ZERO);
    let mut writer = Writer { world: &mut world, flags, rng, work };
    let mut chains = Vec::from_iter((0..CHAINS).map(|_| writer.chain(tasks * 3 / 4 / CHAINS)));
    let mut children = writer.bushes(tasks / 4);
    children.extend(chains.iter().filter_map(|chain| Some(chain.last()?.0)));
    let (root, _) = writer.task(children, 1);
    let limit = writer.work.div_f64(slots);

    world.run(ms(3000));
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs > 0);
    let (began, mut told) = (world.now(), (world.now(), 0));
    let (mut ready, mut waits) = (vec![began; chains.len()], Vec::new());
    while world.report().done == 0 {
        world.run(ms(5));
        let now = world.now();
        for (chain, ready) in chains.iter_mut().zip(&mut ready) {
            if let Some((_, time)) = chain.pop_if(|(step, _)| !world.machines_of(*step).is_empty())
            {
                waits.push(now.saturating_sub(*ready));
                *ready = now + time;
            }
        }
        if now >= told.0 + ms(5000) {
            let runs = world.report().runs;
            let used = 100.0 * (runs - told.1) as f64 * TASK_S / 5.0 / slots;
            let depths = Vec::from_iter(chains.iter().map(|it| flags.depth as usize - it.len()));
            println!("{:.0?}: {used:.0}%, chains at {depths:?}", now - began);
            told = (now, runs);
        }
    }
    waits.sort_unstable();
    let [typical, slow] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    let mean = waits.iter().sum::<Duration>() / waits.len() as u32;
    let share = 100.0 * limit.div_duration_f64(world.now() - began);
    println!(
        "{share:.1}% of the slots; a step waits {typical:.0?}, {mean:.0?} on average, and one in 100 {slow:.0?}"
    );
}
