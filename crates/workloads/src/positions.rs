//! `positions`: the distinct positions of Connect Four, each a goal that runs once.

use std::time::Instant;

use allback::{Context, Task, TaskError};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::answer::{Answer, count_task, counter};
use crate::{Bench, BenchError, Report};

/// How many positions there are after each number of plies, on 7 columns and 6 rows (OEIS A212693).
const PUBLISHED: [u64; 19] = [
    1,
    7,
    49,
    238,
    1_120,
    4_263,
    16_422,
    54_859,
    184_275,
    558_186,
    1_662_623,
    4_568_683,
    12_236_101,
    30_929_111,
    75_437_595,
    176_541_259,
    394_591_391,
    858_218_743,
    1_763_883_894,
];
/// Counts the positions at the last ply.
const POSITIONS: &str = "positions";

const COLUMNS: u32 = 7;
const ROWS: u32 = 6;
/// A column has a spare bit on top, so that no line runs on into the next.
const COLUMN_BITS: u32 = ROWS + 1;

/// The size of a `positions`.
#[derive(Clone, Debug, clap::Args)]
pub struct Positions {
    /// How many moves to make
    #[arg(long, default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u8).range(..PUBLISHED.len() as i64))]
    ply: u8,
    // It gains only a figure to compare with: 3.9 to 4.0 million positions a second. Off, since it
    // counts everything again. Turn it on for the ratio. See journal/goals.md.
    /// Afterwards, count them with a hash set on one thread, and report the ratio
    #[arg(long)]
    plain: bool,
}

impl Positions {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let ply = usize::from(self.ply);
        let tasks = PUBLISHED[..=ply].iter().sum();
        let expected = Answer { tasks, max_depth: ply as u64, ..Answer::default() };
        let job = bench.run_job(&Position::empty(self.ply), expected)?;
        let positions = counter(&job.status()?, POSITIONS);
        bench.figure(POSITIONS, positions);
        if positions != PUBLISHED[ply] {
            bench.problem(format!("positions is {positions}, expected {}", PUBLISHED[ply]));
        }
        Ok(())
    }

    /// With `--plain`, counts in this process, and adds the ratio to the cluster's report.
    pub fn compare(&self, report: &mut Report) {
        if self.plain {
            let began = Instant::now();
            let rate = count_plainly(self.ply) as f64 / began.elapsed().as_secs_f64();
            report.figure("plain_tasks_per_s", rate);
            report.figure("ratio_to_plain", report.tasks_per_s / rate);
        }
    }
}

/// A board, with one bit for each cell.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    /// The stones of the player who moved last.
    last_player: u64,
    stones: u64,
    plies_left: u8,
}

impl Task for Position {
    const NAME: &'static str = "positions";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        if self.plies_left == 0 {
            cx.add(POSITIONS, 1);
        }
        for next in self.moves() {
            cx.spawn_once(next.key().to_le_bytes(), &next)?;
        }
        Ok(())
    }
}

impl Position {
    fn empty(plies_left: u8) -> Position {
        Position { last_player: 0, stones: 0, plies_left }
    }

    /// No two positions have the same: a column of height h adds from 2^h - 1 to 2^(h+1) - 2.
    fn key(self) -> u64 {
        self.last_player + self.stones
    }

    fn moves(self) -> impl Iterator<Item = Position> {
        let Position { last_player, stones, plies_left } = self;
        let columns = if plies_left == 0 || self.is_won() { 0 } else { COLUMNS };
        let bottoms = (0..columns).map(|column| 1_u64 << (column * COLUMN_BITS));
        bottoms.filter(move |bottom| stones & bottom << (ROWS - 1) == 0).map(move |bottom| {
            let stones = stones | (stones + bottom);
            Position { last_player: stones ^ last_player, stones, plies_left: plies_left - 1 }
        })
    }

    fn is_won(self) -> bool {
        [1, COLUMN_BITS - 1, COLUMN_BITS, COLUMN_BITS + 1].into_iter().any(|step| {
            let pairs = self.last_player & self.last_player >> step;
            pairs & pairs >> (2 * step) != 0
        })
    }
}

/// The positions of every ply up to this one.
fn count_plainly(ply: u8) -> u64 {
    let (mut seen, mut stack) = (FxHashSet::default(), vec![Position::empty(ply)]);
    while let Some(position) = stack.pop() {
        stack.extend(position.moves().filter(|next| seen.insert(next.key())));
    }
    1 + seen.len() as u64
}

#[test]
fn the_rules_give_the_published_counts() {
    for ply in 0..=9 {
        assert_eq!(count_plainly(ply), PUBLISHED[..=ply.into()].iter().sum::<u64>());
    }
}
