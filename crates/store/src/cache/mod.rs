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
//!  copy  parts     one copy, and filling it; what partial reads have fetched
//!  index  machine  what the other workers hold, and where there is room
//!  spare  lock     what memory is left beyond the budget; keeping a copy on disk in that
//!  files           what is behind a copy, and how it is kept from harm
//! ```

mod bus_error;
mod copy;
mod files;
mod index;
mod lock;
mod machine;
mod parts;
mod reader;
mod spare;

use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Once, OnceLock, Weak};
use std::time::Duration;

use allback_protocol::tables::{Digest, Usage};
use allback_protocol::{ClusterId, TableId, WorkerId};
use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashSet};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

pub use self::copy::Counted;
pub(crate) use self::copy::{Cached, Filler, Setback, Span};
use self::copy::{Charge, DISK_PATIENCE, on_disk};
pub(crate) use self::files::count_private;
pub use self::files::private_bytes;
use self::files::{Backing, Overflow};
use self::index::{CacheIndex, uptime};
use self::lock::Locks;
use self::machine::{
    Budget, Holding, Machine, Member, Offer, Placement, Room, State, Tier, Uptime,
};
pub(crate) use self::machine::{Need, Wanted};
pub(crate) use self::parts::Part;
use self::parts::Parts;
pub(crate) use self::reader::{InHand, Watch};
pub use self::reader::{Lent, Mapped, Reader};
pub(crate) use self::spare::all_memory;
pub use self::spare::{Pool as MemoryPool, pools as memory_pools};
use crate::blocking::blocking;
use crate::manifest::{CHUNK_BYTES, Manifest};
use crate::{Options, Role, StoreError};

pub(crate) struct Cache {
    budget: Budget,
    /// The most bytes on disk that could ever be mapped at once.
    mappable: u64,
    /// There are none if the disk is trusted.
    locks: Option<Arc<Locks>>,
    /// What [`Machine::is_making_room`] last said.
    is_making_room: AtomicBool,
    overflow: Overflow,
    /// Each call that is making a file there has a clone.
    making: Arc<()>,
    as_files: bool,
    /// How many files the process may open. Before that, small copies stop being files, and then all others.
    descriptors: u64,
    /// How many small copies it keeps, unless they are in use.
    max_small_copies: usize,
    /// Says how much more memory this process could take.
    spare_memory: fn() -> u64,
    /// What tells this cache from others of the same cluster. A client shares with nobody.
    name: Option<String>,
    /// Set once the node knows its cluster, before which it reads nothing.
    index: OnceLock<CacheIndex>,
    own: Mutex<Own>,
    small_bytes: Arc<AtomicU64>,
    putting_bytes: Arc<AtomicU64>,
    /// What waits in writers' files after its put has returned.
    spooled_bytes: Arc<AtomicU64>,
    /// Tells [`Cache::tend`] that the index is out of date.
    changed: Notify,
}

/// What only this node knows.
struct Own {
    worker: Option<WorkerId>,
    small: Copies,
    parts: Parts,
    shared: Copies,
    /// The rooms of all its shared copies, even those that are yet to be made or have been retired.
    rooms: Vec<(Weak<Room>, CopyStage)>,
    /// When each reader began that holds a table and waits for room for another.
    waiters: Vec<Weak<Uptime>>,
    disk_trouble: Option<DiskTrouble>,
    /// The tables that it waits for another member to fetch.
    follows: Vec<Weak<TableId>>,
    /// The rent for each table that it has yet to add to the index.
    rents: LruCache<TableId, u64, FxBuildHasher>,
    seen: Seen,
}

/// What was last wrong with the disk.
#[derive(Clone)]
struct DiskTrouble {
    reason: String,
    is_full: bool,
    /// Until when the disk is left alone.
    until: Uptime,
}

