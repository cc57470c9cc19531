//! Keeps every table that this worker can reach covered by a share at its bank.
//!
//! Mostly a logged task's share does that. A handle needs a share of its own only if it is still
//! alive when the last such task ends, and that is looked at once a commit. So cloning and dropping
//! a handle touch nothing but a counter.
//!
//! A table that came with a loan is kept by another worker's shares, for as long as the loan lasts.
//! Its handles are not **backed**: the bank has no share of it for this worker. One is fetched from the
//! table's home if a handle outlives the loan, or if a commit is to name the table.
//!
//! The same goes for a table that was reached through another, or that came with a return. Outside a
//! loan or claim such a handle is **loose**: until it has a share, the worker keeps the tables that it
//! may be inside, and does not clear the epoch in which its bank may hold it back.
//!
//! A table of an [early put](crate::EarlyPuts) passes for saved in all of this. Its handles are **doubtful** instead,
//! which concerns only the runs that use them.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::ops::Bound;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};

use allback_protocol::TableId;
use allback_protocol::link::Time;
use allback_protocol::loan::{Epoch, SentTable};
use allback_protocol::nesting::Extent;
use allback_protocol::tables::Likeness;
use rustc_hash::FxHashMap;

use crate::Handles;
use crate::unsaved_tables::UnsavedTables;

/// One commit drops no more tables than this. The next sweep finds the rest.
const MAX_DROPPED: usize = 32 << 10;
/// A sweep looks at no more kept tables than this, and a commit passes over no more that are still in use.
/// A worker may keep a million, and to look at all for each commit would delay every job on it.
const MAX_SWEPT: usize = 16 << 10;
const MAX_PASSED: usize = 2 << 10;

/// A table's standing when nothing has shown that it is saved, and it has no unsaved table here either: a reserved
/// id, or one whose unsaved table was dropped unused. No task or run has a handle to such a table.
const UNKNOWN: u64 = 0;
const SAVED: u64 = u64::MAX;

/// A table's doubt only rises: from none, through this, to being known to have its copies on record.
const DOUBTFUL: u8 = 1;
const BEYOND_DOUBT: u8 = 2;

/// The references in a table, as a worker holds them.
pub type References = Vec<(Handle, Extent)>;

/// A reference to a table. The table stays while any clone lives and the worker's identity stands.
#[derive(Clone, Debug)]
pub struct Handle(Arc<Reach>);

/// Where a table comes from that a run on this worker has put.
#[derive(Debug)]
pub struct PutBy {
    /// Tells that run from the others of its process.
    pub run: u64,
    /// A digest of the tables that it contains.
    pub inside: u64,
}

/// But for its doubt and what is set once, only [`Tables`] changes any of this. It is here to save a lookup.
#[derive(Debug)]
struct Reach {
    table: TableId,
    /// Each payload or extent that refers to a resumed table has its origin, so this is set before a user gets the handle.
    origin: OnceLock<TableId>,
    put_by: OnceLock<PutBy>,
    likeness: OnceLock<Likeness>,
    nonce: u64,
    /// How many logged tasks carry the table.
    carriers: AtomicU32,
    /// How many lists of borrowed tables have it: those of speculations, and those of loose handles.
    borrowers: AtomicU32,
    /// Once backed, a table stays so until its last handle is gone.
    is_backed: AtomicBool,
    is_asked_for: AtomicBool,
    /// [`SAVED`], which is for good, or [`UNKNOWN`], or the serial number of its unsaved table.
    standing: AtomicU64,
    doubt: AtomicU8,
}

impl allback_sched::Carried for Handle {
    fn table(&self) -> TableId {
        self.table()
    }

    fn carriers(&self) -> u32 {
        self.carriers()
    }
}

impl Handle {
    /// A handle that belongs to no identity, for whoever needs only its type.
    pub fn void() -> Handle {
        Handle::new(TableId::new(allback_protocol::BankId::FIRST, 0), u64::MAX)
    }

    fn new(table: TableId, nonce: u64) -> Handle {
        let (carriers, borrowers, is_backed, is_asked_for) = Default::default();
        let standing = AtomicU64::new(UNKNOWN);
        let reach = Reach {
            table,
            origin: OnceLock::new(),
            put_by: OnceLock::new(),
            likeness: OnceLock::new(),
            nonce,
            carriers,
            borrowers,
            is_backed,
            is_asked_for,
            standing,
            doubt: AtomicU8::new(0),
        };
        Handle(Arc::new(reach))
    }

