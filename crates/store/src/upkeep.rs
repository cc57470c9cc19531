//! What a node does unasked by its own tasks: obeying homes, auditing and scrubbing.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use allback_protocol::limits::MAX_LISTED;
use allback_protocol::tables::{Digest, FromCatalog, ToCatalog};
use allback_protocol::{BankId, TableId};
use rustc_hash::FxHashSet;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::blocking::start_blocking;
use crate::buffers;
use crate::drive::hung;
use crate::ebb::{Ebb, release_memory};
use crate::folder::Folder;
use crate::node::StoreState;
use crate::patience::Patience;
use crate::repairs::Repairs;
use crate::samples::Samples;

/// Short enough that a free comes within 30 s even if its message and two audits are lost.
const AUDIT_PERIOD: Duration = Duration::from_secs(7);
/// Between the parts of a long audit. If they came at once, its home would serve nobody else meanwhile.
const AUDIT_PAUSE: Duration = Duration::from_millis(20);
/// How often a node probes its disk, and looks for copies to try again.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const SCRUB_PAUSE: Duration = Duration::from_secs(60);
/// After each chunk, which makes at most 5 MB a second.
const SCRUB_REST: Duration = Duration::from_millis(50);

pub(crate) async fn obey_homes(
    node: Arc<StoreState>,
    mut orders: mpsc::UnboundedReceiver<FromCatalog>,
) {
    let mut repairs = Repairs::new(node.clone());
    let samples = Arc::<Samples>::default();
    while let Some(order) = orders.recv().await {
        repairs.tidy();
        match order {
            FromCatalog::Answer(table, answer) => node.homes.answer(table, Some(answer)),
            FromCatalog::Free(tables) => {
                tables.iter().for_each(|&table| repairs.cancel(table));
                free(&node, tables);
            }
            FromCatalog::Expect(tables) => expect(&node, tables),
            FromCatalog::Replaced(tables) => {
                node.folder.clone().into_iter().for_each(|folder| folder.discard(tables.clone()));
            }
            FromCatalog::Surplus(round, tables) => {
                if let Some(folder) = &node.folder {
                    node.surplus.delete(folder, round, tables);
                }
            }
            FromCatalog::MakeRoom => node.surplus.note_demand(),
            FromCatalog::Released(..) => {}
            FromCatalog::Sample(sample) => {
                drop(tokio::spawn(samples.clone().answer(node.clone(), sample)))
            }
            FromCatalog::Verify(tables) => {
                drop(tokio::spawn(samples.clone().verify(node.clone(), tables)))
            }
            FromCatalog::Inquire(table, number) => {
                let answer = ToCatalog::Has(table, number, node.promise_copy(table));
                (node.homes.send)(table.home(), answer);
            }
            FromCatalog::Repair(table, to, urgency) => repairs.obey(table, to, urgency),
            FromCatalog::CallOff(table, to) => repairs.call_off(table, to),
        }
    }
}

/// Holds the disk against what a home expects of it.
fn expect(node: &StoreState, tables: Vec<(TableId, Option<Digest>)>) {
    let Some(folder) = node.folder.clone() else { return };
    let (is_given_up, mut lost, mut unchecked) = (folder.drive.is_given_up(), vec![], vec![]);
    for (table, digest) in tables {
        if digest.is_some_and(|digest| folder.has_bytes(table) && folder.confirm(table, digest)) {
            unchecked.push(table);
        }
        if is_given_up || !folder.contains(table) {
            lost.push(table);
        }
    }
    report_lost(node, &folder, lost);
    tokio::spawn(async move {
        for table in unchecked {
            // That sets it aside, if it has other bytes.
            _ = folder.clone().read(table).await;
        }
    });
}

fn report_lost(node: &StoreState, folder: &Folder, mut tables: Vec<TableId>) {
    tables.sort_unstable_by_key(|table| table.home());
    let homes = tables.chunk_by(|a, b| a.home() == b.home());
    for part in homes.flat_map(|tables| tables.chunks(MAX_LISTED)) {
        (node.homes.send)(part[0].home(), ToCatalog::Lost(folder.id, part.to_vec()));
    }
}

