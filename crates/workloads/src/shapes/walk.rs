//! A plain walk of a shape, on one thread. It gives the answer, and the time that no run can beat.

use std::ops::Range;
use std::time::Duration;

use allback::{Place, TaskError};
use serde::Serialize;

use super::hardware::Hardware;
use super::program::{Node, World, hash};
use super::shape::{Scopes, Shape};
use crate::answer::{Answer, mix};
use crate::content::Content;

/// The CPU time that the bound allows for each task.
pub const SECONDS_PER_TASK: f64 = 20e-6;

/// A put of more than this waits for its save in [`bound_with_saves`].
const LARGE_BYTES: u64 = 2304 << 10;

/// What a walk found.
#[derive(Default)]
pub struct Walked {
    pub answer: Answer,
    pub bound: Bound,
    /// These two include the work that a cancel may drop, which the others leave out.
    pub all_tasks: u64,
    pub all_tables: u64,
    pub all_task_seconds: f64,
}

/// The least time in seconds that each resource needs.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Bound {
    pub path: f64,
    pub slots: f64,
    pub cores: f64,
    pub disks: f64,
    pub links: f64,
}

impl Bound {
    /// The greatest of them, and its name.
    pub fn greatest(&self) -> (f64, &'static str) {
        let Bound { path, slots, cores, disks, links } = *self;
        let others = [(slots, "slots"), (cores, "cores"), (disks, "disks"), (links, "links")];
        others.into_iter().fold((path, "path"), |most, it| if it.0 > most.0 { it } else { most })
    }
}

/// Runs every task as early as it could start if there were a slot for each.
pub fn walk(shape: &Shape, hardware: &Hardware) -> Walked {
    walk_with(shape, hardware, false)
}

/// The bound if every large put waits for three copies, and bytes take cores to make and to send over loopback. A
/// runtime whose large puts return at once can beat it.
pub fn bound_with_saves(shape: &Shape, hardware: &Hardware) -> Bound {
    walk_with(shape, hardware, true).bound
}

fn walk_with(shape: &Shape, hardware: &Hardware, has_saves: bool) -> Walked {
    let root = Ready { node: Node::root(shape), at: 0.0, parent_elsewhere: None };
    let mut walk = Walk {
        shape,
        hardware,
        has_saves,
        ready: vec![root],
        tables: Vec::new(),
        task: Running::default(),
        walked: Walked::default(),
    };
    while let Some(ready) = walk.ready.pop() {
        walk.run(ready);
    }
    walk.finish()
}

struct Walk<'a> {
    shape: &'a Shape,
    hardware: &'a Hardware,
    /// Whether it is for [`bound_with_saves`].
    has_saves: bool,
    ready: Vec<Ready>,
    tables: Vec<Table>,
    task: Running,
    walked: Walked,
}

struct Ready {
    node: Node<usize>,
    at: f64,
    /// Its parent's id, if that must have run on another worker.
    parent_elsewhere: Option<u64>,
}

#[derive(Default)]
struct Running {
    id: u64,
    parent_elsewhere: Option<u64>,
    now: f64,
    /// The part of its time that takes a slot. A task that waits for bytes needs none.
    busy: f64,
}

struct Table {
    content: Content,
    inner: Vec<usize>,
    putter: u64,
    put_at: f64,
    /// When the last task that no cancel can drop lets go of it.
    needed_until: f64,
}