    /// The table that it refers to.
    pub fn table(&self) -> TableId {
        self.0.table
    }

    /// The table's [origin](allback_protocol::origins).
    pub fn origin(&self) -> TableId {
        self.0.origin.get().copied().unwrap_or(self.0.table)
    }

    /// Notes that, which never changes.
    pub fn set_origin(&self, origin: TableId) {
        self.0.origin.get_or_init(|| origin);
    }

    /// Which run on this worker has put the table, if any.
    pub fn put_by(&self) -> &OnceLock<PutBy> {
        &self.0.put_by
    }

    /// The likeness of its bytes, if it was put here and they have been hashed.
    pub fn likeness(&self) -> &OnceLock<Likeness> {
        &self.0.likeness
    }

    /// How many logged tasks on this worker carry the table.
    pub(crate) fn carriers(&self) -> u32 {
        self.0.carriers.load(Relaxed)
    }

    /// The nonce of the identity that it belongs to. Under any other it is worthless.
    pub fn nonce(&self) -> u64 {
        self.0.nonce
    }

    #[inline]
    pub(crate) fn is_backed(&self) -> bool {
        self.0.is_backed.load(Relaxed)
    }

    /// Whether the table may be an [unsaved table](crate::Puts::unsaved_body). If not, it is saved.
    #[inline]
    pub fn may_be_unsaved(&self) -> bool {
        self.0.standing.load(Relaxed) != SAVED
    }

    /// Whether it may be of an early put whose save has not ended. It may then be lost with its putter.
    /// After a rewind, any table is doubtful again.
    #[inline]
    pub fn is_doubtful(&self) -> bool {
        self.0.doubt.load(Relaxed) == DOUBTFUL
    }

    /// Call it before a run gets the handle from an early put, or with a task that is in an escrow.
    ///
    /// One that is an unsaved table here is small, and a hold waits for it.
    pub fn doubt(&self) {
        if self.0.doubt.load(Relaxed) == 0 && self.unsaved_table().is_none() {
            self.0.doubt.fetch_max(DOUBTFUL, Relaxed);
        }
    }

    /// Records that it is of no early put that could still be lost.
    pub fn end_doubt(&self) {
        self.0.doubt.store(BEYOND_DOUBT, Relaxed);
    }

    /// Whether a commit can name it.
    #[inline]
    pub(crate) fn is_settled(&self) -> bool {
        self.is_backed() && !self.may_be_unsaved()
    }

    #[inline]
    pub(crate) fn unsaved_table(&self) -> Option<u64> {
        Some(self.0.standing.load(Relaxed)).filter(|&it| it != UNKNOWN && it != SAVED)
    }

    pub(crate) fn set_unsaved_table(&self, serial: Option<u64>) {
        self.0.standing.store(serial.unwrap_or(UNKNOWN), Relaxed);
    }

    /// Records that the table is saved, unless it has an unsaved table, whose own save will show that.
    #[inline]
    pub(crate) fn set_saved(&self) {
        if self.is_unknown() {
            self.0.standing.store(SAVED, Relaxed);
        }
    }

    #[inline]
    fn is_unknown(&self) -> bool {
        self.0.standing.load(Relaxed) == UNKNOWN
    }

    /// How many clones there are, besides those that [`Tables`] and the lists of borrowed tables have.
    pub(crate) fn users(&self) -> usize {
        Arc::strong_count(&self.0) - 1 - self.0.borrowers.load(Relaxed) as usize
    }