pub(crate) async fn audit_regularly(node: Arc<StoreState>) {
    // Workers that started together drift apart.
    let period = || sleep(AUDIT_PERIOD.mul_f32(0.8 + 0.2 * fastrand::f32()));
    let (mut due, mut ebb) = (period(), Ebb::default());
    loop {
        due.await;
        due = period();
        let tables = audit(&node).await;
        node.surplus.age();
        node.peers.tidy();
        node.outlines.tidy();
        node.homes.obstacles.tidy();
        buffers::release_idle();
        if ebb.is_due(tables) {
            start_blocking(release_memory);
        }
    }
}

/// Tells each home what this node holds of its tables, which catches missed frees and the remains
/// of half-finished puts. Says how many tables that are.
pub(crate) async fn audit(node: &StoreState) -> usize {
    let _auditing = node.surplus.begin_audit();
    let folder = node.folder.as_ref().filter(|folder| !folder.drive.is_given_up());
    folder.inspect(|folder| report_lost(node, folder, folder.aside()));
    let mut saved = folder.map(|folder| folder.tables()).unwrap_or_default();
    saved.retain(|&table| folder.and_then(|it| it.expected(table)).is_none_or(|it| it.is_vouched));
    let is_saved: FxHashSet<_> = saved.iter().copied().collect();
    let mut homes = BTreeMap::<BankId, Vec<TableId>>::new();
    let remembered = node.folder.iter().flat_map(|folder| folder.remembered());
    let others = node.cache.tables().into_iter().chain(remembered);
    let others: FxHashSet<_> = others.filter(|table| !is_saved.contains(table)).collect();
    let count = others.len() + saved.len();
    for table in others.into_iter().chain(saved) {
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
    count
}

/// Waits for the next multiple of [`WATCH_INTERVAL`], so that all who watch something share one wake-up.
pub(crate) async fn next_watch() {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    let past = FIRST.elapsed().div_duration_f64(WATCH_INTERVAL) as u32;
    tokio::time::sleep_until((*FIRST + WATCH_INTERVAL * (past + 1)).into()).await;
}

/// Warns for as long as the disk hangs, fails or is read-only, whether or not anything waits for it.
pub(crate) async fn watch_disk(node: Arc<StoreState>) {
    let Some(folder) = &node.folder else { return };
    let (dir, mut reminder) = (folder.root().display(), None::<Patience>);
    loop {
        next_watch().await;
        let trouble = match folder.drive.hung_for() {
            Some(time) => Some(format!("has hung for {time:.0?}, and takes no new copies")),
            None => {
                let probed = folder.clone();
                let probe = move || probed.probe().map(|()| probed.is_read_only());
                let found = folder.drive.read(probe).await;
                folder.drive.note_probe(&found);
                match found {
                    Ok(false) => None,
                    Ok(true) => Some("is read-only, and takes no new copies".into()),
                    Err(error) => Some(format!("is failing: {error}")),
                }
            }
        };
        match trouble {
            Some(trouble) if reminder.as_mut().is_none_or(Patience::wears_thin) => {
                reminder.get_or_insert_with(Patience::new);
                tracing::warn!("the disk of {dir} {trouble}");
            }
            None if reminder.take().is_some() => tracing::info!("the disk of {dir} answers again"),
            _ => {}
        }
    }
}

/// Returns once this node's disk is given up.
pub(crate) async fn given_up(node: &StoreState) -> io::Error {
    while !node.folder.as_ref().is_some_and(|folder| folder.drive.is_given_up()) {
        next_watch().await;
    }
    hung()
}

/// Reads again what could not be read. The next audit reports the copies that have come back.
pub(crate) async fn try_again(node: Arc<StoreState>) {
    let Some(folder) = &node.folder else { return };
    let copies = async {
        loop {
            next_watch().await;
            for table in folder.take_due() {
                _ = folder.verify(table).await;
            }
        }
    };
    let packs = async {
        loop {
            sleep(AUDIT_PERIOD).await;
            folder.packs.scan_again().await;
        }
    };
    tokio::join!(copies, packs);
}

/// Has surplus copies deleted whenever the disk lacks room.
pub(crate) async fn make_room(node: Arc<StoreState>) {
    let Some(folder) = &node.folder else { return };
    node.surplus.offer_for_ever(folder, &node.homes.send).await;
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
