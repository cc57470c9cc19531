//! Whether a disk to which copies are being sent has fallen silent.
//!
//! One connection may stand still for seconds on a crowded link, so a copy is not given up for that. But if nothing
//! comes on any of them, its table had better go elsewhere meanwhile.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::wire::SERVER_SILENCE;

/// The transfers to one disk share it.
#[derive(Default)]
pub(crate) struct Hearing(Mutex<State>);

#[derive(Default)]
struct State {
    listeners: usize,
    /// For how long transfers had listened in vain when that was last added up, and when that was.
    silence: Duration,
    counted_at: Option<Instant>,
}

/// A transfer that waits for word of the disk, until this is dropped.
pub(crate) struct Listening<'a>(&'a Hearing);

impl Hearing {
    pub fn listen(&self) -> Listening<'_> {
        self.0.lock().advance().listeners += 1;
        Listening(self)
    }

    pub fn note_sign_of_life(&self) {
        self.0.lock().advance().silence = Duration::ZERO;
    }

    pub fn is_silent(&self) -> bool {
        self.patience_left().is_zero()
    }

    pub async fn falls_silent(&self) {
        while !self.is_silent() {
            // Nobody may be listening, and then what is left does not shrink.
            sleep(self.patience_left().max(SERVER_SILENCE / 10)).await;
        }
    }

    /// For how long transfers have listened in vain.
    pub fn silence(&self) -> Duration {
        self.0.lock().advance().silence
    }

    fn patience_left(&self) -> Duration {
        SERVER_SILENCE.saturating_sub(self.silence())
    }
}

impl State {
    fn advance(&mut self) -> &mut State {
        let now = Instant::now();
        if let Some(before) = self.counted_at.replace(now).filter(|_| self.listeners > 0) {
            self.silence += now - before;
        }
        self
    }
}

impl Drop for Listening<'_> {
    fn drop(&mut self) {
        self.0.0.lock().advance().listeners -= 1;
    }
}