    /// Whether [`Tables`] has the only clone, in which case nobody else can make another.
    fn is_last(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

/// Every table that the worker can reach.
pub(crate) struct Tables {
    nonce: u64,
    handles: FxHashMap<TableId, Handle>,
    /// Those of which the bank holds a share for the worker itself.
    kept: BTreeSet<TableId>,
    /// Where the next look for unused ones among those begins.
    sweep_from: Bound<TableId>,
    /// Those whose last carrier has ended since the last commit.
    uncarried: Vec<TableId>,
    /// Borrowed tables of which the bank has yet to be asked for a share.
    wanted: Vec<Handle>,
    loose: FxHashMap<TableId, Loose>,
    pub unsaved_tables: UnsavedTables,
}

/// A borrowed table outside any loan or claim. Its cover or its epoch keeps it.
struct Loose {
    handle: Handle,
    /// Backed tables that it may be inside.
    cover: Arc<[Handle]>,
    /// The oldest epoch in which its bank may hold it back. Without one, it is inside its cover.
    epoch: Option<Epoch>,
}

impl Tables {
    pub fn new(nonce: u64) -> Self {
        Tables {
            nonce,
            handles: FxHashMap::default(),
            kept: BTreeSet::new(),
            sweep_from: Bound::Unbounded,
            uncarried: Vec::new(),
            wanted: Vec::new(),
            loose: FxHashMap::default(),
            unsaved_tables: UnsavedTables::default(),
        }
    }

    /// Some saved table was lost. So a run that uses one which its task did not come with must first ask whether it is that one.
    pub fn doubt_all(&self) {
        let saved = self.handles.values().filter(|it| !it.may_be_unsaved());
        saved.for_each(|handle| handle.0.doubt.store(DOUBTFUL, Relaxed));
    }

    /// A handle to a saved table of which the bank has just set a share aside for this worker.
    pub fn handle(&mut self, table: TableId) -> Handle {
        let handle = self.reach_saved(table);
        handle.0.is_backed.store(true, Relaxed);
        handle
    }

    pub fn are_in_use(&self) -> bool {
        self.handles.values().any(|handle| !handle.is_last())
    }

    pub fn carriers(&self, table: TableId) -> u32 {
        self.handles.get(&table).map_or(0, Handle::carriers)
    }

    fn reach(&mut self, table: TableId) -> Handle {
        self.handles.entry(table).or_insert_with(|| Handle::new(table, self.nonce)).clone()
    }

    /// Somebody has shown that `table` is saved.
    fn reach_saved(&mut self, table: TableId) -> Handle {
        let handle = self.reach(table);
        self.unsaved_tables.note_saved(&handle);
        handle
    }

    /// Handles for a speculation, whose cover keeps these saved tables until they are [given
    /// back](Tables::give_back).
    pub fn borrow(&mut self, tables: &[TableId]) -> Handles {
        let handles: Handles = tables.iter().map(|&table| self.reach_saved(table)).collect();
        borrow_again(&handles);
        handles
    }

    /// The same for `tables` that a datagram names. Those that it has `sent` along are not saved yet.
    pub fn unpack(&mut self, sent: Vec<SentTable>, tables: &[TableId], now: Time) -> Handles {
        let handles: Handles = tables.iter().map(|&table| self.reach(table)).collect();
        for handle in &handles {
            match sent.iter().find(|it| it.table == handle.table()) {
                None => self.unsaved_tables.note_saved(handle),
                Some(sent) if handle.is_unknown() => {
                    self.unsaved_tables.insert(handle.clone(), sent.contents.clone(), now)
                }
                Some(_) => {}
            }
        }
        borrow_again(&handles);
        handles
    }

    /// Takes over `borrowed` tables, each of which is inside one of `outer`, or held back by the bank
    /// until `epoch` is cleared.
    pub fn loosen<'a>(
        &mut self,
        borrowed: Handles,
        outer: impl Iterator<Item = &'a Handle> + Clone,
        epoch: Option<Epoch>,
    ) {
        if borrowed.is_empty() {
            return;
        }
        let inherited = outer.clone().filter_map(|outer| self.loose(outer)?.epoch);
        let (epoch, cover) = (inherited.chain(epoch).min(), Arc::<[_]>::from(self.cover_of(outer)));
        for handle in borrowed {
            match self.loose.entry(handle.table()) {
                Entry::Vacant(entry) if !handle.is_backed() => {
                    entry.insert(Loose { handle, cover: cover.clone(), epoch });
                    continue;
                }
                Entry::Occupied(entry) => entry.into_mut().add_cover(&cover, epoch),
                Entry::Vacant(_) => {}
            }
            handle.0.borrowers.fetch_sub(1, Relaxed);
        }
    }

    /// Loose handles to the tables in `outer`, unless only a loan or claim keeps that.
    pub fn borrow_inside(&mut self, outer: &Handle, tables: &[TableId]) -> Option<Handles> {
        let is_kept = outer.is_backed() || self.loose(outer).is_some();
        let handles = is_kept.then(|| self.borrow(tables))?;
        self.loosen(handles.clone(), [outer].into_iter(), None);
        Some(handles)
    }

    /// Whether it has no share, but is inside a table that has.
    pub fn is_inside_own(&self, handle: &Handle) -> bool {
        self.loose(handle).is_some_and(|loose| loose.epoch.is_none())
    }

    /// The backed tables that keep `tables`, as far as any do: each itself, or those that it may be inside.
    pub fn cover_of<'a>(&self, tables: impl Iterator<Item = &'a Handle>) -> Vec<Handle> {
        let mut cover = Vec::new();
        for handle in tables {
            match self.loose(handle) {
                Some(loose) => cover.extend(loose.cover.iter().cloned()),
                None => cover.extend(handle.is_backed().then(|| handle.clone())),
            }
        }
        cover.sort_unstable_by_key(Handle::table);
        cover.dedup_by_key(|handle| handle.table());
        cover
    }

