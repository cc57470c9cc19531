//! A result whose reader takes a field that it never writes.

use allback::{Context, Task, TaskError};
use serde::{Deserialize, Serialize};

/// The number is that of the steps in the one result.
#[derive(Serialize, Deserialize)]
pub enum Unwritten {
    Open(u64),
    Emit(u64),
    Read,
}

#[derive(Serialize)]
#[serde(tag = "kind")]
enum Emitted {
    Step { proof: u64 },
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Reader {
    Step {
        #[serde(skip_serializing, rename = "proof")]
        _proof: u64,
    },
}

impl Task for Unwritten {
    const NAME: &'static str = "unwritten";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Unwritten::Open(steps) => {
                cx.scope(&Unwritten::Read, |cx| cx.spawn(&Unwritten::Emit(steps)))?
            }
            Unwritten::Emit(steps) => {
                cx.emit(&Vec::from_iter((1..=steps).map(|proof| Emitted::Step { proof })))?
            }
            Unwritten::Read => drop(cx.results::<Vec<Reader>>()?),
        }
        Ok(())
    }
}
