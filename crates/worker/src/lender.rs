//! The loans that this worker makes, and those that it owns and waits for.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::loan::{Datagram, Epoch, Loan, LoanId, Return, SentBytes, SentDraft};
use allback_protocol::{WorkerId, codec};
use bytes::Bytes;

use crate::Handle;
use crate::branch::{Branch, Cover};
use crate::call::Call;
use crate::fleet::Fleet;
use crate::tasks::{State, Tasks};

/// No line of descent runs further ahead of the log than this. It bounds the work that a loss wastes.
pub(crate) const MAX_LEAD: Duration = Duration::from_secs(1);
/// Claims are renewed once their line has used up this much of it. Most lines end sooner.
const RENEW_AFTER: Duration = Duration::from_millis(300);
/// Every return of a loan's descendants goes to one owner. A chain may pass this on undiminished, but a
/// tree that spreads uses it up and finds new owners, or thousands of returns would swamp one worker.
const BREADTH: u8 = 8;
/// A larger task goes through the banks. Its return may have to carry it, and more.
const MAX_TASK_BYTES: usize = 16 << 10;
/// A return that is this late is asked for, and again each time that it has become twice as late.
const REMIND: Duration = Duration::from_millis(50);
/// After this long the task runs again. It is less than a lease, so a borrower costs no more than that.
const GIVE_UP: Duration = Duration::from_secs(1);
/// A line that carries drafts takes so many times as long to pass through the banks, since that saves them.
const DRAFT_TERMS: u32 = 4;

pub(crate) struct Lender {
    /// The serial number of its last loan.
    serial: u64,
    /// The loans whose returns come here.
    owned: BTreeMap<LoanId, Owned>,
    /// Returns that came before the return that tells of their loan, and when they came.
    early: BTreeMap<LoanId, (Time, Bytes)>,
    /// No reminder is due before this.
    first_reminder: Time,
    /// The claims to renew, by borrower.
    renewals: Vec<(WorkerId, Vec<u64>)>,
}

#[derive(Clone, Copy)]
struct Owned {
    /// Where the task is held.
    at: usize,
    borrower: WorkerId,
    epoch: Epoch,
    /// When the task's line will be too far ahead of the log.
    halts_at: Time,
    due_at: Time,
    remind_at: Time,
}

/// What a loan from this worker's own books would say now.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub lender: WorkerId,
    pub epoch: Epoch,
    pub term: Duration,
    /// What a trip is taken to last. Workers share no clock, so each hop deducts this.
    pub trip: Duration,
}

impl Lender {
    /// Loans are numbered on from `serial`.
    pub fn new(serial: u64) -> Lender {
        let (owned, early, renewals) = Default::default();
        Lender { serial, owned, early, first_reminder: Time::MAX, renewals }
    }

    /// Whether the task in `held[at]` can be lent. Each of its tables must be one that a loss of this
    /// loan would hold back, and whose bytes the borrower can get for as long as its run may count.
    pub fn can_lend(tasks: &Tasks, at: usize, now: Time) -> bool {
        let (call, branch) = (&tasks.held[at].call, tasks.branch_of(at));
        let is_covered = |handle: &Handle| {
            tasks.tables.is_lendable(handle)
                || tasks.is_own(at) && tasks.tables.is_inside_own(handle)
                || branch.is_some_and(|branch| branch.has_borrowed(handle))
        };
        let (drafts, has_drafts) =
            (&tasks.tables.drafts, call.tables.iter().any(Handle::may_be_draft));
        let reached = if has_drafts { &drafts.closure(&call.tables) } else { &call.tables };
        tasks.held[at].id.is_none()
            && call.bytes() <= MAX_TASK_BYTES
            && branch.is_none_or(|branch| now < branch.halts_at)
            && drafts.room_beside(reached).is_some()
            && reached.iter().all(is_covered)
    }

