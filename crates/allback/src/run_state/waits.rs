//! What a thread waits for, and what it has waited for while a job is traced.

use std::time::Instant;

use allback_protocol::JobId;
use allback_protocol::slot_time::Cause;
use allback_worker::RunKey;

/// What one thread waits for.
#[derive(Default)]
pub(crate) struct Waits {
    pub current: Option<Wait>,
    /// Those that a trace has yet to take, each with its end.
    pub ended: Vec<(RunKey, Wait, Instant)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Wait {
    pub job: JobId,
    pub cause: Cause,
    pub since: Option<Instant>,
}

impl Waits {
    pub fn cause(&self) -> Option<Cause> {
        self.current.map(|wait| wait.cause)
    }
}
