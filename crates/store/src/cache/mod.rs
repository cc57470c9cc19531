//! The one copy of each table that a machine has cached, as one of its workers sees it.
//!
//! Whichever worker first wants a table fetches it into a file, and the others map that file. It is
//! in memory while the budget allows, and otherwise on disk. A copy of one chunk or less is not worth
//! a file: each worker keeps its own, in its part of the memory that is set aside for them.
//!
//! Even a table on the worker's own disk is copied, and checked on the way. Its saved copy has a
//! name, so anyone could change it under its readers.
//!
//! ```text
//!  reader          what a task has mapped
//!  copy            one copy, and filling it
//!  index  machine  what the other workers hold, and where there is room
//!  files           what is behind a copy, and how it is kept from harm
//! ```

mod bus_error;
mod copy;
mod files;
mod index;
mod machine;
mod reader;

use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use allback_protocol::tables::{Digest, Usage};
use allback_protocol::{ClusterId, TableId, WorkerId};
use lru::LruCache;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashSet};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

pub use self::copy::Counted;
pub(crate) use self::copy::{Cached, Filler, Setback, Span};
use self::copy::{Charge, DISK_PATIENCE, on_disk, piece_digest};
use self::files::{Backing, Overflow};
use self::index::{Index, uptime};
pub(crate) use self::machine::Piece;
use self::machine::{
    Budget, Holding, Machine, Member, Offer, Placement, Room, State, Tier, Uptime,
};
pub(crate) use self::reader::InHand;
pub use self::reader::{Mapped, Reader};
use crate::manifest::{CHUNK_BYTES, Manifest};
use crate::{Options, Role, StoreError};

pub(crate) struct Cache {
    budget: Budget,
    overflow: Overflow,
    /// Each call that is making a file there has a clone.
    making: Arc<()>,
    as_files: bool,
    /// What tells this cache from others of the same cluster. A client shares with nobody.
    name: Option<String>,
    /// Set once the node knows its cluster, before which it reads nothing.
    index: OnceLock<Index>,
    own: Mutex<Own>,
    small_bytes: Arc<AtomicU64>,
    putting_bytes: Arc<AtomicU64>,
    /// Tells [`Cache::tend`] that the index is out of date.
    changed: Notify,
}

/// What only this node knows.
struct Own {
    worker: Option<WorkerId>,
    small: Copies,
    shared: Copies,
    /// The rooms of all its shared copies, even those that are yet to be made or have been retired.
    rooms: Vec<(Weak<Room>, Stage)>,
    /// When each reader began that holds a table and waits for room for another.
    waiters: Vec<Weak<Uptime>>,
    disk_trouble: Option<Trouble>,
    /// The bytes that partial reads have fetched of each table, since this node last had all of it.
    excerpted: LruCache<TableId, u64, FxBuildHasher>,
    seen: Seen,
}

/// What was last wrong with the disk.
#[derive(Clone)]
struct Trouble {
    reason: String,
    is_full: bool,
    /// Until when the disk is left alone.
    until: Uptime,
}

/// Each with when it was last used.
type Copies = LruCache<Piece, (Arc<Cached>, Uptime), FxBuildHasher>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Its file is being made.
    Reserved,
    Made,
}

/// What the index said when this node last wrote to it.
#[derive(Default)]
struct Seen {
    at: Uptime,
    members: u64,
    neighbours: Vec<WorkerId>,
    /// This node's part of the shared copies in each tier.
    shares: [u64; 2],
    /// All that the machine has cached in memory, but for this node's small copies.
    other_bytes: u64,
    peak_bytes: u64,
}

/// What a node that wants a piece has to do.
pub(crate) enum Claim {
    /// Wait for this copy, which is whole or being filled.
    Wait(Arc<Cached>),
    /// Fill a new copy, and then [settle](Cache::settle) it.
    Fill(Filler),
    /// Ask again when another worker has stopped filling the room of this number.
    Follow(u64),
    NoRoom(Shortage),
}

