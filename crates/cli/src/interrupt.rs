//! Lets a command clean up after Ctrl-C, although the API's calls block.

use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc;
use std::thread;

use allback::{Client, ClientOptions};
use anyhow::Result;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::exit::Exit;

/// Runs a command that changes something. Its client leaves however it ends, or else the cluster
/// would have to fence it.
pub fn with_client(
    options: ClientOptions,
    command: impl FnOnce(&Client) -> Result<Exit> + Send + 'static,
) -> Result<Exit> {
    let client = Client::connect(options)?;
    let (mut interrupts, shared) = (Interrupts::catch()?, client.clone());
    let exit = interrupts.race(move || command(&shared));
    client.leave();
    Ok(exit?.unwrap_or(Exit::Interrupted))
}

/// While this exists, a request to stop is noted instead of ending the process.
pub struct Interrupts(Signals);

impl Interrupts {
    pub fn catch() -> Result<Interrupts> {
        Ok(Interrupts(Signals::new([SIGINT, SIGTERM])?))
    }

    /// Runs `work` on another thread. Returns `None` at a request to stop, and abandons the thread.
    pub fn race<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let (sender, outcome) = mpsc::channel();
        thread::spawn(move || sender.send(panic::catch_unwind(AssertUnwindSafe(work))).is_ok());
        while self.0.pending().next().is_none() {
            if let Ok(outcome) = outcome.recv_timeout(POLL) {
                return outcome.unwrap_or_else(|panic| panic::resume_unwind(panic)).map(Some);
            }
        }
        Ok(None)
    }
}

const POLL: std::time::Duration = std::time::Duration::from_millis(20);
