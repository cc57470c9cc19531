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
use crate::copy::Original;
use crate::drive::HUNG_AFTER;
use crate::folder::Folder;
use crate::node::StoreState;
use crate::patience::Patience;
use crate::wire::{Failure, Refusal};

/// Short enough that a free comes within 30 s even if its message and two audits are lost.
const AUDIT_PERIOD: Duration = Duration::from_secs(7);
/// Between the parts of a long audit. If they came at once, its home would serve nobody else meanwhile.
const AUDIT_PAUSE: Duration = Duration::from_millis(20);
/// Counting those that have just ended. Each home orders only a few at once.
const MAX_REPAIRS: usize = 256;
/// Longer than a round trip to home and a write to its log.
const REPEAT_WINDOW: Duration = Duration::from_millis(400);
/// A disk that has hung for this long is taken to have lost its copies, so that they are made anew.
/// If it recovers, the next audit reports them again.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(15);
const SCRUB_PAUSE: Duration = Duration::from_secs(60);
/// After each chunk, which makes at most 5 MB a second.
const SCRUB_REST: Duration = Duration::from_millis(50);

pub(crate) async fn obey_homes(
    node: Arc<StoreState>,
    mut orders: mpsc::UnboundedReceiver<FromCatalog>,
) {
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
                let is_given_up = is_given_up(folder);
                tables.retain(|&table| is_given_up || !folder.contains(table));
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

pub(crate) async fn audit_regularly(node: Arc<StoreState>) {
    // Workers that started together drift apart.
    let period = || sleep(AUDIT_PERIOD.mul_f32(0.8 + 0.2 * fastrand::f32()));
    let mut due = period();
    loop {
        due.await;
        due = period();
        audit(&node).await;
        node.peers.tidy();
        node.outlines.tidy();
    }
}

/// Tells each home what this node holds of its tables, which catches missed frees and the remains
/// of half-finished puts.
pub(crate) async fn audit(node: &StoreState) {
    let folder = node.folder.as_ref().filter(|folder| !is_given_up(folder));
    let saved = folder.map(|folder| folder.tables()).unwrap_or_default();
    let is_saved: FxHashSet<_> = saved.iter().copied().collect();
    let mut homes = BTreeMap::<BankId, Vec<TableId>>::new();
    let cached = node.cache.tables().into_iter().filter(|table| !is_saved.contains(table));
    for table in cached.chain(saved) {
        homes.entry(table.home()).or_default().push(table);
    }
    for (home, mut tables) in homes {
        // In the order of its catalog, where the home finds them much sooner.
        tables.sort_unstable();
        for (n, part) in tables.chunks(MAX_LISTED).enumerate() {
            if n > 0 {
                sleep(AUDIT_PAUSE).await;
            }
            let (saved, cached) = part.iter().partition(|table| is_saved.contains(table));
            (node.homes.send)(home, ToCatalog::Audit { saved, cached });
        }
    }
}

/// Warns for as long as the disk hangs, whether or not anything waits for it.
pub(crate) async fn watch_disk(node: Arc<StoreState>) {
    let Some(folder) = &node.folder else { return };
    let (dir, mut reminder) = (folder.root().display(), None::<Patience>);
    loop {
        sleep(HUNG_AFTER / 2).await;
        match folder.drive.hung_for() {
            Some(time) if reminder.as_mut().is_none_or(Patience::wears_thin) => {
                reminder.get_or_insert_with(Patience::new);
                tracing::warn!(
                    "the disk of {dir} has hung for {time:.0?}, and takes no new copies"
                );
            }
            None if reminder.take().is_some() => tracing::info!("the disk of {dir} answers again"),
            _ => {}
        }
    }
}

fn is_given_up(folder: &Folder) -> bool {
    folder.drive.hung_for().is_some_and(|time| time >= GIVEN_UP_AFTER)
}

/// Slowly reads every saved copy, so that damage is found while the other copies are still sound.
pub(crate) async fn scrub(node: Arc<StoreState>) {
    let Some(folder) = &node.folder else { return };
    loop {
        // Most tables are freed before they are worth the trouble.
        let tables = folder.tables();
        sleep(SCRUB_PAUSE).await;
        for table in tables {
            if !folder.contains(table) {
                continue;
            }
            let Ok(copy) = folder.clone().read(table).await else { continue };
            for index in 0..copy.manifest.chunks() {
                if !folder.contains(table) || copy.read(index).await.is_err() {
                    break;
                }
                sleep(SCRUB_REST).await;
            }
        }
    }
}

fn free(node: &StoreState, tables: Vec<TableId>) {
    for &table in &tables {
        node.homes.answer(table, None);
        node.outlines.forget(table);
    }
    let cached = node.cache.remove(&tables);
    start_blocking(move || drop(cached));
    if let Some(folder) = node.folder.clone() {
        folder.free(tables);
    }
}

async fn repair(node: Arc<StoreState>, table: TableId, to: Disk) {
    let attempt = async {
        let folder = node.folder.clone().ok_or(Refusal::NoCopy)?;
        let original = Arc::new(Original::Saved(folder.read(table).await?));
        let digest = original.manifest().digest(table);
        original.copy_to(node.clone(), to.clone(), table, Arc::default(), None).await?;
        Ok::<_, Failure>(Copies { table, digest, disks: vec![to.id] })
    };
    let outcome = attempt.await.map(ToCatalog::Saved).unwrap_or_else(|failure| {
        tracing::debug!("cannot copy table {table} to {}: {failure}", to.address);
        ToCatalog::RepairFailed(table, to.id)
    });
    (node.homes.send)(table.home(), outcome);
    // A repeat of the order may be on its way, and must not start the copy again.
    sleep(REPEAT_WINDOW).await;
}
