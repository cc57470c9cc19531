//! What a resumed job's home and the other banks tell each other.

use allback_credit::Share;
use allback_protocol::JobId;
use allback_protocol::goal::GoalKey;
use serde::{Deserialize, Serialize};

/// What a job's home and an owner of its keys tell each other.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SeenKeys {
    /// With a share of the job, or they could come after the word to forget its keys, and stay for ever.
    Take(Share, Vec<GoalKey>),
    Taken(JobId),
}

impl SeenKeys {
    pub fn share(&self) -> Option<&Share> {
        if let SeenKeys::Take(share, _) = self { Some(share) } else { None }
    }
}

/// What a job's home and another bank tell each other, in the lane for credit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Embargo {
    Lay(JobId),
    Confirm(JobId),
    Lift(JobId),
}
