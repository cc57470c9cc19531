//! The worker program.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use allback::{Worker, WorkerOptions};
use anyhow::Result;
use parking_lot::Mutex;

use super::table::{Held, Table};
use super::task::{CleanUp, Step};

/// Works until SIGTERM.
pub fn run(options: WorkerOptions) -> Result<()> {
    // Left to itself, glibc keeps the buffers that tasks verify tables with, which looks like a leak.
    #[cfg(target_env = "gnu")]
    // SAFETY: this only sets a parameter of the allocator, before there are other threads.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
    }
    std::thread::spawn(clear_shelves);
    Ok(Worker::new().task::<Step>().task::<CleanUp>().run(options)?)
}

/// References that a worker keeps between tasks and hands to those of later jobs.
#[derive(Default)]
pub(super) struct Shelf(Mutex<VecDeque<(Instant, Held)>>);

/// Longer than a lease, and far longer than most jobs.
const SHELF_LIFE: Duration = Duration::from_secs(4);

static SHELVES: Mutex<Vec<Weak<Shelf>>> = Mutex::new(Vec::new());

impl Shelf {
    pub fn keep(self: &Arc<Self>, table: &Table) {
        self.0.lock().push_back((Instant::now(), Held::new(table.clone())));
        let (mut shelves, this) = (SHELVES.lock(), Arc::downgrade(self));
        if !shelves.iter().any(|shelf| shelf.ptr_eq(&this)) {
            shelves.push(this);
        }
    }

    pub fn oldest(&self) -> Option<Table> {
        self.0.lock().front().map(|(_, held)| held.table().clone())
    }
}

/// Drops references from a thread that runs no task: an idle worker must report those too.
fn clear_shelves() {
    loop {
        std::thread::sleep(Duration::from_millis(100));
        for shelf in SHELVES.lock().iter().filter_map(Weak::upgrade) {
            shelf.0.lock().retain(|(since, _)| since.elapsed() < SHELF_LIFE);
        }
    }
}
