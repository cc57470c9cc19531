//! Connects the librarian to the log, and to the workers of every bank.

use allback_catalog::Action;
use allback_protocol::link::Time;
use allback_protocol::message::ToBank;
use allback_protocol::tables::{FromCatalog, ToCatalog};
use allback_protocol::{BankId, WorkerId};

use super::Desk;
use super::lead::Lead;
use crate::command::Command;

impl Lead {
    /// Another bank's feed has changed. While a fleet starts, every bank's does in every tick, and to
    /// read all their rosters each time would take all of the leader's. So only the first is read at once.
    pub fn note_stale_roster(&mut self, bank: BankId) {
        if !self.rosters.contains_key(&bank) {
            self.update_roster(bank);
        } else if !self.stale_rosters.contains(&bank) {
            self.stale_rosters.push_back(bank);
        }
    }

    /// Once a tick: reads this bank's `own` roster, and one other.
    pub fn update_rosters(&mut self, own: BankId) {
        self.update_roster(own);
        self.stale_rosters.pop_front().inspect(|&bank| self.update_roster(bank));
    }

    /// Acts on any change among the disks in that bank's feed.
    fn update_roster(&mut self, bank: BankId) {
        let Some(disks) = self.feeds.disks(bank) else { return };
        let known =
            self.rosters.get(&bank).map(|it| it.iter().map(|(worker, disk)| (*worker, disk)));
        if known.is_some_and(|known| known.eq(disks.clone())) {
            return;
        }
        let roster: Vec<_> = disks.map(|(worker, disk)| (worker, disk.clone())).collect();
        self.readers.handle_roster(bank, &roster);
        self.librarian.handle_roster(bank, roster.clone());
        self.rosters.insert(bank, roster);
        self.twins.note_roster();
    }

    /// Passes a worker's message on to the catalog of `home`.
    pub fn pass_to_catalog(
        &mut self,
        desk: &mut Desk,
        from: WorkerId,
        home: BankId,
        message: ToCatalog,
        now: Time,
    ) {
        let home = desk.bank.directory.heir(home);
        if let Some((table, answer)) = desk.bank.list_references(&message) {
            self.pass_to_worker(desk, from, FromCatalog::Answer(table, answer), now);
        } else if home == desk.bank.id {
            self.librarian.handle_message(from, message, &desk.bank.catalog, now);
            self.serve_librarian(desk, now);
        } else if let Some(peer) = self.peers.get_mut(&home) {
            peer.dialer.send(&ToBank::FromWorker(from, message), now);
        }
    }

    /// Passes a catalog's message on to a worker of any bank.
    pub fn pass_to_worker(
        &mut self,
        desk: &mut Desk,
        to: WorkerId,
        message: FromCatalog,
        now: Time,
    ) {
        if let Some(attendance) = self.workers.get(&to) {
            attendance.send_from_catalog(&mut desk.links, message);
        } else if let Some(peer) = self.peers.get_mut(&to.bank) {
            peer.dialer.send(&ToBank::ToWorker(to, message), now);
        }
    }

    pub fn serve_librarian(&mut self, desk: &mut Desk, now: Time) {
        while let Some(action) = self.librarian.poll() {
            match action {
                Action::Send(to, message) => self.pass_to_worker(desk, to, message, now),
                Action::Propose(change) => self.proposals.push(&Command::Catalog(change)),
            }
        }
    }
}
