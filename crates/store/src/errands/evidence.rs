//! Evidence that tables are whole, on which a protected job gets its verdict.
//!
//! A table's home names a dead worker until that is fenced, and a damaged copy until somebody reads it. So only a worker's own
//! word counts, once it has read its copy to the end.

use std::sync::Arc;

use allback_net::Connection;
use allback_protocol::TableId;
use allback_protocol::codec::encode;
use allback_protocol::tables::{Digest, DiskId, ToCatalog};
use bytes::Bytes;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::{MoveError, copies};
use crate::Store;
use crate::nested::AT_ONCE;
use crate::node::StoreState;
use crate::peers::Exchange;
use crate::wire::{Failure, Refusal, Reply, Request, SERVER_SILENCE, Wish, recv_reply};

/// Each of some tables, and all that they contain, has a sound copy on a live worker's disk. Only
/// [`Store::find_copies`] can make this.
#[must_use]
pub struct Found(());

/// The copies that earlier searches have had read. A search that is repeated for one table must not read all the others again.
#[derive(Clone, Default)]
pub struct Verified(Arc<Mutex<FxHashSet<(TableId, DiskId)>>>);

impl Store {
    /// Looks for a sound copy of each of these tables, and of all that they contain. Some share must keep them meanwhile.
    ///
    /// Whatever keeps it from telling is an error.
    pub async fn find_copies(
        &self,
        tables: &[TableId],
        verified: &Verified,
    ) -> Result<Found, MoveError> {
        let shape = self.unfold(tables, self.sorts(tables).await?).await?;
        let find = |table| {
            let verified = verified.clone();
            self.run(move |node| async move { find_one(&node, table, &verified).await })
        };
        let all = stream::iter(shape.ids()).map(find).buffer_unordered(AT_ONCE);
        all.try_collect().await.map(Found)
    }
}

async fn find_one(node: &StoreState, table: TableId, verified: &Verified) -> Result<(), MoveError> {
    let (digest, mut disks) = copies::find(node, table).await?;
    let is_unread = |disk| !verified.0.lock().contains(&(table, disk));
    disks.sort_by_key(|disk| is_unread(disk.id));
    for disk in &disks {
        let wish = if is_unread(disk.id) { Wish::Vouch(digest) } else { Wish::HasCopy };
        let mut question = Question(encode(&Request { to: node.name(disk.id), table, wish }));
        if node.peers.call(disk, &mut question).await.is_ok() {
            verified.0.lock().insert((table, disk.id));
            return Ok(());
        }
    }
    Err(MoveError::OutOfReach)
}

struct Question(Bytes);

impl Exchange for Question {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        on.send(&self.0).await?;
        match recv_reply(on.split().0, SERVER_SILENCE).await? {
            Reply::Saved => Ok(()),
            _ => Err(Failure::WrongBytes),
        }
    }
}

/// A worker's answer. If its copy turns out to be damaged, the table's home is told.
pub(crate) async fn vouch(
    node: &StoreState,
    table: TableId,
    digest: Digest,
) -> Result<Reply, Failure> {
    let folder = node.folder.as_ref().ok_or(Refusal::NoCopy)?;
    let _turn = node.vouchings.0.acquire().await;
    let look = async {
        if folder.clone().read(table).await?.manifest.digest(table) != digest {
            return Err(Refusal::NoCopy.into());
        }
        folder.verify(table).await?;
        Ok(Reply::Saved)
    };
    let outcome = look.await;
    if folder.contains(table) {
        return outcome;
    }
    (node.homes.send)(table.home(), ToCatalog::Lost(folder.id, vec![table]));
    Err(Refusal::NoCopy.into())
}

#[tokio::test]
async fn a_worker_answers_for_its_copies_while_errands_have_all_its_turns() {
    use allback_protocol::{BankId, credential};

    let dir = tempfile::tempdir().unwrap();
    let cache_name = Some(format!("-{:x}", fastrand::u64(..)));
    let options = crate::Options { dir: Some(dir.path().into()), cache_name, ..Default::default() };
    let security = allback_net::Security::load(None, &[credential::Role::Worker]).unwrap();
    let store = Store::start(options, security, crate::Role::Disk, Box::new(|_, _| {})).await;
    let node = &store.as_ref().unwrap().node;
    let _uploads = node.errands.0.acquire_many(super::ERRANDS_AT_ONCE as u32).await;
    let likeness = allback_protocol::tables::Likeness::of([0; 32]);
    let digest = Digest { len: 0, checksum: [0; 32], likeness };
    let answer = vouch(node, TableId::new(BankId::FIRST, 0), digest);
    let answer = tokio::time::timeout(std::time::Duration::from_secs(20), answer).await;
    assert!(answer.expect("it has waited for a turn").is_err(), "it has no such copy");
}
