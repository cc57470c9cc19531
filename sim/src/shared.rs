//! What every process of the simulation can reach.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::fmt;
use std::rc::{Rc, Weak};

use allback_protocol::TableId;
use allback_protocol::link::Time;
use allback_protocol::mark::Mark;
use allback_protocol::membership::Order;
use allback_protocol::size::Killed;
use allback_protocol::tables::DiskId;
use allback_protocol::task::{Kind, StickyKey};
use fastrand::Rng;
use rustc_hash::FxHashSet;

use crate::checker::Checker;
use crate::clock::Clock;
use crate::disk::Disk;
use crate::program::{POOL, kind_of};
use crate::{Health, Machine, Shape, TaskNo};

pub(crate) struct Shared {
    pub disks: RefCell<BTreeMap<Machine, Disk>>,
    /// The unsaved tables that each disk's worker serves from memory, for as long as its process is
    /// saving them.
    pub unsaved: RefCell<BTreeMap<(DiskId, TableId), Weak<()>>>,
    pub clock: Rc<Clock>,
    /// What the operator has ordered so far, and whether the first bank has confirmed it.
    pub orders: RefCell<Vec<(Order, bool)>>,
    pub health: RefCell<BTreeMap<Machine, Health>>,
    pub runs_on: RefCell<BTreeMap<Machine, u64>>,
    /// Where each run of each task has begun.
    pub machines_of: RefCell<BTreeMap<TaskNo, Vec<Machine>>>,
    has_pooled_tasks: bool,
    has_sticky_tasks: bool,
    pub has_deep_tables: bool,
    pub has_dice: bool,
    pub spreads_names: bool,
    pub suspensions: Vec<(std::time::Duration, allback_protocol::suspension::Mode)>,
    pub rewinds: bool,
    pub has_heavy_tasks: bool,
    pub kernel_memory: Option<u32>,
    /// What the next process on each machine is to report.
    pub wills: RefCell<BTreeMap<Machine, Box<Killed>>>,
    /// The most slots that a task is given unasked.
    pub widest: u32,
    pub forces_bursts: bool,
    pub forces_sending_ahead: bool,
    pub forces_checkpoints: bool,
    pub has_crowded_disks: bool,
    pub has_small_disks: bool,
    /// Whether clients keep their pins for now, though their jobs have ended.
    pub keeps_pins: Cell<bool>,
    pub save_rate: Option<u32>,
    pub early_save_time: Option<std::time::Duration>,
    pub has_long_saves: bool,
    /// When the last of the saves of early puts so far is due to end.
    pub saves_end_at: Cell<Time>,
    /// Where a run has last ended in an escrow.
    pub last_putter: Cell<Option<Machine>>,
    /// The tables whose references would show that they may be of early puts.
    pub large_tables: RefCell<FxHashSet<TableId>>,
    pub unsaved_bytes: usize,
    rng: RefCell<Rng>,
    marks: RefCell<Rng>,
    checker: RefCell<Checker>,
}

impl Shared {
    pub fn new(shape: &Shape, disks: BTreeMap<Machine, Disk>, rng: Rng) -> Shared {
        let clock = Rc::new(Clock::new(shape.trace));
        let checker = Checker::new(shape, clock.clone());
        Shared {
            disks: disks.into(),
            unsaved: RefCell::default(),
            orders: RefCell::default(),
            health: RefCell::default(),
            runs_on: RefCell::default(),
            machines_of: RefCell::default(),
            has_pooled_tasks: shape.has_pooled_tasks,
            has_sticky_tasks: shape.has_sticky_tasks,
            clock,
            has_deep_tables: shape.has_deep_tables,
            has_dice: shape.has_dice,
            spreads_names: shape.spreads_names,
            suspensions: shape.suspensions.clone(),
            rewinds: shape.rewinds,
            has_heavy_tasks: shape.has_heavy_tasks,
            kernel_memory: shape.kernel_memory,
            wills: RefCell::default(),
            widest: if shape.has_wide_tasks { shape.slots } else { 1 },
            forces_bursts: shape.forces_bursts,
            forces_sending_ahead: shape.forces_sending_ahead,
            forces_checkpoints: shape.forces_checkpoints,
            has_crowded_disks: shape.has_crowded_disks,
            has_small_disks: !shape.small_disks.is_empty(),
            keeps_pins: Cell::default(),
            save_rate: shape.save_rate,
            early_save_time: shape.early_save_time,
            has_long_saves: shape.has_long_saves,
            saves_end_at: Cell::default(),
            last_putter: Cell::default(),
            large_tables: RefCell::default(),
            unsaved_bytes: shape.unsaved_bytes,
            marks: Rng::with_seed(!rng.get_seed()).into(),
            rng: rng.into(),
            checker: checker.into(),
        }
    }

    pub fn now(&self) -> Time {
        self.clock.now()
    }

    /// Counts a run on a machine, and says how that treats it.
    pub fn begin_run(&self, machine: Machine) -> Health {
        *self.runs_on.borrow_mut().entry(machine).or_default() += 1;
        self.health.borrow().get(&machine).copied().unwrap_or_default()
    }

    pub fn kind_of(&self, task: TaskNo) -> Kind {
        let is_pooled =
            self.has_pooled_tasks && task % 5 == 2 || self.checker().program.is_pooled(task);
        if is_pooled { kind_of(task).in_pool(POOL) } else { kind_of(task) }
    }

    pub fn sticky_key(&self, task: TaskNo) -> Option<StickyKey> {
        let unasked = (self.has_sticky_tasks && task % 3 == 1).then_some(u64::from(task) % 11);
        self.checker().program.sticky_key(task).or(unasked).map(StickyKey::of)
    }

    pub fn trace(&self, what: fmt::Arguments) {
        self.clock.trace(what);
    }

    pub fn rng(&self) -> RefMut<'_, Rng> {
        self.rng.borrow_mut()
    }

    pub fn draw_mark(&self) -> Mark {
        Mark(self.marks.borrow_mut().u32(..))
    }

    pub fn checker(&self) -> RefMut<'_, Checker> {
        self.checker.borrow_mut()
    }
}
