//! The loans that this worker makes, and those that it owns and waits for.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::loan::{Datagram, Epoch, Loan, LoanId, Return};
use allback_protocol::status::TakeBacks;
use allback_protocol::task::Label;
use allback_protocol::{WorkerId, codec};
use bytes::Bytes;

use crate::call::Call;
use crate::fleet::Fleet;
use crate::speculation::{Cover, MAX_LEAD, Speculation};
use crate::tasks::{State, Tasks};
use crate::unsaved_tables::MAX_SENT_TABLES;

/// Every return of a loan's descendants goes to one owner. A chain may pass this on undiminished, but a
/// tree that spreads uses it up and finds new owners, or thousands of returns would swamp one worker.
const BREADTH: u8 = 8;
/// A larger task goes through the banks. Its return may have to carry it, and more.
const MAX_TASK_BYTES: usize = 16 << 10;
/// A return that is this late is asked for, and again each time that it has become twice as late.
const REMIND: Duration = Duration::from_millis(50);
/// After this long the task runs again. It is less than a lease, so a borrower costs no more than that.
const GIVE_UP: Duration = Duration::from_secs(1);
/// An early return is a stray if none has told of its loan in this time.
const KEEP_EARLY: Duration = Duration::from_secs(2);
/// A line that carries unsaved tables takes so many times as long to pass through the banks, since that
/// saves them.
const UNSAVED_TERMS: u32 = 4;

pub(crate) struct Lender {
    /// The serial number of its last loan.
    serial: u64,
    /// The loans whose returns come here.
    owned: BTreeMap<LoanId, Owned>,
    /// Returns that came before the return that tells of their loan, and until when they are kept.
    early: BTreeMap<LoanId, (Time, Bytes)>,
    /// Returns that came while there was no room for them.
    put_off: BTreeMap<LoanId, Bytes>,
    /// Since the last commit.
    taken_back: TakeBacks,
    /// No reminder is due before this.
    first_reminder: Time,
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
    answer: LoanState,
}

/// What has come of a loan so far.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LoanState {
    None,
    /// Word that the borrower has it.
    Pending,
    /// Word that it was passed on to a worker that has gone.
    Gone,
    /// Its return, which waits for room.
    PutOff,
}

