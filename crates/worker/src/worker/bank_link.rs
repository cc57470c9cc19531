//! A worker's requests and messages to its bank, and the deliveries and replies that come back.

use allback_protocol::activity::Report;
use allback_protocol::commit::{Reply, Request};
use allback_protocol::link::{Address, Time};
use allback_protocol::message::ToBank;
use allback_protocol::tables::{ToCatalog, Usage};
use allback_protocol::task::{Delivery, Tie};
use allback_protocol::{AccountId, BankId};

use super::{Event, Outcome, Worker};
use crate::{Handle, Handles, Ticket};

/// What a worker says to its bank besides its tasks, and what the bank hands it.
pub struct BankLink<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// What a worker says to its bank besides its tasks, and what the bank hands it.
    #[inline]
    pub fn bank_link(&mut self) -> BankLink<'_> {
        BankLink { worker: self }
    }
}

impl BankLink<'_> {
    /// Asks something of the bank. `tables` are those that the request names.
    pub fn request(&mut self, request: Request, tables: Handles, now: Time) -> Ticket {
        let ticket = self.worker.requests.new_ticket();
        tables.iter().for_each(|table| self.worker.tasks.tables.unsaved_tables.save(table, now));
        self.ask(ticket, request, tables);
        ticket
    }

    pub(super) fn ask(&mut self, ticket: Ticket, request: Request, tables: Handles) {
        if !tables.iter().all(Handle::is_settled) {
            tables.iter().for_each(|table| self.worker.tasks.tables.want(table));
        }
        self.worker.requests.add(ticket, request, tables);
    }

    /// Where the bank's replicas are, as far as is known.
    pub fn replicas(&self) -> Vec<Address> {
        self.worker.session.replicas()
    }

    /// Whether any of them is there, even one that does not lead.
    pub fn is_answered(&self) -> bool {
        self.worker.session.is_answered()
    }

    /// Says which of them has just been seen to lead.
    pub fn expect_leader(&mut self, address: &Address, now: Time) {
        self.worker.session.expect_leader(address, now);
    }

    /// Adds replicas to try.
    pub fn learn_replicas(&mut self, addresses: &[Address]) {
        self.worker.session.learn_replicas(addresses);
    }

    /// Sends a message toward the catalog of `home`. It may be lost.
    pub fn send_to_catalog(&mut self, home: BankId, message: ToCatalog, now: Time) {
        self.worker.session.send(&ToBank::ForCatalog { home, message }, now);
    }

    /// Tells the bank how many table bytes this node holds. It may be lost.
    pub fn send_usage(&mut self, usage: Usage, now: Time) {
        self.worker.session.send(&ToBank::Usage(usage), now);
    }

    /// Tells the bank that this node waits long for cores. It may be lost.
    pub fn tell_starved(&mut self, now: Time) {
        self.worker.session.send(&ToBank::Starved, now);
    }

    /// Tells the bank what tasks have printed and done. It may be lost.
    pub fn send_report(&mut self, report: Report, now: Time) {
        self.worker.session.send(&ToBank::Report(report), now);
    }

    pub(super) fn handle_deliveries(&mut self, tasks: Vec<Delivery>, now: Time) {
        for task in tasks {
            let id = self.worker.session.next_delivery();
            if let Some(speculation) = self.worker.tasks.speculating().claimant(&task) {
                self.worker.tasks.speculating().confirm(speculation, id, now);
                continue;
            }
            if let Some(serial) = task.claim {
                // The speculation that ran it is lost, but what that lent to others may be running still.
                let lost = self.worker.tasks.speculations().claimed_as(serial);
                let flushes = self
                    .worker
                    .tasks
                    .speculating()
                    .give_up_speculations(lost.into_iter().collect());
                self.refuse_flushes(flushes);
                self.worker.tasks.changes_in(None).hold_back(task.tables.iter().copied());
            }
            self.worker.was_fed |= matches!(task.tie, Tie::None | Tie::Sticky);
            let is_too_wide = u32::from(task.label.extra_slots) >= self.worker.timing.slots();
            if is_too_wide
                || self.worker.cancellations.covers(&task.label)
                || self.worker.tasks.is_barred(&task.label)
            {
                self.worker.tasks.shedding().refuse(id);
            } else {
                self.worker.tasks.starting().deliver(id, task);
            }
        }
        self.worker.tasks.shedding().shed_shut();
    }

    pub(super) fn handle_replies(&mut self, replies: Vec<Reply>) {
        let (flushes, answered) = self.worker.requests.handle_replies(replies);
        let due = flushes.into_iter().filter(|&ticket| !self.worker.waits.keeps_back(ticket));
        self.worker.events.extend(due.map(|ticket| Event::Answered(ticket, Outcome::Ok)));
        for (asked, reply) in answered {
            if asked.ticket == Ticket::OWN {
                self.worker.puts().handle_own_reply(asked.request, reply);
                continue;
            }
            let outcome = match reply {
                // Only readers suspend jobs.
                Reply::Ok | Reply::Suspension(_) => Outcome::Ok,
                Reply::Job(job) => Outcome::Job(job),
                Reply::Resumption(progress) => Outcome::Resumption(progress),
                Reply::Table(table, extent) => {
                    Outcome::Table(self.worker.tasks.tables.keep(table), extent)
                }
                Reply::Tables(tables) => {
                    let keep = |(table, extent)| (self.worker.tasks.tables.keep(table), extent);
                    Outcome::Tables(tables.into_iter().map(keep).collect())
                }
                Reply::Later => unreachable!("that is no answer"),
                Reply::Refused(refusal) => Outcome::Refused(refusal),
            };
            self.worker.events.push_back(Event::Answered(asked.ticket, outcome));
        }
    }

    pub(super) fn handle_cancelled(&mut self, mut accounts: Vec<AccountId>) {
        accounts.sort();
        let flushes = self.worker.tasks.stopping().drop_cancelled(&accounts);
        self.worker.cancellations.add(accounts);
        self.refuse_flushes(flushes);
    }

    /// Tells runs that will not count that their flushes will not either.
    pub(super) fn refuse_flushes(&mut self, flushes: Vec<Ticket>) {
        flushes.iter().for_each(|&ticket| self.worker.waits.remove_sender(ticket));
        self.worker
            .events
            .extend(flushes.into_iter().map(|ticket| Event::Answered(ticket, Outcome::Cancelled)));
    }
}
