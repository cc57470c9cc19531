//! A put's copies: ask home where, and send the bytes to all those disks at once.
//!
//! A copy that fails is replaced. One that lags is not given up, since it may be the best to be had:
//! a spare is started beside it, and the first to finish counts. But when this node's own link is at
//! fault, the spares lag too and take their shares of it. So of those that lag, only the best go on.
//! Busy disks look hung, and each spare makes them busier. So a put has one spare at a time, whatever the trouble,
//! and waits ever longer for each further one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::tables::{Answer, Digest, Disk, DiskId, Redundancy, ToCatalog, Trouble};
use tokio::task::{AbortHandle, Id, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use crate::blocking::joined;
use crate::copy::{Original, Partner, Progress};
use crate::drive::HUNG_AFTER;
use crate::node::StoreState;
use crate::patience::Patience;
use crate::peers::{STALLED_AFTER, Stall};
use crate::precedence::Putter;
use crate::uplink::Rank;
use crate::wire::{Failure, Refusal};
use crate::{Role, StoreError, TableBytes};

pub(crate) const RETRY: Duration = Duration::from_millis(200);
/// How often a put looks how far its copies have come.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// How long a put waits for frees to make room on disks that refuse it.
const FULL_WAIT: Duration = Duration::from_secs(3);
/// A spare must promise to gain this much, besides being twice as quick.
const WORTH_A_SPARE: Duration = Duration::from_secs(1);
/// How long a copy may stand still before a second spare is begun, while no other shows how long one takes.
const BUSY_FOR: Duration = Duration::from_secs(15);

/// Why a put has ended without its copies.
#[derive(Debug)]
pub struct Unplaced {
    /// What to tell its caller.
    pub error: StoreError,
    /// Whether an older run waits for room. This one should then give back what it has.
    pub is_in_the_way: bool,
}

impl From<StoreError> for Unplaced {
    fn from(error: StoreError) -> Unplaced {
        Unplaced { error, is_in_the_way: false }
    }
}

/// What is to be put.
#[derive(Clone)]
pub(crate) struct Order {
    pub node: Arc<StoreState>,
    pub table: TableId,
    pub digest: Digest,
    bytes: TableBytes,
    original: Arc<Original>,
    /// Whether its run may have room for other tables.
    has_others: bool,
}

impl Order {
    pub async fn new(
        node: Arc<StoreState>,
        table: TableId,
        bytes: TableBytes,
        putter: Option<Putter>,
        rank: Rank,
    ) -> Result<Order, StoreError> {
        let manifest = bytes.manifest().await.map_err(|cause| bytes.blame(&cause))?;
        let putter =
            putter.map(|it| Putter { has_others: it.has_others || bytes.is_spooled(), ..it });
        let (digest, has_others) = (manifest.digest(table), putter.is_some_and(|it| it.has_others));
        let original = Arc::new(Original::Given(bytes.clone(), manifest, putter, rank));
        Ok(Order { node, table, digest, bytes, original, has_others })
    }
}

pub(crate) fn other_bytes(table: TableId) -> StoreError {
    StoreError::Unreadable(format!("table {table} has been saved with other bytes"))
}

pub(crate) struct Put {
    node: Arc<StoreState>,
    table: TableId,
    digest: Digest,
    bytes: TableBytes,
    original: Arc<Original>,
    /// Whether its run may have room for other tables.
    has_others: bool,
    /// What is needed, once home has said.
    need: Redundancy,
    saved: Vec<Disk>,
    running: Vec<Attempt>,
    tasks: JoinSet<Result<(), Failure>>,
    /// These two are passed over until home has no other disks.
    failures: Vec<(Disk, Failure)>,
    suspects: Vec<DiskId>,
    /// The least time that a copy to another node has taken, which is what a spare may hope for.
    quickest: Option<Duration>,
    /// How many slow copies were given up for better ones.
    outrun: usize,
    /// How many spares it has begun, but for those that have failed.
    spares: u32,
    stall: Stall,
}

/// A copy that is being made.
struct Attempt {
    disk: Disk,
    task: AbortHandle,
    began: Instant,
    progress: Arc<Progress>,
    /// How far it had come when that was last seen to change, and when.
    seen: (usize, Instant),
    /// Why a spare is wanted for it.
    lag: Option<Trouble>,
    is_spare: bool,
}

/// What is to be hoped of a copy that is slow, and still has chunks to be sent.
struct Prospect<'a> {
    disk: &'a Disk,
    done: usize,
    left: Duration,
}

