//! References that outlive the task that got them.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::table::{Held, Table};
use crate::record::{self, Entry};

/// References that a worker keeps between tasks and hands to those of later jobs.
#[derive(Default)]
pub struct Shelf(Mutex<VecDeque<Item>>);

struct Item {
    held: Held,
    worker: String,
    until: Instant,
}

impl Drop for Item {
    fn drop(&mut self) {
        record::write(Entry::Kept { worker: self.worker.clone(), table: self.held.table().id() });
    }
}

/// Longer than a lease, and far longer than most jobs.
pub const SHELF_LIFE: Duration = Duration::from_secs(4);

static SHELVES: Mutex<Vec<Weak<Shelf>>> = Mutex::new(Vec::new());

impl Shelf {
    pub fn keep(self: &Arc<Self>, table: &Table, worker: String, life: Duration) {
        let (held, until) = (Held::new(table.clone()), Instant::now() + life);
        self.0.lock().push_back(Item { held, worker, until });
        let (mut shelves, this) = (SHELVES.lock(), Arc::downgrade(self));
        if !shelves.iter().any(|shelf| shelf.ptr_eq(&this)) {
            shelves.push(this);
        }
    }

    pub fn newest(&self) -> Option<Table> {
        self.0.lock().back().map(|item| item.held.table().clone())
    }

    pub fn oldest(&self) -> Option<Table> {
        self.0.lock().front().map(|item| item.held.table().clone())
    }
}

/// Drops references from a thread that runs no task: an idle worker must report those too.
pub fn clear_shelves() {
    loop {
        std::thread::sleep(Duration::from_millis(100));
        for shelf in SHELVES.lock().iter().filter_map(Weak::upgrade) {
            shelf.0.lock().retain(|item| Instant::now() < item.until);
        }
    }
}
