//! What a node does unasked by its own tasks: obeying homes, auditing and scrubbing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use allback_protocol::tables::{Copies, Disk, FromCatalog, MAX_LISTED, ToCatalog};
use allback_protocol::{BankId, TableId};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::blocking::start_blocking;
use crate::node::Node;
use crate::put::save_copy;
use crate::source::Source;
use crate::wire::Failure;

/// Short enough that a free comes within 30 s even if its message and two audits are lost.
const AUDIT_PERIOD: Duration = Duration::from_secs(7);
const MAX_REPAIRS: usize = 64;
const SCRUB_PAUSE: Duration = Duration::from_secs(60);
/// After each chunk, which makes at most 5 MB a second.
const SCRUB_REST: Duration = Duration::from_millis(50);

pub(crate) async fn obey_homes(node: Arc<Node>, mut orders: mpsc::UnboundedReceiver<FromCatalog>) {
    let mut repairs = FxHashMap::<TableId, JoinHandle<()>>::default();
    while let Some(order) = orders.recv().await {
        match order {
            FromCatalog::Answer(table, answer) => node.homes.answer(table, Some(answer)),
            FromCatalog::Free(tables) => {
                tables.iter().filter_map(|table| repairs.remove(table)).for_each(|r| r.abort());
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
                // Home orders a repair again if it hears nothing of it.
                repairs.retain(|_, repair| !repair.is_finished());
                if repairs.len() < MAX_REPAIRS {
                    let start = || tokio::spawn(repair(node.clone(), table, disk));
                    repairs.entry(table).or_insert_with(start);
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
    tables.iter().for_each(|&table| node.homes.answer(table, None));
    let cached: Vec<_> = tables.iter().filter_map(|&table| node.cache.remove(table)).collect();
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
    match attempt.await {
        // Should this be lost, the other disk's audit reports the copy.
        Ok(copies) => (node.homes.send)(table.home(), ToCatalog::Saved(copies)),
        Err(failure) => tracing::debug!("cannot copy table {table} to {}: {failure}", to.address),
    }
}
