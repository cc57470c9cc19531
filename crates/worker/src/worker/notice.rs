//! A worker that leaves for good: it drains, and stays until its disk's copies are replaced.

use allback_protocol::TableId;
use allback_protocol::link::Time;
use allback_protocol::tables::{FromCatalog, ToCatalog};

use super::{Event, Stage, Worker};
use crate::hand_over::HandOver;

impl Worker {
    /// [Drains](Worker::drain), and meanwhile has the `copies` on its disk replaced. It leaves once they are.
    pub fn give_notice(&mut self, copies: Vec<TableId>) {
        self.hand_over.get_or_insert_with(|| HandOver::new(copies));
        self.drain();
    }

    /// Learns that its disk has these `copies`, and takes no more. From now on it stays only for those,
    /// and not for running tasks.
    pub fn handle_closed_disk(&mut self, copies: Vec<TableId>) {
        self.give_notice(Vec::new());
        self.hand_over.as_mut().expect("it has notice").close(copies);
    }

    /// For how many tables it must still stay.
    pub fn copies_awaited(&self) -> usize {
        self.hand_over.as_ref().map_or(0, HandOver::awaited)
    }

    /// Whether an operator has stopped the whole cluster, and so means to keep every disk.
    pub fn is_cluster_stopped(&self) -> bool {
        self.is_cluster_stopped
    }

    /// Its last task has ended. Until now its disk had to stay open: their puts may have had no other.
    pub(super) fn end_drain(&mut self) {
        match &self.hand_over {
            None => self.lifecycle.advance(Stage::Leaving),
            Some(hand_over) if hand_over.is_closed() => {}
            Some(_) => self.events.push_back(Event::CloseDisk),
        }
    }

    pub(super) fn note_releases(&mut self, message: &FromCatalog) {
        if let Some(hand_over) = &mut self.hand_over
            && let FromCatalog::Released(tables) | FromCatalog::Free(tables) = message
        {
            hand_over.release(tables);
        }
    }

    pub(super) fn tend_hand_over(&mut self, now: Time) {
        let Some(hand_over) = &mut self.hand_over else { return };
        if hand_over.is_closed() && hand_over.awaited() == 0 {
            self.lifecycle.advance(Stage::Leaving);
        }
        let has_disk = self.session.disk().is_some();
        for (home, tables) in hand_over.poll(self.fleet.banks().filter(|_| has_disk), now) {
            self.send_to_catalog(home, ToCatalog::Leaving(tables), now);
        }
    }
}
