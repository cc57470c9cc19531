//! Holding this node's disk to the checksums of the tables' homes.
//!
//! A copy's own checksum covers the table's id, but anybody can work one out. So bytes come to a disk only
//! from a worker or on home's word, and are read there only once home has confirmed them.

use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::tables::{Answer, Digest, ToCatalog};
use tokio::time::timeout;

use crate::node::StoreState;
use crate::outline::Outline;
use crate::wire::{Failure, Refusal};

/// Enough for a question that is lost once.
const HOME_PATIENCE: Duration = Duration::from_millis(1500);

/// Lets the bytes that have `digest` be saved here as `table`, or refuses them.
///
/// A sender that `is_trusted` is believed, unless this disk has or awaits what may be other bytes.
pub(crate) async fn admit(
    node: &StoreState,
    table: TableId,
    digest: Digest,
    is_trusted: bool,
) -> Result<(), Refusal> {
    let folder = node.folder.as_ref().ok_or(Refusal::WrongNode)?;
    let is_undisputed = match folder.expected(table) {
        Some(expected) => expected.digest == digest,
        None => is_trusted && !folder.has_bytes(table),
    };
    if !is_undisputed {
        let is_same = |answer| (answer == Answer::Checksum(digest)).then_some(());
        let ask = node.homes.ask(table, ToCatalog::Checksum(table), is_same);
        timeout(HOME_PATIENCE, ask).await.ok().and_then(Result::ok).ok_or(Refusal::OtherBytes)?;
    }
    folder.expect(table, digest).map_err(|_| Refusal::OtherBytes)
}

/// Sees to it that this node's copy of `table` is opened only if it matches its home's checksum.
pub(crate) async fn confirm(node: &StoreState, table: TableId) -> Result<(), Failure> {
    let folder = node.folder.as_ref().filter(|it| it.contains(table)).ok_or(Refusal::NoCopy)?;
    if folder.expected(table).is_some_and(|expected| expected.is_confirmed) {
        return Ok(());
    }
    let digest = match node.outlines.digest(table) {
        Some(digest) => digest,
        None => {
            let ask = Outline::ask(&node.homes, table, ToCatalog::Find(table));
            timeout(HOME_PATIENCE, ask).await?.map_err(|_| Refusal::NoCopy)?.digest
        }
    };
    folder.confirm(table, digest);
    Ok(())
}
