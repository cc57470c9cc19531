//! The worker for the scripts that need tasks in Rust. They submit those as JSON.
//!
//! The counter `before` has the last moment at which a task ran before the stretch in question.

mod unwritten;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use allback::{Context, Role, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Late {
    /// Runs after the stretch, and says so in the counter `after`.
    After(String),
    /// Opens a scope that waits for this goal.
    Ask(Box<Late>),
    /// One goal of a graph in which each waits for 130 later ones. The last waits until there is a file `go`.
    Dense { at: u32, goals: u32 },
}

fn wait(cx: &mut Context, role: Role, key: u32, goal: Late) -> Result<(), allback::Error> {
    cx.wait_as(role, key.to_le_bytes(), &goal)
}

fn await_go() {
    while !std::env::temp_dir().join("go").exists() {
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn now_ms() -> Result<u64, TaskError> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64)
}

impl Task for Late {
    const NAME: &str = "late";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let after = Late::After(String::new());
        match self {
            Late::After(_) => {
                // Counted down from a day far ahead, so that the maximum is the earliest.
                cx.max("after", 4_000_000_000_000 - now_ms()?);
                return Ok(());
            }
            Late::Ask(goal) => cx.scope(&after, |cx| wait(cx, Role::Plain, 0, *goal))?,
            Late::Dense { at, goals } if at == goals => await_go(),
            Late::Dense { at, goals } => {
                let hash = |k| BuildHasherDefault::<DefaultHasher>::new().hash_one((at, k)) as u32;
                let random = (0..128).map(|k| at + 1 + hash(k) % (goals - at));
                for at in random.chain([1, 2].map(|k| goals.min(2 * at + k))) {
                    wait(cx, Role::Plain, at, Late::Dense { at, goals })?;
                }
            }
        }
        cx.max("before", now_ms()?);
        Ok(())
    }
}

fn main() -> ExitCode {
    Worker::new().task::<Late>().task::<unwritten::Unwritten>().main()
}