/// Why there is no room.
pub(crate) struct Shortage {
    pub reason: String,
    /// Whether an older reader waits for room too, and should get it first.
    pub is_behind: bool,
    /// Whether somebody is fetching, who will soon either use its tables or give them up.
    pub is_filling: bool,
    /// Whether the disk is at fault, so that waiting for other readers would not help.
    pub is_hopeless: bool,
}

/// A reader's place in the line for room.
pub(crate) struct Waiter(#[allow(dead_code, reason = "it counts until it is dropped")] Arc<Uptime>);

/// The longest that a copy is not shared.
const SMALL_BYTES: u64 = CHUNK_BYTES as u64;
/// Each copy is a mapping, and Linux allows a process 65,530 by default.
const MAX_SMALL_COPIES: usize = 16_384;
/// Each shared copy takes a file descriptor, and a line in the index.
const MAX_SHARED_COPIES: usize = 512;
/// Each is a line in the index.
const MAX_EXCERPTED: NonZero<usize> = NonZero::new(32).unwrap();
/// Copies on disk take room from saved copies, so they do not stay long unused.
const DISK_IDLE: Duration = Duration::from_secs(15);
/// How often a node that holds shared copies looks whether another wants their room.
const TICK: Duration = Duration::from_millis(50);
/// How often such a node writes to the index anyway, and how often any other does.
const REFRESH: Duration = Duration::from_millis(800);
const IDLE_REFRESH: Duration = Duration::from_secs(5);

impl Cache {
    pub fn new(options: &Options, role: Role) -> Result<Cache, StoreError> {
        let overflow = Overflow(options.overflow_folder());
        if let Err(cause) = std::fs::create_dir_all(&overflow.0)
            && options.cache_dir.is_some()
        {
            return Err(StoreError::Folder { path: overflow.0, cause });
        }
        files::allow_many();
        let disk = overflow.capacity().min(options.cache_disk_budget.unwrap_or(u64::MAX));
        let copies = || LruCache::unbounded_with_hasher(FxBuildHasher);
        let (rooms, waiters, disk_trouble, seen) = Default::default();
        let own = Own {
            worker: None,
            small: copies(),
            shared: copies(),
            rooms,
            waiters,
            disk_trouble,
            excerpted: LruCache::with_hasher(MAX_EXCERPTED, FxBuildHasher),
            seen,
        };
        Ok(Cache {
            budget: Budget { memory: options.memory_budget, disk },
            overflow,
            making: Arc::default(),
            as_files: options.as_files,
            name: (role == Role::Disk).then(|| options.cache_name.clone().unwrap_or_default()),
            index: OnceLock::new(),
            own: Mutex::new(own),
            small_bytes: Arc::default(),
            putting_bytes: Arc::default(),
            changed: Notify::new(),
        })
    }

    /// Begins to share with the machine's other workers of `cluster`.
    pub fn join(&self, cluster: ClusterId, worker: WorkerId) {
        self.own.lock().worker = Some(worker);
        let join = |name| Index::join(&format!("{cluster}{name}"));
        self.index.get_or_init(|| self.name.as_ref().map(join).unwrap_or_default());
        self.changed.notify_one();
    }

    /// This node's copy, which may still be filling.
    pub fn get(&self, piece: Piece) -> Option<Arc<Cached>> {
        let copy = {
            let Own { small, shared, .. } = &mut *self.own.lock();
            let (copy, used_at) = small.get_mut(&piece).or_else(|| shared.get_mut(&piece))?;
            *used_at = uptime();
            copy.clone()
        };
        if copy.is_threatened() || copy.is_damaged() {
            self.retire(&copy);
            return None;
        }
        Some(copy)
    }

    /// This node's copy, if it can be read now.
    pub fn get_whole(&self, piece: Piece) -> Option<Arc<Cached>> {
        self.get(piece).filter(|copy| copy.is_whole())
    }

    /// The tables of which it has any piece.
    pub fn tables(&self) -> Vec<TableId> {
        let own = self.own.lock();
        let pieces = own.small.iter().chain(&own.shared);
        Vec::from_iter(pieces.map(|(piece, _)| piece.table).collect::<FxHashSet<_>>())
    }

    /// Takes out every piece of these tables. Dropping them may take a while.
    pub fn remove(&self, tables: &[TableId]) -> Vec<Arc<Cached>> {
        let (tables, mut own) = (FxHashSet::from_iter(tables), self.own.lock());
        tables.iter().for_each(|&table| _ = own.excerpted.pop(table));
        let mut removed = take(&mut own.small, |copy, _| tables.contains(&copy.piece.table));
        removed.extend(take(&mut own.shared, |copy, _| tables.contains(&copy.piece.table)));
        removed
    }

    /// A copy of a small table that is not saved yet. It counts against the budget, but is not kept:
    /// its home may never hear of it, and so could not say when it is freed.
    pub fn copy_unsaved(&self, table: TableId, bytes: &[u8]) -> io::Result<Arc<Cached>> {
        let mut filler = self.fill_small(Piece::whole(table), bytes.len() as u64)?;
        filler.set_manifest(&Manifest::of(bytes).into());
        let mut span = filler.take(usize::MAX);
        bytes.chunks(CHUNK_BYTES).for_each(|chunk| span.append_in_memory(chunk));
        drop(span);
        filler.publish();
        Ok(filler.copy().clone())
    }

    fn fill_small(&self, piece: Piece, len: u64) -> io::Result<Filler> {
        let backing =
            if self.as_files { Backing::sealed(piece.table, len) } else { Backing::private(len) };
        let charge = Charge::Small(Counted::new(&self.small_bytes, len));
        Ok(Filler::new(piece, backing?, None, charge))
    }

    /// Finds or makes a copy that is not shared, if it is small and this node has room for it.
    pub fn claim_small(&self, piece: Piece, len: u64) -> Option<Claim> {
        let mut own = (len <= SMALL_BYTES).then(|| self.own.lock())?;
        if let Some((copy, _)) = own.small.get(&piece) {
            return Some(Claim::Wait(copy.clone()));
        }
        let limit = self.budget.small() / own.seen.members.max(1);
        while self.small_bytes.load(Relaxed) + len > limit || own.small.len() >= MAX_SMALL_COPIES {
            let (&idle, _) = own.small.iter().rev().find(|(_, (copy, _))| is_idle(copy))?;
            own.small.pop(&idle);
        }
        let filler = self.fill_small(piece, len).ok()?;
        own.small.put(piece, (filler.copy().clone(), uptime()));
        own.seen.raise_peak(self.small_bytes.load(Relaxed));
        Some(Claim::Fill(filler))
    }

    /// Notes that partial reads have fetched so many more `bytes` of a table of `len`. Says whether
    /// the machine should now fetch all of it: they have cost more than that, and it fits with ease.
    pub async fn note_excerpt(&self, table: TableId, len: u64, bytes: u64) -> bool {
        let is_worth_telling = {
            let Own { excerpted, seen, .. } = &mut *self.own.lock();
            // Often enough that the members together leave less than half the table untold.
            let step = (len / (2 * seen.members.max(1))).max(4 * SMALL_BYTES);
            let total = excerpted.get_or_insert_mut(table, || 0);
            *total += bytes;
            *total / step > (*total - bytes) / step
        };
        is_worth_telling
            && len <= self.budget.shared_memory() / 2
            && self.update(|machine| machine.excerpted(table)).await
                > len.next_multiple_of(SMALL_BYTES)
    }

    /// Whether some worker of this machine seems to have a whole copy.
    pub fn is_offered(&self, piece: Piece) -> bool {
        !self.offers(piece).is_empty()
    }

    /// Maps another worker's copy of a piece of the table that has `digest`, if one has a sound one.
    pub async fn adopt(&self, piece: Piece, digest: Digest) -> Option<Arc<Cached>> {
        self.accept(self.offers(piece), piece_digest(digest, piece)).await
    }

    fn offers(&self, piece: Piece) -> Vec<Offer> {
        self.index().glance().map_or(Vec::new(), |machine| machine.offers(piece).collect())
    }

    async fn accept(&self, offers: Vec<Offer>, digest: Digest) -> Option<Arc<Cached>> {
        for offer in offers {
            let room = Arc::new(offer.room);
            let backing = match room.tier {
                Tier::Memory => Backing::adopt(&offer, digest),
                Tier::Disk => on_disk(DISK_PATIENCE, move || Backing::adopt(&offer, digest)).await,
            };
            match backing {
                Ok(backing) if backing.tier() == room.tier => {
                    let copy = Cached::adopted(room.clone(), backing, digest);
                    self.keep(&room, &copy);
                    self.update(|_| ()).await;
                    return Some(copy);
                }
                Err(error) if error.kind() == ErrorKind::TimedOut => break,
                _ => {}
            }
        }
        None
    }

    /// Finds, or makes room for, the machine's copy of a piece of the table that has `digest`.
    ///
    /// A claim that `is_patient` waits for others to drop cold copies, instead of going to disk.
    pub async fn claim(
        &self,
        (piece, len): (Piece, u64),
        digest: Digest,
        in_hand: InHand,
        is_patient: bool,
    ) -> Claim {
        let offers = self.offers(piece);
        let tried: Vec<_> = offers.iter().map(|offer| offer.room).collect();
        if let Some(copy) = self.accept(offers, piece_digest(digest, piece)).await {
            return Claim::Wait(copy);
        }
        let (now, trouble) = (uptime(), self.own.lock().disk_trouble.clone());
        // Each further call to a disk that hangs would take one more thread for good.
        let still_hangs =
            |trouble: &Trouble| !trouble.is_full && Arc::strong_count(&self.making) > 1;
        let trouble = trouble.filter(|trouble| now < trouble.until || still_hangs(trouble));
        let decision = self.update(|machine| {
            if let Some((_, number)) = machine.filler(piece, now) {
                return Err(Claim::Follow(number));
            }
            if machine.offers(piece).any(|offer| !tried.contains(&offer.room)) {
                return Err(Claim::passing("another worker has just fetched it".into()));
            }
            // A disk in trouble takes no more than it has, so only dropping copies makes room there.
            let disk = if trouble.is_some() { machine.used(Tier::Disk) } else { self.budget.disk };
            let is_behind = machine
                .oldest_waiter(now)
                .is_some_and(|oldest| in_hand.since.is_none_or(|since| since > oldest));
            let budget = Budget { disk, ..self.budget };
            match (!is_behind).then(|| machine.place(len, budget, is_patient, now)) {
                Some(Placement::In(tier)) => {
                    let room = Arc::new(Room { number: fastrand::u64(..), piece, len, tier });
                    self.own.lock().rooms.push((Arc::downgrade(&room), Stage::Reserved));
                    Ok(room)
                }
                Some(Placement::Soon) => {
                    Err(Claim::passing("other workers are making room".into()))
                }
                Some(Placement::Nowhere) | None => {
                    let is_at_fault = |it: &Trouble| !it.is_full || machine.used(Tier::Disk) == 0;
                    let is_hopeless = !is_behind && trouble.as_ref().is_some_and(is_at_fault);
                    let full = "tables in use fill this machine's cache".into();
                    let reason = trouble.map_or(full, |trouble| trouble.reason);
                    let is_filling = machine.is_filling(now);
                    Err(Claim::NoRoom(Shortage { reason, is_behind, is_filling, is_hopeless }))
                }
            }
        });
        match decision.await {
            Ok(room) => self.furnish(room).await,
            Err(claim) => claim,
        }
    }

    /// Waits until the room of this `number` is no longer being filled by a worker that is awake.
    pub async fn follow(&self, piece: Piece, number: u64) {
        let began = uptime();
        let is_filling = |machine: Machine| {
            machine
                .filler(piece, uptime())
                .is_some_and(|(by, room)| room == number && by.is_alive())
        };
        loop {
            sleep(((uptime() - began) / 16).clamp(Duration::from_millis(1), TICK)).await;
            if !self.index().glance().is_some_and(is_filling) {
                return;
            }
        }
    }

    /// Ends a fill, for better or worse, and tells whoever waits for it.
    pub async fn settle(&self, filler: Filler, outcome: Result<(), Setback>) {
        let is_shared = matches!(filler.copy().charge, Charge::Shared(_));
        // It is in use until the index shows it, or it could be evicted before anyone has seen it.
        let _copy = outcome.is_ok().then(|| filler.copy().clone());
        if let Err(setback) = outcome {
            self.retire(filler.copy());
            filler.abandon(setback);
        }
        if is_shared {
            self.update(|_| ()).await;
        }
    }

    /// Leaves the disk alone for a while after `error`, and says what was wrong.
    pub fn blame_disk(&self, error: &io::Error) -> String {
        let reason = format!("cannot cache tables in {}: {error}", self.overflow.0.display());
        let is_full = error.kind() == ErrorKind::StorageFull;
        let until = uptime() + if is_full { 4 * TICK } else { DISK_PATIENCE };
        self.own.lock().disk_trouble = Some(Trouble { reason: reason.clone(), is_full, until });
        reason
    }

    /// Puts a reader that holds a table in the line for room, until the result is dropped.
    pub fn line_up(&self, since: Uptime) -> Waiter {
        let since = Arc::new(since);
        self.own.lock().waiters.push(Arc::downgrade(&since));
        Waiter(since)
    }

    /// Counts bytes that are being put, so that cached copies make way for them.
    pub fn count_put(&self, bytes: u64) -> Counted {
        let counted = Counted::new(&self.putting_bytes, bytes);
        if bytes > SMALL_BYTES {
            self.changed.notify_one();
        }
        counted
    }

    /// Refuses to map `len` bytes beside those `in_hand`, if that could never be done here.
    pub fn check_fit(&self, len: u64, in_hand: u64) -> Result<(), StoreError> {
        let (memory, disk) = (self.budget.shared_memory(), self.budget.disk);
        let fits = len <= memory.max(disk) && in_hand + len <= self.budget.memory + disk;
        if fits { Ok(()) } else { Err(self.over_budget(in_hand + len)) }
    }

    /// Refuses `bytes` that fit, if at all, only by luck in how they are split over the tiers.
    pub fn check_sure_fit(&self, bytes: u64) -> Result<(), StoreError> {
        let fits = bytes <= self.budget.shared_memory().max(self.budget.disk);
        if fits { Ok(()) } else { Err(self.over_budget(bytes)) }
    }

    pub fn neighbours(&self) -> Vec<WorkerId> {
        self.own.lock().seen.neighbours.clone()
    }

    /// Fills in its part of a node's usage.
    pub fn usage(&self) -> Usage {
        let Seen { members, shares: [memory, disk], peak_bytes, .. } = self.own.lock().seen;
        Usage {
            memory_bytes: memory
                + self.small_bytes.load(Relaxed)
                + self.putting_bytes.load(Relaxed),
            overflow_bytes: disk,
            peak_memory_bytes: peak_bytes,
            budget_bytes: self.budget.memory,
            sharers: members.max(1),
            ..Usage::default()
        }
    }

    /// Keeps this node's part of the index true, and drops what others want the room of.
    pub async fn tend(&self) {
        let mut written = (0, 0);
        loop {
            let is_busy = written != (0, 0) || !self.own.lock().rooms.is_empty();
            let nap = if is_busy { TICK } else { IDLE_REFRESH };
            let has_changed = timeout(nap, self.changed.notified()).await.is_ok();
            let Some(index) = self.index.get() else { continue };
            self.evict([Uptime::ZERO; 2]);
            let (rooms, at) = {
                let own = self.own.lock();
                (own.rooms.iter().filter(|(room, _)| room.strong_count() > 0).count(), own.seen.at)
            };
            let state = (rooms, self.putting_bytes.load(Relaxed) / SMALL_BYTES);
            if has_changed || state != written || uptime() > at + REFRESH || index.is_crowded() {
                self.update(|machine| machine.make_way_for_puts(self.budget, uptime())).await;
                written = state;
            }
        }
    }

    fn index(&self) -> &Index {
        self.index.get_or_init(Index::default)
    }

    fn over_budget(&self, len: u64) -> StoreError {
        let Budget { memory, disk } = self.budget;
        StoreError::OverBudget { len, memory, disk, folder: self.overflow.0.clone() }
    }

    /// Makes the file for a room that has been reserved.
    async fn furnish(&self, room: Arc<Room>) -> Claim {
        let (Room { piece, len, tier, .. }, overflow) = (*room, self.overflow.clone());
        let making = self.making.clone();
        let create = move || overflow.create(len).inspect(|_| drop(making));
        let made = match tier {
            Tier::Memory => Backing::sealed(piece.table, len).map(|backing| (backing, None)),
            Tier::Disk => on_disk(DISK_PATIENCE, create)
                .await
                .map(|(backing, writer)| (backing, Some(writer))),
        };
        match made {
            Ok((backing, writer)) => {
                let filler = Filler::new(piece, backing, writer, Charge::Shared(room.clone()));
                self.keep(&room, filler.copy());
                Claim::Fill(filler)
            }
            Err(error) if tier == Tier::Disk => Claim::passing(self.blame_disk(&error)),
            Err(error) => Claim::passing(format!("cannot make a file in memory: {error}")),
        }
    }

    fn keep(&self, room: &Arc<Room>, copy: &Arc<Cached>) {
        let (mut own, room) = (self.own.lock(), Arc::downgrade(room));
        own.rooms.retain(|(other, _)| !other.ptr_eq(&room));
        own.rooms.push((room, Stage::Made));
        if copy.piece.chunk.is_none() {
            own.excerpted.pop(&copy.piece.table);
        }
        own.shared.put(copy.piece, (copy.clone(), uptime()));
        self.changed.notify_one();
    }

    /// Gives a copy to no more readers.
    fn retire(&self, copy: &Arc<Cached>) {
        let Own { small, shared, .. } = &mut *self.own.lock();
        for copies in [small, shared] {
            if copies.peek(&copy.piece).is_some_and(|(kept, _)| Arc::ptr_eq(kept, copy)) {
                copies.pop(&copy.piece);
            }
        }
    }

    /// Drops the shared copies that are not to be kept, and says whether there were any.
    fn evict(&self, [memory, disk]: [Uptime; 2]) -> bool {
        let (mut own, now) = (self.own.lock(), uptime());
        let disk = disk.max(now.saturating_sub(DISK_IDLE));
        let mut excess = own.shared.len().saturating_sub(MAX_SHARED_COPIES);
        let victims = take(&mut own.shared, |copy, used_at| {
            if !is_idle(copy) {
                *used_at = now;
                return copy.is_threatened();
            }
            let is_excess = excess > 0;
            excess = excess.saturating_sub(1);
            let until = if copy.is_on_disk() { disk } else { memory };
            is_excess || *used_at <= until || copy.is_threatened()
        });
        drop(own);
        !victims.is_empty()
    }

    /// Changes the index, in which this node's part is up to date before and after. Then it drops
    /// the copies that it has been asked to.
    async fn update<R>(&self, change: impl FnOnce(&mut Machine) -> R) -> R {
        let (result, evict_until) = (self.index())
            .update(|machine| {
                machine.write(self.describe());
                let result = change(machine);
                machine.write(self.describe());
                self.take_note(machine);
                (result, machine.evict_until)
            })
            .await;
        if self.evict(evict_until) {
            self.changed.notify_one();
        }
        result
    }

    fn describe(&self) -> Member {
        let mut own = self.own.lock();
        own.rooms.retain(|(room, _)| room.strong_count() > 0);
        own.waiters.retain(|waiter| waiter.strong_count() > 0);
        let holding = |(room, stage): &(Weak<Room>, Stage)| {
            let room = room.upgrade()?;
            let is_in = |copy: &Cached| matches!(&copy.charge, Charge::Shared(its) if Arc::ptr_eq(its, &room));
            let (state, idle_since) = match own.shared.peek(&room.piece) {
                Some((copy, used_at)) if is_in(copy) && copy.is_whole() => {
                    (State::Whole(copy.file()?.as_raw_fd()), is_idle(copy).then_some(*used_at))
                }
                Some((copy, _)) if is_in(copy) => (State::Filling, None),
                _ if *stage == Stage::Reserved => (State::Filling, None),
                _ => (State::Retired, None),
            };
            Some(Holding { room: *room, state, idle_since })
        };
        Member {
            badge: self.index().badge(),
            worker: own.worker,
            written_at: uptime(),
            small_bytes: self.small_bytes.load(Relaxed),
            putting_bytes: self.putting_bytes.load(Relaxed),
            oldest_waiter: own
                .waiters
                .iter()
                .filter_map(|since| since.upgrade())
                .map(|it| *it)
                .min(),
            excerpted: own.excerpted.iter().map(|(&table, &bytes)| (table, bytes)).collect(),
            holdings: own.rooms.iter().filter_map(holding).collect(),
        }
    }

    fn take_note(&self, machine: &Machine) {
        let (badge, small_bytes) = (self.index().badge(), self.small_bytes.load(Relaxed));
        let seen = &mut self.own.lock().seen;
        *seen = Seen {
            at: uptime(),
            members: machine.members.len() as u64,
            neighbours: machine
                .members
                .iter()
                .filter(|it| it.badge != badge)
                .filter_map(|it| it.worker)
                .collect(),
            shares: [Tier::Memory, Tier::Disk].map(|tier| machine.share(badge, tier)),
            other_bytes: machine.used(Tier::Memory)
                + machine.small_bytes().saturating_sub(small_bytes),
            peak_bytes: seen.peak_bytes,
        };
        seen.raise_peak(small_bytes);
    }
}

impl Claim {
    /// A lack of room that should be over in a moment.
    fn passing(reason: String) -> Claim {
        Claim::NoRoom(Shortage { reason, is_behind: false, is_filling: false, is_hopeless: false })
    }
}

impl Seen {
    fn raise_peak(&mut self, small_bytes: u64) {
        self.peak_bytes = self.peak_bytes.max(self.other_bytes + small_bytes);
    }
}

fn is_idle(copy: &Arc<Cached>) -> bool {
    Arc::strong_count(copy) == 1
}

/// Takes out the copies that `goes` picks, which sees those first that were used longest ago.
fn take(
    copies: &mut Copies,
    mut goes: impl FnMut(&Arc<Cached>, &mut Uptime) -> bool,
) -> Vec<Arc<Cached>> {
    let all = copies.iter_mut().rev();
    let pieces: Vec<_> =
        all.filter_map(|(&piece, (copy, used_at))| goes(copy, used_at).then_some(piece)).collect();
    pieces.iter().filter_map(|piece| copies.pop(piece)).map(|(copy, _)| copy).collect()
}
