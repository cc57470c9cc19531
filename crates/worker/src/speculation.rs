//! Speculations: work on this worker that its bank does not know of, and that may never count.
//!
//! A speculation begins with one task that came in a loan, or with the effects of a run that is
//! [held](crate::tasks::holds), and has their descendants for as long as they stay here. It keeps its own
//! [`Changes`], so that it can be returned to the loan's owner, merged into this worker's state, or
//! dropped, each as a whole. Its [`Cover`] is the loan or claim that stands in for its shares.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::loan::{Epoch, LoanId, SentTable};
use allback_protocol::task::Label;
use allback_protocol::{TableId, WorkerId};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::call::{Call, Handles};
use crate::changes::{Changes, Sent};
use crate::handles::Tables;

use crate::{Handle, handles};

/// No line of descent runs further ahead of the log than this. It bounds the work that a loss wastes.
pub(crate) const MAX_LEAD: Duration = Duration::from_secs(1);
/// No task starts that descends from a hold of this age. It bounds the work that dies with a worker.
pub(crate) const MAX_HOLD: Duration = Duration::from_secs(5);
/// A claim that is not confirmed in this time probably never will be. If it is, its task runs again.
pub(crate) const CLAIM_PATIENCE: Duration = Duration::from_secs(4);

/// Names a speculation for as long as it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SpeculationId(u32);

pub(crate) struct Speculation {
    pub cover: Cover,
    /// That of its first task. All of its tasks have the same job and scope.
    pub label: Label,
    pub epoch: Epoch,
    /// From then on it starts and lends no tasks: it is too far ahead of the log.
    pub halts_at: Time,
    /// When a loan is returned, or a claim given up.
    pub ends_at: Time,
    /// Where its first task is, while that is alive.
    pub first: Option<usize>,
    /// How many of its tasks are alive.
    pub live: u32,
    /// The tables of its first task, which somebody else's shares keep.
    pub borrowed: Handles,
    /// Other tables that the same shares or its epoch keep: those inside the first task's, and those of returns.
    pub reached: Handles,
    /// The tables that its changes name.
    pub named: Vec<Handle>,
    /// At most how many unsaved tables its return has to carry.
    pub unsaved_tables: usize,
    pub changes: Changes,
    /// What a hold waits for, once it is sealed.
    pub awaited: Option<Awaited>,
    /// What a speculation on loan has lent on.
    pub lent: Vec<(LoanId, WorkerId, Sent)>,
    /// The slot time of the runs that have ended while it was on loan, for its return.
    pub cost: std::time::Duration,
}

/// Whose shares keep a speculation's job and tables.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cover {
    /// Those of a task in the state of `owner`, which waits for the return.
    Loan { id: LoanId, owner: WorkerId, breadth: u8 },
    /// Those of the first task itself, which is on its way here under a claim with this serial number.
    Claim(u64),
    /// This worker's own, through the task in `held[task]`, which stays unfinished meanwhile.
    Hold { task: usize, since: Time },
}

/// A speculation that has ended without becoming this worker's own.
///
/// Its cover may go as soon as it is returned, or its epoch cleared. So both wait until every borrowed
/// handle is gone, or has a share.
pub(crate) struct Ended {
    pub speculation: Speculation,
    /// For a speculation that is to be returned: the tasks that it claims, by serial number.
    pub claimed: Option<Vec<(u64, Sent)>>,
    pub unsaved_tables: Vec<SentTable>,
}

pub(crate) struct Speculations {
    open: Slab<Speculation>,
    by_claim: FxHashMap<u64, SpeculationId>,
    /// The serial number of the last claim.
    claims: u64,
    /// No open speculation ends before this.
    first_end: Time,
    pub ended: Vec<Ended>,
}

/// The unsettled tables that something waits for.
pub(crate) struct Awaited {
    tables: BTreeMap<TableId, Handle>,
    since: Time,
}

impl Awaited {
    /// Begins to settle `handles`, as far as they are not.
    pub fn new<'a>(
        handles: impl Iterator<Item = &'a Handle>,
        tables: &mut Tables,
        now: Time,
    ) -> Self {
        let unsettled = handles.filter(|handle| !handle.is_settled());
        let awaited: BTreeMap<_, _> = unsettled.map(|it| (it.table(), it.clone())).collect();
        awaited.values().for_each(|handle| tables.settle(handle, now));
        Awaited { tables: awaited, since: now }
    }

    pub fn handles(&self) -> impl Iterator<Item = &Handle> + Clone {
        self.tables.values()
    }

    pub fn contains(&self, table: &Handle) -> bool {
        self.tables.contains_key(&table.table())
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        now >= self.since + MAX_HOLD
    }

    pub fn is_over(&mut self) -> bool {
        while let Some(first) = self.tables.first_entry().filter(|it| it.get().is_settled()) {
            first.remove();
        }
        self.tables.is_empty()
    }
}

impl Speculation {
    pub fn new(cover: Cover, label: Label, borrowed: Handles, epoch: Epoch) -> Speculation {
        let (halts_at, ends_at, first, live, changes, awaited, lent) = Default::default();
        let (reached, named, unsaved_tables) = Default::default();
        Speculation {
            cover,
            label,
            epoch,
            halts_at,
            ends_at,
            first,
            live,
            borrowed,
            reached,
            named,
            unsaved_tables,
            changes,
            awaited,
            lent,
            cost: Default::default(),
        }
    }

    pub fn is_on_loan(&self) -> bool {
        matches!(self.cover, Cover::Loan { .. })
    }

    pub fn is_hold(&self) -> bool {
        matches!(self.cover, Cover::Hold { .. })
    }

