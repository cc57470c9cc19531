//! Holding this node's disk to the checksums of the tables' homes.
//!
//! A copy's own checksum covers the table's id, but anybody can work one out. So bytes count as a copy only
//! if they came from a worker or on home's word, and are read here only once home has confirmed them.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::tables::{Answer, Digest, ToCatalog};
use tokio::time::timeout;

use crate::node::StoreState;
use crate::outline::Outline;
use crate::wire::{Failure, Refusal};

/// Enough for a question that is lost once.
const HOME_PATIENCE: Duration = Duration::from_millis(1500);
/// A home that lets so many such waits pass is out of reach, and not merely between leaders.
const SILENCES: usize = 3;

/// Lets the bytes that have `digest` be saved here as `table`, or refuses them. Says whether anybody but a
/// client vouches for them.
///
/// A sender that `is_trusted` is believed, unless this disk has or awaits what may be other bytes. So is a
/// client, if home is out of reach: this worker's bank may be down, and its disk be needed all the same.
pub(crate) async fn admit(
    node: &StoreState,
    table: TableId,
    digest: Digest,
    is_trusted: bool,
) -> Result<bool, Refusal> {
    let folder = node.folder.as_ref().ok_or(Refusal::WrongNode)?;
    // Asked anew after each wait, in which other bytes may have come.
    let is_undisputed = || match folder.expected(table) {
        Some(expected) => expected.digest == digest,
        None => !folder.has_bytes(table),
    };
    let is_known = folder.expected(table).is_some_and(|it| it.is_vouched);
    let is_vouched = is_undisputed() && (is_trusted || is_known)
        || match ask_home(node, table, digest, is_undisputed()).await {
            Some(true) => true,
            None if is_undisputed() => false,
            _ => return Err(Refusal::OtherBytes),
        };
    folder.expect(table, digest, is_vouched).map(|()| is_vouched).map_err(|_| Refusal::OtherBytes)
}

/// Whether home vouches for `digest`, unless it is silent. If `silence_will_do`, that is waited out only once.
async fn ask_home(
    node: &StoreState,
    table: TableId,
    digest: Digest,
    silence_will_do: bool,
) -> Option<bool> {
    if silence_will_do && node.homes.silent.lock().contains(&table.home()) {
        (node.homes.send)(table.home(), ToCatalog::Checksum(table));
        return None;
    }
    let has_answered = AtomicBool::new(false);
    // Another answer may be to an earlier question, so it does not end the wait.
    let is_same = |answer| {
        has_answered.store(true, Relaxed);
        (answer == Answer::Checksum(Some(digest))).then_some(())
    };
    for _ in 0..SILENCES {
        let ask = node.homes.ask(table, ToCatalog::Checksum(table), is_same);
        match timeout(HOME_PATIENCE, ask).await {
            Ok(outcome) => return Some(outcome.is_ok()),
            Err(_) if has_answered.load(Relaxed) => return Some(false),
            Err(_) => {}
        }
    }
    node.homes.silent.lock().insert(table.home());
    None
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
