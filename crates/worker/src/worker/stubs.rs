//! What a worker does when it needs an [unsaved table](crate::unsaved_tables) that another is saving.
//!
//! If the saver dies first, the bytes are nowhere. The runs that were lent the stub are then orphans, and
//! are abandoned, and a hold that got it in a return is given up. But an orphan may have left its reference
//! on the worker, for a run that counts. Such a run can neither go on nor be blamed, and the next would
//! find the reference again. So the worker leaves, which voids all of its references.

use allback_protocol::link::Time;
use allback_protocol::loan::{Datagram, Saver};
use allback_protocol::tables::{Answer, Disk, ToCatalog};
use allback_protocol::{TableId, WorkerId, codec};

use super::{Event, Outcome, Worker};
use crate::ticket::Ticket;
use crate::unsaved_tables::Fate;
use crate::{Handle, Handles, Run};

/// The tables that a worker needs, and that another is still saving.
pub struct Stubs<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// The tables that a worker needs, and that another is still saving.
    #[inline]
    pub fn stubs(&mut self) -> Stubs<'_> {
        Stubs { worker: self }
    }
}

impl Stubs<'_> {
    /// Whether `table` can be read neither here nor, as far as is known, from a disk. A run must [await](Stubs::await_save)
    /// such a table before it makes a request that names it, or it might wait for ever.
    pub fn is_stub(&self, table: &Handle) -> bool {
        self.worker.tasks.tables.unsaved_tables.saver(table).is_some()
    }

    /// Where the bytes of a stub can be read, if its saver is live and serves any.
    pub fn source_of(&self, table: &Handle) -> Option<Disk> {
        let saver = self.worker.tasks.tables.unsaved_tables.saver(table)?;
        saver.disk.clone().filter(|_| self.worker.fleet.knows(saver.worker))
    }

    /// Answers once a stub is saved, and soon in any case. If it is still a stub then, ask again.
    pub fn await_save(&mut self, run: &Run, table: &Handle, now: Time) -> Ticket {
        let ticket = self.worker.requests.new_ticket();
        if self.worker.is_abandoned(run) {
            self.worker.bank_link().refuse_flushes(vec![ticket]);
        } else {
            self.worker.tasks.tables.unsaved_tables.save(table, now);
            self.watch_stub(run, table, now);
            self.worker.saves.wait_for(table.clone(), ticket);
        }
        ticket
    }

    /// While `run` waits for the bytes of `table`, call this whenever [`Worker::abandonments`] has risen.
    /// They may never come.
    pub fn watch_stub(&mut self, run: &Run, table: &Handle, now: Time) {
        let unsaved_tables = &mut self.worker.tasks.tables.unsaved_tables;
        if unsaved_tables.saver(table).is_some_and(|saver| !self.worker.fleet.knows(saver.worker)) {
            unsaved_tables.save(table, now);
        }
        let is_lost = unsaved_tables.saver(table).is_some() && unsaved_tables.is_lost(table);
        if !is_lost || self.worker.is_abandoned(run) {
            return;
        }
        // An orphan must not keep its slot until its claim is given up, which late renewals put off.
        self.worker.tasks.speculating().claim(run.0, now);
        match self.worker.tasks[run.0].speculation.filter(|_| !self.worker.tasks.is_own(run.0)) {
            Some(claim) => {
                let flushes = self.worker.tasks.speculating().drop_speculations(vec![claim]);
                self.worker.bank_link().refuse_flushes(flushes);
            }
            None => self.worker.departure().leave(),
        }
    }

    pub(super) fn inquire(&mut self, table: TableId, Saver { worker, serial, .. }: Saver) {
        if let Some(asker) = self.worker.session.id() {
            self.worker
                .fleet
                .send(worker, codec::encode(&Datagram::Inquiry { table, serial, asker }));
        }
    }

    pub(super) fn handle_inquiry(&mut self, table: TableId, serial: u64, asker: WorkerId) {
        if let Some(fate) = self.worker.tasks.tables.unsaved_tables.handle_inquiry(serial, asker) {
            self.tell(asker, table, fate);
        }
    }

    pub(super) fn handle_fate(&mut self, table: TableId, fate: Fate, now: Time) {
        if let Some(stub) = self.worker.tasks.tables.get(table) {
            self.worker.tasks.tables.unsaved_tables.handle_fate(&stub, fate);
        }
        self.worker.puts().tend_tables(now);
    }

    /// Home's word settles a stub too. A table that is written off is settled like its home's others.
    pub(super) fn handle_answer(&mut self, table: TableId, answer: &Answer) {
        if let (Some(stub), Answer::Sources { .. } | Answer::Lost) =
            (self.worker.tasks.tables.get(table), answer)
            && self.is_stub(&stub)
        {
            self.worker.tasks.tables.unsaved_tables.handle_recorded(&stub);
        }
    }

    /// Tells those who have asked that `table` is saved.
    pub(super) fn tell_saved(&mut self, table: TableId, askers: Vec<WorkerId>) {
        askers.into_iter().for_each(|asker| self.tell(asker, table, Fate::Saved));
    }

    /// Wakes the runs whose stubs are saved.
    pub(super) fn tend_stubs(&mut self) {
        let saved = self.worker.saves.wake(|table| !table.may_be_unsaved());
        self.worker.events.extend(saved.map(|ticket| Event::Answered(ticket, Outcome::Ok)));
    }

    /// Asks again about stubs, and ends the holds that wait for lost ones.
    pub(super) fn review_stubs(&mut self, now: Time) {
        for stub in self
            .worker
            .tasks
            .tables
            .unsaved_tables
            .review(|saver| !self.worker.fleet.knows(saver), now)
        {
            self.worker.bank_link().send_to_catalog(stub.home(), ToCatalog::Find(stub), now);
        }
        if self
            .worker
            .tasks
            .tables
            .unsaved_tables
            .has_doubtful_stub(|saver| !self.worker.fleet.knows(saver))
        {
            self.worker.tasks.stopping().alert_waiting_runs();
        }
        let waiting = self.worker.saves.wake(|_| true);
        self.worker.events.extend(waiting.map(|ticket| Event::Answered(ticket, Outcome::Ok)));

        // Only an unsaved table whose save has ended for good can be lost under a request.
        let unsaved_tables = &self.worker.tasks.tables.unsaved_tables;
        let refused = self.worker.requests.refuse(|table| unsaved_tables.is_lost(table));
        self.worker
            .events
            .extend(refused.map(|ticket| Event::Answered(ticket, Outcome::Cancelled)));

        let awaited = self
            .worker
            .tasks
            .awaited()
            .flat_map(|(_, awaited)| unsaved_tables.with_contents(awaited.handles()));
        let lost: Handles =
            awaited.filter(|table| unsaved_tables.is_lost(table)).cloned().collect();
        if lost.is_empty() {
        } else if lost.iter().any(|stub| unsaved_tables.is_returned(stub)) {
            self.worker.puts().give_up_holds(|tables, it| {
                let unsaved = &tables.unsaved_tables;
                unsaved.with_contents(it.handles()).any(|table| unsaved.is_lost(table))
            });
            self.worker.tasks.tables.unsaved_tables.set_returned(&lost, false);
        } else {
            self.worker.departure().leave();
        }
    }

    fn tell(&mut self, asker: WorkerId, table: TableId, fate: Fate) {
        let answer = match fate {
            Fate::Saved => Datagram::Saved(table),
            Fate::Lost => Datagram::Lost(table),
        };
        self.worker.fleet.send(asker, codec::encode(&answer));
    }
}