    /// Lends a task that no bank knows of yet. One that a bank knows may have flushed or erred, and
    /// a copy of it would not remember that.
    pub fn lend(
        &mut self,
        tasks: &mut Tasks,
        fleet: &mut Fleet,
        (at, borrower, keyed): (usize, WorkerId, bool),
        mut terms: Terms,
        now: Time,
    ) {
        debug_assert!(tasks.held[at].id.is_none());
        let breadth_left = |branch: &Branch| match branch.cover {
            Cover::Loan { breadth, .. } => (usize::from(breadth) / (branch.lent.len() + 1)) as u8,
            Cover::Claim(_) | Cover::Hold { .. } => BREADTH,
        };
        if tasks.branch_of(at).map(breadth_left) == Some(0) {
            tasks.claim(at, now);
        }
        let breadth = tasks.branch_of(at).map_or(BREADTH, breadth_left);
        let drafts = drafts_of(tasks, at, terms.lender, now);
        if drafts.iter().any(|draft| matches!(draft.bytes, SentBytes::Whole(_))) {
            terms.term = (DRAFT_TERMS * terms.term).min(MAX_LEAD / 4);
        }
        let left = |until: Time| until.saturating_sub(now + terms.trip);
        let (owner, epoch, term, lead) = match tasks.branch_of(at) {
            None => (terms.lender, terms.epoch, terms.term, MAX_LEAD),
            Some(hold) if hold.is_hold() => {
                (terms.lender, terms.epoch, terms.term, left(hold.halts_at).min(MAX_LEAD))
            }
            Some(branch) => {
                let (owner, term) = match branch.cover {
                    Cover::Loan { owner, .. } => (owner, left(branch.ends_at)),
                    _ => (terms.lender, terms.term.min(left(branch.halts_at))),
                };
                (owner, branch.epoch, term, left(branch.halts_at))
            }
        };
        self.serial += 1;
        let (id, task) =
            (LoanId { lender: terms.lender, serial: self.serial }, &tasks.held[at].call);
        let (term_us, lead_us) = (term.as_micros() as u32, lead.as_micros() as u32);
        let loan =
            Loan { id, owner, epoch, term_us, lead_us, breadth, keyed, task: task.spawn(), drafts };
        fleet.send(borrower, codec::encode(&Datagram::Loan(loan)));
        if tasks.note_lent(at, id, borrower) {
            let (halts_at, due_at) = (now + lead, now + term);
            self.own(id, Owned { at, borrower, epoch, halts_at, due_at, remind_at: due_at });
        }
    }

    /// Takes a return, and then those that were waiting for it. `datagram` is its encoded form.
    /// This worker may have cleared the epochs before `floor`.
    pub fn handle_return(
        &mut self,
        tasks: &mut Tasks,
        back: Return,
        datagram: &Bytes,
        floor: Epoch,
        now: Time,
    ) {
        if !self.owned.contains_key(&back.loan) {
            self.early.insert(back.loan, (now, datagram.clone()));
            return;
        }
        let mut waiting = self.settle(tasks, back, floor, now);
        while let Some(datagram) = waiting.pop() {
            if let Ok(Datagram::Return(back)) = codec::decode(&datagram) {
                waiting.extend(self.settle(tasks, back, floor, now));
            }
        }
    }

    /// Gives the returns that can be taken next. One that is not taken will be asked for again.
    fn settle(&mut self, tasks: &mut Tasks, back: Return, floor: Epoch, now: Time) -> Vec<Bytes> {
        let loan = back.loan;
        let owned = self.owned.get(&loan).copied().filter(|owned| is_out(tasks, loan, owned));
        let Some(owned @ Owned { at, halts_at, due_at, .. }) = owned else { return Vec::new() };
        if tasks.changes.is_full() || !stays_within(&back, &tasks.held[at].call, floor) {
            return Vec::new();
        }
        self.owned.remove(&loan);
        let claims = back.claimed.iter().filter(|(_, task)| tasks.covers(at, &task.tables));
        if halts_at < now + MAX_LEAD - RENEW_AFTER
            && let Some((claim, _)) = claims.clone().next()
        {
            self.renewals.push((claim.borrower, claims.map(|(claim, _)| claim.serial).collect()));
        }
        let (mut next, epoch) = (Vec::new(), owned.epoch.min(back.epoch));
        for (loan, borrower, at) in tasks.take_return(at, back, now) {
            self.own(loan, Owned { at, borrower, epoch, due_at: due_at.max(now), ..owned });
            next.extend(self.early.remove(&loan).map(|(_, datagram)| datagram));
        }
        if self.owned.is_empty() {
            self.first_reminder = Time::MAX;
        }
        next
    }

    /// Renews the claims of the returns that it has just taken.
    pub fn renew(&mut self, fleet: &mut Fleet, epoch: Epoch) {
        for (borrower, claims) in self.renewals.drain(..) {
            fleet.send(borrower, codec::encode(&Datagram::Renewal { claims, epoch }));
        }
    }

