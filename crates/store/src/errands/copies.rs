//! Whether a table that is to be exported has a live copy.
//!
//! A reader waits for one for as long as it takes. An export must not: its job may be paused, or about to go back to its
//! last backup.

use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::tables::{Answer, Digest, Disk, ToCatalog};
use tokio::time::{Instant, sleep, timeout};

use super::{MoveError, TABLE_PATIENCE};
use crate::node::StoreState;

/// A worker that is only started again is back by then.
const ABSENCE: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_millis(500);

/// The live workers that have a copy, of which there is at least one.
pub(super) async fn find(
    node: &StoreState,
    table: TableId,
) -> Result<(Digest, Vec<Disk>), MoveError> {
    let pick = |answer| match answer {
        Answer::Sources { digest, sources, .. } => Some((digest, sources)),
        _ => None,
    };
    let mut lacked_since = None;
    loop {
        let ask = timeout(TABLE_PATIENCE, node.homes.ask(table, ToCatalog::Find(table), pick));
        let (digest, disks) = ask.await.map_err(|_| MoveError::OutOfReach)??;
        if !disks.is_empty() {
            return Ok((digest, disks));
        }
        if lacked_since.get_or_insert_with(Instant::now).elapsed() >= ABSENCE {
            return Err(MoveError::NoCopy(table));
        }
        sleep(ASK_EVERY).await;
    }
}

/// Ends once there is none.
pub(super) async fn await_loss(node: &StoreState, table: TableId) -> MoveError {
    loop {
        sleep(ASK_EVERY).await;
        if let Err(error) = find(node, table).await {
            return error;
        }
    }
}
