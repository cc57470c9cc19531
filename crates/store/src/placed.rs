//! The end of a put: its copies are made, and the table's home says whether they will do.
//!
//! The first copy may be minutes older than the last, and its disk long gone. So a put never judges its own copies. It
//! makes further ones until home, which knows the live disks, has called the table saved.
//!
//! Home asks the disks itself, but cannot reach those of a bank that is away. So the putter asks those that home has not
//! counted, and no others: on a slow link its question may fail, and a sound copy would be made again.

use std::sync::Arc;
use std::time::Duration;

use allback_net::Connection;
use allback_protocol::TableId;
use allback_protocol::codec::encode;
use allback_protocol::tables::{Answer, Copies, Digest, Disk, DiskId, ToCatalog};
use bytes::Bytes;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::node::StoreState;
use crate::patience::Patience;
use crate::peers::{Exchange, STALLED_AFTER};
use crate::precedence::Putter;
use crate::put::{Order, Put, RETRY, other_bytes};
use crate::uplink::Rank;
use crate::wire::{Failure, Reply, Request, SAVE_SILENCE, Wish, recv_reply};
use crate::{StoreError, TableBytes, Unplaced};

/// A copy that was seen so lately is not asked about. It is less than a lease, within which no loss is noticed anyway.
pub(crate) const FRESH_FOR: Duration = Duration::from_secs(2);

/// The copies that a put has made, and all that it needs to make them again.
pub(crate) struct Placed {
    order: Order,
    disks: Vec<Disk>,
    /// Each of those has had its copy since then.
    began: Instant,
    /// Those that home has not counted without this node's word.
    doubted: Vec<DiskId>,
}

impl Placed {
    pub async fn new(
        node: Arc<StoreState>,
        table: TableId,
        bytes: TableBytes,
        putter: Option<Putter>,
    ) -> Result<Placed, Unplaced> {
        let rank = Rank::of(bytes.len());
        Placed::ranked(node, table, bytes, putter, rank).await
    }

    pub async fn ranked(
        node: Arc<StoreState>,
        table: TableId,
        bytes: TableBytes,
        putter: Option<Putter>,
        rank: Rank,
    ) -> Result<Placed, Unplaced> {
        let order = Order::new(node, table, bytes, putter, rank).await?;
        let (began, doubted) = (Instant::now(), Vec::new());
        Ok(Placed { disks: Put::new(&order, Vec::new()).run().await?, order, began, doubted })
    }

    pub fn digest(&self) -> Digest {
        self.order.digest
    }

    /// Returns once home has said that the table is saved. It may be called again, to replace what has been lost since.
    pub async fn confirm(mut self) -> Result<Placed, Unplaced> {
        let mut pause = Duration::ZERO;
        while let Some(counted) = self.report().await? {
            sleep(std::mem::replace(&mut pause, RETRY)).await;
            self.disks = Put::new(&self.order, counted).run().await?;
        }
        // The putter's readers need not wait until home tells the disk.
        let Order { node, table, digest, .. } = &self.order;
        if let Some(folder) = node.folder.as_ref().filter(|folder| folder.contains(*table)) {
            folder.confirm(*table, *digest);
        }
        Ok(self)
    }

    /// Tells home of the copies. Gives those that count, if they are too few.
    async fn report(&mut self) -> Result<Option<Vec<Disk>>, StoreError> {
        let mut patience = Patience::new();
        loop {
            self.drop_lost_copies().await;
            let is_fresh = self.began.elapsed() < FRESH_FOR;
            let (seen, mut unseen): (_, Vec<_>) = self
                .disks
                .iter()
                .map(|it| it.id)
                .partition(|it| is_fresh || self.doubted.contains(it));
            // Home may be down for long, and must not then be told of the copies as they once were.
            match timeout(FRESH_FOR, self.ask_home(seen, unseen.clone())).await {
                Ok(Ok(Some(counted))) => {
                    unseen.retain(|&disk| counted.iter().all(|it| it.id != disk));
                    if unseen.is_empty() {
                        return Ok(Some(counted));
                    }
                    self.doubted.extend(unseen);
                }
                Ok(answer) => return answer,
                Err(_) if patience.wears_thin() => {
                    let table = self.order.table;
                    tracing::warn!("waiting for bank {}, the home of table {table}", table.home());
                }
                Err(_) => {}
            }
        }
    }

    async fn drop_lost_copies(&mut self) {
        let stays =
            async |disk: &Disk| !self.doubted.contains(&disk.id) || self.has_copy(disk).await;
        let mut answers = join_all(self.disks.iter().map(stays)).await.into_iter();
        self.disks.retain(|_| answers.next() == Some(true));
    }

    async fn ask_home(
        &self,
        seen: Vec<DiskId>,
        unseen: Vec<DiskId>,
    ) -> Result<Option<Vec<Disk>>, StoreError> {
        let Order { ref node, table, digest, .. } = self.order;
        let copies = Copies { table, digest, disks: seen };
        let report = match unseen.is_empty() {
            true => ToCatalog::Saved(copies),
            false => ToCatalog::SavedEarlier(copies, unseen),
        };
        let outcome = |answer| match answer {
            Answer::Recorded => Some(Ok(None)),
            Answer::Short(counted) => Some(Ok(Some(counted))),
            Answer::OtherBytes(of) if of == digest => Some(Err(other_bytes(table))),
            _ => None,
        };
        node.homes.ask(table, report, outcome).await?
    }

    async fn has_copy(&self, disk: &Disk) -> bool {
        let Order { ref node, table, .. } = self.order;
        if node.owns(disk.id) {
            return node.promise_copy(table);
        }
        let request = Request { to: node.name(disk.id), table, wish: Wish::HasCopy };
        let mut question = HasCopy(encode(&request));
        matches!(timeout(STALLED_AFTER, node.peers.call(disk, &mut question)).await, Ok(Ok(())))
    }
}

struct HasCopy(Bytes);

impl Exchange for HasCopy {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        on.send(&self.0).await?;
        match recv_reply(on.split().0, SAVE_SILENCE).await? {
            Reply::Saved => Ok(()),
            _ => Err(Failure::WrongBytes),
        }
    }
}
