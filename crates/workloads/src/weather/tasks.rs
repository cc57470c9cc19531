//! The search of `weather`. Its tasks tell the runtime nothing of their time, memory or machine.

use std::f64::consts::TAU;
use std::sync::LazyLock;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use allback::{Context, Place, TableRef, Task, TaskError};
use clap::ValueEnum;
use fastrand::Rng;
use memmap2::{MmapMut, MmapOptions};
use serde::{Deserialize, Serialize};

use super::forecast::Health;
use crate::answer::{Answer, CHECKSUM, count_task, mix};
use crate::content::Content;
use crate::{ByteRange, meter};

/// Tells the tasks, and not the runtime, what is wrong with their machine.
pub const HEALTH_VARIABLE: &str = "WEATHER_HEALTH";
/// What a machine has for its tasks together.
pub const TASK_MEMORY: u64 = 320_000_000;

const SLOWDOWN: u32 = 30;
/// A task takes its memory in 1 to 40 such pieces.
const PIECE_BYTES: usize = 5_000_000;

static HEALTH: LazyLock<Health> = LazyLock::new(|| {
    let given = std::env::var(HEALTH_VARIABLE).ok();
    given.and_then(|word| Health::from_str(&word, true).ok()).unwrap_or(Health::Sound)
});

/// Fails on a machine that is said to be broken.
pub fn find_solver() -> Result<(), TaskError> {
    if *HEALTH == Health::Broken { Err("this machine has no solver".into()) } else { Ok(()) }
}

/// What every task is told.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tree {
    pub seed: u64,
    pub mean: Duration,
    pub table_bytes: ByteRange,
    pub takes_memory: bool,
    pub outage: Option<(SystemTime, SystemTime)>,
}

/// What a subtree comes to.
pub struct Walk {
    pub answer: Answer,
    pub work: Duration,
    pub longest_path: Duration,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Node {
    id: u64,
    /// In its subtree, with itself.
    tasks: u64,
}

/// What one task does.
struct Step {
    time: Duration,
    pieces: u32,
    reads: bool,
    puts: bool,
    children: Vec<Node>,
}

impl Tree {
    pub fn root(self, tasks: u64) -> Goal {
        Goal { tree: self, node: Node { id: self.seed, tasks }, table: None }
    }

    /// Works out the answer without a cluster.
    pub fn walk(&self, tasks: u64) -> Walk {
        self.walk_from(self.root(tasks).node, false)
    }

    fn walk_from(&self, node: Node, has_table: bool) -> Walk {
        let Step { time, reads, puts, children, .. } = self.step(node);
        let answer = Answer {
            tasks: 1,
            checksum: node.id,
            tables_created: puts.into(),
            tables_read: (reads && has_table).into(),
            ..Answer::default()
        };
        let below = children.into_iter().map(|child| self.walk_from(child, has_table || puts));
        below.fold(Walk { answer, work: time, longest_path: time }, |all, child| Walk {
            answer: all.answer.merge(child.answer),
            work: all.work + child.work,
            longest_path: all.longest_path.max(time + child.longest_path),
        })
    }

    fn step(&self, node: Node) -> Step {
        let mut dice = Rng::with_seed(mix(self.seed, node.id));
        // Log-normal with a mean of 1. The longest hundredth of the tasks has a twelfth of the work.
        let normal = (-2.0 * (1.0 - dice.f64()).ln()).sqrt() * (TAU * dice.f64()).cos();
        let length = (normal - 0.5).exp().min(10.0);
        // As with a solver, a long task tends to be a large one.
        let pieces = (length * 0.5 * 20f64.powf(dice.f64())).clamp(1.0, 40.0) as u32;
        let below = node.tasks - 1;
        let mut cuts: Vec<u64> = (1..dice.u64(8..=24)).map(|_| dice.u64(..=below)).collect();
        cuts.extend([0, below]);
        cuts.sort_unstable();
        cuts.dedup();
        Step {
            time: self.mean.mul_f64(length),
            pieces: if self.takes_memory { pieces } else { 0 },
            reads: dice.u8(..4) == 0,
            puts: below >= 20,
            children: (cuts.windows(2))
                .map(|cut| Node { id: dice.u64(..), tasks: cut[1] - cut[0] })
                .collect(),
        }
    }
}

/// A node of the search, with the table of its nearest ancestor that has put one.
#[derive(Serialize, Deserialize)]
pub struct Goal {
    tree: Tree,
    node: Node,
    table: Option<(Content, TableRef)>,
}

impl Task for Goal {
    const NAME: &'static str = "weather";

    fn run(mut self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        find_solver()?;
        if *HEALTH == Health::Lying {
            return Ok(());
        }
        if self.tree.outage.is_some_and(|(start, end)| (start..end).contains(&SystemTime::now())) {
            return Err("the service that all tasks call is down".into());
        }
        let step = self.tree.step(self.node);
        if let Some((content, table)) = self.table.as_ref().filter(|_| step.reads) {
            content.read(cx, table)?;
        }
        work(step.time, step.pieces)?;
        cx.add_wrapping(CHECKSUM, self.node.id);
        if step.puts {
            let content = self.tree.table_bytes.content(self.node.id);
            self.table = Some((content, content.put(cx)?));
        }
        for child in step.children {
            self.node = child;
            let is_keyed = child.id % 10 < 3;
            cx.spawn_at(if is_keyed { Place::Key(child.id) } else { Place::Anywhere }, &self)?;
        }
        Ok(())
    }
}

/// Blocks for what takes `time` on a sound machine, and takes its memory in the first half of that.
pub fn work(time: Duration, pieces: u32) -> std::io::Result<()> {
    let time = time * if *HEALTH == Health::Slow { SLOWDOWN } else { 1 };
    let (began, mut memory) = (Instant::now(), Vec::new());
    for piece in 0..pieces {
        sleep((time * piece / (2 * pieces)).saturating_sub(began.elapsed()));
        memory.push(take_piece()?);
    }
    sleep(time.saturating_sub(began.elapsed()));
    meter::count_busy(time);
    Ok(())
}

/// Straight from the kernel, as a solver's `malloc` takes so large a piece.
fn take_piece() -> std::io::Result<MmapMut> {
    MmapOptions::new().len(PIECE_BYTES).populate().map_anon()
}

/// Grows by up to 500 MB a second, and never returns.
#[derive(Serialize, Deserialize)]
pub struct Hog;

impl Task for Hog {
    const NAME: &'static str = "weather.hog";

    fn run(self, _: &mut Context) -> Result<(), TaskError> {
        let mut memory = Vec::new();
        loop {
            // Its pretended machine is long lost by then, and the real one must not be.
            if memory.len() * PIECE_BYTES < 4 * TASK_MEMORY as usize {
                memory.push(take_piece()?);
            }
            sleep(Duration::from_millis(10));
        }
    }
}

#[test]
fn a_tree_has_the_tasks_and_nearly_the_work_that_were_asked_for() {
    let (mean, table_bytes) = (Duration::from_millis(100), "1KB".parse().unwrap());
    let tree = Tree { seed: 5, mean, table_bytes, takes_memory: true, outage: None };
    let Walk { answer, work, longest_path } = tree.walk(20_000);
    assert_eq!(answer.tasks, 20_000);
    assert!(answer.tables_created > 100 && answer.tables_read > 4000, "{answer:?}");
    assert!((1900..2100).contains(&work.as_secs()), "{work:?}");
    assert!((mean * 10..mean * 40).contains(&longest_path), "{longest_path:?}");
}
