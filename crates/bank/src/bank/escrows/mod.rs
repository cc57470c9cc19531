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
//! To make an open escrow void is always right, so that is the way out of all that is rare. A void escrow is a
//! [cancelled](super::lifecycle::cancelled) account. Every bank hears of a firm one too, and takes its members out of it.

mod deposit;
mod fates;
mod members;
mod pen;
#[cfg(test)]
pub(crate) mod stories;

use std::collections::{BTreeMap, BTreeSet};

use allback_credit::{Ledger, Share};
use allback_protocol::limits::FRONTIER_LEVEL_BYTES;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::{AccountId, BankId, EscrowId, JobId, TableId, WorkerId};
use serde::{Deserialize, Serialize};

pub(crate) use self::deposit::open;
pub(crate) use self::fates::{close, review, revoke};
pub(crate) use self::members::why_unknown;
use self::pen::Pen;
use super::accounts::task_report::TaskReport;
use super::events::Stamp;
use super::exchange::channel::Channels;
use super::exchange::directory::Directory;
use super::exchange::item::Item;
use super::lifecycle::cancelled::Cancelled;
use super::queue::queues::Queues;
use super::queue::sizes::{MemorySize, SizesByJob};
use super::tasks::task::Task;
pub(crate) use crate::bank::escrows::fates::await_firm;
pub(crate) use crate::bank::escrows::fates::fail_job;
pub(crate) use crate::bank::escrows::fates::pass;

/// All the pens of a bank may hold so much, or else this part of its limit on the frontier.
const HELD_BYTES: usize = 64 << 20;
const FRONTIER_PART: usize = 8;
/// A pen with no more than this part of that is not to blame.
const SMALL_PART: usize = 256;

/// What a bank knows of escrows, but for which are void.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Escrows {
    /// Those of this bank that have no fate yet.
    open: BTreeMap<EscrowId, Box<Escrow>>,
    /// Those of this bank that are firm or void, until their accounts close.
    decided: BTreeSet<EscrowId>,
    /// Those of any bank that are firm, until their accounts close.
    firm: BTreeSet<EscrowId>,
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
pub(crate) enum Subject {
    /// A table is saved, freed or given up. An escrow is firm or doomed. A job, scope or escrow is cancelled.
    Account(AccountId),
    /// It is no longer live.
    Putter(WorkerId),
    /// It is lost, or it is this one and has been vacated.
    Bank(BankId),
}