impl Walk<'_> {
    fn run(&mut self, Ready { node, at, parent_elsewhere }: Ready) {
        self.task = Running { id: node.id, parent_elsewhere, now: at, busy: 0.0 };
        let (may_be_dropped, first_new) = (node.may_be_dropped(), self.tables.len());
        let held = [&node.held[..], &node.library].concat();
        let tally = node.run(self.shape, self).expect("nothing fails in a walk");
        self.walked.all_tasks += 1;
        self.walked.all_task_seconds += self.task.busy;
        if may_be_dropped {
            return;
        }
        let Walked { answer, bound, .. } = &mut self.walked;
        answer.tasks += 1;
        answer.checksum = answer.checksum.wrapping_add(tally.checksum);
        answer.tables_created += tally.tables_created;
        answer.tables_read += tally.tables_read;
        bound.path = bound.path.max(self.task.now);
        bound.slots += self.task.busy / self.hardware.slots;
        for table in held.into_iter().chain(first_new..self.tables.len()) {
            self.tables[table].need_until(self.task.now);
        }
    }

    fn finish(mut self) -> Walked {
        // A table contains only older ones, so one pass from the newest reaches every depth.
        for outer in (0..self.tables.len()).rev() {
            let until = self.tables[outer].needed_until;
            for inner in std::mem::take(&mut self.tables[outer].inner) {
                self.tables[inner].need_until(until);
            }
        }
        let (hardware, mut bytes, mut most_of_one_putter) = (self.hardware, 0.0, 0.0_f64);
        for tables in self.tables.chunk_by(|a, b| a.putter == b.putter) {
            let saved = tables.iter().filter(|table| self.must_be_saved(table));
            let saved_bytes: f64 = saved.map(|table| table.content.len as f64).sum();
            bytes += saved_bytes;
            most_of_one_putter = most_of_one_putter.max(saved_bytes);
        }
        let needed = self.tables.iter().filter(|table| table.is_needed());
        let making =
            needed.map(|table| table.content.len as f64).sum::<f64>() / hardware.making_rate;
        let sending = if hardware.machines > 1.0 { 0.0 } else { 2.0 * bytes / hardware.link_rate };
        let for_bytes = if self.has_saves { making + sending } else { 0.0 };
        let Walked { answer, bound, all_tables, .. } = &mut self.walked;
        *all_tables = self.tables.len() as u64;
        bound.cores = (answer.tasks as f64 * SECONDS_PER_TASK + for_bytes) / hardware.cores;
        bound.disks = 3.0 * bytes / (hardware.disk_rate * hardware.machines);
        bound.links = 2.0 * most_of_one_putter.max(bytes / hardware.links()) / hardware.link_rate;
        self.walked
    }

    /// A table that dies before its save could end needs none. With saves, measured rates have no say in that, or the
    /// bound would jump from run to run.
    fn must_be_saved(&self, table: &Table) -> bool {
        let outlives_save = |on: &Hardware| {
            table.needed_until - table.put_at > on.seconds_to_save(table.content.len)
        };
        match self.has_saves {
            true if table.content.len > LARGE_BYTES => table.is_needed(),
            true => outlives_save(&self.hardware.typical()),
            false => outlives_save(self.hardware),
        }
    }

    fn spend(&mut self, seconds: f64) {
        self.task.now += seconds;
        self.task.busy += seconds;
    }
}

impl Table {
    /// Whether any task that no cancel can drop has it.
    fn is_needed(&self) -> bool {
        self.needed_until > 0.0
    }

    fn need_until(&mut self, time: f64) {
        self.needed_until = self.needed_until.max(time);
    }
}

impl World for Walk<'_> {
    type Table = usize;

    fn work(&mut self, time: Duration) -> Result<(), TaskError> {
        self.spend(time.as_secs_f64() + self.hardware.oversleep);
        Ok(())
    }

    fn put(&mut self, content: Content, inner: &[usize]) -> Result<usize, TaskError> {
        self.spend(content.len as f64 / self.hardware.making_rate);
        let (putter, put_at) = (self.task.id, self.task.now);
        self.tables.push(Table { content, inner: inner.into(), putter, put_at, needed_until: 0.0 });
        if self.has_saves && content.len > LARGE_BYTES {
            self.task.now += self.hardware.seconds_to_save(content.len);
        }
        Ok(self.tables.len() - 1)
    }

    fn references(&mut self, &table: &usize) -> Result<Vec<usize>, TaskError> {
        Ok(self.tables[table].inner.clone())
    }

    fn len(&self, &table: &usize) -> u64 {
        self.tables[table].content.len
    }

    fn read(&mut self, &table: &usize, range: Range<u64>) -> Result<u64, TaskError> {
        let Table { content, putter, .. } = self.tables[table];
        // An older table may have been put on this machine, or sent ahead, so it costs nothing.
        if !self.hardware.shares_caches && self.task.parent_elsewhere == Some(putter) {
            let bytes = if self.shape.maps { content.len } else { range.end - range.start };
            self.task.now += bytes as f64 / self.hardware.link_rate;
        }
        Ok(hash(content.part(range)))
    }

    fn spawn(&mut self, place: Place, node: Node<usize>) -> Result<(), TaskError> {
        let hop = if place == Place::Anywhere { 0.0 } else { self.hardware.round_trip / 2.0 };
        let parent_elsewhere = matches!(place, Place::Away(_)).then_some(self.task.id);
        self.ready.push(Ready { node, at: self.task.now + hop, parent_elsewhere });
        Ok(())
    }

    fn spawn_scope(&mut self, place: Place, node: Node<usize>) -> Result<(), TaskError> {
        let checksum = mix(node.id, (self.shape.scopes == Scopes::Cancelled).into());
        let continuation = Answer { tasks: 1, checksum, ..Answer::default() };
        self.walked.answer = self.walked.answer.merge(continuation);
        self.walked.all_tasks += 1;
        self.spawn(place, node)
    }

    fn cancel_scope(&mut self) -> Result<(), TaskError> {
        Ok(())
    }
}
