//! What a node does unasked by its own tasks: obeying homes, auditing and scrubbing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use allback_protocol::limits::MAX_LISTED;
use allback_protocol::tables::{Copies, Disk, FromCatalog, ToCatalog};
use allback_protocol::{BankId, TableId};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::blocking::start_blocking;
use crate::node::Node;
use crate::put::save_copy;
use crate::source::Source;
use crate::wire::Failure;

/// Short enough that a free comes within 30 s even if its message and two audits are lost.
const AUDIT_PERIOD: Duration = Duration::from_secs(7);
/// Counting those that have just ended. Each home orders only a few at once.
const MAX_REPAIRS: usize = 256;
/// Longer than a round trip to home and a write to its log.
const REPEAT_WINDOW: Duration = Duration::from_millis(400);
const SCRUB_PAUSE: Duration = Duration::from_secs(60);
/// After each chunk, which makes at most 5 MB a second.
const SCRUB_REST: Duration = Duration::from_millis(50);

pub(crate) async fn obey_homes(node: Arc<Node>, mut orders: mpsc::UnboundedReceiver<FromCatalog>) {
    let mut repairs = FxHashMap::<TableId, (Disk, AbortOnDropHandle<()>)>::default();
    while let Some(order) = orders.recv().await {
        match order {
            FromCatalog::Answer(table, answer) => node.homes.answer(table, Some(answer)),
            FromCatalog::Free(tables) => {
                tables.iter().for_each(|table| drop(repairs.remove(table)));
                free(&node, tables);
            }
            FromCatalog::Expect(mut tables) => {
                let Some(folder) = &node.folder else { continue };
                tables.retain(|&table| !folder.contains(table));
                if let Some(first) = tables.first() {
                    (node.homes.send)(first.home(), ToCatalog::Lost(folder.id, tables));
                }
            }
            FromCatalog::Repair(table, disk) => {
                repairs.retain(|&other, (to, repair)| {
                    !repair.is_finished() && (other != table || *to == disk)
                });
                // Home repeats an order until it is answered.
                if repairs.len() < MAX_REPAIRS && !repairs.contains_key(&table) {
                    let repair = tokio::spawn(repair(node.clone(), table, disk.clone()));
                    repairs.insert(table, (disk, AbortOnDropHandle::new(repair)));
                }
            }
        }
    }
}

pub(crate) async fn audit_regularly(node: Arc<Node>) {
    loop {
        // Workers that started together drift apart.
        sleep(AUDIT_PERIOD.mul_f32(0.8 + 0.2 * fastrand::f32())).await;
        audit(&node);
        node.peers.tidy();
        node.outlines.tidy();
    }
}

/// Tells each home what this node holds of its tables, which catches missed frees and the remains
/// of half-finished puts.
pub(crate) fn audit(node: &Node) {
    let saved = node.folder.as_ref().map(|folder| folder.tables()).unwrap_or_default();
    let is_saved: FxHashSet<_> = saved.iter().copied().collect();
    let mut homes = BTreeMap::<BankId, Vec<TableId>>::new();
    let cached = node.cache.tables().into_iter().filter(|table| !is_saved.contains(table));
    for table in cached.chain(saved) {
        homes.entry(table.home()).or_default().push(table);
    }
    for (home, tables) in homes {
        for part in tables.chunks(MAX_LISTED) {
            let (saved, cached) = part.iter().partition(|table| is_saved.contains(table));
            (node.homes.send)(home, ToCatalog::Audit { saved, cached });
        }
    }
}

/// Slowly reads every saved copy, so that damage is found while the other copies are still sound.
pub(crate) async fn scrub(node: Arc<Node>) {
    let Some(folder) = &node.folder else { return };
    loop {
        // Most tables are freed before they are worth the trouble.
        let tables = folder.tables();
        sleep(SCRUB_PAUSE).await;
        for table in tables {
            let Ok(source) = Source::saved(&node, table).await else { continue };
            for index in 0..source.manifest.chunks() {
                if !folder.contains(table) || source.chunk(index).await.is_err() {
                    break;
                }
                sleep(SCRUB_REST).await;
            }
        }
    }
}

fn free(node: &Node, mut tables: Vec<TableId>) {
    for &table in &tables {
        node.homes.answer(table, None);
        node.outlines.forget(table);
    }
    let cached = node.cache.remove(&tables);
    let folder = node.folder.clone();
    tables.retain(|&table| folder.as_ref().is_some_and(|folder| folder.contains(table)));
    start_blocking(move || {
        drop(cached);
        folder.inspect(|folder| tables.into_iter().for_each(|table| folder.delete(table)));
    });
}

async fn repair(node: Arc<Node>, table: TableId, to: Disk) {
    let attempt = async {
        let source = Source::saved(&node, table).await?;
        save_copy(&node, &to, table, &source).await?;
        Ok::<_, Failure>(Copies {
            table,
            digest: source.manifest.digest(table),
            disks: vec![to.id],
        })
    };
    let outcome = attempt.await.map(ToCatalog::Saved).unwrap_or_else(|failure| {
        tracing::debug!("cannot copy table {table} to {}: {failure}", to.address);
        ToCatalog::RepairFailed(table, to.id)
    });
    (node.homes.send)(table.home(), outcome);
    // A repeat of the order may be on its way, and must not start the copy again.
    sleep(REPEAT_WINDOW).await;
}