    /// The epoch that this worker cannot clear until `handle` has a share, or is gone.
    pub fn epoch_of(&self, handle: &Handle) -> Option<Epoch> {
        self.loose(handle)?.epoch
    }

    /// The oldest epoch on which any loose handle relies that `counts`.
    pub fn oldest_epoch(&self, counts: impl Fn(&Handle) -> bool) -> Option<Epoch> {
        let handles = self.loose.values().map(|loose| &loose.handle);
        handles.filter(|it| counts(it)).filter_map(|handle| self.epoch_of(handle)).min()
    }

    /// Forgets unused unsaved tables and the loose handles that need no cover any more, and asks for shares of
    /// the rest.
    pub fn tidy(&mut self) {
        self.unsaved_tables.forget_unused();
        for (table, loose) in std::mem::take(&mut self.loose) {
            let handle = &loose.handle;
            if !handle.is_backed() && handle.users() > 0 {
                self.want(handle);
                self.loose.insert(table, loose);
            } else if handle.0.borrowers.fetch_sub(1, Relaxed) == 1 && !handle.is_backed() {
                self.handles.remove(&table);
            }
        }
    }

    fn loose(&self, handle: &Handle) -> Option<&Loose> {
        self.loose.get(&handle.table()).filter(|_| !handle.is_backed())
    }

    /// Takes out of `borrowed` each table that can do without that cover, and asks for shares of the
    /// rest. Says whether none is left. Unused unsaved tables must have been forgotten, or they count
    /// as users.
    pub fn give_back(&mut self, borrowed: &mut Handles) -> bool {
        for handle in std::mem::take(borrowed) {
            let others = handle.0.borrowers.load(Relaxed) - 1;
            if !handle.is_backed() && others == 0 {
                // One clone is this, and one is in the map. A third is in a user's hands.
                if Arc::strong_count(&handle.0) > 2 {
                    self.want(&handle);
                    borrowed.push(handle);
                    continue;
                }
                self.handles.remove(&handle.table());
            }
            handle.0.borrowers.store(others, Relaxed);
        }
        borrowed.is_empty()
    }

    /// Has the bank fetch a share, unless it has one.
    pub fn want(&mut self, handle: &Handle) {
        if !handle.is_backed() && !handle.0.is_asked_for.swap(true, Relaxed) {
            self.wanted.push(handle.clone());
        }
    }

    /// Has the table saved and backed, as far as it is not.
    pub fn settle(&mut self, handle: &Handle, now: Time) {
        self.want(handle);
        self.unsaved_tables.save(handle, now);
    }

    /// A handle to `table`, if this worker can reach it.
    pub fn get(&self, table: TableId) -> Option<Handle> {
        self.handles.get(&table).cloned()
    }

    /// Whether this worker's own shares can cover a loan of it, and a borrower can find its bytes.
    pub fn is_lendable(&self, handle: &Handle) -> bool {
        handle.is_backed() && self.unsaved_tables.saver(handle).is_none()
    }

