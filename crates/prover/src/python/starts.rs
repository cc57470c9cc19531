//! Lets only as many of a program's Python processes import at once as the worker has cores.
//!
//! If all slots did so together, each would be ready only when all are, and nothing would run until then.

use std::time::Duration;

use allback::{Context, TableId, WorkerOptions};
use parking_lot::{Condvar, Mutex};

use crate::Error;
use crate::grace::Habits;
use crate::process::Process;

/// How often a task that waits looks for a process that has become idle.
const POLL: Duration = Duration::from_millis(20);

pub(crate) struct Starts {
    free: Mutex<u32>,
    freed: Condvar,
    /// They tell whether to wait for an abandoned run, or to start another process.
    pub habits: Habits,
    /// See [`Process::watch_mappings`].
    pub familiar: Mutex<Vec<TableId>>,
}

/// The right to start one process.
pub(crate) struct Turn<'a>(&'a Starts);

impl Starts {
    pub fn at_once(most: u32) -> Starts {
        let (freed, habits, familiar) = Default::default();
        Starts { free: Mutex::new(most), freed, habits, familiar }
    }

    /// How many Pythons may start at once on a worker with these options.
    pub fn most_for(options: &WorkerOptions) -> u32 {
        let all = || std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        // An import also waits for its files, so a second one uses the same core well.
        options.cores.unwrap_or_else(all).max(2)
    }

    /// Waits for whichever comes first: an idle process, or a turn to start one.
    pub fn idle_or_turn(
        &self,
        take_idle: impl Fn() -> Option<Process>,
        cx: &Context,
    ) -> Result<(Option<Process>, Option<Turn<'_>>), Error> {
        loop {
            if let Some(process) = take_idle() {
                return Ok((Some(process), None));
            }
            let mut free = self.free.lock();
            if *free > 0 {
                *free -= 1;
                return Ok((None, Some(Turn(self))));
            }
            self.freed.wait_for(&mut free, POLL);
            drop(free);
            if cx.is_cancelled() {
                return Err(allback::Error::Cancelled.into());
            }
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.0.free.lock() += 1;
        self.0.freed.notify_one();
    }
}
