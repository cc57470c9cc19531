//! Connects the placer to the log, and to the workers of every bank.

use allback_catalog::Action;
use allback_protocol::known_disks::KnownDisks;
use allback_protocol::link::Time;
use allback_protocol::message::ToBank;
use allback_protocol::tables::{Answer, FromCatalog, ToCatalog};
use allback_protocol::task::LARGE_TABLE_BYTES;
use allback_protocol::{BankId, TableId, WorkerId, fleet};
use allback_sched::Spread;

use super::ServerState;
use super::leader::Leader;
use super::news::Feeds;
use crate::Bank;
use crate::command::Command;

/// By then the other banks have read a disk list, if they have answered all along.
pub(super) const SPREADING: Time = Time::from_secs(2);

impl Leader {
    /// Another bank's feed has changed. While a fleet starts, every bank's does in every tick, and to
    /// read all their disk lists each time would take all of the leader's. So only the first is read at
    /// once.
    pub fn note_stale_disk_list(&mut self, bank: BankId) {
        if !self.disk_lists.contains_key(&bank) {
            self.update_disk_list(bank);
        } else if !self.stale_disk_lists.contains(&bank) {
            self.stale_disk_lists.push_back(bank);
        }
    }

    /// Once a tick: reads this bank's `own` disk list, and one other.
    pub fn update_disk_lists(&mut self, own: &Bank, now: Time) {
        let is_held_up = self.disk_loss_spreads_until.is_some()
            && self.peers.values().any(|peer| !peer.is_heard(now));
        if is_held_up || self.lists_a_lost_disk(own) {
            self.disk_loss_spreads_until = Some(now + SPREADING);
        }
        self.disk_loss_spreads_until.take_if(|until| now >= *until);
        self.update_disk_list(own.id);
        self.stale_disk_lists.pop_front().inspect(|&bank| self.update_disk_list(bank));
    }

    /// Operators take a zero from every bank as leave to wipe the next disk. So this is at least one while
    /// its tables, or word of a disk that it has lost, are on their way to those who count.
    pub fn tables_short(&self, own: &Bank) -> u64 {
        let is_unsure = own.has_parted_with_tables()
            || self.lists_a_lost_disk(own)
            || self.disk_loss_spreads_until.is_some();
        self.placer.short_of_copies(&own.catalog).max(is_unsure.into())
    }

    pub fn known_disks(&self, own: &Bank) -> KnownDisks {
        let with_disks = own.identities.live.iter().filter(|(_, it)| it.profile.disk.is_some());
        let counted = self.disk_lists.values().filter_map(|list| {
            Some((list.iter().map(|&(worker, _)| worker).max()?, list.len() as u32))
        });
        KnownDisks {
            next: WorkerId { bank: own.id, serial: own.identities.joined() },
            own: with_disks.map(|(worker, _)| worker.serial).collect(),
            counted: counted.collect(),
        }
    }

    pub fn lists_a_lost_disk(&self, own: &Bank) -> bool {
        let mut listed = self.disk_lists.get(&own.id).into_iter().flatten();
        listed.any(|(worker, _)| !own.identities.live.contains_key(worker))
    }

    /// Acts on any change among the disks in that bank's feed.
    fn update_disk_list(&mut self, bank: BankId) {
        let Some(disks) = self.feeds.disks(bank) else { return };
        self.placer.handle_conditions(bank, self.feeds.conditions(bank));
        let known =
            self.disk_lists.get(&bank).map(|it| it.iter().map(|(worker, disk)| (*worker, disk)));
        if known.is_some_and(|known| known.eq(disks.clone())) {
            return;
        }
        let disk_list: Vec<_> = disks.map(|(worker, disk)| (worker, disk.clone())).collect();
        self.referrals.handle_disk_list(bank, &disk_list);
        self.placer.handle_disk_list(bank, disk_list.clone());
        self.disk_lists.insert(bank, disk_list);
        self.duplicate_disks.note_disk_list();
    }

    /// Passes a worker's message on to the catalog of `home`.
    pub fn pass_to_catalog(
        &mut self,
        state: &mut ServerState,
        from: WorkerId,
        home: BankId,
        message: ToCatalog,
        now: Time,
    ) {
        // A disk that it names may have gone since. The putter repeats its report, and so home its inquiry.
        if matches!(message, ToCatalog::Saved(_) | ToCatalog::SavedEarlier(..) | ToCatalog::Has(..))
            && now < state.catches_up_until
        {
            return;
        }
        let home = state.bank.directory.successor(home);
        if let Some((table, answer)) = state.bank.contents.answer(&message, &state.bank.catalog) {
            self.pass_to_worker(state, from, FromCatalog::Answer(table, answer), now);
        } else if home == state.bank.id {
            if let ToCatalog::Place { table, digest, .. } = message
                && digest.len >= LARGE_TABLE_BYTES
                && let Some(worker) = meeting_place(table, &state.bank, &self.feeds)
            {
                self.placer.expect_readers(table, worker);
            }
            self.placer.handle_message(from, message, &state.bank.catalog, now);
            self.serve_placer(state, now);
        } else if let Some(peer) = self.peers.get_mut(&home) {
            peer.dialer.send(&ToBank::FromWorker(from, message), now);
        } else if let ToCatalog::Checksum(table) = message
            && state.bank.directory.get(home).is_none()
        {
            // A disk takes a client's bytes if their home is silent, and no such home would ever free them.
            let answer = FromCatalog::Answer(table, Answer::Checksum(None));
            self.pass_to_worker(state, from, answer, now);
        }
    }

    /// Passes a catalog's message on to a worker of any bank.
    pub fn pass_to_worker(
        &mut self,
        state: &mut ServerState,
        to: WorkerId,
        message: FromCatalog,
        now: Time,
    ) {
        if let Some(attendance) = self.workers.get(&to) {
            attendance.send_from_catalog(&mut state.links, message);
        } else if let Some(peer) = self.peers.get_mut(&to.bank) {
            peer.dialer.send(&ToBank::ToWorker(to, message), now);
        }
    }

    pub fn serve_placer(&mut self, state: &mut ServerState, now: Time) {
        while let Some(action) = self.placer.poll() {
            match action {
                Action::Send(to, message) => self.pass_to_worker(state, to, message, now),
                Action::Propose(change) => self.proposals.push(&Command::Catalog(change)),
            }
        }
    }
}

/// The worker at which the readers of `table` meet, if they have no key of their own.
fn meeting_place(table: TableId, own: &Bank, feeds: &Feeds) -> Option<WorkerId> {
    let key = Spread::key_of(table);
    feeds.worker_for(fleet::bank_for(key, own.directory.openness(), false).unwrap_or(own.id), key)
}