    /// Asks for the returns that are late, and takes back the tasks of those that will not come.
    pub fn handle_timeout(
        &mut self,
        tasks: &mut Tasks,
        fleet: &mut Fleet,
        me: WorkerId,
        now: Time,
    ) {
        self.early.retain(|_, (came_at, _)| now < *came_at + 2 * GIVE_UP);
        if now < self.first_reminder {
            return;
        }
        self.owned.retain(|&id, owned| {
            let Owned { at, borrower, epoch, due_at, remind_at, .. } = *owned;
            if !is_out(tasks, id, owned) {
                return false;
            }
            if now < remind_at {
                return true;
            }
            // A worker that was paused itself must ask at least once before it blames another.
            if remind_at >= due_at + GIVE_UP || !fleet.takes_tasks(borrower) {
                fleet.handle_silence(borrower, now);
                tasks.take_back(at);
                return false;
            }
            let drafts = drafts_of(tasks, at, me, now);
            let (task, lead_us) = (tasks.held[at].call.spawn(), REMIND.as_micros() as u32);
            let again = Loan {
                id,
                owner: me,
                epoch,
                term_us: 0,
                lead_us,
                breadth: 0,
                keyed: false,
                task,
                drafts,
            };
            fleet.send(borrower, codec::encode(&Datagram::Loan(again)));
            owned.remind_at = (now + (remind_at - due_at)).min(due_at + GIVE_UP).max(now + REMIND);
            true
        });
        let reminders = self.owned.values().map(|owned| owned.remind_at);
        // Looking at every loan for each single one would cost more than a late reminder does.
        self.first_reminder = reminders.min().unwrap_or(Time::MAX).max(now + REMIND / 2);
    }

    pub fn poll_timeout(&self) -> Time {
        self.first_reminder
    }

    pub fn remembered(&self) -> usize {
        self.owned.len() + self.early.len()
    }

    fn own(&mut self, loan: LoanId, owned: Owned) {
        let remind_at = owned.due_at + REMIND;
        self.owned.insert(loan, Owned { remind_at, ..owned });
        self.first_reminder = self.first_reminder.min(remind_at);
    }
}

/// Whether the task is still waiting for this return. It may have been cancelled, or its branch dropped.
fn is_out(tasks: &Tasks, loan: LoanId, owned: &Owned) -> bool {
    tasks.held.get(owned.at).is_some_and(|task| task.state == State::Lent(loan))
}

/// The drafts that must travel with the task in `held[at]`.
fn drafts_of(tasks: &mut Tasks, at: usize, me: WorkerId, now: Time) -> Vec<SentDraft> {
    let (drafts, tables) = (&mut tasks.tables.drafts, &tasks.held[at].call.tables);
    let reached = drafts.closure(tables.iter().filter(|table| table.may_be_draft()));
    drafts.pack_for_loan(&reached, me, now)
}

/// Whether something still keeps all that the return of `task` names. The shares of the task do for its
/// own accounts, but other tables are safe only until this worker has cleared the return's epoch.
fn stays_within(back: &Return, task: &Call, floor: Epoch) -> bool {
    let is_carried = |table| task.tables.iter().any(|handle| handle.table() == table);
    let (job, scope) = (task.label.job, task.label.scope);
    back.tasks().all(|it| (it.label.job, it.label.scope) == (job, scope))
        && back.reports.iter().all(|it| it.account == job || Some(it.account) == scope)
        && (back.epoch >= floor || back.tables().all(is_carried))
}

#[test]
fn a_return_with_other_tables_is_refused_once_its_epoch_is_cleared() {
    use allback_protocol::task::{Kind, Label, Place, Spawn};
    use allback_protocol::{AccountId, BankId};

    let [job, table] = [0, 1].map(|serial| AccountId::new(BankId::FIRST, serial));
    let label = Label { job, scope: None, kind: Kind(0), depth: 0, priority: 0 };
    let (tables, payload) = Default::default();
    let task = Call { label, place: Place::Anywhere, tables, payload };
    let loan = LoanId { lender: WorkerId { bank: BankId::FIRST, serial: 0 }, serial: 0 };
    let back = Return::refusing(loan, 3, Spawn { tables: vec![table].into(), ..task.spawn() });
    assert!(stays_within(&back, &task, 3) && !stays_within(&back, &task, 4));
}
