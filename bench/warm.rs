//! The search of `warm.py`, in Rust. See journal/sticky-keys.md and journal/pools.md.
//!
//!     allback up --dir DIR --workers 8 --slots 1 -- target/release/examples/warm
//!     allback submit it warm '{"keys": 16, "lines": 8, "steps": 50, "load_ms": 3000, "step_ms": 20}' --wait

use std::collections::VecDeque;
use std::process::ExitCode;
use std::sync::Mutex;
use std::thread::sleep;
use std::time::Duration;

use allback::{Context, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

/// So many keys fit on a worker.
const KEPT: usize = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct Warm {
    /// Without any, no task is sticky.
    keys: u64,
    lines: u64,
    steps: u64,
    load_ms: u64,
    step_ms: u64,
    /// Every second step runs in this pool.
    pool: Option<String>,
    /// The first task has none.
    line: Option<u64>,
}

impl Task for Warm {
    const NAME: &'static str = "warm";

    fn sticky_key(&self) -> Option<u64> {
        self.line?.checked_rem(self.keys)
    }

    fn pool(&self) -> Option<&str> {
        self.pool.as_deref().filter(|_| self.steps % 2 == 1)
    }

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if self.line.is_none() {
            let mut lines = 0..self.keys.max(1) * self.lines;
            return Ok(lines.try_for_each(|n| cx.spawn(&Warm { line: Some(n), ..self.clone() }))?);
        }
        if let Some(key) = self.sticky_key() {
            let kept = cx.kept::<Mutex<VecDeque<u64>>>();
            let mut loaded = kept.lock().unwrap();
            if !loaded.contains(&key) {
                sleep(Duration::from_millis(self.load_ms));
                cx.add("loads", 1);
            }
            loaded.retain(|&other| other != key);
            loaded.push_front(key);
            loaded.truncate(KEPT);
        }
        sleep(Duration::from_millis(self.step_ms));
        if self.steps > 1 {
            cx.spawn(&Warm { steps: self.steps - 1, ..self })?;
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    Worker::new().task::<Warm>().main()
}
