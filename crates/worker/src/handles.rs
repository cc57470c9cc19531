//! Keeps every table that this worker can reach covered by a share at its bank.
//!
//! Mostly a logged task's share does that. A handle needs a share of its own only if it is still
//! alive when the last such task ends, and that is looked at once a commit. So cloning and dropping
//! a handle touch nothing but a counter.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use allback_protocol::TableId;
use rustc_hash::FxHashMap;

/// One commit drops no more tables than this. The next sweep finds the rest.
const MAX_DROPPED: usize = 32 << 10;

/// A reference to a table. The table stays while any clone lives and the worker's identity stands.
#[derive(Clone, Debug)]
pub struct Handle(Arc<Reach>);

#[derive(Debug)]
struct Reach {
    table: TableId,
    nonce: u64,
    /// How many logged tasks carry the table. Only [`Tables`] touches it; it is here to save a lookup.
    carriers: AtomicU32,
}

impl Handle {
    /// A handle that belongs to no identity, for whoever needs only its type.
    pub fn void() -> Handle {
        let table = TableId::new(allback_protocol::BankId::FIRST, 0);
        Handle(Arc::new(Reach { table, nonce: u64::MAX, carriers: AtomicU32::new(0) }))
    }

    /// The table that it refers to.
    pub fn table(&self) -> TableId {
        self.0.table
    }

    /// The nonce of the identity that it belongs to. Under any other it is worthless.
    pub fn nonce(&self) -> u64 {
        self.0.nonce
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
}

impl Tables {
    pub fn new(nonce: u64) -> Self {
        Tables {
            nonce,
            handles: FxHashMap::default(),
            kept: BTreeSet::new(),
            uncarried: Vec::new(),
        }
    }

    /// A handle to a table of which the bank has just set a share aside for this worker.
    pub fn handle(&mut self, table: TableId) -> Handle {
        let reach =
            || Handle(Arc::new(Reach { table, nonce: self.nonce, carriers: AtomicU32::new(0) }));
        self.handles.entry(table).or_insert_with(reach).clone()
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
