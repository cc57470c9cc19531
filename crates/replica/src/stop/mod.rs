//! Stops a cluster so that any later release can start it.
//!
//! The [`conductor`] keeps giving every replica the same [`Order`], and moves on to the next when their
//! answers allow it. Nothing but the barriers is remembered: a [replica](at_barrier) that hears no more orders
//! goes on from its barrier, as one does that is restarted. To the others, a stopped bank is only one that is
//! down. So each can be stopped alone, which finishes a stop that has reached only some.

pub(crate) mod at_barrier;
pub(crate) mod conductor;
mod earlier;

use std::time::Duration;

use allback_consensus::Barrier;
use allback_net::{Connection, NetError, Security, Service};
use allback_protocol::link::Address;
use allback_protocol::message::BankInfo;
use allback_protocol::{BankId, ClusterId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::UnboundedSender;

/// What a replica can be told to do. The first four are the steps of a stop, and each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Order {
    /// Only answer.
    Report,
    /// End the log, and save the state.
    Save,
    /// Exit, if the state is saved.
    ExitIfSaved,
    /// Exit in any case: enough others have saved it.
    Exit,
    /// Hand over the lead and the seat, and then exit.
    Leave,
    /// Only answer, to a replica that asks its way. No stop follows, so nothing is to wait for one.
    Guide,
}

/// How long a replica gets to answer, and to follow the majority of its bank to the barrier.
const PATIENCE: Duration = Duration::from_secs(2);

impl Order {
    pub async fn give(self, address: &str, security: &Security) -> Result<Report, NetError> {
        self.exchange(address, security).await
    }

    async fn exchange<T: DeserializeOwned>(
        self,
        address: &str,
        security: &Security,
    ) -> Result<T, NetError> {
        let exchange = async {
            let mut replica = allback_net::connect(address, Service::Stop, security).await?;
            replica.send(&codec::encode(&self)).await?;
            codec::decode(&replica.recv().await?).map_err(|_| NetError::Closed)
        };
        tokio::time::timeout(PATIENCE, exchange).await.map_err(std::io::Error::from)?
    }
}

/// A replica's answer to any order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub cluster: Option<ClusterId>,
    pub bank: BankId,
    pub address: Address,
    /// All the banks that it knows of.
    pub directory: Vec<BankInfo>,
    /// Those of its own bank, which even a spare knows.
    pub seats: Vec<Address>,
    pub stage: Stage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Stage {
    Running { leads: bool, space: Space },
    Saving,
    Saved(Barrier),
}

/// What a stop would take of a replica's disk, which others may share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Space {
    /// Its machine and its device.
    pub file_system: (String, u64),
    pub needed_bytes: u64,
    pub free_bytes: u64,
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
