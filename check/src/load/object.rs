//! The clean-ups of outside objects, which here exist only in the record.

use allback::{Context, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::record::{self, Entry};

/// Removes the object with this seed.
#[derive(Serialize, Deserialize)]
pub struct CleanUp(pub u64);

/// A clean-up that also emits and counts, which no job may notice, and that may fail every time.
#[derive(Serialize, Deserialize)]
pub struct Unruly {
    pub seed: u64,
    pub fails: bool,
}

impl Task for CleanUp {
    const NAME: &'static str = "clean up";

    fn run(self, _: &mut Context) -> Result<(), TaskError> {
        record::write(Entry::CleanedUp { seed: self.0 });
        Ok(())
    }
}

impl Task for Unruly {
    const NAME: &'static str = "unruly clean up";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        CleanUp(self.seed).run(cx)?;
        cx.add("tasks", 1);
        cx.emit(&())?;
        if self.fails {
            record::write(Entry::CleanUpErrs { seed: self.seed });
            return Err(record::planned_failure(self.seed).into());
        }
        Ok(())
    }
}