    /// Whether its first task came with the table.
    pub fn was_lent(&self, handle: &Handle) -> bool {
        self.borrowed.iter().any(|borrowed| borrowed.table() == handle.table())
    }

    pub fn has_borrowed(&self, handle: &Handle) -> bool {
        self.borrowed.iter().chain(&self.reached).any(|borrowed| borrowed.table() == handle.table())
    }

    /// Whether its cover or a share keeps all that it has reached, so that its epoch can be renewed. Only the epoch
    /// keeps a table that came in a return, or one that is inside a table whose home is written off.
    pub fn is_renewable(&self) -> bool {
        self.reached.iter().all(|table| table.is_backed() || self.was_lent(table))
    }

    /// Keeps the tables that one of its changes names.
    pub fn name(&mut self, tables: &[Handle]) {
        for handle in tables {
            // Siblings mostly have the same few tables.
            if self.named.iter().rev().take(4).all(|it| it.table() != handle.table()) {
                self.named.push(handle.clone());
            }
        }
    }

    /// Lets go of its cover, as far as it can. Says whether it needs it no more.
    pub fn give_back(&mut self, tables: &mut Tables) -> bool {
        self.borrowed.append(&mut self.reached);
        tables.give_back(&mut self.borrowed)
    }

    /// A speculation of its own for one of its live tasks, whose unsaved tables have these `contents`.
    pub fn split_off(&self, claim: u64, task: &Call, contents: Handles, now: Time) -> Speculation {
        handles::borrow_again(&task.tables);
        handles::borrow_again(&contents);
        let speculation =
            Speculation::new(Cover::Claim(claim), task.label, task.tables.clone(), self.epoch);
        let (halts_at, ends_at) = (self.halts_at, now + CLAIM_PATIENCE);
        Speculation { halts_at, ends_at, reached: contents, ..speculation }
    }
}

impl Speculations {
    /// Claims are numbered on from `serial`.
    pub fn new(serial: u64) -> Speculations {
        let (open, by_claim, ended) = Default::default();
        Speculations { open, by_claim, claims: serial, first_end: Time::MAX, ended }
    }

    pub fn next_claim(&mut self) -> u64 {
        self.claims += 1;
        self.claims
    }

    pub fn insert(&mut self, speculation: Speculation) -> SpeculationId {
        let no = SpeculationId(self.open.vacant_key() as u32);
        if let Cover::Claim(serial) = speculation.cover {
            self.by_claim.insert(serial, no);
        }
        self.first_end = self.first_end.min(speculation.ends_at);
        self.open.insert(speculation);
        no
    }

    pub fn remove(&mut self, no: SpeculationId) -> Speculation {
        let speculation = self.open.remove(no.0 as usize);
        if let Cover::Claim(serial) = speculation.cover {
            self.by_claim.remove(&serial);
        }
        if self.open.is_empty() {
            self.first_end = Time::MAX;
        }
        speculation
    }

    /// A claim has been confirmed, and goes on under another `cover`.
    pub fn end_claim(&mut self, no: SpeculationId, cover: Cover) {
        self[no].ends_at = Time::MAX;
        if let Cover::Claim(serial) = std::mem::replace(&mut self[no].cover, cover) {
            self.by_claim.remove(&serial);
        }
    }

    pub fn get(&self, no: SpeculationId) -> Option<&Speculation> {
        self.open.get(no.0 as usize)
    }

    pub fn claimed_as(&self, serial: u64) -> Option<SpeculationId> {
        self.by_claim.get(&serial).copied()
    }

    pub fn select(&self, which: impl Fn(&Speculation) -> bool) -> Vec<SpeculationId> {
        let chosen = self.open.iter().filter(|(_, speculation)| which(speculation));
        chosen.map(|(no, _)| SpeculationId(no as u32)).collect()
    }

    pub fn labels(&self) -> impl Iterator<Item = &Label> {
        self.open.iter().map(|(_, speculation)| &speculation.label)
    }

    /// The speculations whose time is up. The caller must end them.
    pub fn take_due(&mut self, now: Time) -> Vec<SpeculationId> {
        if now < self.first_end {
            return Vec::new();
        }
        let ends = self.open.iter().map(|(_, speculation)| speculation.ends_at);
        self.first_end = ends.filter(|&end| end > now).min().unwrap_or(Time::MAX);
        self.select(|speculation| speculation.ends_at <= now)
    }

    pub fn poll_timeout(&self) -> Time {
        self.first_end
    }

    /// The oldest epoch whose covers this worker still relies on, for any table that `counts`. A speculation
    /// that has not ended may yet come by any.
    pub fn oldest_epoch(&self, counts: impl Fn(&Handle) -> bool) -> Option<Epoch> {
        let ended = self.ended.iter().map(|ended| &ended.speculation);
        let ended = ended.filter(|speculation| {
            speculation.borrowed.iter().chain(&speculation.reached).any(&counts)
        });
        let open = self
            .open
            .iter()
            .map(|(_, speculation)| speculation)
            .filter(|speculation| !speculation.is_hold());
        open.chain(ended).map(|speculation| speculation.epoch).min()
    }

    /// How many tasks are alive in all of them.
    pub fn live(&self) -> usize {
        self.open.iter().map(|(_, speculation)| speculation.live as usize).sum()
    }

    pub fn len(&self) -> usize {
        self.open.len() + self.ended.len()
    }
}

impl std::ops::Index<SpeculationId> for Speculations {
    type Output = Speculation;

    fn index(&self, no: SpeculationId) -> &Speculation {
        &self.open[no.0 as usize]
    }
}

impl std::ops::IndexMut<SpeculationId> for Speculations {
    fn index_mut(&mut self, no: SpeculationId) -> &mut Speculation {
        &mut self.open[no.0 as usize]
    }
}
