//! Stops a cluster so that any later release can start it.
//!
//! The [`conductor`] keeps giving every replica the same [`Order`], and moves on to the next when their
//! answers allow it. Nothing but the barriers is remembered, so no failure can leave a cluster half stopped:
//! a [replica](at_barrier) that hears no more orders goes on from its barrier, as one does that is restarted.

pub(crate) mod at_barrier;
pub(crate) mod conductor;

use allback_consensus::Barrier;
use allback_net::Connection;
use allback_protocol::link::Address;
use allback_protocol::message::BankInfo;
use allback_protocol::{BankId, ClusterId, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::UnboundedSender;

/// The steps of a stop. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Order {
    /// Only answer.
    Report,
    /// End the log, and save the state.
    Save,
    /// Exit, if the state is saved.
    ExitIfSaved,
    /// Exit in any case: enough others have saved it.
    Exit,
}

/// A replica's answer to any order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub cluster: Option<ClusterId>,
    pub bank: BankId,
    pub address: Address,
    /// All the banks that it knows of.
    pub directory: Vec<BankInfo>,
    pub stage: Stage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Stage {
    Running { leads: bool, lacks_bytes: u64 },
    Saving,
    Saved(Barrier),
}

/// An order that waits for its answer.
pub(crate) struct Call {
    pub order: Order,
    connection: Connection,
}

impl Call {
    /// Reads the one order of a connection, and passes it on.
    pub async fn receive(mut connection: Connection, calls: UnboundedSender<Call>) {
        if let Ok(Ok(order)) = connection.recv().await.map(|frame| codec::decode(&frame)) {
            _ = calls.send(Call { order, connection });
        }
    }

    /// If the answer is lost, the order is given again.
    pub async fn answer(mut self, report: &Report) {
        _ = self.connection.send(&codec::encode(report)).await;
    }
}
