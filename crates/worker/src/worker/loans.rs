//! Which tasks are lent, and to whom. No promise depends on any choice made here.

use std::sync::Arc;
use std::time::Duration;

use allback_protocol::fleet::Inbox;
use allback_protocol::link::Time;
use allback_protocol::loan::{Datagram, Loan};
use allback_protocol::task::{Label, Place};
use allback_protocol::{WorkerId, codec};
use bytes::Bytes;

use super::{Stage, Worker};
use crate::Call;
use crate::borrower::Decision;
use crate::fleet::Prospect;
use crate::lender::{Lender, Terms};
use crate::tasks::{Outlets, is_in};

/// What a task that is to be lent uses up of the pace, whether or not it then is. So a worker that keeps
/// having more of them lends none. Its lines would wait for the banks at most of their hops anyway, and
/// the banks' batches cost far less of the cores.
const LOAN_INTERVAL: Duration = Duration::from_micros(150);
/// How far the pace may be in credit, or in debt.
const SAVINGS: Duration = Duration::from_millis(30);
/// While at least this part of the cluster's slots is idle, a task is better off anywhere than in a queue.
const IDLE_PERCENT: u8 = 15;
/// A wait that is shorter than so many trips is not worth a loan.
const TRIPS_WORTH_WAITING: u32 = 4;
/// A loan to a busy worker takes processor time from its other tasks. That is a trifle beside a task this long.
const WORTH_A_BUSY_SLOT: Duration = Duration::from_millis(2);
/// A worker that is busy is tried again by each lender at least this often.
const MAX_HOLD: Duration = Duration::from_secs(10);
/// A worker that has so many branches takes no more loans.
const MAX_BRANCHES: usize = 4096;

/// How the cluster looks to one task. To one that is [far ahead] of the rest of its job, the slots that
/// the rest has are as good as idle, since it would get the next of them.
///
/// [far ahead]: allback_protocol::queue::Queue::count_ahead
struct Outlook {
    /// How many of the tasks that wait here it might have to wait for.
    rivals: usize,
    has_idle_slots: bool,
    /// Whether so many are idle that a worker drawn at random will probably have one.
    has_room_elsewhere: bool,
}

impl Worker {
    /// Takes a datagram from another worker.
    pub fn handle_datagram(&mut self, datagram: &Bytes, now: Time) {
        let Some(me) = self.uplink.id.filter(|_| self.stage != Stage::Ended) else { return };
        match codec::decode(datagram) {
            Ok(Datagram::Loan(loan)) => self.handle_loan(loan, me, now),
            Ok(Datagram::Return(back)) => {
                let floor = self.borrower.floor();
                self.lender.handle_return(&mut self.tasks, back, datagram, floor, now);
                self.lender.renew(&mut self.fleet, self.borrower.epoch().unwrap_or_default());
            }
            Ok(Datagram::Renewal { claims, epoch }) => {
                self.borrower.handle_renewal(&mut self.tasks, claims, epoch, now)
            }
            Ok(Datagram::Busy { worker, hold_us }) => {
                self.fleet.handle_busy(worker, now + Duration::from_micros(hold_us.into()))
            }
            Ok(Datagram::Ping(worker)) => self.fleet.send(worker, codec::encode(&Datagram::Pong)),
            Ok(Datagram::Pong) => self.fleet.handle_pong(),
            Ok(Datagram::Fetch { table, piece, reader }) => self.send_piece(table, piece, reader),
            Ok(Datagram::Piece { table, piece, bytes }) => {
                self.handle_piece((table, piece, bytes), me, now)
            }
            Ok(Datagram::Saved(table)) => self.handle_found(table),
            Err(malformed) => tracing::warn!("ignoring a {malformed} from another worker"),
        }
        self.settle_loans(now);
    }

    /// What to send to other workers. Any call that takes the time may have added to it.
    pub fn take_datagrams(&mut self) -> Vec<(Arc<Inbox>, Bytes)> {
        self.fleet.take_datagrams()
    }

