//! Accounts for the work that descends from tables which are not saved yet. `journal/escrows-in-a-bank.md` has the reasons.
//!
//! An [escrow](allback_protocol::escrow) is an account beside the scope. Its members are placed like any tasks, but their
//! reports wait in its **pen**. Its **understudy** stands for all of them in their job and scope, until one of three fates
//! is decided in the log of its home. That bank is also the home of its tables, and the bank of their putter.
//!
//! | | when | the pen | the understudy |
//! |---|---|---|---|
//! | **firm** | its tables are saved or freed, and it is in no escrow or in a firm one | goes home | goes |
//! | **paid** | its credit is all back first | goes where the understudy's reports would | goes |
//! | **void** | its putter is gone first, or for any other reason | is dropped | runs, and its puts wait |
//!
//! To make an open escrow void is right unless it is curtailed, so that is the way out of all that is rare. A void escrow is a
//! [cancelled](super::cancelled) account. Every bank hears of a firm one too, and takes its members out of it.
//!
//! An open escrow whose scope is cancelled is [**curtailed**](curtailing): its members are dropped as if it were void, but its
//! reports count and do not wait. It is firm as soon as the one around it is, but only its home knows that.

mod ahead;
mod curtailing;
mod deposit;
mod fates;
mod members;
mod pen;
mod removed;
#[cfg(test)]
pub(super) mod stories;

use std::collections::{BTreeMap, BTreeSet};

use allback_credit::{Ledger, Share};
use allback_protocol::limits::FRONTIER_LEVEL_BYTES;
use allback_protocol::{AccountId, BankId, EscrowId, JobId, TableId, WorkerId};
use serde::{Deserialize, Serialize};

pub(super) use self::curtailing::note_curtailed;
pub(super) use self::deposit::open;
pub(super) use self::fates::{ask_to_void, close, doom, review, revoke};
pub(super) use self::members::{await_firm, fail_job, shed, tend, why_unknown};
use self::pen::Pen;
pub(super) use self::pen::pass;
pub(super) use self::removed::{hear_firm, take_stock};
use super::Bank;
use super::cancelled::Cancelled;
use super::directory::Directory;
use super::events::Stamp;
use super::sizes::{MemorySize, SizesByJob};
use super::task::Task;

/// The open escrows of a bank may take so much of its memory, or else this part of its limit on the frontier.
const MOST_BYTES: usize = 64 << 20;
const FRONTIER_PART: usize = 8;

/// What a bank knows of escrows, but for which are void.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Escrows {
    /// Those of this bank that have no fate yet.
    open: BTreeMap<EscrowId, Box<Escrow>>,
    /// Those of this bank that are no longer open, until their accounts close.
    decided: BTreeSet<EscrowId>,
    /// Those of any bank that are firm, until their accounts close.
    firm: BTreeSet<EscrowId>,
    /// Those of any bank that are cancelled, and yet not void.
    #[serde(default)]
    curtailed: BTreeSet<EscrowId>,
    /// Each open one, under all that may decide its fate.
    watchers: BTreeSet<(Subject, EscrowId)>,
    /// The subjects whose watchers are to be reviewed. Each changes only once, so those then stop watching it.
    changed: BTreeSet<Subject>,
    /// What the open ones count toward the frontier.
    sizes: SizesByJob,
    /// The part of that which is in pens.
    held_bytes: usize,
    waiters: BTreeMap<EscrowId, members::Waiters>,
}

/// One that has no fate yet.
#[derive(Debug, Serialize, Deserialize)]
struct Escrow {
    /// It holds shares of the job, and of the scope and the escrow around this one.
    understudy: Task,
    putter: WorkerId,
    /// Its tables that are neither saved nor freed.
    unsaved: BTreeSet<TableId>,
    /// Whether it is to be void, unless it can be firm at once.
    is_doomed: bool,
    pen: Pen,
}

/// Something that may decide the fate of an escrow. Accounts come first, so that a save is seen before a fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Subject {
    /// A table is saved, freed or given up. An escrow is firm or doomed. A job, scope or escrow is cancelled.
    Account(AccountId),
    /// It is no longer live.
    Putter(WorkerId),
    /// It is lost, or it is this one and has been vacated.
    Bank(BankId),
    /// A cut of this job has ended its pause. Only an escrow that would otherwise be firm watches for that.
    Pause(JobId),
}

