//! The loans that this worker takes: each at most once, and each with exactly one return.

use std::collections::VecDeque;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::loan::{Claim, Cleared, Datagram, Epoch, Loan, LoanId, Return, SentTable};
use allback_protocol::task::Spawn;
use allback_protocol::{BankId, WorkerId, codec};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::call::{Call, Payload};
use crate::changes::Sent;
use crate::fleet::Fleet;
use crate::handles::Handle;
use crate::speculation::{Cover, Ended, Speculation};
use crate::tasks::Tasks;

/// A loan and its return are remembered for as long as its owner may ask again.
const MEMORY: Duration = Duration::from_secs(2);
/// Loans of an old epoch are refused this long after a new one begins. By then every line that is
/// sound has caught up with the log, and taken on the new epoch.
const EPOCH_GRACE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct Borrower {
    /// The loans that came lately.
    recent: FxHashMap<LoanId, LoanFate>,
    /// The same in the order of their coming.
    arrivals: VecDeque<(Time, LoanId)>,
    /// Known once the bank has said. Until then no loan is taken.
    epochs: Option<EpochCounts>,
    /// It only rises.
    cleared: Cleared,
}

enum LoanFate {
    Running,
    /// With its owner, and the return.
    Returned(WorkerId, Bytes),
    /// To this worker, and so never to another: two must not both take it.
    Forwarded(WorkerId),
}

/// What to do with a loan that is new.
#[derive(Clone, Copy)]
pub(crate) enum Decision {
    Take,
    /// The task goes straight back, for a bank to place.
    Refuse,
    /// Another worker is to take it, under the same name. That costs this one a single datagram.
    Forward(WorkerId),
}

struct EpochCounts {
    current: Epoch,
    /// The oldest epoch whose loans are taken.
    floor: Epoch,
    /// When the floor rises, and to what.
    rise: Option<(Time, Epoch)>,
}

impl Borrower {
    pub fn epoch(&self) -> Option<Epoch> {
        self.epochs.as_ref().map(|epochs| epochs.current)
    }

    pub fn handle_epoch(&mut self, epoch: Epoch) {
        let epochs =
            self.epochs.get_or_insert(EpochCounts { current: epoch, floor: epoch, rise: None });
        epochs.current = epochs.current.max(epoch);
    }

    /// The epochs that it has cleared: it relies on no cover from before them, and never will.
    pub fn cleared(&self) -> Cleared {
        self.cleared
    }

    /// Clears the epochs that it has stopped relying on.
    pub fn clear_epochs(&mut self, tasks: &Tasks, bank: BankId) {
        let (speculations, tables) = (tasks.speculations(), &tasks.tables);
        if self.epoch().is_none_or(|epoch| self.cleared.all >= epoch) {
            return;
        }
        let oldest = |counts: &dyn Fn(&Handle) -> bool| {
            let relied_on = [speculations.oldest_epoch(counts), tables.oldest_epoch(counts)];
            relied_on.into_iter().flatten().fold(self.floor(), Epoch::min)
        };
        let is_own = |handle: &Handle| handle.table().home() == bank;
        let cleared = Cleared { all: oldest(&|_| true), own: oldest(&is_own) };
        self.cleared = self.cleared.max(cleared);
    }

    /// The oldest epoch from which it still takes borrowed tables.
    pub fn floor(&self) -> Epoch {
        self.epochs.as_ref().map_or(0, |epochs| epochs.floor)
    }