impl Put {
    /// One that goes on from the copies on the `saved` disks.
    pub fn new(order: &Order, saved: Vec<Disk>) -> Put {
        let Order { node, table, digest, bytes, original, has_others } = order.clone();
        Put {
            original,
            bytes,
            table,
            digest,
            has_others,
            need: Redundancy::full(usize::MAX),
            saved,
            running: Vec::new(),
            tasks: JoinSet::new(),
            failures: Vec::new(),
            suspects: node.peers.suspects(),
            quickest: None,
            outrun: 0,
            spares: 0,
            stall: Stall::default(),
            node,
        }
    }

    /// Goes on until enough failure domains have been given a copy, and returns their disks.
    pub async fn run(mut self) -> Result<Vec<Disk>, Unplaced> {
        let (began, mut patience) = (Instant::now(), Patience::new());
        let mut next_question = began;
        while !self.is_met_by(&self.saved) {
            self.look_for_lag();
            self.give_up_the_outrun();
            if self.wants_a_disk() && Instant::now() >= next_question && !self.place().await? {
                // Home has enough copies on record, or needs no more than these.
                if self.is_met_by(&self.saved) {
                    break;
                }
                if self.falls_short() {
                    self.node.homes.obstacles.note(self.table);
                }
                let is_full = |(_, why): &&(Disk, Failure)| {
                    matches!(why.trouble(), Trouble::Full | Trouble::Failing)
                };
                let mut pause = RETRY;
                if let Some(full) = self.failures.iter().find(is_full)
                    && self.falls_short()
                {
                    let is_in_the_way = self.is_in_the_way();
                    if began.elapsed() > FULL_WAIT || is_in_the_way {
                        let error =
                            StoreError::TablesFull { table: self.table, reason: explain(full) };
                        return Err(Unplaced { error, is_in_the_way });
                    }
                    // Puts that each kept some copies while they waited could wait for each other for ever.
                    self.running.drain(..).for_each(|attempt| attempt.task.abort());
                    // Room that comes should complete a table, and not go to one more that has only a part.
                    pause = if self.saved.is_empty() { 2 * RETRY } else { RETRY / 4 };
                }
                if patience.wears_thin() {
                    self.warn();
                }
                self.suspects.clear();
                self.failures.clear();
                // At random, so that puts which have got in each other's way do not again.
                next_question = Instant::now() + pause.mul_f32(0.5 + fastrand::f32());
            }
            match timeout(LOOK_INTERVAL, self.tasks.join_next_with_id()).await {
                Ok(Some(Err(ended))) if ended.is_cancelled() => {}
                Ok(Some(ended)) => self.conclude(joined(ended).await)?,
                Ok(None) => sleep(next_question.saturating_duration_since(Instant::now())).await,
                Err(_) => {}
            }
        }
        // They were overtaken, so the next puts had better go elsewhere.
        self.running
            .iter()
            .filter(|it| it.lag.is_some())
            .for_each(|it| self.node.peers.suspect(it.disk.id));
        Ok(self.saved)
    }

    /// Whether its run has room that an older one may be waiting for.
    fn is_in_the_way(&self) -> bool {
        let is_behind =
            |(_, why): &(Disk, Failure)| matches!(why, Failure::Refused(Refusal::Behind));
        self.failures.iter().any(is_behind) && (self.has_others || !self.saved.is_empty())
    }