    /// Where the `children` of a task with this `label` may go.
    ///
    /// A loan saves time only for a task that somebody is waiting for. If every slot in the cluster
    /// is busy and more of its rivals wait here, nobody is.
    pub(super) fn outlets(&mut self, label: &Label, children: &[Call], now: Time) -> Outlets {
        let Outlook { rivals, has_idle_slots, has_room_elsewhere } = self.outlook(label);
        let most = if has_idle_slots { self.long_queue() } else { 0 };
        let is_awaited =
            rivals <= most || self.tasks.queue.count(label.job, None, most + 1) <= most;
        let lends = is_awaited && self.may_lend(now);
        if is_awaited && (now..now + SAVINGS).contains(&self.loan_pace.ready_at()) && !lends {
            let keyed =
                children.iter().filter(|it| matches!(it.place, Place::Key(_) | Place::Away(_)));
            self.loan_pace.spend((LOAN_INTERVAL * keyed.count() as u32).min(SAVINGS), SAVINGS, now);
        }
        let room = (self.free_slots() + self.short_queue()).saturating_sub(rivals);
        Outlets { lends, room: if lends && has_room_elsewhere { room } else { usize::MAX } }
    }

    fn outlook(&self, &Label { job, priority, depth, .. }: &Label) -> Outlook {
        let ahead = || self.tasks.queue.count_ahead(job, priority, depth, self.long_queue());
        match (self.timing.run() >= WORTH_A_BUSY_SLOT).then(ahead).flatten() {
            Some(rivals) => Outlook { rivals, has_idle_slots: true, has_room_elsewhere: true },
            None => Outlook {
                rivals: self.tasks.queue.len(),
                has_idle_slots: self.idle_percent > 0,
                has_room_elsewhere: self.idle_percent >= IDLE_PERCENT,
            },
        }
    }

    /// Lends what waits to be placed, and returns the loans that have ended.
    pub(super) fn settle_loans(&mut self, now: Time) {
        let Some(me) = self.uplink.id else { return };
        while let Some(at) = self.tasks.placing.pop() {
            self.place(at, me, now);
        }
        if self.tasks.branches.len() > 0 {
            let flushes = self.tasks.end_branches(now);
            self.refuse_flushes(flushes);
            self.borrower.return_ended(&mut self.tasks, &mut self.fleet, me);
        }
    }

    /// Does what has fallen due for loans.
    pub(super) fn tend_loans(&mut self, now: Time) {
        let Some(me) = self.uplink.id else { return };
        self.fleet.handle_timeout(me, now);
        self.lender.handle_timeout(&mut self.tasks, &mut self.fleet, me, now);
        self.borrower.handle_timeout(&mut self.fleet, now);
        self.settle_loans(now);
        if self.borrower.epoch().is_some_and(|epoch| self.cleared < epoch) {
            self.cleared = self.borrower.cleared(&self.tasks);
        }
    }

    pub(super) fn loans_due_at(&self) -> Time {
        let Worker { fleet, lender, borrower, tasks, .. } = self;
        let ends = tasks.branches.poll_timeout().min(lender.poll_timeout());
        ends.min(fleet.poll_timeout()).min(borrower.poll_timeout())
    }

    fn place(&mut self, at: usize, me: WorkerId, now: Time) {
        let place = self.tasks.held[at].call.place;
        let (Place::Key(key) | Place::Away(key)) = place else {
            return self.lend_or_keep(at, me, now);
        };
        let is_away = matches!(place, Place::Away(_));
        let worker = self.fleet.worker_for(key, me, is_away);
        let outlook = self.outlook(&self.tasks.held[at].call.label);
        match worker.map(|worker| (worker, self.fleet.prospect(worker, now))) {
            Some((worker, _)) if worker == me && !self.is_swamped(&outlook) => {
                self.tasks.enqueue(at, true)
            }
            Some((worker, Prospect::Ready)) if worker != me && self.lend(at, worker, true, now) => {
            }
            Some((worker, prospect))
                if (worker == me || prospect == Prospect::Busy) && outlook.has_room_elsewhere =>
            {
                if !is_away && self.free_slots() > self.tasks.queue.len() {
                    self.tasks.enqueue(at, false);
                } else if !self.lend_to_anyone(at, me, now) {
                    self.tasks.pass_to(at, place);
                }
            }
            _ => self.tasks.pass_to(at, place),
        }
    }

