//! A worker that leaves for good: it drains, and stays until its disk's copies are replaced.

use allback_protocol::TableId;
use allback_protocol::link::Time;
use allback_protocol::message::BankInfo;
use allback_protocol::tables::{FromCatalog, ToCatalog};

use super::{Event, Stage, Worker};
use crate::Origin;
use crate::hand_over::HandOver;

/// The ways in which an identity ends, short of a fence.
pub struct Departure<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// The ways in which an identity ends, short of a fence.
    #[inline]
    pub fn departure(&mut self) -> Departure<'_> {
        Departure { worker: self }
    }
}

impl Departure<'_> {
    /// Starts no more tasks, gives up those that wait, and leaves once the running ones have ended.
    pub fn drain(&mut self) {
        self.worker.lifecycle.advance(Stage::Draining);
    }

    /// The same for a process that will be back at once. Its slots stand idle meanwhile, so it waits for early saves
    /// only as long as it would take to run their tasks again.
    pub fn drain_for_restart(&mut self, now: Time) {
        self.worker.lifecycle.restart(now);
    }

    /// Has a drain wait for orphans too. They cannot count, but nobody has asked for them to be cut short.
    pub fn await_orphans(&mut self) {
        self.worker.awaits_orphans = true;
    }

    /// Leaves without waiting for running tasks. They will run again elsewhere.
    pub fn leave(&mut self) {
        self.worker.lifecycle.advance(Stage::Leaving);
    }

    /// The same, but only once its saves have ended. Use it to be rid of a reference to a lost table: other workers
    /// may have kept this one's unsaved tables, and to lose those would have them leave in turn.
    ///
    /// If the saves take long it goes back to work meanwhile, with puts that wait.
    pub fn leave_after_saves(&mut self, now: Time) {
        self.worker.lifecycle.hurry(now);
    }

    /// Whether its bank is being removed, so that the next identity must be at another.
    pub fn is_moving(&self) -> bool {
        self.worker.lifecycle.is_moving()
    }

    /// Whether it has been told to leave, for that reason or because a credential was revoked.
    pub fn must_leave(&self) -> bool {
        self.worker.lifecycle.must_leave()
    }

    /// Lets its bank send it to another that has fewer workers.
    pub fn allow_relocation(&mut self) {
        self.worker.lifecycle.allow_relocation();
    }

    /// The bank that the next identity should join, if it was sent to one.
    pub fn destination(&self) -> Option<BankInfo> {
        self.worker.lifecycle.destination()
    }

    /// Ends the identity without a word from its bank, which is out of reach and being removed.
    pub fn desert(&mut self) {
        self.worker.lifecycle.move_out(Stage::Ended);
        self.worker.events.push_back(Event::Fenced);
    }

    /// The process is crashing. Like [`Departure::leave`], but tells the bank who may be to blame.
    ///
    /// A bank can blame only a task that it knows. So a suspect that is here on loan is claimed, and
    /// the last commit waits until it has been passed here, or is known to be an orphan.
    pub fn crash(&mut self, cause: &str, origin: Origin, now: Time) {
        self.leave();
        self.worker.tasks.witness().crash(cause, origin, now);
        self.worker.loans().settle_loans(now);
    }

    /// [Drains](Departure::drain), and meanwhile has the `copies` on its disk replaced. It leaves once they are.
    pub fn give_notice(&mut self, copies: Vec<TableId>) {
        self.worker.hand_over.get_or_insert_with(|| HandOver::new(copies));
        self.drain();
    }

    /// Learns that its disk has these `copies`, and takes no more. From now on it stays only for those,
    /// and not for running tasks.
    pub fn handle_closed_disk(&mut self, copies: Vec<TableId>) {
        self.give_notice(Vec::new());
        self.worker.hand_over.as_mut().expect("it has notice").close(copies);
    }

    /// For how many tables it must still stay.
    pub fn copies_awaited(&self) -> usize {
        self.worker.hand_over.as_ref().map_or(0, HandOver::awaited)
    }

    /// Whether an operator has stopped the whole cluster, and so means to keep every disk.
    pub fn is_cluster_stopped(&self) -> bool {
        self.worker.is_cluster_stopped
    }

    /// Its last task has ended. Until now its disk had to stay open: their puts may have had no other.
    ///
    /// It stays so while the worker must stay anyway. A copy that is on its way here may outlive its source.
    pub(super) fn end_drain(&mut self) {
        match &self.worker.hand_over {
            None => self.worker.lifecycle.advance(Stage::Leaving),
            Some(hand_over) if hand_over.is_closed() || hand_over.awaited() > 0 => {}
            Some(_) => self.worker.events.push_back(Event::CloseDisk),
        }
    }

    pub(super) fn note_releases(&mut self, message: &FromCatalog, now: Time) {
        let Some(hand_over) = &mut self.worker.hand_over else { return };
        match message {
            FromCatalog::Released(round, tables) => hand_over.release(*round, tables, now),
            FromCatalog::Free(tables) => hand_over.free(tables, now),
            _ => {}
        }
    }

    pub(super) fn tend_hand_over(&mut self, now: Time) {
        let Some(hand_over) = &mut self.worker.hand_over else { return };
        if hand_over.is_closed() && hand_over.awaited() == 0 {
            self.worker.lifecycle.advance(Stage::Leaving);
        }
        let (has_disk, round) = (self.worker.session.disk().is_some(), hand_over.round());
        for (home, tables) in hand_over.poll(self.worker.fleet.banks().filter(|_| has_disk), now) {
            self.worker.bank_link().send_to_catalog(home, ToCatalog::Leaving(round, tables), now);
        }
    }
}
