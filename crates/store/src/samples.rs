//! Showing a home that this node's copies are sound.
//!
//! When another disk is to go on their strength, one copy stands for all, but only until any is found damaged.
//! Whatever did that may have hit the others too, and the next sample may well be of that copy's replacement.
//! So the disk then answers only after a **review** of all. Besides, home has those copies verified to their ends
//! that it must be sure of.

use std::io;
use std::sync::Arc;

use allback_protocol::TableId;
use allback_protocol::limits::MAX_LISTED;
use allback_protocol::tables::{Sample, ToCatalog};
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashSet;
use tokio::sync::{Mutex, Semaphore};

use crate::drive;
use crate::folder::Folder;
use crate::node::StoreState;

#[derive(Default)]
pub(crate) struct Samples {
    /// The disk's [failures](Folder::failures) when its last whole review began. It is locked during one.
    reviewed: Mutex<u64>,
    /// The copies that are being verified, or wait for that.
    verifying: parking_lot::Mutex<FxHashSet<TableId>>,
    turns: Turns,
}

/// However many lists of copies are being verified, readers and repairs keep half of the disk's turns.
struct Turns(Semaphore);

const READS_AT_ONCE: usize = drive::TURNS / 2;

impl Default for Turns {
    fn default() -> Turns {
        Turns(Semaphore::new(READS_AT_ONCE))
    }
}

impl Samples {
    /// Answers if the disk works, and tells that home which copies it lacks in any case.
    pub async fn answer(self: Arc<Self>, node: Arc<StoreState>, sample: Sample) {
        let (Some(folder), table) = (&node.folder, sample.table) else { return };
        let works = folder.sample(table).await.is_ok() && self.has_no_doubts(folder).await;
        let mut lost = folder.aside();
        lost.retain(|it| it.home() == table.home());
        lost.extend((!folder.has_bytes(table)).then_some(table));
        if works && lost.len() <= MAX_LISTED {
            return (node.homes.send)(table.home(), ToCatalog::Sampled(sample, lost));
        }
        for part in lost.chunks(MAX_LISTED) {
            (node.homes.send)(table.home(), ToCatalog::Lost(folder.id, part.to_vec()));
        }
    }

    /// Reads each of these copies to its end, and tells its home whether it is sound.
    pub async fn verify(self: Arc<Self>, node: Arc<StoreState>, mut tables: Vec<TableId>) {
        let Some(folder) = &node.folder else { return };
        tables.retain(|&table| self.verifying.lock().insert(table));
        let verify = async |table: TableId| {
            let _turn = self.turns.0.acquire().await;
            if folder.verify(table).await.is_ok() {
                (node.homes.send)(table.home(), ToCatalog::Verified(table));
            } else if !folder.contains(table) {
                (node.homes.send)(table.home(), ToCatalog::Lost(folder.id, vec![table]));
            }
            self.verifying.lock().remove(&table);
        };
        stream::iter(tables).for_each_concurrent(READS_AT_ONCE, verify).await;
    }

    /// Reviews the disk if that is due. A sample that comes meanwhile does not wait, since homes ask again.
    async fn has_no_doubts(&self, folder: &Arc<Folder>) -> bool {
        let Ok(mut reviewed) = self.reviewed.try_lock() else { return false };
        let failures = folder.failures();
        if *reviewed != failures && review(folder).await.is_ok() {
            *reviewed = failures;
        }
        *reviewed == folder.failures()
    }
}

/// Samples every copy, which sets the damaged ones aside. It fails if the disk cannot tell about one.
async fn review(folder: &Arc<Folder>) -> io::Result<()> {
    let judge = |table| async move {
        folder
            .sample(table)
            .await
            .or_else(|it| if folder.contains(table) { Err(it) } else { Ok(()) })
    };
    stream::iter(folder.tables()).map(Ok).try_for_each_concurrent(READS_AT_ONCE, judge).await
}