/// What one bank knows of an escrow of which it holds a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Open,
    Firm,
    Void,
    /// Its home was written off, so nobody can say. Its job must fail.
    Lost,
}

impl Escrow {
    fn subjects(&self, id: EscrowId) -> impl Iterator<Item = Subject> {
        let label = self.understudy.label();
        let accounts = label.accounts().chain(self.unsaved.iter().copied()).map(Subject::Account);
        let banks = label.escrow.into_iter().chain([id]).map(|it| Subject::Bank(it.home()));
        accounts.chain(banks).chain([Subject::Putter(self.putter)])
    }

    fn memory_size(&self) -> MemorySize {
        let (job, bytes) = self.understudy.memory_size();
        (job, bytes + 2 * FRONTIER_LEVEL_BYTES + self.pen.bytes())
    }
}

impl Escrows {
    pub(super) fn fate(&self, id: EscrowId, cancelled: &Cancelled, directory: &Directory) -> Fate {
        if self.firm.contains(&id) {
            Fate::Firm
        } else if cancelled.contains(&id) && !self.is_curtailed(id) {
            Fate::Void
        } else if directory.is_lost(id.home()) {
            Fate::Lost
        } else {
            Fate::Open
        }
    }

    pub(super) fn is_curtailed(&self, id: EscrowId) -> bool {
        self.curtailed.contains(&id)
    }

    /// Whether an open one is curtailed. That cannot be made void, and ends once its members have been dropped.
    pub(super) fn has_open_curtailed(&self) -> bool {
        self.curtailed.iter().any(|id| self.open.contains_key(id))
    }

    /// Whether it is an escrow of this bank.
    pub fn contains(&self, id: EscrowId) -> bool {
        self.open.contains_key(&id) || self.decided.contains(&id)
    }

    /// How many of this bank have no fate yet.
    pub fn open(&self) -> usize {
        self.open.len()
    }

    pub(super) fn has_open_of(&self, job: JobId) -> bool {
        self.sizes.of(job) > 0
    }

    /// The understudies of a job's open escrows, from the one after `last`.
    pub(super) fn understudies(
        &self,
        job: JobId,
        last: Option<EscrowId>,
    ) -> impl Iterator<Item = (EscrowId, &Task)> {
        let (of_job, first) = (Subject::Account(job), EscrowId::new(BankId::FIRST, 0));
        let rest = self.watchers.range((of_job, last.unwrap_or(first))..);
        let ids = rest.take_while(move |it| it.0 == of_job).map(|it| it.1);
        ids.filter(move |&id| Some(id) != last).map(|id| (id, &self.open[&id].understudy))
    }

    /// Every share in those escrows.
    pub(super) fn shares_of(&self, job: JobId) -> impl Iterator<Item = &Share> {
        self.understudies(job, None)
            .flat_map(|(id, understudy)| understudy.shares().chain(self.open[&id].pen.shares()))
    }

    pub(super) fn remembered(&self) -> usize {
        let Escrows {
            open,
            decided,
            firm,
            curtailed,
            watchers,
            changed,
            sizes,
            held_bytes,
            waiters,
        } = self;
        let lists = open.len() + decided.len() + firm.len() + watchers.len() + changed.len();
        lists + curtailed.len() + waiters.len() + sizes.total() + held_bytes
    }

    pub(super) fn sizes(&self) -> &SizesByJob {
        &self.sizes
    }

    /// Has the escrows that depend on `subject` reviewed.
    pub(super) fn note_change(&mut self, subject: Subject) {
        if self.first_watcher(subject).is_some() {
            self.changed.insert(subject);
        }
    }

    pub(super) fn needs_review(&self) -> bool {
        !self.changed.is_empty()
    }

    pub(super) fn note_firm(&mut self, id: EscrowId) {
        self.firm.insert(id);
        self.note_change(Subject::Account(id));
    }

    /// A job or scope is cancelled, or an escrow is void.
    pub(super) fn note_cancelled(&mut self, account: AccountId) {
        self.curtailed.remove(&account);
        self.note_change(Subject::Account(account));
    }

    /// The account has closed, whatever it was.
    pub(super) fn forget(&mut self, account: AccountId) {
        self.curtailed.remove(&account);
        self.firm.remove(&account);
    }