/// What one bank knows of an escrow of which it holds a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Open,
    Firm,
    Void,
    /// Its home was written off, and no other bank had heard that it was firm. Its job must fail.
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
    pub(crate) fn fate(&self, id: EscrowId, cancelled: &Cancelled, directory: &Directory) -> Fate {
        if self.firm.contains(&id) {
            Fate::Firm
        } else if cancelled.contains(&id) {
            Fate::Void
        } else if directory.removal(id.home()) == Some(Removal::WrittenOff) {
            Fate::Lost
        } else {
            Fate::Open
        }
    }

    /// Whether it is an escrow of this bank.
    pub fn contains(&self, id: EscrowId) -> bool {
        self.open.contains_key(&id) || self.decided.contains(&id)
    }

    /// How many of this bank have no fate yet.
    pub fn open(&self) -> usize {
        self.open.len()
    }

    pub(crate) fn has_open_of(&self, job: JobId) -> bool {
        self.sizes.of(job) > 0
    }

    pub(crate) fn remembered(&self) -> usize {
        let Escrows { open, decided, firm, watchers, changed, sizes, held_bytes, waiters } = self;
        let lists = open.len() + decided.len() + firm.len() + watchers.len() + changed.len();
        lists + waiters.len() + sizes.total() + held_bytes
    }

    pub(crate) fn sizes(&self) -> &SizesByJob {
        &self.sizes
    }

    /// Has the escrows that depend on `subject` reviewed.
    pub(crate) fn note_change(&mut self, subject: Subject) {
        if self.first_watcher(subject).is_some() {
            self.changed.insert(subject);
        }
    }

    pub(crate) fn needs_review(&self) -> bool {
        !self.changed.is_empty()
    }

    pub(crate) fn note_firm(&mut self, id: EscrowId) {
        self.firm.insert(id);
        self.note_change(Subject::Account(id));
    }

    /// The account has closed, whatever it was.
    pub(crate) fn forget(&mut self, account: AccountId) {
        self.firm.remove(&account);
    }

    /// The firm escrows of this bank, of which a new bank must hear.
    pub(crate) fn own_firm(&self) -> impl Iterator<Item = EscrowId> {
        self.decided.intersection(&self.firm).copied()
    }

    pub(crate) fn is_firm(&self, id: EscrowId) -> bool {
        self.firm.contains(&id)
    }

    /// Those of this `home` that are known to be firm.
    pub(crate) fn firm_of(&self, home: BankId) -> impl Iterator<Item = EscrowId> {
        self.firm.iter().copied().filter(move |id| id.home() == home)
    }

    /// A lost bank cannot say which of its accounts have closed. The recount has found that only `these` have not.
    pub(crate) fn keep_firm(&mut self, home: BankId, these: &[EscrowId]) {
        self.firm.retain(|id| id.home() != home);
        self.firm.extend(these);
    }

    /// The account goes to this bank's successor. Says whether it is an escrow, whose fate that has heard.
    pub(crate) fn hand_over(&mut self, account: AccountId) -> bool {
        self.decided.remove(&account)
    }

    pub(crate) fn adopt(&mut self, id: EscrowId) {
        self.decided.insert(id);
    }

    /// Another share of `job`, if it has an open escrow here.
    pub(crate) fn share_of(&mut self, job: JobId, ledger: &mut Ledger) -> Option<Share> {
        let id = self.first_watcher(Subject::Account(job))?;
        let share = &mut self.open.get_mut(&id)?.understudy.job;
        (share.account() == job).then(|| ledger.split(share))
    }

    /// Every share in an open escrow, with that and since when.
    pub(crate) fn shares(&self) -> impl Iterator<Item = (EscrowId, &Share, Stamp)> {
        self.open.iter().flat_map(|(&id, escrow)| {
            let shares = escrow.understudy.shares().chain(escrow.pen.shares());
            shares.map(move |share| (id, share, escrow.understudy.since))
        })
    }

    /// For people: what an open escrow waits for.
    pub(crate) fn describe(&self, id: EscrowId) -> String {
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
        for subject in escrow.subjects(id).chain([Subject::Account(id)]) {
            self.watchers.remove(&(subject, id));
        }
        self.sizes.remove(escrow.memory_size());
        self.held_bytes -= escrow.pen.bytes();
        Some(escrow)
    }

    /// Has an open escrow made void, unless it can be firm by then.
    pub(crate) fn doom(&mut self, id: EscrowId) {
        if let Some(escrow) = self.open.get_mut(&id) {
            escrow.is_doomed = true;
            self.watchers.insert((Subject::Account(id), id));
            self.note_change(Subject::Account(id));
        }
    }

    /// Has the home of an escrow [`doom`] it.
    pub(crate) fn ask_to_void(
        &mut self,
        id: EscrowId,
        directory: &Directory,
        channels: &mut Channels,
    ) {
        match directory.answers_for(id) {
            true => self.doom(id),
            false => channels.with(id.home()).push(Lane::Credit, &Item::Doom(id)),
        }
    }

    fn hold(&mut self, id: EscrowId, report: TaskReport, ledger: &mut Ledger, queues: &Queues) {
        let escrow = self.open.get_mut(&id).expect("it was just seen");
        let before = escrow.pen.bytes();
        escrow.pen.hold(report, ledger);
        let (job, bytes) = (escrow.memory_size().0, escrow.pen.bytes());
        self.sizes.add((job, bytes - before));
        self.held_bytes += bytes - before;
        let most =
            queues.frontier_limit.map_or(HELD_BYTES, |it| HELD_BYTES.min(it / FRONTIER_PART));
        if self.held_bytes > most && bytes > most / SMALL_PART {
            self.doom(id);
        }
    }
}
