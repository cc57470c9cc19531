//! A request as it is [forwarded](super::forwarding) to the home of its job or pin.

use allback_credit::Share;
use allback_protocol::commit::Request;
use allback_protocol::{BankId, WorkerId};
use serde::{Deserialize, Serialize};

use crate::bank::exchange::remote_call::Purpose;

/// What a [`Request::Forward`] says beside its request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub home: BankId,
    pub made_by: u64,
    pub call: u64,
}

/// A request on its way to the home of its job or pin.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Forwarded {
    pub(super) client: WorkerId,
    pub(super) envelope: Envelope,
    pub(super) request: Request,
    pub tables: Vec<Share>,
}

impl Envelope {
    pub fn purpose(self) -> Purpose {
        Purpose::Request(self.home, self.call)
    }
}