    /// Begins a speculation for a loan, and says where its task is held, if it is new and to be taken.
    pub fn handle_loan(
        &mut self,
        tasks: &mut Tasks,
        fleet: &mut Fleet,
        loan: Loan,
        decision: Decision,
        me: WorkerId,
        now: Time,
    ) -> Option<usize> {
        let Loan { id, owner, epoch, .. } = loan;
        if let Some(fate) = self.recent.get(&id) {
            match fate {
                LoanFate::Running => fleet.send(owner, codec::encode(&Datagram::Pending(id))),
                LoanFate::Returned(owner, back) => fleet.send(*owner, back.clone()),
                // Its owner has never heard of that worker, and would blame this one for the silence.
                LoanFate::Forwarded(to) if !fleet.is_present(*to) => {
                    fleet.send(owner, codec::encode(&Datagram::Gone(id)))
                }
                LoanFate::Forwarded(to) => forward(fleet, me, *to, loan),
            }
            return None;
        }
        let epochs = self.epochs.as_ref().filter(|_| fleet.is_new(id) && fleet.knows(owner))?;
        self.arrivals.push_back((now, id));
        if let Decision::Forward(to) = decision {
            self.recent.insert(id, LoanFate::Forwarded(to));
            forward(fleet, me, to, loan);
            return None;
        }
        let Loan { term_us, lead_us, breadth, keyed, task, unsaved_tables, .. } = loan;
        if matches!(decision, Decision::Refuse) || epoch < epochs.floor {
            self.send_back(fleet, owner, Return::refusing(id, epoch, task));
            return None;
        }
        self.recent.insert(id, LoanFate::Running);
        let Spawn { label, mark, place, tables, payload } = task;
        let borrowed = tasks.tables.unpack(&unsaved_tables, &tables, now);
        let contents = Vec::from_iter(unsaved_tables.iter().flat_map(SentTable::inner));
        let call = Call {
            label,
            mark,
            place,
            tables: borrowed.clone(),
            payload: Payload::from_slice(payload),
        };
        // If this worker is lost, its bank holds tables back only until the end of its own epoch.
        let mut speculation = Speculation::new(
            Cover::Loan { id, owner, breadth },
            label,
            borrowed,
            epoch.min(epochs.current),
        );
        speculation.reached = tasks.tables.unpack(&unsaved_tables, &contents, now);
        let after = |us: u32| now + Duration::from_micros(us.into()).min(MEMORY / 2);
        (speculation.ends_at, speculation.halts_at) = (after(term_us), after(lead_us));
        Some(tasks.speculating().borrow(speculation, call, keyed))
    }

    /// Lets go of the speculations that have ended, and returns those that were on loan.
    pub fn return_ended(&mut self, tasks: &mut Tasks, fleet: &mut Fleet, me: WorkerId, now: Time) {
        let mut unreturned = Vec::new();
        for Ended { mut speculation, claimed, unsaved_tables } in tasks.speculating().take_ended() {
            let (Cover::Loan { id, owner, .. }, Some(claimed)) = (speculation.cover, claimed)
            else {
                unreturned.push((speculation.label.job, speculation.cost));
                continue;
            };
            let claim = |serial: &u64| Claim { borrower: me, serial: *serial };
            let mut reports = speculation.changes.take_reports();
            reports.iter_mut().for_each(|it| it.add_borrower(me, it.own_runs()));
            let back = Return {
                loan: id,
                epoch: speculation.epoch,
                unsaved_tables,
                reports,
                slot_us: speculation.cost.as_micros() as u64,
                sent: speculation.changes.sent.iter().map(Sent::spawn).collect(),
                claimed: claimed
                    .iter()
                    .map(|(serial, task)| (claim(serial), task.spawn()))
                    .collect(),
                lent: speculation
                    .lent
                    .iter()
                    .map(|(id, to, task)| (*id, *to, task.spawn()))
                    .collect(),
            };
            // A return that waited long for shares is past its owner's patience anyway.
            if self.recent.contains_key(&id) {
                self.send_back(fleet, owner, back);
            } else {
                unreturned.push((speculation.label.job, speculation.cost));
            }
        }
        unreturned.into_iter().for_each(|(job, cost)| tasks.meter.add(job, cost, now));
    }

    pub fn handle_timeout(&mut self, fleet: &mut Fleet, now: Time) {
        while let Some((_, loan)) = self.arrivals.pop_front_if(|(at, _)| *at + MEMORY <= now) {
            self.recent.remove(&loan);
            fleet.forget(loan);
        }
        if self.arrivals.is_empty() && self.arrivals.capacity() > 0 {
            (self.recent, self.arrivals) = Default::default();
        }
        let Some(epochs) = &mut self.epochs else { return };
        if let Some((_, floor)) = epochs.rise.take_if(|(at, _)| *at <= now) {
            epochs.floor = floor;
        }
        if epochs.floor < epochs.current {
            epochs.rise.get_or_insert((now + EPOCH_GRACE, epochs.current));
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.epochs.as_ref().and_then(|epochs| epochs.rise).map_or(Time::MAX, |(at, _)| at)
    }

    pub fn remembered(&self) -> usize {
        self.recent.len()
    }

    fn send_back(&mut self, fleet: &mut Fleet, owner: WorkerId, back: Return) {
        let (loan, back) = (back.loan, codec::encode(&Datagram::Return(back)));
        fleet.send(owner, back.clone());
        self.recent.insert(loan, LoanFate::Returned(owner, back));
    }
}

fn forward(fleet: &mut Fleet, me: WorkerId, to: WorkerId, mut loan: Loan) {
    loan.forwarders.push(me);
    fleet.send(to, codec::encode(&Datagram::Loan(Loan { keyed: false, ..loan })));
}