/// Each with when it was last used.
type Copies = LruCache<TableId, (Arc<Cached>, Uptime), FxBuildHasher>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyStage {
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

/// What a node that wants a copy has to do.
pub(crate) enum Claim {
    /// Wait for this copy, which is whole or being filled.
    Wait(Arc<Cached>),
    /// Fill a new copy, and then [settle](Cache::settle) it.
    Fill(Filler),
    /// Ask again when another worker has stopped filling the room of this number.
    Follow(u64),
    /// Ask again when this machine has fewer transfers.
    Queue,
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
    /// Whether nothing takes up room but what the reader itself holds, so that no other try would do better.
    pub is_alone: bool,
    /// Whether it should be over in a moment.
    pub is_passing: bool,
}

/// A reader's place in the line for room.
pub(crate) struct Waiter(#[allow(dead_code, reason = "it counts until it is dropped")] Arc<Uptime>);

/// The longest that a copy is not shared.
const SMALL_BYTES: u64 = CHUNK_BYTES as u64;
/// Each copy is a mapping, and Linux allows a process 65,530 by default, counting neighbours as one.
const MAX_SMALL_COPIES: usize = 16_384;
/// Each shared copy takes a file descriptor, and a line in the index.
const MAX_SHARED_COPIES: usize = 512;
/// Each takes some memory beside its bytes.
const MAX_PARTS: usize = 65_536;
const MAX_RENTS: NonZero<usize> = NonZero::new(4096).unwrap();
/// So many transfers keep a link busy, unless the machine has more cores than twice that.
const MIN_TRANSFERS: u64 = 4;
/// How often a node that holds shared copies looks whether another wants their room, at most.
const TICK: Duration = Duration::from_millis(50);
/// How often such a node writes to the index anyway, and how often any other does.
const REFRESH: Duration = Duration::from_millis(800);
const IDLE_REFRESH: Duration = Duration::from_secs(5);
const FULL_OF_LOCKS: &str = "tables in use fill this machine's cache, and no more can be locked in \
    memory (see --memory-budget, `ulimit -l` and --trust-cache-disk)";

impl Cache {
    pub fn new(options: &Options, role: Role) -> Result<Cache, StoreError> {
        let overflow = Overflow(options.overflow_folder());
        if let Err(cause) = std::fs::create_dir_all(&overflow.0)
            && options.cache_dir.is_some()
        {
            return Err(StoreError::Folder { path: overflow.0, cause });
        }
        let descriptors = files::allow_many();
        let max_files = if options.as_files { descriptors as usize / 4 } else { usize::MAX };
        // A client has no flags, so what its disk cannot take may stay in the rest of its memory.
        let instead =
            if role == Role::Client { options.memory_budget.saturating_mul(2) } else { 0 };
        let disk =
            overflow.capacity().max(instead).min(options.cache_disk_budget.unwrap_or(u64::MAX));
        let all = all_memory().unwrap_or(0);
        let (disk, mappable) = match role {
            _ if options.trust_cache_disk => (disk, disk),
            Role::Client => (disk, disk.min(all)),
            Role::Disk => {
                // Each of a machine's workers may come to lock all its copies.
                let disk = disk.min(lock::allow_much());
                // Locks take up to half of the memory that is left, and no machine has all of it left.
                (disk, disk.min(all / 3))
            }
        };
        let copies = || LruCache::unbounded_with_hasher(FxBuildHasher);
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get) as u64;
        let transfers = MIN_TRANSFERS.max(cores / 2);
        let (rooms, waiters, follows, disk_trouble, seen) = Default::default();
        let own = Own {
            worker: None,
            small: copies(),
            parts: Parts::new(),
            shared: copies(),
            rooms,
            waiters,
            disk_trouble,
            follows,
            rents: LruCache::with_hasher(MAX_RENTS, FxBuildHasher),
            seen,
        };
        Ok(Cache {
            budget: Budget { memory: options.memory_budget, disk, transfers },
            mappable,
            locks: (!options.trust_cache_disk).then(Arc::default),
            is_making_room: false.into(),
            overflow,
            making: Arc::default(),
            as_files: options.as_files,
            descriptors,
            max_small_copies: MAX_SMALL_COPIES.min(max_files),
            spare_memory: spare::memory,
            name: (role == Role::Disk).then(|| options.cache_name.clone().unwrap_or_default()),
            index: OnceLock::new(),
            own: Mutex::new(own),
            small_bytes: Arc::default(),
            putting_bytes: Arc::default(),
            spooled_bytes: Arc::default(),
            changed: Notify::new(),
        })
    }

    /// Makes what watches this node's mappings.
    pub fn watch(&self) -> Watch {
        Watch::new(self.locks.clone())
    }

    /// Begins to share with the machine's other workers of `cluster`.
    pub fn join(&self, cluster: ClusterId, worker: WorkerId) {
        self.own.lock().worker = Some(worker);
        let join = |name| CacheIndex::join(&format!("{cluster}{name}"));
        self.index.get_or_init(|| self.name.as_ref().map(join).unwrap_or_default());
        self.changed.notify_one();
    }

    /// This node's copy, which may still be filling.
    pub fn get(&self, table: TableId) -> Option<Arc<Cached>> {
        let copy = {
            let Own { small, shared, .. } = &mut *self.own.lock();
            let (copy, used_at) = small.get_mut(&table).or_else(|| shared.get_mut(&table))?;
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
    pub fn get_whole(&self, table: TableId) -> Option<Arc<Cached>> {
        self.get(table).filter(|copy| copy.is_whole())
    }

    /// Whether it would still give `copy` to a reader.
    pub fn keeps(&self, copy: &Arc<Cached>) -> bool {
        let own = self.own.lock();
        let kept = own.small.peek(&copy.table).or_else(|| own.shared.peek(&copy.table));
        kept.is_some_and(|(kept, _)| Arc::ptr_eq(kept, copy))
    }

    /// The last part of `table` that it has, of those that begin at or before byte `at`.
    pub fn part_up_to(&self, table: TableId, at: usize) -> Option<Part> {
        self.own.lock().parts.up_to(table, at)
    }

    /// Keeps a part for later reads, if there is room.
    pub fn keep_part(&self, table: TableId, part: Part) {
        let (mut own, len) = (self.own.lock(), part.bytes.len() as u64);
        if self.make_small_room(&mut own, len) && (own.parts.len() < MAX_PARTS || own.parts.evict())
        {
            own.parts.insert(table, part, Counted::new(&self.small_bytes, len));
            own.seen.raise_peak(self.small_bytes.load(Relaxed));
        }
    }

    /// The tables of which it has any bytes.
    pub fn tables(&self) -> Vec<TableId> {
        let own = self.own.lock();
        let whole = own.small.iter().chain(&own.shared).map(|(&table, _)| table);
        Vec::from_iter(whole.chain(own.parts.tables()).collect::<FxHashSet<_>>())
    }

    /// Takes out all that it has of these tables. Dropping the copies may take a while.
    pub fn remove(&self, tables: &[TableId]) -> Vec<Arc<Cached>> {
        let (own, mut removed) = (&mut *self.own.lock(), Vec::new());
        for table in tables {
            own.rents.pop(table);
            own.parts.remove(*table);
            let copies = own.small.pop(table).into_iter().chain(own.shared.pop(table));
            removed.extend(copies.map(|(copy, _)| copy));
        }
        removed
    }

    /// A copy of a small table that is not saved yet. It counts against the budget, but is not kept:
    /// its home may never hear of it, and so could not say when it is freed.
    pub fn copy_unsaved(&self, table: TableId, bytes: &[u8]) -> io::Result<Arc<Cached>> {
        let mut filler = self.fill_small(table, bytes.len() as u64)?;
        filler.fill_at_once(&Manifest::of(bytes).into(), bytes.chunks(CHUNK_BYTES));
        Ok(filler.copy().clone())
    }

    /// Keeps a copy that is not shared of the table that has these `chunks`, if there is room.
    pub fn keep_small(&self, table: TableId, manifest: &Arc<Manifest>, chunks: &[Bytes]) {
        if let Some(Claim::Fill(mut filler)) = self.claim_private(table, manifest.len()) {
            filler.fill_at_once(manifest, chunks.iter().map(|chunk| &chunk[..]));
        }
    }

    fn fill_small(&self, table: TableId, len: u64) -> io::Result<Filler> {
        // A file gets the lowest descriptor that is free, so that tells how many are open.
        let is_spare = |it: &Backing| {
            it.file().is_some_and(|file| (file.as_raw_fd() as u64) < self.descriptors / 2)
        };
        let file = self.as_files.then(|| Backing::sealed(table, len).ok().filter(is_spare));
        let backing = file.flatten().map_or_else(|| Backing::private(len), Ok);
        let charge = Charge::Small(Counted::new(&self.small_bytes, len));
        Ok(Filler::new(table, backing?, None, charge))
    }

    /// Whether one more copy may be a file, and still leave descriptors for links and saved copies.
    fn has_descriptor(&self) -> bool {
        self.has_more_descriptors_than(self.descriptors / 4)
    }

    /// Whether a file may be open for as long as it takes to fill it.
    fn can_lend_descriptor(&self) -> bool {
        self.has_more_descriptors_than(self.descriptors / 8)
    }

    fn has_more_descriptors_than(&self, spare: u64) -> bool {
        // A copy on disk opens two and keeps the second, so the lowest that is free would never rise.
        let [_first, second] = [(); 2].map(|()| std::fs::File::open("/"));
        second.is_ok_and(|it| (it.as_raw_fd() as u64) < self.descriptors - spare)
    }

    /// Finds or makes a copy that is not shared, if it is small and this node has room for it.
    pub fn claim_small(&self, table: TableId, len: u64) -> Option<Claim> {
        (len <= SMALL_BYTES).then(|| self.claim_private(table, len))?
    }

    fn claim_private(&self, table: TableId, len: u64) -> Option<Claim> {
        let mut own = self.own.lock();
        if let Some((copy, _)) = own.small.get(&table) {
            return Some(Claim::Wait(copy.clone()));
        }
        self.make_small_room(&mut own, len).then_some(())?;
        let filler = self.fill_small(table, len).ok()?;
        own.small.put(table, (filler.copy().clone(), uptime()));
        own.seen.raise_peak(self.small_bytes.load(Relaxed));
        Some(Claim::Fill(filler))
    }

    /// Makes room for `len` more bytes that are not shared, if it can. Parts go first.
    fn make_small_room(&self, own: &mut Own, len: u64) -> bool {
        let limit = self.budget.small() / own.seen.members.max(1);
        loop {
            let has_bytes = self.small_bytes.load(Relaxed) + len <= limit;
            if has_bytes && own.small.len() < self.max_small_copies || len > limit {
                return has_bytes;
            } else if has_bytes {
                // To share one more instead would take a descriptor too, besides a line in the index.
                let Some((&oldest, (copy, _))) = own.small.peek_lru() else { return true };
                if !is_idle(copy) {
                    own.small.promote(&oldest);
                    return true;
                }
                own.small.pop(&oldest);
            } else if !own.parts.evict() {
                let idle = own.small.iter().rev().find(|(_, (copy, _))| is_idle(copy));
                let Some((&idle, _)) = idle else { return false };
                own.small.pop(&idle);
            }
        }
    }

    /// Whether a table of `len` bytes fits in memory at all.
    pub fn could_buy(&self, len: u64) -> bool {
        len <= self.budget.shared_memory()
    }

    /// Notes that partial reads of a table of `len` bytes have cost so much more `rent`. Says whether
    /// they have now cost this machine more than a copy would.
    pub async fn pay_rent(&self, table: TableId, len: u64, rent: u64) -> bool {
        let untold = {
            let Own { rents, seen, .. } = &mut *self.own.lock();
            let untold = rents.get_or_insert_mut(table, || 0);
            *untold += rent;
            // Often enough that the members together leave less than a quarter of the price untold.
            if *untold < (len / (4 * seen.members.max(1))).max(2 * SMALL_BYTES) {
                return false;
            }
            std::mem::take(untold)
        };
        let price = len.next_multiple_of(SMALL_BYTES);
        self.update(|machine| machine.pay_rent(table, untold, price, uptime())).await
    }

    /// Whether some worker of this machine seems to have a whole copy.
    pub fn is_offered(&self, table: TableId) -> bool {
        !self.offers(table).is_empty()
    }

    /// Whether another worker of this machine waits for `table` to be fetched.
    pub fn is_followed(&self, table: TableId) -> bool {
        self.index().glance().is_followed(table, uptime())
    }

    /// Maps another worker's copy of the table that has `digest`, if one has a sound one.
    pub async fn adopt(&self, table: TableId, digest: Digest) -> Option<Arc<Cached>> {
        self.accept(self.offers(table), digest).await
    }

    fn offers(&self, table: TableId) -> Vec<Offer> {
        self.index().glance().offers(table).collect()
    }

    async fn accept(&self, offers: Vec<Offer>, digest: Digest) -> Option<Arc<Cached>> {
        for offer in offers.into_iter().take_while(|_| self.has_descriptor()) {
            let room = Arc::new(offer.room);
            let backing = match room.tier {
                Tier::Memory => Backing::adopt(&offer, digest),
                Tier::Disk => on_disk(DISK_PATIENCE, move || Backing::adopt(&offer, digest)).await,
            };
            match backing {
                Ok(backing) if backing.tier() == room.tier => {
                    let copy = Cached::adopted(room.clone(), backing, digest);
                    // If its holders have let go meanwhile, its room may be another's by now.
                    let keep = |it: &mut Machine| it.holds(&room).then(|| self.keep(&room, &copy));
                    if self.update(keep).await.is_some() {
                        return Some(copy);
                    }
                }
                Err(error) if error.kind() == ErrorKind::TimedOut => break,
                _ => {}
            }
        }
        None
    }

    /// Finds, or makes room for, the machine's copy of the table that has `digest`.
    pub async fn claim(
        &self,
        wanted: Wanted,
        digest: Digest,
        in_hand: InHand,
        need: Need,
    ) -> Claim {
        let Wanted { table, len, job } = wanted;
        let mut offers = self.offers(table);
        let tried: Vec<_> = offers.iter().map(|offer| offer.room).collect();
        if self.locks.as_ref().is_some_and(|locks| locks.was_refused_lately()) {
            offers.retain(|offer| offer.room.tier == Tier::Memory);
        }
        if let Some(copy) = self.accept(offers, digest).await {
            return Claim::Wait(copy);
        }
        let (now, trouble) = (uptime(), self.own.lock().disk_trouble.clone());
        // Each further call to a disk that hangs would take one more thread for good.
        let still_hangs =
            |trouble: &DiskTrouble| !trouble.is_full && Arc::strong_count(&self.making) > 1;
        let trouble = trouble.filter(|trouble| now < trouble.until || still_hangs(trouble));
        // A client has no run that could be voided if a file were changed. A copy on disk also takes a descriptor while
        // it is filled. So such a copy stays in memory beyond the budget, but with all others of its kind it takes only
        // half of what is left, unless a client's disk is not trusted or is in trouble.
        let is_client = self.name.is_none();
        let spare = (is_client || !self.can_lend_descriptor()).then(self.spare_memory);
        let has_no_other_way = is_client
            && (self.locks.is_some() || trouble.is_some())
            && spare.is_some_and(|it| len <= it);
        let trouble = trouble.filter(|_| !has_no_other_way);
        let decision = self.update(|machine| {
            // The lock may have taken a while.
            let now = uptime();
            if let Some((_, number)) = machine.filler(table, now) {
                return Err(Claim::Follow(number));
            }
            if machine.offers(table).any(|offer| !tried.contains(&offer.room)) {
                return Err(Claim::passing("another worker has just fetched it".into()));
            }
            if !machine.has_turn(wanted, self.budget, now) {
                return Err(Claim::Queue);
            }
            // A disk in trouble takes no more than it has, so only dropping copies makes room there.
            let on_disk = machine.used(Tier::Disk);
            let beyond = machine.used(Tier::Memory).saturating_sub(self.budget.memory);
            let disk =
                if trouble.is_some() { on_disk } else { self.budget.disk.saturating_sub(beyond) };
            let is_behind = machine
                .oldest_waiter(now)
                .is_some_and(|oldest| in_hand.since.is_none_or(|since| since > oldest));
            // A copy on disk that cannot be locked would be of no use.
            let lacks_lock = !has_no_other_way
                && len <= disk
                && !machine.has_memory_for(len, self.budget)
                && self.locks.as_ref().is_some_and(|locks| is_client || !locks.has_room(len));
            let budget = Budget { disk: if lacks_lock { 0 } else { disk }, ..self.budget };
            if self.locks.is_some()
                && need != Need::Optional
                && len > budget.disk
                && machine.has_missed(table)
                && !machine.has_memory_for(len, budget)
            {
                warn_of_thrashing();
            }
            match (!is_behind).then(|| machine.place(wanted, need, budget, now)) {
                Some(Placement::In(tier)) => {
                    let shuns_disk =
                        has_no_other_way || spare.is_some_and(|it| beyond + len <= it / 2);
                    let tier = if shuns_disk { Tier::Memory } else { tier };
                    let room = Arc::new(Room {
                        number: fastrand::u64(..),
                        table,
                        len,
                        job,
                        made_at: now,
                        tier,
                    });
                    self.own.lock().rooms.push((Arc::downgrade(&room), CopyStage::Reserved));
                    Ok(room)
                }
                Some(Placement::Soon) => {
                    Err(Claim::passing("other workers are making room".into()))
                }
                Some(Placement::Nowhere) | None => {
                    if lacks_lock && !is_behind && need != Need::Optional {
                        machine.make_way_for_a_lock(len, now);
                    }
                    let is_at_fault =
                        |it: &DiskTrouble| !it.is_full || machine.used(Tier::Disk) == 0;
                    let is_hopeless = !is_behind && trouble.as_ref().is_some_and(is_at_fault);
                    let full = match self.locks {
                        Some(_) => FULL_OF_LOCKS.into(),
                        None => "tables in use fill this machine's cache".into(),
                    };
                    let reason = trouble.as_ref().map_or(full, |trouble| trouble.reason.clone());
                    let is_filling = machine.is_filling(now);
                    Err(Claim::NoRoom(Shortage {
                        reason,
                        is_behind,
                        is_filling,
                        is_hopeless,
                        is_alone: trouble.is_none() && machine.in_use(now) <= in_hand.bytes,
                        is_passing: false,
                    }))
                }
            }
        });
        match decision.await {
            Ok(room) => self.furnish(room).await,
            Err(claim) => claim,
        }
    }

    /// Waits until the room of this `number` is no longer being filled by a worker that is awake.
    pub async fn follow(&self, table: TableId, number: u64) {
        // Its filler goes on for as long as this is in the index.
        let follow = Arc::new(table);
        self.own.lock().follows.push(Arc::downgrade(&follow));
        self.changed.notify_one();
        self.wait_until(|machine| {
            let filler = machine.filler(table, uptime());
            !filler.is_some_and(|(by, room)| room == number && by.is_alive())
        })
        .await
    }

    /// Waits until this machine may begin to fetch a table, or another worker has begun to.
    pub async fn wait_for_turn(&self, wanted: Wanted) {
        self.wait_until(|machine| {
            machine.has_turn(wanted, self.budget, uptime())
                || machine.offers(wanted.table).next().is_some()
                || machine.filler(wanted.table, uptime()).is_some()
        })
        .await
    }

    /// Whether a reader that holds nothing may have to [wait](Cache::wait_behind_wants) before it maps `copy`.
    pub fn may_hold_back(&self, copy: &Cached) -> bool {
        self.is_making_room.load(Relaxed) && matches!(copy.charge, Charge::Shared(_))
    }

    /// Waits while the machine [makes room](Machine::is_making_room) for other tables. A client does not, since it
    /// cannot tell which of its readers hold any.
    pub async fn wait_behind_wants(&self, Wanted { table, len, .. }: Wanted) {
        let may_go = |it: &Machine| !it.is_making_room(uptime()) || it.wants(table);
        let is_shared = len > SMALL_BYTES || self.own.lock().shared.contains(&table);
        if is_shared && self.name.is_some() && !may_go(&self.index().glance()) {
            self.wait_until(may_go).await
        }
    }

    async fn wait_until(&self, holds: impl Fn(&Machine) -> bool) {
        let began = uptime();
        loop {
            sleep(((uptime() - began) / 16).clamp(Duration::from_millis(1), 2 * self.tick())).await;
            if holds(&self.index().glance()) {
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
        self.own.lock().disk_trouble = Some(DiskTrouble { reason: reason.clone(), is_full, until });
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

    /// Counts bytes that wait in a writer's file. They take no memory, but share the window of what is unsaved.
    pub fn count_spool(&self, bytes: u64) -> Counted {
        Counted::new(&self.spooled_bytes, bytes)
    }

    pub fn has_room_for_unsaved(&self, len: u64) -> bool {
        let (half, members) = (self.budget.memory / 2, self.own.lock().seen.members.max(1));
        let unsaved = self.putting_bytes.load(Relaxed) + self.spooled_bytes.load(Relaxed);
        len <= half && unsaved <= half / members
    }

    /// Refuses to map `len` bytes beside those `in_hand`, if that could never be done here.
    pub fn check_fit(&self, len: u64, in_hand: u64) -> Result<(), StoreError> {
        let (memory, disk) = (self.budget.shared_memory(), self.mappable);
        let fits = len <= memory.max(disk) && in_hand + len <= self.budget.memory + disk;
        if fits { Ok(()) } else { Err(self.over_budget(in_hand + len)) }
    }

    /// Refuses `bytes` that fit, if at all, only by luck in how they are split over the tiers.
    pub fn check_sure_fit(&self, bytes: u64) -> Result<(), StoreError> {
        let fits = bytes <= self.budget.shared_memory().max(self.mappable);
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
        let mut written = (0, 0, 0);
        loop {
            let is_busy = written != (0, 0, 0) || !self.own.lock().rooms.is_empty();
            let nap = if is_busy { self.tick() } else { IDLE_REFRESH };
            let has_changed = timeout(nap, self.changed.notified()).await.is_ok();
            let Some(index) = self.index.get() else { continue };
            self.evict([Uptime::ZERO; 2]);
            let (state, at) = {
                let Own { rooms, follows, seen, .. } = &*self.own.lock();
                let rooms = rooms.iter().filter(|(room, _)| room.strong_count() > 0).count();
                let follows = follows.iter().filter(|table| table.strong_count() > 0).count();
                ((rooms, follows, self.putting_bytes.load(Relaxed) / SMALL_BYTES), seen.at)
            };
            let is_asked = || state.0 > 0 && uptime() < index.glance().crowded_until;
            if has_changed || state != written || uptime() > at + REFRESH || is_asked() {
                self.update(|machine| machine.make_way_for_puts(self.budget, uptime())).await;
                written = state;
            }
        }
    }

    /// Has idle copies on disk make way for a saved one that has found no room.
    pub async fn make_way_for_saves(&self) {
        self.update(|machine| machine.make_way_on_disk(0, uptime())).await;
    }

    /// Has copies on disk make way when that disk is filling up.
    pub async fn watch_disk(&self) {
        loop {
            sleep(REFRESH).await;
            let overflow = self.overflow.clone();
            if self.own.lock().seen.shares[Tier::Disk as usize] > 0
                && let Ok(free) = blocking(move || overflow.free()).await
            {
                self.update(|machine| machine.make_way_on_disk(free, uptime())).await;
            }
        }
    }

    /// How often this node looks whether others want room. Each look costs more the more members
    /// there are, and all of them look, so those of a crowded machine look less often.
    pub fn tick(&self) -> Duration {
        TICK * (self.own.lock().seen.members / 12).clamp(1, 4) as u32
    }

    fn index(&self) -> &CacheIndex {
        self.index.get_or_init(CacheIndex::default)
    }

    fn over_budget(&self, len: u64) -> StoreError {
        let (memory, disk) = (self.budget.memory, self.mappable);
        StoreError::OverBudget { len, memory, disk, folder: self.overflow.0.clone() }
    }

    /// Makes the file for a room that has been reserved.
    async fn furnish(&self, room: Arc<Room>) -> Claim {
        let (Room { table, len, tier, .. }, overflow) = (*room, self.overflow.clone());
        let (making, has_descriptor) = (self.making.clone(), self.has_descriptor());
        let create = move || overflow.create(len, has_descriptor).inspect(|_| drop(making));
        let made = match tier {
            Tier::Memory if !has_descriptor => Backing::private(len).map(|it| (it, None)),
            // Linux before 5.1 cannot seal it, and no wait would cure that.
            Tier::Memory => {
                Backing::sealed(table, len).or_else(|_| Backing::private(len)).map(|it| (it, None))
            }
            Tier::Disk => on_disk(DISK_PATIENCE, create)
                .await
                .map(|(backing, writer)| (backing, Some(writer))),
        };
        match made {
            Ok((backing, writer)) => {
                let filler = Filler::new(table, backing, writer, Charge::Shared(room.clone()));
                self.keep(&room, filler.copy());
                Claim::Fill(filler)
            }
            Err(error) if tier == Tier::Disk => Claim::passing(self.blame_disk(&error)),
            Err(error) => Claim::passing(format!("cannot get the memory for it: {error}")),
        }
    }

    fn keep(&self, room: &Arc<Room>, copy: &Arc<Cached>) {
        let (mut own, room) = (self.own.lock(), Arc::downgrade(room));
        own.rooms.retain(|(other, _)| !other.ptr_eq(&room));
        own.rooms.push((room, CopyStage::Made));
        own.shared.put(copy.table, (copy.clone(), uptime()));
        self.changed.notify_one();
    }

    /// Gives a copy to no more readers.
    fn retire(&self, copy: &Arc<Cached>) {
        let Own { small, shared, .. } = &mut *self.own.lock();
        for copies in [small, shared] {
            if copies.peek(&copy.table).is_some_and(|(kept, _)| Arc::ptr_eq(kept, copy)) {
                copies.pop(&copy.table);
            }
        }
    }

    /// Drops the shared copies that are not to be kept, and says whether there were any.
    fn evict(&self, [memory, disk]: [Uptime; 2]) -> bool {
        let (mut own, now) = (self.own.lock(), uptime());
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
    async fn update<R>(&self, mut change: impl FnMut(&mut Machine) -> R) -> R {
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
        own.follows.retain(|table| table.strong_count() > 0);
        let holding = |(room, stage): &(Weak<Room>, CopyStage)| {
            let room = room.upgrade()?;
            let is_in = |copy: &Cached| matches!(&copy.charge, Charge::Shared(its) if Arc::ptr_eq(its, &room));
            let (state, idle_since) = match own.shared.peek(&room.table) {
                Some((copy, used_at)) if is_in(copy) && copy.is_whole() => {
                    let state =
                        copy.file().map_or(State::Retired, |it| State::Whole(it.as_raw_fd()));
                    (state, is_idle(copy).then_some(*used_at))
                }
                Some((copy, _)) if is_in(copy) => (State::Filling, None),
                _ if *stage == CopyStage::Reserved => (State::Filling, None),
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
            follows: own.follows.iter().filter_map(|table| Some(*table.upgrade()?)).collect(),
            holdings: own.rooms.iter().filter_map(holding).collect(),
        }
    }

    fn take_note(&self, machine: &Machine) {
        let (badge, small_bytes) = (self.index().badge(), self.small_bytes.load(Relaxed));
        self.is_making_room.store(machine.is_making_room(uptime()), Relaxed);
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
        Claim::NoRoom(Shortage {
            reason,
            is_behind: false,
            is_filling: false,
            is_hopeless: false,
            is_alone: false,
            is_passing: true,
        })
    }
}

impl Seen {
    fn raise_peak(&mut self, small_bytes: u64) {
        self.peak_bytes = self.peak_bytes.max(self.other_bytes + small_bytes);
    }
}

fn warn_of_thrashing() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        tracing::warn!(
            "the tables that tasks map do not all fit in memory, so they are fetched again and again: \
             use `read`, raise --memory-budget or `ulimit -l`, or pass --trust-cache-disk"
        )
    });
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
    let tables: Vec<_> =
        all.filter_map(|(&table, (copy, used_at))| goes(copy, used_at).then_some(table)).collect();
    tables.iter().filter_map(|table| copies.pop(table)).map(|(copy, _)| copy).collect()
}

#[test]
fn small_copies_are_bounded_while_idle_and_stay_private_while_in_use() {
    let mut cache = Cache::new(&Options::default(), Role::Client).unwrap();
    cache.max_small_copies = 4;
    let claim =
        |serial| cache.claim_small(TableId::new(allback_protocol::BankId::FIRST, serial), 1);
    let held = Vec::from_iter((0..10).map(|serial| claim(serial).expect("it needs no file")));
    drop((held, claim(10)));
    drop(claim(11));
    assert_eq!(cache.tables().len(), 4);
}

/// Gives a copy that is yet to be filled, if there is room for one at once.
#[cfg(test)]
async fn claim_now(cache: &Cache, serial: u64, len: u64) -> Option<Filler> {
    let table = TableId::new(allback_protocol::BankId::FIRST, serial);
    let digest = Digest { len, checksum: [0; 32], likeness: Default::default() };
    match cache.claim(Wanted { table, len, job: None }, digest, InHand::default(), Need::Now).await
    {
        Claim::Fill(filler) => Some(filler),
        _ => None,
    }
}

#[tokio::test]
async fn a_worker_goes_beyond_its_memory_budget_only_for_descriptors_and_keeps_to_both_budgets_together()
 {
    let (folder, len) = (tempfile::tempdir().unwrap(), 2 * SMALL_BYTES);
    let (cache_dir, cache_disk_budget) = (Some(folder.path().into()), Some(3 * len));
    let options = Options { memory_budget: 0, cache_dir, cache_disk_budget, ..Options::default() };
    let (mut cache, mut held) = (Cache::new(&options, Role::Disk).unwrap(), Vec::new());
    cache.spare_memory = || u64::MAX;
    for serial in 0..4 {
        held.extend(claim_now(&cache, serial, len).await);
        cache.descriptors = 0;
    }
    let on_disk = Vec::from_iter(held.iter().map(|it| it.copy().is_on_disk()));
    assert_eq!(on_disk, [true, false, false]);
}

#[tokio::test]
async fn a_client_without_a_disk_keeps_a_table_in_whatever_memory_is_left() {
    let (folder, len) = (tempfile::tempdir().unwrap(), 4 * SMALL_BYTES);
    // No folder can be made there.
    let file = folder.path().join("file");
    std::fs::write(&file, "").unwrap();
    let options = Options {
        memory_budget: len,
        dir: Some(file.join("folder")),
        trust_cache_disk: true,
        ..Options::default()
    };
    let mut cache = Cache::new(&options, Role::Client).unwrap();
    cache.spare_memory = || 5 * SMALL_BYTES;
    cache.check_fit(len, 0).unwrap();
    assert!(claim_now(&cache, 0, len).await.is_none(), "it tries the disk first");
    assert!(claim_now(&cache, 0, len + 2 * SMALL_BYTES).await.is_none());
    assert!(!claim_now(&cache, 0, len).await.unwrap().copy().is_on_disk());
}

#[tokio::test]
async fn a_copy_needs_no_descriptor_when_few_are_left_and_still_counts() {
    let mut cache = Cache::new(&Options::default(), Role::Disk).unwrap();
    cache.descriptors = 0;
    let (table, bytes) = (TableId::new(allback_protocol::BankId::FIRST, 0), [7; CHUNK_BYTES + 1]);
    let (manifest, len) = (Arc::new(Manifest::of(&bytes)), bytes.len() as u64);
    let wanted = Wanted { table, len, job: None };
    let claim = cache.claim(wanted, manifest.digest(table), InHand::default(), Need::Now).await;
    let Claim::Fill(mut filler) = claim else { panic!("there is no room") };
    filler.fill_at_once(&manifest, bytes.chunks(CHUNK_BYTES));
    cache.settle(filler, Ok(())).await;
    let copy = cache.get_whole(table).unwrap();
    assert!(copy.file().is_none() && copy.bytes() == bytes);
    assert_eq!((cache.usage().memory_bytes, cache.is_offered(table)), (len, false));
}

/// Each table that took half of what was left would leave the client's own program nothing.
#[tokio::test]
async fn all_that_a_client_holds_beyond_its_budget_takes_at_most_half_of_the_spare_memory() {
    let (folder, len) = (tempfile::tempdir().unwrap(), 2 * SMALL_BYTES);
    let cache_dir = Some(folder.path().into());
    let options =
        Options { memory_budget: 0, cache_dir, trust_cache_disk: true, ..Options::default() };
    let mut cache = Cache::new(&options, Role::Client).unwrap();
    cache.spare_memory = || 8 * SMALL_BYTES;
    let (bank, mut held) = (allback_protocol::BankId::FIRST, Vec::new());
    cache.join(ClusterId(0), WorkerId { bank, serial: 0 });
    for serial in 0..4 {
        let wanted = Wanted { table: TableId::new(bank, serial), len, job: None };
        let digest = Digest { len, checksum: [0; 32], likeness: Default::default() };
        match cache.claim(wanted, digest, InHand::default(), Need::Now).await {
            Claim::Fill(filler) => held.push(filler),
            _ => panic!("there is no room"),
        }
    }
    let on_disk = Vec::from_iter(held.iter().map(|it| it.copy().is_on_disk()));
    assert_eq!(on_disk, [false, false, true, true]);
}

#[tokio::test]
async fn a_client_that_does_not_trust_its_disk_never_maps_it() {
    let options = Options { memory_budget: 0, ..Options::default() };
    let mut cache = Cache::new(&options, Role::Client).unwrap();
    cache.spare_memory = || 3 * SMALL_BYTES;
    assert!(!claim_now(&cache, 0, 3 * SMALL_BYTES).await.unwrap().copy().is_on_disk());
    assert!(claim_now(&cache, 1, 4 * SMALL_BYTES).await.is_none());
}