/// What a loan from this worker's own state would say now.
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
        let (owned, early, put_off, taken_back) = Default::default();
        Lender { serial, owned, early, put_off, taken_back, first_reminder: Time::MAX }
    }

    /// Whether the task in `tasks[at]` can be lent.
    pub fn can_lend(tasks: &Tasks, at: usize, now: Time) -> bool {
        let (call, speculation) = (&tasks[at].call, tasks.speculation_of(at));
        let (unsaved, tables) = (&tasks.tables.unsaved_tables, call.tables.iter());
        tasks[at].id.is_none()
            && call.bytes() <= MAX_TASK_BYTES
            && speculation.is_none_or(|speculation| now < speculation.halts_at)
            && unsaved.count(tables.clone()) <= MAX_SENT_TABLES
            && unsaved.with_contents(tables).all(|table| tasks.can_pass_on(speculation, table))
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
        debug_assert!(tasks[at].id.is_none());
        let breadth_left = |speculation: &Speculation| match speculation.cover {
            Cover::Loan { breadth, .. } => {
                (usize::from(breadth) / (speculation.lent.len() + 1)) as u8
            }
            Cover::Claim(_) | Cover::Hold { .. } => BREADTH,
        };
        if tasks.speculation_of(at).map(breadth_left) == Some(0) {
            tasks.speculating().claim(at, now);
        }
        let breadth = tasks.speculation_of(at).map_or(BREADTH, breadth_left);
        let unsaved_tables = tasks.speculating().pack_tables_of(at, now);
        if !unsaved_tables.is_empty() {
            terms.term = (UNSAVED_TERMS * terms.term).min(MAX_LEAD / 4);
        }
        let left = |until: Time| until.saturating_sub(now + terms.trip);
        let (owner, epoch, term, lead) = match tasks.speculation_of(at) {
            None => (terms.lender, terms.epoch, terms.term, MAX_LEAD),
            Some(hold) if hold.is_hold() => {
                (terms.lender, terms.epoch, terms.term, left(hold.halts_at).min(MAX_LEAD))
            }
            Some(speculation) => {
                let (owner, term) = match speculation.cover {
                    Cover::Loan { owner, .. } => (owner, left(speculation.ends_at)),
                    _ => (terms.lender, terms.term.min(left(speculation.halts_at))),
                };
                (owner, speculation.epoch, term, left(speculation.halts_at))
            }
        };
        self.serial += 1;
        let (id, task) = (LoanId { lender: terms.lender, serial: self.serial }, &tasks[at].call);
        let (term_us, lead_us) = (term.as_micros() as u32, lead.as_micros() as u32);
        let loan = Loan {
            id,
            owner,
            epoch,
            term_us,
            lead_us,
            breadth,
            keyed,
            forwarders: Vec::new(),
            task: task.spawn(),
            unsaved_tables,
        };
        fleet.send(borrower, codec::encode(&Datagram::Loan(loan)));
        if tasks.speculating().note_lent(at, id, borrower) {
            let (halts_at, due_at) = (now + lead, now + term);
            self.own(
                id,
                Owned {
                    at,
                    borrower,
                    epoch,
                    halts_at,
                    due_at,
                    remind_at: due_at,
                    answer: LoanState::None,
                },
            );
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
            self.early.insert(back.loan, (now + KEEP_EARLY, datagram.clone()));
            return;
        }
        let waiting = self.settle(tasks, (back, datagram), floor, now);
        self.settle_all(tasks, waiting, floor, now);
    }

    /// Takes the returns that were put off, if there is room by now.
    pub fn resume(&mut self, tasks: &mut Tasks, floor: Epoch, now: Time) {
        let is_due = |loan: &LoanId, _: &mut Bytes| {
            let owned = self.owned.get(loan).filter(|owned| is_out(tasks, *loan, owned));
            owned.is_none_or(|owned| tasks.has_room_for_return(owned.at))
        };
        let waiting = self.put_off.extract_if(.., is_due).map(|(_, datagram)| datagram).collect();
        self.settle_all(tasks, waiting, floor, now);
    }

    pub fn handle_gone(&mut self, loan: LoanId, now: Time) {
        if let Some(owned) = self.owned.get_mut(&loan) {
            (owned.answer, owned.remind_at) = (owned.answer.max(LoanState::Gone), now);
            self.first_reminder = now;
        }
    }

    pub fn handle_pending(&mut self, loan: LoanId) {
        self.owned
            .entry(loan)
            .and_modify(|owned| owned.answer = owned.answer.max(LoanState::Pending));
    }

    /// How many loans it has taken back since this was last called.
    pub fn take_counts(&mut self) -> TakeBacks {
        std::mem::take(&mut self.taken_back)
    }

    fn settle_all(&mut self, tasks: &mut Tasks, mut waiting: Vec<Bytes>, floor: Epoch, now: Time) {
        while let Some(datagram) = waiting.pop() {
            if let Ok(Datagram::Return(back)) = codec::decode(&datagram) {
                waiting.extend(self.settle(tasks, (back, &datagram), floor, now));
            }
        }
    }

    /// Gives the returns that can be taken next.
    fn settle(
        &mut self,
        tasks: &mut Tasks,
        (back, datagram): (Return, &Bytes),
        floor: Epoch,
        now: Time,
    ) -> Vec<Bytes> {
        let loan = back.loan;
        let owned = self.owned.get(&loan).copied().filter(|owned| is_out(tasks, loan, owned));
        let Some(owned @ Owned { at, halts_at, due_at, .. }) = owned else { return Vec::new() };
        if !tasks.has_room_for_return(at) {
            self.owned.insert(loan, Owned { answer: LoanState::PutOff, ..owned });
            self.put_off.insert(loan, datagram.clone());
            return Vec::new();
        }
        self.owned.remove(&loan);
        let job = tasks[at].call.label.job;
        tasks.meter.add(job, Duration::from_micros(back.slot_us), now);
        if !stays_within(&back, &tasks[at].call, floor) {
            // A loan has only one return, so asking again would not help, and the borrower did no wrong.
            self.taken_back.expired += 1;
            tasks.speculating().take_back(at);
            return Vec::new();
        }
        for (claim, task) in &back.claimed {
            let speculation = tasks[at].speculation;
            tasks.renewer().renew(speculation, *claim, &task.tables, halts_at, now);
        }
        let (mut next, epoch) = (Vec::new(), owned.epoch.min(back.epoch));
        for (loan, borrower, at) in tasks.speculating().take_return(at, back, now) {
            self.own(loan, Owned { at, borrower, epoch, due_at: due_at.max(now), ..owned });
            next.extend(self.early.remove(&loan).map(|(_, datagram)| datagram));
        }
        if self.owned.is_empty() {
            self.first_reminder = Time::MAX;
        }
        next
    }

    /// Asks for the returns that are late, and takes back the tasks of those that will not come.
    pub fn handle_timeout(
        &mut self,
        tasks: &mut Tasks,
        fleet: &mut Fleet,
        me: WorkerId,
        now: Time,
    ) {
        self.forget_strays(now);
        if now < self.first_reminder {
            return;
        }
        self.owned.retain(|&id, owned| {
            let Owned { at, borrower, epoch, due_at, remind_at, answer, .. } = *owned;
            if !is_out(tasks, id, owned) {
                return false;
            }
            if now < remind_at || answer == LoanState::PutOff {
                return true;
            }
            let is_gone = answer == LoanState::Gone || !fleet.is_present(borrower);
            // A worker that was paused itself must ask at least once before it blames another.
            if remind_at >= due_at + GIVE_UP || is_gone {
                if is_gone {
                    self.taken_back.gone += 1;
                } else if answer == LoanState::Pending {
                    self.taken_back.unready += 1;
                } else {
                    self.taken_back.silent += 1;
                    fleet.handle_silence(borrower, now);
                }
                tasks.speculating().take_back(at);
                return false;
            }
            owned.remind_at = (now + (remind_at - due_at)).min(due_at + GIVE_UP).max(now + REMIND);
            // The worker that lent it on may have known of saves that this one has yet to hear of.
            if tasks.tables.unsaved_tables.count(tasks[at].call.tables.iter()) > MAX_SENT_TABLES {
                return true;
            }
            let unsaved_tables = tasks.speculating().pack_tables_of(at, now);
            let (task, lead_us) = (tasks[at].call.spawn(), REMIND.as_micros() as u32);
            let again = Loan {
                id,
                owner: me,
                epoch,
                term_us: 0,
                lead_us,
                breadth: 0,
                keyed: false,
                forwarders: Vec::new(),
                task,
                unsaved_tables,
            };
            fleet.send(borrower, codec::encode(&Datagram::Loan(again)));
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
        self.owned.len() + self.early.len() + self.put_off.len()
    }

    /// Forgets the old early returns, but not those that wait behind one that is put off. That may take as long
    /// as a save, and by then their borrowers could not repeat them.
    fn forget_strays(&mut self, now: Time) {
        if self.early.values().all(|(until, _)| now < *until) {
            return;
        }
        let (mut next, mut kept) =
            (Vec::from_iter(self.put_off.values().cloned()), BTreeMap::new());
        while let Some(datagram) = next.pop() {
            let Ok(Datagram::Return(back)) = codec::decode(&datagram) else { continue };
            for (loan, ..) in back.lent {
                if let Some((_, datagram)) = self.early.remove(&loan) {
                    next.push(datagram.clone());
                    kept.insert(loan, (now + KEEP_EARLY, datagram));
                }
            }
        }
        // Any that are nearly as old go too, or this would be done again for each of them.
        self.early.retain(|_, (until, _)| now + REMIND < *until);
        self.early.append(&mut kept);
    }

    fn own(&mut self, loan: LoanId, owned: Owned) {
        let remind_at = owned.due_at + REMIND;
        self.owned.insert(loan, Owned { remind_at, answer: LoanState::None, ..owned });
        self.first_reminder = self.first_reminder.min(remind_at);
    }
}

/// Whether the task is still waiting for this return. It may have been cancelled, or its speculation
/// dropped.
fn is_out(tasks: &Tasks, loan: LoanId, owned: &Owned) -> bool {
    tasks.get(owned.at).is_some_and(|task| task.state == State::Lent(loan))
}

/// Whether something still keeps all that the return of `task` names. The shares of the task do for its
/// own accounts, but other tables are safe only until this worker has cleared the return's epoch.
fn stays_within(back: &Return, task: &Call, floor: Epoch) -> bool {
    let is_carried = |table| task.tables.iter().any(|handle| handle.table() == table);
    let routes = |it: &Label| [it.route_of_counts(), it.route_of_results(), (it.job, None)];
    back.tasks().all(|it| routes(&it.label) == routes(&task.label))
        && back.reports.iter().all(|it| routes(&task.label).contains(&(it.account, it.escrow)))
        && (back.epoch >= floor || back.tables().all(is_carried))
}

#[test]
fn a_return_with_other_tables_is_refused_once_its_epoch_is_cleared() {
    use allback_protocol::task::{Kind, Label, Place, Spawn};
    use allback_protocol::{AccountId, BankId};

    let [job, table] = [0, 1].map(|serial| AccountId::new(BankId::FIRST, serial));
    let label = Label::first(job, Kind(0));
    let (tables, payload) = Default::default();
    let task = Call { label, mark: Default::default(), place: Place::Anywhere, tables, payload };
    let loan = LoanId { lender: WorkerId { bank: BankId::FIRST, serial: 0 }, serial: 0 };
    let back = Return::refusing(loan, 3, Spawn { tables: vec![table].into(), ..task.spawn() });
    assert!(stays_within(&back, &task, 3) && !stays_within(&back, &task, 4));
}

/// Seeds meet these too seldom, and would show them only as a second that is lost.
#[cfg(test)]
mod tests {
    use allback_protocol::feed::{Changes, Fact, News, Version};
    use allback_protocol::fleet::{Inbox, Member};
    use allback_protocol::task::{Kind, Label, Place, Spawn};
    use allback_protocol::{AccountId, BankId};
    use allback_sched::Prospect;

    use super::*;
    use crate::borrower::{Borrower, Decision};

    const ME: WorkerId = WorkerId { bank: BankId::FIRST, serial: 0 };
    const BORROWER: WorkerId = WorkerId { bank: BankId::FIRST, serial: 1 };
    const LOAN: LoanId = LoanId { lender: ME, serial: 1 };

    /// A worker that has lent one task in epoch 3.
    struct Owner(Lender, Tasks, Fleet);

    fn call() -> Call {
        let job = AccountId::new(BankId::FIRST, 0);
        let label = Label::first(job, Kind(0));
        let (tables, payload) = Default::default();
        Call { label, mark: Default::default(), place: Place::Anywhere, tables, payload }
    }

    impl Owner {
        fn new() -> Owner {
            Owner::among(true, true)
        }

        /// This is what it has heard of each worker.
        fn among(takes_tasks: bool, is_present: bool) -> Owner {
            let (mut tasks, mut fleet) =
                (Tasks::new(0, Default::default()), Fleet::new(ME.bank, 0));
            let version = Version { origin: 0, change: 1 };
            let member = |(bucket, id)| {
                let inbox = Some(Inbox { address: String::new(), secret: [0; 16] });
                (
                    version,
                    Fact::Bucket(
                        bucket,
                        Some(Member { id, inbox, takes_tasks, is_present, domain: None }),
                    ),
                )
            };
            let facts = [(0, BORROWER), (1, ME)].map(member).into();
            let changes = Changes { version, facts, ..Changes::default() };
            let changes = vec![(ME.bank, changes)];
            fleet.handle_news(News { changes, epoch: 3, ..News::default() });
            let (mut lender, at) = (Lender::new(0), tasks.bear(call(), State::Placing, None));
            let terms = Terms { lender: ME, epoch: 3, term: Duration::ZERO, trip: Duration::ZERO };
            lender.lend(&mut tasks, &mut fleet, (at, BORROWER, false), terms, Time::ZERO);
            Owner(lender, tasks, fleet)
        }

        /// The return comes, with a child that has these tables.
        fn get_back(&mut self, tables: Vec<AccountId>, floor: Epoch) {
            let child = call();
            let back = || {
                Return::refusing(LOAN, 3, Spawn { tables: tables.clone().into(), ..child.spawn() })
            };
            let datagram = codec::encode(&Datagram::Return(back()));
            self.0.handle_return(&mut self.1, back(), &datagram, floor, Time::ZERO);
        }

        /// Lets twice its patience pass. Says what it took back, and whether it still trusts the borrower.
        fn wait(&mut self) -> (TakeBacks, bool) {
            let Owner(lender, tasks, fleet) = self;
            (0..40).for_each(|n| lender.handle_timeout(tasks, fleet, ME, REMIND * n));
            (lender.take_counts(), fleet.prospect(BORROWER, 2 * GIVE_UP) == Prospect::Ready)
        }
    }

    #[test]
    fn only_a_borrower_that_says_nothing_is_shunned() {
        assert_eq!(Owner::new().wait(), (TakeBacks { silent: 1, ..TakeBacks::default() }, false));
        let mut owner = Owner::new();
        owner.0.handle_pending(LOAN);
        assert_eq!(owner.wait(), (TakeBacks { unready: 1, ..TakeBacks::default() }, true));
    }

    #[test]
    fn a_borrower_that_drains_has_its_usual_time_and_one_that_is_silent_has_none() {
        for (is_present, gone) in [(true, 0), (false, 1)] {
            let Owner(mut lender, mut tasks, mut fleet) = Owner::among(false, is_present);
            (0..10).for_each(|n| lender.handle_timeout(&mut tasks, &mut fleet, ME, REMIND * n));
            assert_eq!(lender.take_counts(), TakeBacks { gone, ..TakeBacks::default() });
        }
    }

    #[test]
    fn a_worker_is_not_blamed_for_one_that_it_passed_the_loan_to_and_that_has_gone() {
        let (Owner(mut lender, mut tasks, mut fleet), mut other) = (Owner::new(), Owner::new());
        let (mut forwarder, gone) = (Borrower::default(), WorkerId { serial: 2, ..ME });
        forwarder.handle_epoch(3);
        for now in (0..40).map(|n| REMIND * n) {
            lender.handle_timeout(&mut tasks, &mut fleet, ME, now);
            other.2.take_datagrams();
            for (_, datagram) in fleet.take_datagrams() {
                let Ok(Datagram::Loan(loan)) = codec::decode(&datagram) else { continue };
                let decision = Decision::Forward(gone);
                forwarder.handle_loan(&mut other.1, &mut other.2, loan, decision, BORROWER, now);
            }
            for (_, datagram) in other.2.take_datagrams() {
                if let Ok(Datagram::Gone(loan)) = codec::decode(&datagram) {
                    lender.handle_gone(loan, now);
                }
            }
        }
        assert_eq!(lender.take_counts(), TakeBacks { gone: 1, ..TakeBacks::default() });
    }

    #[test]
    fn a_return_from_a_cleared_epoch_has_its_task_placed_again_at_once() {
        let mut owner = Owner::new();
        owner.get_back(vec![AccountId::new(BankId::FIRST, 1)], 4);
        assert_eq!((owner.1.outside_speculations(), owner.1.changes().sent.len()), (0, 1));
        assert_eq!(owner.wait(), (TakeBacks { expired: 1, ..TakeBacks::default() }, true));
    }

    #[test]
    fn a_return_waits_for_as_long_as_the_next_commit_is_full() {
        const FULL: usize = 1 << 30;
        let mut owner = Owner::new();
        owner.1.changes_in(None).bytes += FULL;
        owner.get_back(Vec::new(), 3);
        assert_eq!(owner.wait(), (TakeBacks::default(), true));
        owner.1.changes_in(None).bytes -= FULL;
        owner.0.resume(&mut owner.1, 3, 2 * GIVE_UP);
        assert_eq!((owner.0.remembered(), owner.1.changes().sent.len()), (0, 1));
    }
}
