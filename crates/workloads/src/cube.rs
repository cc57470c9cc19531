//! `cube`: the states of Rubik's 2×2×2 cube, each a goal that runs once. Their graph has cycles.

use std::array;

use allback::{Context, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::answer::{Answer, CHECKSUM, count_task, mix, numbered_checksum};
use crate::{Bench, BenchError};

/// The eighth corner is held still.
const CORNERS: usize = 7;
/// 7! orders, and three twists for each corner but the last.
const STATES: u64 = 3_674_160;

/// A quarter turn of the upper, the right and the front face. Each says where the corner at each place
/// comes from, and how it is twisted on the way.
const TURNS: [([usize; CORNERS], [u8; CORNERS]); 3] = [
    ([3, 0, 1, 2, 4, 5, 6], [0, 0, 0, 0, 0, 0, 0]),
    ([4, 1, 2, 0, 6, 5, 3], [2, 0, 0, 1, 1, 0, 2]),
    ([1, 5, 2, 3, 0, 4, 6], [1, 2, 0, 0, 2, 1, 0]),
];

pub(crate) fn run(bench: &mut Bench) -> Result<(), BenchError> {
    let seed = bench.seed();
    let checksum = numbered_checksum(seed, STATES);
    let expected = Answer { tasks: STATES, checksum, ..Answer::default() };
    bench.run_job_of_any_depth(&Start { seed }, expected).map(drop)
}

/// A job's first task has no key, so the solved cube is its child: turns lead back there.
#[derive(Serialize, Deserialize)]
pub struct Start {
    seed: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct State {
    seed: u64,
    corners: [u8; CORNERS],
    twists: [u8; CORNERS],
}

impl Task for Start {
    const NAME: &'static str = "cube";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let corners = array::from_fn(|corner| corner as u8);
        State { seed: self.seed, corners, twists: [0; CORNERS] }.visit(cx)
    }
}

impl Task for State {
    const NAME: &'static str = "cube.state";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        cx.add_wrapping(CHECKSUM, mix(self.seed, self.number()));
        TURNS.iter().try_for_each(|(from, twist)| {
            let corners = from.map(|from| self.corners[from]);
            let twists = array::from_fn(|at| (self.twists[from[at]] + twist[at]) % 3);
            State { corners, twists, ..self }.visit(cx)
        })
    }
}

impl State {
    fn visit(self, cx: &mut Context) -> Result<(), TaskError> {
        Ok(cx.spawn_once([self.corners, self.twists].as_flattened(), &self)?)
    }

    /// Its own number below [`STATES`], so that the checksum is known without any search.
    fn number(&self) -> u64 {
        let order = self.corners.iter().enumerate().fold(0, |number, (at, corner)| {
            let smaller = self.corners[at..].iter().filter(|&later| later < corner).count();
            number * (CORNERS - at) + smaller
        });
        self.twists[1..].iter().fold(order as u64, |number, &twist| 3 * number + u64::from(twist))
    }
}
