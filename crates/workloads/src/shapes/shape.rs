//! What a seed draws: the traits of one program. bench/README.md lists their ranges.

use std::fmt;

use bytesize::ByteSize;
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::answer::mix;

/// The memory budget that each machine should have while it runs `shapes`. Libraries are sized by it.
pub const SHAPES_MEMORY_BUDGET: u64 = 200_000_000;

const LARGEST_TABLE_BYTES: u64 = 500_000_000;

/// One program. Every task carries a copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub seed: u64,
    /// A task's mean time.
    pub task_us: u32,
    pub heavy_tailed: bool,
    pub lines: u32,
    /// Whether a line's next step must run on another worker.
    pub steps_move: bool,
    /// The bushes' work, over what the slots can do while the longest line runs.
    pub bush_work: f32,
    pub keyed_percent: u8,
    pub zipf_keys: bool,
    /// One in this many steps puts a table.
    pub steps_put_every: u32,
    pub bushes_put_every: Option<u32>,
    pub table_bytes: u64,
    /// How many tables each table contains, once its task has any.
    pub contains: u8,
    /// Whether a putter also takes tables out of the newest one that it holds.
    pub takes_out: bool,
    pub steps_read: bool,
    pub bushes_read_every: Option<u32>,
    /// Whether readers use `map`, and not `read`.
    pub maps: bool,
    pub library_tables: u32,
    /// The size of those tables together.
    pub library_bytes: u64,
    pub scopes: Scopes,
    /// The steps of the longest line. This and `bush_tasks` are not drawn, but scaled to the cluster.
    pub depth: u32,
    /// The mean size of a step's bush.
    pub bush_tasks: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scopes {
    None,
    /// Each bush is a scope.
    Finished,
    /// Each bush is a scope, which one of its tasks cancels.
    Cancelled,
}

impl Shape {
    pub fn draw(seed: u64) -> Shape {
        let rng = &mut Rng::with_seed(mix(seed, 0));
        let count = |rng: &mut Rng, most: u32| log_uniform(rng, 1.0, f64::from(most + 1)) as u32;
        let steps_put_every = count(rng, 100);
        let budget = SHAPES_MEMORY_BUDGET as f64;
        let library_bytes = log_uniform(rng, budget / 16.0, budget * 4.0) as u64;
        let library_tables = count(rng, 16).max(library_bytes.div_ceil(LARGEST_TABLE_BYTES) as u32);
        let has_library = rng.bool();
        Shape {
            seed,
            task_us: log_uniform(rng, 100.0, 100_000.0) as u32,
            heavy_tailed: rng.bool(),
            lines: count(rng, 64),
            steps_move: rng.bool(),
            bush_work: log_uniform(rng, 0.02, 2.0) as f32,
            keyed_percent: one_of(rng, [0, 30, 100]),
            zipf_keys: rng.bool(),
            steps_put_every,
            bushes_put_every: (rng.u8(..4) == 0).then_some(steps_put_every),
            table_bytes: log_uniform(rng, 100.0, LARGEST_TABLE_BYTES as f64) as u64,
            contains: rng.u8(..=3),
            takes_out: rng.bool(),
            steps_read: rng.bool(),
            bushes_read_every: one_of(rng, [None, Some(64), Some(4)]),
            maps: rng.bool(),
            library_tables: if has_library { library_tables } else { 0 },
            library_bytes: if has_library { library_bytes } else { 0 },
            scopes: one_of(rng, [Scopes::None, Scopes::None, Scopes::Finished, Scopes::Cancelled]),
            depth: 1,
            bush_tasks: 0.0,
        }
    }
}

/// Draws a size evenly in its logarithm.
pub fn log_uniform(rng: &mut Rng, least: f64, most: f64) -> f64 {
    least * (most / least).powf(rng.f64())
}

fn one_of<T: Copy, const N: usize>(rng: &mut Rng, choices: [T; N]) -> T {
    choices[rng.u32(..N as u32) as usize]
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let when = |is_so: bool, text: &'static str| if is_so { text } else { "" };
        let size = |bytes: u64| ByteSize(bytes).display().si();
        let (ms, tail) = (f64::from(self.task_us) / 1e3, when(self.heavy_tailed, " heavy"));
        write!(f, "{ms:.2} ms{tail}, {} lines of {}", self.lines, self.depth)?;
        write!(f, "{}, bushes {:.2}", when(self.steps_move, " moving"), self.bush_work)?;
        if self.keyed_percent > 0 {
            write!(f, " {}% keyed{}", self.keyed_percent, when(self.zipf_keys, " Zipf"))?;
        }
        write!(f, "{}", when(self.scopes == Scopes::Finished, " in scopes"))?;
        write!(f, "{}", when(self.scopes == Scopes::Cancelled, " in cancelled scopes"))?;
        write!(f, ", {} put by 1/{} steps", size(self.table_bytes), self.steps_put_every)?;
        if let Some(every) = self.bushes_put_every {
            write!(f, " and 1/{every} others")?;
        }
        if self.contains > 0 {
            write!(f, " containing {}{}", self.contains, when(self.takes_out, " taken out"))?;
        }
        let how = if self.maps { "mapped" } else { "read" };
        match (self.steps_read, self.bushes_read_every) {
            (true, Some(every)) => write!(f, ", {how} by steps and 1/{every} others")?,
            (true, None) => write!(f, ", {how} by steps")?,
            (false, Some(every)) => write!(f, ", {how} by 1/{every} others")?,
            (false, None) => {}
        }
        if self.library_tables > 0 {
            write!(f, ", library of {} in {}", size(self.library_bytes), self.library_tables)?;
        }
        Ok(())
    }
}
