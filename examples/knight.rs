//! Finds every knight's tour that starts in a corner. A board of 5 by 5 has 304.
//!
//!     cargo build --release --bin allback --example knight
//!     target/release/allback up --dir cluster -- target/release/examples/knight
//!     target/release/allback submit tours board 5 --wait --join ADDRS

use allback::{Context, TableRef, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

/// Works out which squares are a knight's move apart, and shares that as a table.
#[derive(Serialize, Deserialize)]
struct Board(u8);

/// Tries each move from the end of `path`.
#[derive(Serialize, Deserialize)]
struct Tour {
    moves: TableRef,
    path: Vec<usize>,
}

impl Task for Board {
    const NAME: &str = "board";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let squares = || (0..self.0).flat_map(|x| (0..self.0).map(move |y| (x, y)));
        let from =
            |(x, y): (u8, u8)| squares().map(move |(a, b)| x.abs_diff(a) * y.abs_diff(b) == 2);
        let moves = cx.put(squares().flat_map(from).map(u8::from).collect::<Vec<_>>())?;
        Ok(cx.spawn(&Tour { moves, path: vec![0] })?)
    }
}

impl Task for Tour {
    const NAME: &str = "tour";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let moves = cx.map(&self.moves)?;
        let (squares, here) = (moves.len().isqrt(), self.path[self.path.len() - 1]);
        if self.path.len() == squares {
            cx.add("tours", 1);
            cx.emit(&self.path)?;
        }
        for next in
            (0..squares).filter(|to| moves[here * squares + to] == 1 && !self.path.contains(to))
        {
            cx.spawn(&Tour {
                moves: self.moves.clone(),
                path: [&self.path[..], &[next]].concat(),
            })?;
        }
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    Worker::new().task::<Board>().task::<Tour>().main()
}