    fn is_met_by<'a>(&self, disks: impl IntoIterator<Item = &'a Disk>) -> bool {
        self.need.count(disks) >= self.need.copies
    }

    /// The disks that have a copy, or will soon.
    fn covered(&self) -> Vec<Disk> {
        let on_time = self.running.iter().filter(|it| it.lag.is_none()).map(|it| &it.disk);
        self.saved.iter().chain(on_time).cloned().collect()
    }

    /// Whether it would lack copies even if all that are running were saved.
    fn falls_short(&self) -> bool {
        !self.is_met_by(self.saved.iter().chain(self.running.iter().map(|it| &it.disk)))
    }

    /// Whether it needs other nodes and hears none, and several have been silent for longer than a lease.
    /// One connection may stand still for that long on a poor link, and deserves more patience.
    fn is_cut_off(&self) -> bool {
        let (own, others): (Vec<_>, Vec<_>) =
            self.running.iter().partition(|it| self.node.owns(it.disk.id));
        let hearings = || others.iter().map(|it| &it.progress.hearing);
        !self.is_met_by(self.saved.iter().chain(own.iter().map(|it| &it.disk)))
            && hearings().all(|it| it.is_silent())
            && hearings().filter(|it| it.silence() >= STALLED_AFTER).count() > 1
    }

    /// Whether a copy on `disk` may begin beside those on the `starting` ones. It may take the place of one that stands still.
    fn make_room_for(&mut self, disk: &Disk, starting: &[Disk]) -> bool {
        let spares = |with: Option<&Disk>, without: Option<usize>| {
            let running = self.running.iter().enumerate().filter(|it| Some(it.0) != without);
            let others = self.saved.iter().chain(running.map(|it| &it.1.disk)).chain(starting);
            let all = Vec::from_iter(others.chain(with));
            all.len() - self.need.count(all).min(self.need.copies)
        };
        let most = spares(None, None).max(1);
        if spares(Some(disk), None) <= most {
            return true;
        }
        // One of those may be a spare, which makes the put more patient once it has begun.
        if !starting.is_empty() {
            return false;
        }
        let still_since = |at: &usize| self.running[*at].seen.1;
        let stillest = (0..self.running.len())
            .filter(|at| still_since(at).elapsed() >= self.patience())
            .filter(|&at| spares(Some(disk), Some(at)) <= most)
            .min_by_key(still_since);
        stillest.map(|at| self.give_up(at)).is_some()
    }

    fn give_up(&mut self, at: usize) {
        let attempt = self.running.swap_remove(at);
        attempt.task.abort();
        self.suspects.push(attempt.disk.id);
    }

    fn wants_a_disk(&self) -> bool {
        // When this node's own link is at fault, every copy lags, and each spare makes it worse.
        let slow = self.running.iter().filter(|it| it.lag == Some(Trouble::Slow)).count();
        let moving = self.running.iter().filter(|it| it.lag != Some(Trouble::Hung));
        let moving = self.saved.iter().chain(moving.map(|it| &it.disk));
        !self.is_met_by(&self.covered())
            && (slow + self.outrun <= self.need.copies || !self.is_met_by(moving))
    }

    /// For how long a copy may stand still. The first spare comes soon, and each further one needs more evidence that
    /// the disks are not all just busy.
    fn patience(&self) -> Duration {
        let Some(further) = self.spares.checked_sub(1) else { return HUNG_AFTER };
        let usual = self.quickest.map_or(BUSY_FOR, |it| (4 * it).clamp(HUNG_AFTER, BUSY_FOR));
        usual * (1 << further.min(3))
    }

    fn look_for_lag(&mut self) {
        let (chunks, now) = (self.original.manifest().chunks(), Instant::now());
        let patience = self.patience();
        for attempt in &mut self.running {
            let done = attempt.progress.chunks.load(Relaxed);
            // A disk that writes, but takes no chunk for seconds, is worth one spare and no more.
            let is_busy = attempt.progress.is_being_written.swap(false, Relaxed) && self.spares > 0;
            if attempt.progress.has_rested.swap(false, Relaxed) || is_busy || done != attempt.seen.0
            {
                attempt.seen = (done, now);
            }
            let (taken, left) = (now - attempt.began, attempt.time_left(chunks, now));
            let is_overtakable = |spare| taken > WORTH_A_SPARE && left > 2 * spare + WORTH_A_SPARE;
            let patience = if attempt.progress.hearing.is_silent() { HUNG_AFTER } else { patience };
            let is_slow =
                attempt.lag == Some(Trouble::Slow) || self.quickest.is_some_and(is_overtakable);
            attempt.lag = match now - attempt.seen.1 >= patience {
                true => Some(Trouble::Hung),
                false => is_slow.then_some(Trouble::Slow),
            };
        }
    }

    /// Ends a slow copy if the put can be completed by others that are further, and will be done sooner.
    fn give_up_the_outrun(&mut self) {
        let (chunks, now) = (self.original.manifest().chunks(), Instant::now());
        let prospects = Vec::from_iter(self.running.iter().map(|it| it.prospect(chunks, now)));
        let is_outrun = |it: &Prospect| {
            let others = prospects.iter().flatten();
            let better = others.filter(|other| other.done > it.done && other.left < it.left);
            self.is_met_by(self.saved.iter().chain(better.map(|it| it.disk)))
        };
        if let Some(at) = prospects.iter().position(|it| it.as_ref().is_some_and(is_outrun)) {
            self.give_up(at);
            self.outrun += 1;
        }
    }

    /// Asks home for more disks and starts their copies. Says whether there were any.
    async fn place(&mut self) -> Result<bool, StoreError> {
        let failed = self.failures.iter().map(|(disk, why)| (disk.id, why.trouble()));
        let lagging = self.running.iter().filter_map(|it| Some((it.disk.id, it.lag?)));
        let suspects = self.suspects.iter().map(|&disk| (disk, Trouble::Slow));
        let (covered, avoid) = (self.covered(), failed.chain(lagging).chain(suspects).collect());
        let Put { table, digest, .. } = *self;
        let question = ToCatalog::Place { table, digest, covered: covered.clone(), avoid };
        let (offered, need) = (self.node.homes)
            .ask(table, question, |answer| match answer {
                Answer::Placement { disks, need } => Some(Ok((disks, need))),
                Answer::OtherBytes(of) if of == digest => Some(Err(other_bytes(table))),
                _ => None,
            })
            .await??;
        self.need = need;
        // A client has nowhere else to go, and would only begin anew.
        if self.node.role == Role::Disk && self.is_cut_off() {
            let reason = "this node hears its bank, but none of the disks that it tries".into();
            return Err(StoreError::Stalled { table, reason });
        }
        let mut disks = Vec::new();
        for disk in offered {
            // The answer may be to an earlier question.
            let mut taken = self.saved.iter().chain(self.running.iter().map(|it| &it.disk));
            let is_new = need.gains(covered.iter(), &disk) && taken.all(|it| it.id != disk.id);
            if is_new && self.make_room_for(&disk, &disks) {
                disks.push(disk);
            }
        }
        let mut partners = Partner::pair_up(&self.node, &disks, self.bytes.len());
        for disk in &disks {
            self.start(disk.clone(), partners.remove(&disk.id));
        }
        Ok(!disks.is_empty())
    }

    fn start(&mut self, disk: Disk, partner: Option<Partner>) {
        let (progress, began) = (Arc::<Progress>::default(), Instant::now());
        let (node, original) = (self.node.clone(), self.original.clone());
        let copy = original.copy_to(node, disk.clone(), self.table, progress.clone(), partner);
        let task = self.tasks.spawn(copy);
        let others = self.saved.iter().chain(self.running.iter().map(|it| &it.disk));
        let is_spare = self.is_met_by(others.clone()) || !self.need.gains(others, &disk);
        self.spares += u32::from(is_spare);
        let (seen, lag) = ((0, began), None);
        self.running.push(Attempt { disk, task, began, progress, seen, lag, is_spare });
    }

    fn conclude(&mut self, (task, outcome): (Id, Result<(), Failure>)) -> Result<(), StoreError> {
        let Some(at) = self.running.iter().position(|it| it.task.id() == task) else {
            return Ok(());
        };
        let (Attempt { disk, began, is_spare, .. }, table) =
            (self.running.swap_remove(at), self.table);
        match outcome {
            Ok(()) => {
                if !self.node.owns(disk.id) {
                    self.quickest = self.quickest.into_iter().chain([began.elapsed()]).min();
                }
                self.saved.push(disk);
                let is_needless = |it: &mut Attempt| !self.need.gains(self.saved.iter(), &it.disk);
                for rival in self.running.extract_if(.., is_needless) {
                    rival.task.abort();
                    rival.lag.inspect(|_| self.node.peers.suspect(rival.disk.id));
                }
            }
            Err(Failure::Unreadable(cause)) => return Err(self.bytes.blame(&cause)),
            Err(why) => {
                tracing::debug!("cannot save table {table} at {}: {why}", disk.address);
                self.spares -= u32::from(is_spare);
                // A spare that fails is no loss while the copy that it stands in for goes on.
                let is_hopeless =
                    self.falls_short() && self.stall.is_hopeless(&why, self.saved.len());
                let failure = (disk, why);
                if is_hopeless {
                    return Err(StoreError::Stalled { table, reason: explain(&failure) });
                }
                self.failures.push(failure);
            }
        }
        Ok(())
    }

    fn warn(&self) {
        let lagging = self.running.iter().find_map(|it| Some((&it.disk.address, it.lag?)));
        let why = (lagging.map(|(address, lag)| format!("the worker at {address} {lag}")))
            .or(self.failures.last().map(explain))
            .unwrap_or("start more workers with data folders in other failure domains".into());
        let (table, copies) = (self.table, self.need.copies);
        tracing::warn!(
            "table {table} has {} of its {copies} copies, and waits: {why}",
            self.need.count(&self.saved)
        );
    }
}

impl Attempt {
    /// How long the rest of all the `chunks` takes, at its pace so far.
    fn time_left(&self, chunks: usize, now: Instant) -> Duration {
        let done = self.seen.0;
        (now - self.began).mul_f64(chunks.saturating_sub(done) as f64 / done.max(1) as f64)
    }

    fn prospect(&self, chunks: usize, now: Instant) -> Option<Prospect<'_>> {
        let (disk, done) = (&self.disk, self.seen.0);
        (self.lag == Some(Trouble::Slow) && done < chunks).then(|| Prospect {
            disk,
            done,
            left: self.time_left(chunks, now),
        })
    }
}

fn explain((disk, why): &(Disk, Failure)) -> String {
    format!("the worker at {}: {why}", disk.address)
}