    pub(super) fn is_firm(&self, id: EscrowId) -> bool {
        self.firm.contains(&id)
    }

    /// The firm escrows of this bank, of which a new bank must hear.
    pub(super) fn own_firm(&self) -> impl Iterator<Item = EscrowId> {
        self.decided.intersection(&self.firm).copied()
    }

    /// The account goes to this bank's successor. Says whether it is an escrow, whose fate that has heard.
    pub(super) fn hand_over(&mut self, account: AccountId) -> bool {
        self.decided.remove(&account)
    }

    pub(super) fn adopt(&mut self, id: EscrowId) {
        self.decided.insert(id);
    }

    /// Another share of `job`, if it has an open escrow here.
    pub(super) fn share_of(&mut self, job: JobId, ledger: &mut Ledger) -> Option<Share> {
        let id = self.first_watcher(Subject::Account(job))?;
        let share = &mut self.open.get_mut(&id)?.understudy.job;
        (share.account() == job).then(|| ledger.split(share))
    }

    /// Every share in an open escrow, with that and since when.
    pub(super) fn shares(&self) -> impl Iterator<Item = (EscrowId, &Share, Stamp)> {
        self.open.iter().flat_map(|(&id, escrow)| {
            let shares = escrow.understudy.shares().chain(escrow.pen.shares());
            shares.map(move |share| (id, share, escrow.understudy.since))
        })
    }

    /// For people: what an open escrow waits for.
    pub(super) fn describe(&self, id: EscrowId) -> String {
        let Some(escrow) = self.open.get(&id) else { return format!("escrow {id}") };
        match (escrow.unsaved.first(), escrow.understudy.escrow()) {
            (Some(table), _) => {
                format!("escrow {id}, until worker {} has saved table {table}", escrow.putter)
            }
            (None, Some(outer)) => format!("escrow {id}, until escrow {outer} is firm"),
            (None, None) => format!("escrow {id}"),
        }
    }

    fn first_watcher(&self, subject: Subject) -> Option<EscrowId> {
        let first = self.watchers.range((subject, EscrowId::new(BankId::FIRST, 0))..).next();
        first.filter(|(found, _)| *found == subject).map(|&(_, id)| id)
    }

    /// Has an escrow reviewed once the pause of its job is over, and not for an earlier pause.
    fn put_off(&mut self, id: EscrowId, job: JobId) {
        self.watchers.insert((Subject::Pause(job), id));
        self.changed.remove(&Subject::Pause(job));
    }

    /// The next escrow to review, and why.
    fn pop_changed(&mut self) -> Option<(Subject, EscrowId)> {
        while let Some(&subject) = self.changed.first() {
            if let Some(id) = self.first_watcher(subject) {
                return self.watchers.take(&(subject, id));
            }
            self.changed.remove(&subject);
        }
        None
    }

    fn insert(&mut self, id: EscrowId, escrow: Escrow) {
        self.watchers.extend(escrow.subjects(id).map(|subject| (subject, id)));
        self.sizes.add(escrow.memory_size());
        self.held_bytes += escrow.pen.bytes();
        self.open.insert(id, escrow.into());
    }

    fn remove(&mut self, id: EscrowId) -> Option<Escrow> {
        let escrow = *self.open.remove(&id)?;
        let occasional = [Subject::Account(id), Subject::Pause(escrow.understudy.job())];
        for subject in escrow.subjects(id).chain(occasional) {
            self.watchers.remove(&(subject, id));
        }
        self.sizes.remove(escrow.memory_size());
        self.held_bytes -= escrow.pen.bytes();
        Some(escrow)
    }
}

fn most_bytes(bank: &Bank) -> usize {
    bank.queues.frontier_limit.map_or(MOST_BYTES, |it| MOST_BYTES.min(it / FRONTIER_PART))
}

/// Whether the bank's workers are to open no more, since none can go to disk. Every worker is told of each change,
/// so if they `were`, they are until half is left.
pub(super) fn are_too_large(bank: &Bank, were: bool) -> bool {
    bank.escrows.sizes.total() > most_bytes(bank) / if were { 2 } else { 1 }
}

impl Bank {
    pub(super) fn fate(&self, escrow: EscrowId) -> Fate {
        self.escrows.fate(escrow, &self.cancelled, &self.directory)
    }
}
