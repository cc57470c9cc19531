//! The copies that this node makes because a table's home has ordered them.
//!
//! Home repeats an order until the new copy is on record. On starved machines that takes seconds, so no repeat may
//! begin the work anew.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use allback_protocol::TableId;
use allback_protocol::tables::{Copies, Disk, DiskId, ToCatalog, Urgency};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::copy::Original;
use crate::node::StoreState;
use crate::uplink::Rank;
use crate::vetting;
use crate::wire::{Failure, Refusal};

pub(crate) struct Repairs {
    all: FxHashMap<TableId, Vec<Repair>>,
    line: Arc<Line>,
    tidy_at: Instant,
}

/// Where repairs wait.
struct Line {
    /// For each urgency.
    turns: [Semaphore; 3],
    /// When each disk was last found to be leaving or out of reach.
    lost: Mutex<FxHashMap<DiskId, Instant>>,
}

/// One that is under way, or has just ended.
struct Repair {
    to: Disk,
    /// What home has been told of its end.
    report: Arc<OnceLock<ToCatalog>>,
    /// It ends once the repair may be forgotten.
    task: AbortOnDropHandle<()>,
}

/// Counting those whose repairs wait, or have just ended.
const MAX_TABLES: usize = 64 << 10;
/// Each new leader may name other disks. Without a limit, slow copies would share the link until none ever ended.
const MAX_OF_A_TABLE: usize = 3;
/// Of each urgency, so many bytes are copied at once. If all copies shared the link and the cores, a notice that ran out
/// would leave all of them half made.
const BYTES_AT_ONCE: u64 = 16 << 20;
/// What even the smallest table counts as, for its connection.
const LEAST_BYTES: u64 = BYTES_AT_ONCE / 32;
/// For so long after a copy is made, an order to make it is taken for a repeat.
const SUCCESS_MEMORY: Duration = Duration::from_secs(3);
/// The same after a failure. Home may mean to try again, which it does no sooner than this.
const FAILURE_MEMORY: Duration = Duration::from_millis(400);
/// Longer than most notices.
const LOSS_MEMORY: Duration = Duration::from_secs(60);

impl Repairs {
    pub fn new() -> Repairs {
        let turns = [(); 3].map(|()| Semaphore::new(BYTES_AT_ONCE as usize));
        let line = Arc::new(Line { turns, lost: Mutex::default() });
        Repairs { all: FxHashMap::default(), line, tidy_at: Instant::now() }
    }

    pub fn obey(&mut self, node: &Arc<StoreState>, table: TableId, to: Disk, urgency: Urgency) {
        if self.all.len() >= MAX_TABLES && !self.all.contains_key(&table) {
            return;
        }
        let known = self.all.entry(table).or_default();
        known.retain(|it| !it.task.is_finished());
        let same = known.iter().find(|it| it.to == to);
        let under_way = known.iter().filter(|it| it.report.get().is_none()).count();
        if same.is_some() || under_way >= MAX_OF_A_TABLE {
            let report = same.and_then(|it| it.report.get().cloned());
            return (node.homes.send)(table.home(), report.unwrap_or(ToCatalog::Repairing(table)));
        }
        known.push(Repair::start(node.clone(), table, to, urgency, self.line.clone()));
    }

    pub fn call_off(&mut self, table: TableId) {
        self.all.remove(&table);
    }

    /// Forgets those that have long ended, if that is due.
    pub fn tidy(&mut self) {
        if !self.all.is_empty() && Instant::now() >= self.tidy_at {
            self.all.retain(|_, repairs| repairs.iter().any(|it| !it.task.is_finished()));
            self.line.lost.lock().retain(|_, at| at.elapsed() < LOSS_MEMORY);
            self.tidy_at = Instant::now() + FAILURE_MEMORY;
        }
    }
}

impl Repair {
    fn start(
        node: Arc<StoreState>,
        table: TableId,
        to: Disk,
        urgency: Urgency,
        line: Arc<Line>,
    ) -> Repair {
        let (report, began) = (Arc::<OnceLock<_>>::default(), Instant::now());
        let kept = (to.clone(), report.clone());
        let task = tokio::spawn(async move {
            let (outcome, memory) = match line.copy(&node, table, &to, urgency).await {
                Ok(copies) => {
                    let (bytes, taken) = (copies.digest.len, began.elapsed());
                    tracing::debug!(bytes, ?taken, "has copied table {table} to {}", to.address);
                    (ToCatalog::Saved(copies), SUCCESS_MEMORY)
                }
                Err(failure) => {
                    tracing::debug!("cannot copy table {table} to {}: {failure}", to.address);
                    (ToCatalog::RepairFailed(table, to.id), FAILURE_MEMORY)
                }
            };
            (node.homes.send)(table.home(), report.get_or_init(|| outcome).clone());
            sleep(memory).await;
        });
        let (to, report) = kept;
        Repair { to, report, task: AbortOnDropHandle::new(task) }
    }
}

impl Line {
    /// Waits for a turn, and then copies `table` to that disk.
    async fn copy(
        &self,
        node: &Arc<StoreState>,
        table: TableId,
        to: &Disk,
        urgency: Urgency,
    ) -> Result<Copies, Failure> {
        let (folder, ordered_at) = (node.folder.clone().ok_or(Refusal::NoCopy)?, Instant::now());
        vetting::confirm(node, table).await?;
        let bytes = folder.expected(table).map_or(0, |it| it.digest.len);
        let weight = bytes.clamp(LEAST_BYTES, BYTES_AT_ONCE / 2) as u32;
        let _turn = self.turns[urgency as usize].acquire_many(weight).await;
        // Or else each copy that has waited for such a disk would use its turn to find that out again.
        if self.lost.lock().get(&to.id).is_some_and(|&at| at > ordered_at) {
            return Err(Refusal::Leaving.into());
        }
        let rank = match urgency {
            Urgency::Routine => Rank::Repair,
            Urgency::HandOver => Rank::HandOver,
            Urgency::Rescue => Rank::Rescue,
        };
        let original = Arc::new(Original::Saved(folder.read(table).await?, rank));
        let digest = original.manifest().digest(table);
        let outcome = original.copy_to(node.clone(), to.clone(), table, Arc::default(), None).await;
        if let Err(Failure::Silent(_) | Failure::Net(_) | Failure::Refused(Refusal::Leaving)) =
            outcome
        {
            self.lost.lock().insert(to.id, Instant::now());
        }
        outcome.map(|()| Copies { table, digest, disks: vec![to.id] })
    }
}