    fn handle_loan(&mut self, loan: Loan, me: WorkerId, now: Time) {
        let (lender, keyed, label) = (loan.id.lender, loan.keyed, loan.task.label);
        let is_wanted = self.width() > 0
            && self.can_run(label.kind)
            && self.fleet.trades_with(lender.bank)
            && self.uplink.has_lease(now)
            && !is_in(&label, &self.cancelled)
            && self.tasks.branches.len() < MAX_BRANCHES;
        let mut decision = if is_wanted { Decision::Take } else { Decision::Refuse };
        let outlook = self.outlook(&label);
        if is_wanted && keyed && self.is_swamped(&outlook) {
            self.send_busy(lender, me, now);
            let other = self.fleet.draw_ready([me, lender], now);
            decision =
                other.filter(|_| outlook.has_room_elsewhere).map_or(decision, Decision::Forward);
        }
        let Worker { borrower, tasks, fleet, .. } = self;
        if let Some(at) = borrower.handle_loan(tasks, fleet, loan, decision, now) {
            tasks.enqueue(at, keyed);
        }
    }

    /// Holds a lender to its fair part of what this worker can run. A hot key's worker would
    /// otherwise do nothing but read thousands of lenders' datagrams. A worker that is busy only by
    /// chance loses little, since the same lender seldom has another task for it in that time.
    fn send_busy(&mut self, lender: WorkerId, me: WorkerId, now: Time) {
        let part = 2 * self.timing.gap() * self.fleet.len() as u32;
        let hold_us =
            part.max(self.timing.wait(self.spare(), now)).min(MAX_HOLD).as_micros() as u32;
        self.fleet.send(lender, codec::encode(&Datagram::Busy { worker: me, hold_us }));
    }

    fn lend_or_keep(&mut self, at: usize, me: WorkerId, now: Time) {
        if !self.lend_to_anyone(at, me, now) {
            self.tasks.enqueue(at, false);
        }
    }

    fn lend_to_anyone(&mut self, at: usize, but: WorkerId, now: Time) -> bool {
        let worker = self.uplink.id.and_then(|me| self.fleet.draw_ready([me, but], now));
        worker.is_some_and(|worker| self.lend(at, worker, false, now))
    }

    /// Says whether it did.
    fn lend(&mut self, at: usize, borrower: WorkerId, keyed: bool, now: Time) -> bool {
        let (Some(lender), Some(epoch)) = (self.uplink.id, self.borrower.epoch()) else {
            return false;
        };
        let is_lent = self.may_lend(now) && Lender::can_lend(&self.tasks, at, now);
        if is_lent {
            let terms = Terms { lender, epoch, term: self.uplink.term(), trip: self.uplink.trip() };
            self.lender.lend(&mut self.tasks, &mut self.fleet, (at, borrower, keyed), terms, now);
            self.loan_pace.spend(LOAN_INTERVAL, SAVINGS, now);
        }
        is_lent
    }

    fn may_lend(&self, now: Time) -> bool {
        self.stage == Stage::Working && self.fleet.is_in_reach() && self.loan_pace.ready_at() <= now
    }

    /// How many tasks can wait here without waiting long: for half a task's time, or a few trips.
    fn short_queue(&self) -> usize {
        let trips = self.timing.starts_within(TRIPS_WORTH_WAITING * self.uplink.trip());
        trips.max(self.width() as usize / 2)
    }

    /// A worker with more tasks waiting than this is not short of time, but of slots.
    fn long_queue(&self) -> usize {
        4 * self.timing.slots() as usize
    }

    /// Whether even a task that is here for its key should rather go elsewhere.
    fn is_swamped(&self, outlook: &Outlook) -> bool {
        outlook.rivals > self.free_slots() + 2 * self.short_queue()
    }
}
