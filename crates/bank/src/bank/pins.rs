//! Tables that are kept under a name. Only the first bank has any.

use allback_credit::Share;
use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::limits::{Limit, MAX_PINS};
use allback_protocol::nesting::Extent;
use allback_protocol::{TableId, WorkerId};
use serde::{Deserialize, Serialize};

use super::Bank;
use super::events::Stamp;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Pin {
    pub share: Share,
    extent: Extent,
    pub since: Stamp,
}

impl Bank {
    pub(super) fn pin(
        &mut self,
        worker: WorkerId,
        name: String,
        table: TableId,
        extent: Extent,
    ) -> Result<Reply, Refusal> {
        if self.pins.len() >= MAX_PINS && !self.pins.contains_key(&name) {
            return Err(Refusal::OverLimit(Limit::Pins));
        }
        let share = self.split_handle(worker, table)?;
        self.unpin(&name);
        self.pins.insert(name, Pin { share, extent, since: self.events.now() });
        Ok(Reply::Ok)
    }

    pub(super) fn unpin(&mut self, name: &str) {
        if let Some(pin) = self.pins.remove(name) {
            self.ledger.give_back(pin.share);
        }
    }

    pub(super) fn keep_pinned(&mut self, worker: WorkerId, name: &str) -> Result<Reply, Refusal> {
        let pin = self.pins.get_mut(name).ok_or(Refusal::NoSuchTable)?;
        let (share, extent) = (self.ledger.split(&mut pin.share), pin.extent);
        Ok(Reply::Table(self.hand_out(worker, share), extent))
    }
}
