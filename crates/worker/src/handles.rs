//! Keeps every table that this worker can reach covered by a share at its bank.
//!
//! Mostly a logged task's share does that. A handle needs a share of its own only if it is still
//! alive when the last such task ends, and that is looked at once a commit. So cloning and dropping
//! a handle touch nothing but a counter.
//!
//! A table that came with a loan is kept by another worker's shares, for as long as the loan lasts.
//! Its handles are not **backed**: this worker's bank has no share of it. One is fetched from the
//! table's home if a handle outlives the loan, or if a commit is to name the table.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use allback_protocol::TableId;
use rustc_hash::FxHashMap;

use crate::Handles;

/// One commit drops no more tables than this. The next sweep finds the rest.
const MAX_DROPPED: usize = 32 << 10;

/// A reference to a table. The table stays while any clone lives and the worker's identity stands.
#[derive(Clone, Debug)]
pub struct Handle(Arc<Reach>);

/// Only [`Tables`] changes any of this. It is here to save a lookup.
#[derive(Debug)]
struct Reach {
    table: TableId,
    nonce: u64,
    /// How many logged tasks carry the table.
    carriers: AtomicU32,
    /// How many branches have borrowed it.
    borrowers: AtomicU32,
    /// Once backed, a table stays so until its last handle is gone.
    is_backed: AtomicBool,
    is_asked_for: AtomicBool,
    /// Whether it is new, and its home does not know yet where its bytes are.
    is_unrecorded: AtomicBool,
}

impl Handle {
    /// A handle that belongs to no identity, for whoever needs only its type.
    pub fn void() -> Handle {
        Handle::new(TableId::new(allback_protocol::BankId::FIRST, 0), u64::MAX)
    }

    fn new(table: TableId, nonce: u64) -> Handle {
        let (carriers, borrowers, is_backed, is_asked_for, is_unrecorded) = Default::default();
        let reach =
            Reach { table, nonce, carriers, borrowers, is_backed, is_asked_for, is_unrecorded };
        Handle(Arc::new(reach))
    }

    /// The table that it refers to.
    pub fn table(&self) -> TableId {
        self.0.table
    }

    /// The nonce of the identity that it belongs to. Under any other it is worthless.
    pub fn nonce(&self) -> u64 {
        self.0.nonce
    }

    #[inline]
    pub(crate) fn is_backed(&self) -> bool {
        self.0.is_backed.load(Relaxed)
    }

    /// Whether this worker's own shares can cover a loan of it, and a borrower can find its bytes.
    pub(crate) fn is_lendable(&self) -> bool {
        self.is_backed() && !self.0.is_unrecorded.load(Relaxed)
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
    /// Those whose last carrier has ended since the last commit.
    uncarried: Vec<TableId>,
    /// Borrowed tables of which the bank has yet to be asked for a share.
    wanted: Vec<Handle>,
    /// Borrowed tables that the next cut names. It must wait until they are backed.
    needed: Vec<Handle>,
}

impl Tables {
    pub fn new(nonce: u64) -> Self {
        Tables {
            nonce,
            handles: FxHashMap::default(),
            kept: BTreeSet::new(),
            uncarried: Vec::new(),
            wanted: Vec::new(),
            needed: Vec::new(),
        }
    }

    /// A handle to a table of which the bank has just set a share aside for this worker.
    pub fn handle(&mut self, table: TableId) -> Handle {
        let handle = self.reach(table);
        handle.0.is_backed.store(true, Relaxed);
        if !self.needed.is_empty() {
            self.needed.retain(|handle| !handle.is_backed());
        }
        handle
    }

    fn reach(&mut self, table: TableId) -> Handle {
        self.handles.entry(table).or_insert_with(|| Handle::new(table, self.nonce)).clone()
    }

    /// Handles for a branch, whose cover keeps these tables until they are [given back](Tables::give_back).
    pub fn borrow(&mut self, tables: &[TableId]) -> Handles {
        let handles: Handles = tables.iter().map(|&table| self.reach(table)).collect();
        borrow_again(&handles);
        handles
    }

    /// Takes out of `borrowed` each table that can do without that cover, and asks for shares of the
    /// rest. Says whether none is left.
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

    /// The next cut will name these tables.
    #[inline]
    pub fn need(&mut self, handles: &[Handle]) {
        for handle in handles.iter().filter(|handle| !handle.is_backed()) {
            std::hint::cold_path();
            self.want(handle);
            self.needed.push(handle.clone());
        }
    }

    pub fn wants_any(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn take_wanted(&mut self) -> Vec<Handle> {
        std::mem::take(&mut self.wanted)
    }

    /// Whether the bank has a share of every table that the next cut names.
    pub fn can_cut(&self) -> bool {
        self.needed.is_empty()
    }

    pub fn set_recorded(&mut self, table: TableId, is_recorded: bool) {
        self.handles.get(&table).inspect(|it| it.0.is_unrecorded.store(!is_recorded, Relaxed));
    }

    /// Like [`Tables::handle`], when the share is the worker's own and not a task's.
    pub fn keep(&mut self, table: TableId) -> Handle {
        self.kept.insert(table);
        self.handle(table)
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
        !self.kept.is_empty()
    }

    /// Whether a commit would drop a table.
    pub fn can_drop(&self) -> bool {
        self.kept.iter().any(|table| self.handles[table].is_last())
    }

    /// The tables that a commit must keep, and those that it can drop.
    pub fn cut(&mut self) -> (Vec<TableId>, Vec<TableId>) {
        let droppable = self.kept.extract_if(.., |table| self.handles[table].is_last());
        let dropped: Vec<_> = droppable.take(MAX_DROPPED).collect();
        dropped.iter().for_each(|table| _ = self.handles.remove(table));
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

/// One more branch has a cover for these tables.
pub(crate) fn borrow_again(handles: &[Handle]) {
    for Handle(reach) in handles {
        reach.borrowers.store(reach.borrowers.load(Relaxed) + 1, Relaxed);
    }
}
