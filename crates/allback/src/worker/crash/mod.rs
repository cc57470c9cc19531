//! Tells the bank which task is crashing this process, before it dies.
//!
//! The thread that aborts, faults or calls `exit` is held in a [handler](signals). Meanwhile the
//! driver makes one last commit, which names the suspects. If that cannot be done in time, the process
//! dies all the same and nobody is blamed.

mod signals;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use allback_worker::{CRASH_PATIENCE, Origin};
use parking_lot::Mutex;

use self::signals::Culprit;
pub use self::signals::report_exit;
pub(super) use self::signals::{TaskThread, halt_if_crashed};
use crate::node::Identity;

/// The threads that this process had when its last suspect started.
static OLD_THREADS: Mutex<Option<BTreeSet<i32>>> = Mutex::new(None);

/// While this lives, a crash waits for the thread that made it to tell the bank.
pub(super) struct Witness {
    alarm: tokio::net::UnixStream,
    _duty: signals::Duty,
}

impl Witness {
    pub fn new() -> io::Result<Witness> {
        let (alarm, _duty) = signals::install()?;
        Ok(Witness { alarm: tokio::net::UnixStream::from_std(alarm)?, _duty })
    }

    /// Waits for a crash, and has the identity report it. Returns only if the bank does not answer.
    pub async fn testify(&self, identity: &Arc<Identity>) {
        let crash = loop {
            _ = self.alarm.readable().await;
            match signals::crash() {
                Some(crash) => break crash,
                // A socket may be reported as readable when it is not.
                None => {
                    _ = self.alarm.try_io(tokio::io::Interest::READABLE, || {
                        Err::<(), _>(io::ErrorKind::WouldBlock.into())
                    })
                }
            }
        };
        let has_lease = identity.with(|state, now| {
            let (worker, mut burst) = (&mut state.worker, None);
            let origin = match crash.culprit {
                Culprit::Task(ref runner) if runner.identity == Arc::as_ptr(identity).addr() => {
                    // SAFETY: its thread owns the burst, and is held in the handler until the process ends.
                    let burst = burst.insert(unsafe { runner.burst() }.lock());
                    burst.harvest(worker, now);
                    burst.run.as_ref().map_or(Origin::Stranger, Origin::Run)
                }
                Culprit::Task(_) => Origin::Stranger,
                Culprit::Thread(id) if is_old(id) => Origin::OtherThread,
                Culprit::Thread(_) | Culprit::Unknown => Origin::NewThread,
            };
            worker.departure().crash(crash.cause, origin, now);
            worker.has_lease(now)
        });
        identity.stir();
        if has_lease {
            tokio::time::sleep(CRASH_PATIENCE).await;
        }
    }

    /// Lets the process die, if it has crashed.
    pub fn stand_down(&self) {
        signals::release();
    }
}

/// A suspect is about to run alone. A thread that an earlier task has left behind is not its doing.
pub(super) fn note_threads() {
    let ids = |threads: std::fs::ReadDir| {
        threads.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect()
    };
    *OLD_THREADS.lock() = std::fs::read_dir("/proc/self/task").ok().map(ids);
}

fn is_old(thread: i32) -> bool {
    OLD_THREADS.lock().as_ref().is_none_or(|old| old.contains(&thread))
}