    pub fn wants_any(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn take_wanted(&mut self) -> impl Iterator<Item = TableId> + use<> {
        std::mem::take(&mut self.wanted).into_iter().map(|handle| handle.table())
    }

    /// Like [`Tables::handle`], when the share is the worker's own and not a task's.
    pub fn keep(&mut self, table: TableId) -> Handle {
        self.kept.insert(table);
        self.handle(table)
    }

    /// The same for a table that may not be saved: a reserved id, or one that was borrowed.
    pub fn add_share(&mut self, table: TableId) -> Handle {
        self.kept.insert(table);
        let handle = self.reach(table);
        handle.0.is_backed.store(true, Relaxed);
        handle
    }

    /// A task that carries these tables is now logged.
    pub fn carry(&mut self, handles: &[Handle]) {
        for Handle(reach) in handles {
            reach.carriers.store(reach.carriers.load(Relaxed) + 1, Relaxed);
        }
    }

    /// A logged task that carried these tables is gone as of the next commit.
    pub fn uncarry(&mut self, handles: &[Handle]) {
        for Handle(reach) in handles {
            let carriers = reach.carriers.load(Relaxed) - 1;
            reach.carriers.store(carriers, Relaxed);
            self.uncarried.extend((carriers == 0).then_some(reach.table));
        }
    }

    pub fn remembered(&self) -> usize {
        self.handles.len() + self.uncarried.len()
    }

    pub fn keeps_any(&self) -> bool {
        !self.kept.is_empty() || self.unsaved_tables.len() > 0 || !self.loose.is_empty()
    }

    /// Whether a commit would drop a table.
    pub fn can_drop(&mut self) -> bool {
        !self.find_unused(1, MAX_SWEPT).is_empty()
    }

    /// Goes round the kept tables until it has found so many `unused` ones, or passed so many `used`.
    fn find_unused(&mut self, unused: usize, mut used: usize) -> Vec<TableId> {
        let mut found = Vec::new();
        let round = self.kept.range((self.sweep_from, Bound::Unbounded)).chain(&self.kept);
        for &table in round.take(self.kept.len()) {
            self.sweep_from = Bound::Included(table);
            if self.handles[&table].is_last() {
                found.push(table)
            } else {
                used -= 1
            }
            if found.len() == unused || used == 0 {
                break;
            }
        }
        found
    }

    /// The tables that a commit must keep, and those that it can drop.
    pub fn cut(&mut self) -> (Vec<TableId>, Vec<TableId>) {
        self.tidy();
        let dropped = self.find_unused(MAX_DROPPED, MAX_PASSED);
        for table in &dropped {
            self.kept.remove(table);
            self.handles.remove(table);
        }
        if self.handles.capacity() > 8 * self.handles.len().max(MAX_SWEPT) {
            self.handles.shrink_to_fit();
        }
        let mut kept = Vec::new();
        for table in self.uncarried.drain(..) {
            let Some(handle) = self.handles.get(&table) else { continue };
            if handle.0.carriers.load(Relaxed) > 0 || self.kept.contains(&table) {
                continue;
            }
            if handle.is_last() {
                self.handles.remove(&table);
            } else {
                self.kept.insert(table);
                kept.push(table);
            }
        }
        (kept, dropped)
    }
}

impl Loose {
    /// The table has come a second way. Orphans may rely on either, unless one is known to contain it.
    fn add_cover(&mut self, cover: &Arc<[Handle]>, epoch: Option<Epoch>) {
        let is_new = |new: &&Handle| self.cover.iter().all(|old| old.table() != new.table());
        self.cover = match (self.epoch, epoch) {
            (None, _) => return,
            (_, None) => cover.clone(),
            _ => self.cover.iter().chain(cover.iter().filter(is_new)).cloned().collect(),
        };
        self.epoch = self.epoch.min(epoch);
    }
}

/// One more speculation has a cover for these tables.
pub(crate) fn borrow_again(handles: &[Handle]) {
    for Handle(reach) in handles {
        reach.borrowers.store(reach.borrowers.load(Relaxed) + 1, Relaxed);
    }
}

#[test]
fn every_unused_table_among_very_many_is_found_though_no_look_reads_them_all() {
    let mut tables = Tables::new(0);
    let ids = (0..100_000).map(|n| TableId::new(allback_protocol::BankId::FIRST, n));
    let mut handles: Vec<_> = ids.map(|table| tables.keep(table)).collect();
    handles.retain(|handle| handle.table().serial() % 33_333 != 30_000);
    assert!(tables.cut().1.is_empty(), "it has not looked so far");
    let sweep = |_| if tables.can_drop() { tables.cut().1.len() } else { 0 };
    assert_eq!((0..7).map(sweep).sum::<usize>(), 3);
}
