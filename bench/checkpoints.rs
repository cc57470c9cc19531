//! The Rust worker of `checkpoints.py`.

use std::process::ExitCode;
use std::time::Duration;

use allback::{Context, TableRef, Task, TaskError, Worker};

#[derive(serde::Serialize, serde::Deserialize)]
struct Steps {
    left: u32,
    seconds: f64,
    bytes: usize,
    state: Option<TableRef>,
}

impl Task for Steps {
    const NAME: &'static str = "steps";

    fn run(mut self, cx: &mut Context) -> Result<(), TaskError> {
        while self.left > 0 {
            std::thread::sleep(Duration::from_secs_f64(self.seconds));
            cx.add("sum", self.left.into());
            self.left -= 1;
            self.state = (self.bytes > 0).then(|| cx.put(vec![0; self.bytes])).transpose()?;
            cx.checkpoint(&self)?;
        }
        Ok(())
    }
}

fn main() -> ExitCode {
    Worker::new().task::<Steps>().main()
}
