//! The copies that homes have ordered from this node's disk to others.
//!
//! A home repeats an order for as long as it wants the copy. One that it no longer repeats is dropped, unless
//! bytes have moved. Each target has turns of its own, so a dead one holds up only the copies that go to it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use allback_protocol::TableId;
use allback_protocol::tables::{Copies, Disk, DiskId, ToCatalog, Trouble, Urgency};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::copy::{Original, Progress};
use crate::hearing::Hearing;
use crate::node::StoreState;
use crate::uplink::Rank;
use crate::vetting;
use crate::wire::{Failure, Refusal};

pub(crate) struct Repairs {
    node: Arc<StoreState>,
    all: BTreeMap<(TableId, DiskId), (Arc<Repair>, AbortOnDropHandle<()>)>,
    /// Those of each target, and those that all targets share.
    turns: BTreeMap<(Urgency, Option<DiskId>), Arc<Semaphore>>,
    hearings: BTreeMap<DiskId, Arc<Hearing>>,
    tidy_at: Instant,
}

/// A copy that this node is making, or has just made.
struct Repair {
    table: TableId,
    to: Disk,
    urgency: Urgency,
    progress: Arc<Progress>,
    repeated: Notify,
    is_over: AtomicBool,
}

/// Counting those that wait, or have just ended.
const MAX_REPAIRS: usize = 16 << 10;
/// So many of each urgency run at once. Each takes a connection.
const TURNS: usize = 96;
const TURNS_OF_A_TARGET: usize = 16;
/// Longer than a round trip to home and a write to its log.
const REPEAT_WINDOW: Duration = Duration::from_millis(400);
/// Two repeats of an order are missing by then.
const CALLED_OFF_AFTER: Duration = Duration::from_millis(2500);

impl Repairs {
    pub fn new(node: Arc<StoreState>) -> Repairs {
        let (all, turns, hearings) = Default::default();
        Repairs { node, all, turns, hearings, tidy_at: Instant::now() }
    }

    /// Takes an order, or a repeat of one.
    pub fn obey(&mut self, table: TableId, to: Disk, urgency: Urgency) {
        let known = self.all.range(copies_of(table)).filter(|(_, (_, task))| !task.is_finished());
        let mut known = known.map(|(_, (repair, _))| repair);
        // A new leader may name another disk. Unless a worker waits, to begin again would only waste what is done.
        let will_do = |it: &&Arc<Repair>| {
            urgency == Urgency::Routine && it.has_begun() && !it.is_over.load(Relaxed)
        };
        if let Some(repair) = known.clone().find(|it| it.to == to).or_else(|| known.find(will_do)) {
            if !repair.is_over.load(Relaxed) {
                repair.repeated.notify_one();
                let going_on = match repair.progress.hearing.is_silent() {
                    true => ToCatalog::Unheard(table, repair.to.id),
                    false => {
                        ToCatalog::Repairing(table, repair.to.id, repair.progress.bytes_sent())
                    }
                };
                (self.node.homes.send)(table.home(), going_on);
            }
        } else if self.all.len() < MAX_REPAIRS {
            let turns = [(Some(to.id), TURNS_OF_A_TARGET), (None, TURNS)].map(|(of, count)| {
                self.turns
                    .entry((urgency, of))
                    .or_insert_with(|| Semaphore::new(count).into())
                    .clone()
            });
            let progress =
                Progress::sharing(self.hearings.entry(to.id).or_default().clone()).into();
            let (key, (repeated, is_over)) = ((table, to.id), Default::default());
            let repair = Arc::new(Repair { table, to, urgency, progress, repeated, is_over });
            let task = tokio::spawn(repair.clone().run(self.node.clone(), turns));
            self.all.insert(key, (repair, AbortOnDropHandle::new(task)));
        }
    }

    pub fn call_off(&mut self, table: TableId, to: DiskId) {
        self.all.remove(&(table, to));
    }

    pub fn cancel(&mut self, table: TableId) {
        self.all.extract_if(copies_of(table), |_, _| true).for_each(drop);
    }

    /// Now and then, forgets those that have ended.
    pub fn tidy(&mut self) {
        if !self.turns.is_empty() && Instant::now() >= self.tidy_at {
            self.all.retain(|_, (_, task)| !task.is_finished());
            self.turns.retain(|_, turns| Arc::strong_count(turns) > 1);
            self.hearings.retain(|_, hearing| Arc::strong_count(hearing) > 1);
            self.tidy_at = Instant::now() + REPEAT_WINDOW;
        }
    }
}

impl Repair {
    async fn run(self: Arc<Self>, node: Arc<StoreState>, turns: [Arc<Semaphore>; 2]) {
        let Repair { table, to, .. } = &*self;
        let outcome = tokio::select! {
            outcome = self.copy(&node, turns) => outcome,
            () = self.called_off() => return,
        };
        let outcome = outcome.map(ToCatalog::Saved).unwrap_or_else(|failure| {
            tracing::debug!("cannot copy table {table} to {}: {failure}", to.address);
            match failure.trouble() {
                Trouble::Full => ToCatalog::NoRoom(*table, to.id),
                _ => ToCatalog::RepairFailed(*table, to.id),
            }
        });
        self.is_over.store(true, Relaxed);
        (node.homes.send)(table.home(), outcome);
        // A repeat of the order may be on its way, and must not start the copy again.
        sleep(REPEAT_WINDOW).await;
    }

    async fn copy(
        &self,
        node: &Arc<StoreState>,
        [of_target, of_all]: [Arc<Semaphore>; 2],
    ) -> Result<Copies, Failure> {
        let (folder, table) = (node.folder.clone().ok_or(Refusal::NoCopy)?, self.table);
        vetting::confirm(node, table).await?;
        let (_turn, shared_turn) = (of_target.acquire().await, of_all.acquire().await);
        let rank = match self.urgency {
            Urgency::Routine => Rank::Repair,
            Urgency::HandOver => Rank::Small,
            Urgency::Rescue => Rank::Rescue,
        };
        let original = Arc::new(Original::Saved(folder.read(table).await?, rank));
        let digest = original.manifest().digest(table);
        let mut copy = pin!(original.copy_to(
            node.clone(),
            self.to.clone(),
            table,
            self.progress.clone(),
            None
        ));
        tokio::select! {
            outcome = &mut copy => outcome?,
            // A few silent targets would have all the turns.
            () = self.progress.hearing.falls_silent() => {
                drop(shared_turn);
                copy.await?;
            }
        }
        Ok(Copies { table, digest, disks: vec![self.to.id] })
    }

    async fn called_off(&self) {
        while timeout(CALLED_OFF_AFTER, self.repeated.notified()).await.is_ok() || self.has_begun()
        {
        }
    }

    fn has_begun(&self) -> bool {
        self.progress.chunks.load(Relaxed) > 0
    }
}

fn copies_of(table: TableId) -> RangeInclusive<(TableId, DiskId)> {
    (table, DiskId(0))..=(table, DiskId(u64::MAX))
}
