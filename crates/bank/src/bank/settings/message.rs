//! What banks tell each other of a job's settings.

use allback_protocol::settings::JobSettings;
use serde::{Deserialize, Serialize};

/// What banks tell each other of a job's settings. Each is harmless to repeat, and to get late.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// From any bank.
    Are(JobSettings),
    /// To the job's home: the sender knows them.
    Known,
    /// From its home.
    Ended,
}
