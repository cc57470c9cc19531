//! A live bank leaves, and nothing is lost.
//!
//! Its workers move first, while it goes on as usual. Then every other bank sends it a last word in
//! each lane, and parks whatever else it has for it. With nothing more to come, it sends its tasks and
//! accounts to the first bank. Once all that it sent has arrived, what was parked goes there too.
//!
//! Its accounts stand still meanwhile, so that must not depend on a third bank. Until the first account
//! leaves, it can call the hand-over off. And none leaves before the third banks have all that it sent them.

use allback_catalog::{Change, Record};
use allback_credit::{Books, Credit, Share};
use allback_protocol::limits::MAX_PAYLOAD_BYTES;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::tables::DiskId;
use allback_protocol::task::Place;
use allback_protocol::{BankId, JobId, TableId};
use serde::{Deserialize, Serialize};

use super::stages::Stage;
use super::{RemovalMessage, Removals, bequest};
use crate::Bank;
use crate::bank::channel::{Channels, Item};
use crate::bank::contents::Contents;
use crate::bank::deferred::Budget;
use crate::bank::directory::Directory;
use crate::bank::escrows::Subject;
use crate::bank::job_part::JobParts;
use crate::bank::scopes::Moving;

/// Sending an account takes about as long as sending this many tasks.
const TRANSFER_UNITS: usize = 4;
/// With this much on its way to the successor, the bank waits. All that is on its disk might not fit in its
/// memory.
const MAX_UNTAKEN_BYTES: usize = 32 << 20;

/// All that a retiring bank keeps for one account. It travels whole, so that if the bank is lost half
/// way, each account has either moved or not.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::bank) struct TransferredAccount {
    books: Books,
    record: Option<Record>,
    contents: Option<Contents>,
    scope: Option<Moving>,
    #[serde(default)]
    job: Option<bequest::Record>,
    #[serde(default)]
    is_escrow: bool,
}

impl TransferredAccount {
    pub fn credit_held(&self) -> Vec<Credit> {
        self.shares().map(Share::credit).collect()
    }

    fn shares(&self) -> impl Iterator<Item = &Share> {
        let contained = self.contents.iter().flat_map(Contents::shares);
        contained.chain(self.scope.iter().flat_map(Moving::shares)).chain(self.books.pledges())
    }

    pub fn credit_out(&self) -> Vec<Credit> {
        self.books.credit_out().collect()
    }
}

impl Removals {
    /// At the first bank: whether nothing in the state keeps `bank` from handing over. One does so at a
    /// time, since each must have passed on all that it has parked. Seen keys do not move, so a bank
    /// that has any stays until their jobs are over.
    pub fn may_hand_over(&self, bank: BankId, parts: &JobParts, directory: &Directory) -> bool {
        self.retirees.at(Stage::Vacated).any(|it| it == bank)
            && directory.removal(bank) == Some(Removal::Draining)
            && parts.with_keys_at(bank).is_none()
            && !self.recount.is_on()
            && directory.admits_banks()
    }

    /// Whether this bank is to hand over, and can still go back to draining.
    pub fn may_call_off(&self, directory: &Directory) -> bool {
        directory.removal(directory.own()) == Some(Removal::HandingOver)
            && self.departure.may_call_off(directory.membership().hand_overs)
    }

    pub(in crate::bank) fn call_off(&mut self, directory: &Directory, channels: &mut Channels) {
        if self.may_call_off(directory) {
            self.departure.call_off(directory.membership().hand_overs);
            channels.with(BankId::FIRST).push(Lane::Credit, &RemovalMessage::CalledOff.into());
        }
    }

    /// Whether its hand-over lacks a word from some bank other than the first.
    pub fn awaits_third_bank(&self, directory: &Directory, channels: &Channels) -> bool {
        let lanes = directory.incoming_lanes().filter(|&(bank, _)| bank != BankId::FIRST);
        !self.departure.may_transfer(directory.membership().hand_overs, lanes)
            || !channels.is_done_with_third_banks()
    }

    /// Sends a bank what was kept from it during a hand-over that is called off. The losses go first, or
    /// the return of a new pledge could overtake them.
    pub(super) fn resume_trade(&mut self, bank: BankId, channels: &mut Channels) {
        let Some(parked) = channels.unpark(bank) else { return };
        let mut channel = channels.with(bank);
        while let Some((loss, lost)) = self.pending.pop_of(bank) {
            channel.push(Lane::Credit, &RemovalMessage::Loss(loss, lost).into());
        }
        channel.push_all(parked);
    }

    /// At the first bank: whether a retiring bank has sent everything, and waits only for this one.
    pub(super) fn can_end_retirement(&self) -> bool {
        !self.recount.is_on() && self.retirees.at(Stage::Finished).next().is_some()
    }
}

impl Bank {
    /// At the first bank: ends the retirement of a bank that has handed all over. A recount needs the
    /// same members from its start to its end, so it goes first.
    pub(super) fn end_retirements(&mut self) {
        if self.removals.recount.is_on() {
            return;
        }
        for bank in Vec::from_iter(self.removals.retirees.at(Stage::Finished)) {
            if self.removal(bank) == Some(Removal::HandingOver) {
                if !self.bear_for(bank) {
                    return;
                }
                self.decide(&[bank], Removal::Retired);
            }
            self.removals.retirees.remove(Stage::Finished, bank);
        }
    }

    /// This step holds up the bank's accounts, so the leader has looked that it can be completed.
    pub(in crate::bank) fn let_hand_over(&mut self, bank: BankId) {
        if self.removals.may_hand_over(bank, &self.parts, &self.directory) {
            self.removals.retirees.remove(Stage::Vacated, bank);
            self.decide(&[bank], Removal::HandingOver);
        }
    }

    /// Whether its catalog is on its way to the first bank, or has arrived.
    pub(crate) fn has_parted_with_tables(&self) -> bool {
        let departure = &self.removals.departure;
        departure.is_transferring() || departure.stage() >= Stage::Transferred
    }

    /// At the first bank: has a bank that has called off its hand-over wait for another turn.
    pub(super) fn take_back_turn(&mut self, bank: BankId) {
        if self.removal(bank) == Some(Removal::HandingOver) {
            self.removals.retirees.add(Stage::Vacated, bank);
            self.decide(&[bank], Removal::Draining);
        }
    }

    /// Goes on with this bank's own retirement, as far as it can. Its accounts must have been settled.
    pub(in crate::bank) fn retire_self(&mut self) {
        while self.removal(self.id).is_some()
            && let Some(stage) = self.take_next_step()
        {
            self.removals.departure.advance(stage);
        }
    }

    fn take_next_step(&mut self) -> Option<Stage> {
        match self.removals.departure.stage() {
            Stage::Serving
                if self.identities.live.is_empty()
                    && self.identities.stranded.is_empty()
                    && !self.escrows.has_open_curtailed() =>
            {
                self.tell_first_bank(RemovalMessage::Vacated);
                self.escrows.note_change(Subject::Bank(self.id));
                Some(Stage::Vacated)
            }
            Stage::Vacated if self.is_handing_over() => {
                self.hand_over().then_some(Stage::Transferred)
            }
            Stage::Transferred if self.channels.are_empty_for(|bank| bank == BankId::FIRST) => {
                self.tell_first_bank(RemovalMessage::Finished);
                Some(Stage::Finished)
            }
            _ => None,
        }
    }

    /// Whether it is this bank's turn, nothing more can come, and something is left to send.
    pub(super) fn is_handing_over(&self) -> bool {
        let departure = &self.removals.departure;
        self.removal(self.id) == Some(Removal::HandingOver)
            && !self.removals.recount.is_on()
            && self.channels.untaken_bytes(BankId::FIRST) <= MAX_UNTAKEN_BYTES
            && departure.may_transfer(
                self.directory.membership().hand_overs,
                self.directory.incoming_lanes(),
            )
            && (departure.is_transferring()
                || self.channels.is_done_with_third_banks()
                    && self.job_that_cannot_move().is_none())
    }

    /// A running job that has its graph here, its load, an embargo, or seen keys. This bank stays for as long.
    pub(crate) fn job_that_cannot_move(&self) -> Option<JobId> {
        let graphs = self.parts.iter().filter(|(_, part)| part.graph.is_some());
        let lemmas =
            self.lemmas.disk_sizes().map(|(job, _)| job).filter(|&job| self.jobs.is_open(job));
        let resumed = self.loads.jobs().chain(self.loads.embargoes.jobs());
        let others = lemmas.chain(resumed).chain(self.parts.with_keys_at(self.id));
        graphs.map(|(job, _)| job).chain(others).next()
    }

    /// Sends as much as one entry may, and says whether nothing is left.
    fn hand_over(&mut self) -> bool {
        let mut budget = self.budget();
        if !self.removals.departure.is_transferring() {
            self.send_tasks_away(&mut budget);
            self.seal(Lane::Credit);
            // No task follows the accounts. One that still waits, in whichever queue, would end with this bank.
            if budget.is_spent()
                || self.queues.len(&self.parts) > 0
                || self.escrows.open() > 0
                || self.has_deferred_work()
                || !self.channels.is_done_with_third_banks()
            {
                return false;
            }
            let written_off = self.directory.membership().written_off_in.iter();
            let back = written_off.filter(|(disk, _)| !self.catalog.has_given_up_on(**disk));
            let back = back.map(|(&disk, &version)| (disk, version)).collect();
            self.tell_first_bank(RemovalMessage::DisksBack(back));
            let written_off = self.directory.membership().tables_written_off_in.iter();
            let back = written_off.filter(|&(&table, _)| {
                self.catalog.contains(table) && !self.catalog.has_given_up_on_table(table)
            });
            let back = back.map(|(&table, &version)| (table, version)).collect();
            self.tell_first_bank(RemovalMessage::TablesBack(back));
            crate::bank::settings::bequeath(self);
            self.removals.departure.begin_transfer(std::mem::take(&mut self.catalog));
        }
        if !bequest::send(self, &mut budget) {
            return false;
        }
        while !budget.is_spent() {
            let Some(books) = self.ledger.take_books() else { return true };
            let account = books.account();
            let record = self.removals.departure.take_record(account);
            let contents = self.contents.remove(account);
            let (scope, jobs_bytes) =
                (self.scopes.remove(&mut self.parts, account), self.jobs.counted_bytes());
            let job = bequest::take_record(self, account);
            budget.spend(0, (jobs_bytes - self.jobs.counted_bytes()).min(MAX_PAYLOAD_BYTES));
            let is_escrow = self.escrows.hand_over(account);
            let transfer = TransferredAccount { books, record, contents, scope, job, is_escrow };
            let bytes = transfer.scope.as_ref().map_or(0, Moving::bytes)
                + transfer.contents.as_ref().map_or(0, Contents::bytes);
            budget.spend(TRANSFER_UNITS + transfer.shares().count(), bytes);
            self.tell_first_bank(RemovalMessage::TransferredAccount(transfer.into()));
        }

        false
    }

    fn send_tasks_away(&mut self, budget: &mut Budget) {
        let mut successor = self.channels.with(BankId::FIRST);
        while !budget.is_spent() {
            // Parked tasks stay with their job's record.
            let queues = self.queues.in_place().chain(self.queues.sticky.staying());
            let mut queues = queues.chain(self.queues.set_aside.pausing());
            if let Some(task) = queues.find_map(|it| it.pop_next(&mut self.parts)) {
                budget.spend(1, task.memory_size().1);
                successor.push(Lane::Work, &Item::Task(Place::Anywhere, task));
            } else {
                return;
            }
        }
    }

    /// A bank hears that a disk is back only if its own tables are on it. One that has been written off again
    /// since stays so.
    pub(super) fn accept_disks_back(&mut self, disks: Vec<(DiskId, u64)>) {
        for (disk, version) in disks {
            if self.directory.membership().written_off_in.get(&disk) == Some(&version) {
                self.catalog.apply(Change::Found(disk, Vec::new()));
            }
        }
    }

    /// Likewise, only a table's home hears that a copy of it is back.
    pub(super) fn accept_tables_back(&mut self, tables: Vec<(TableId, u64)>) {
        for (table, version) in tables {
            if self.directory.membership().tables_written_off_in.get(&table) == Some(&version) {
                self.catalog.end_write_off(table);
            }
        }
    }

    /// The account cannot close here until the retirement is complete: its returns are parked.
    pub(super) fn accept_transfer(
        &mut self,
        TransferredAccount { books, record, contents, scope, job, is_escrow }: TransferredAccount,
    ) {
        let account = books.account();
        self.ledger.adopt(books);
        if is_escrow {
            self.escrows.adopt(account);
        }
        if record.is_some() {
            self.catalog.adopt(account, record);
        }
        contents.into_iter().for_each(|contents| self.contents.adopt(account, contents));
        job.into_iter().for_each(|job| bequest::accept_record(self, account, job));
        match scope.map(|scope| scope.with(())) {
            Some((scope, Some(task))) => self.keep_scope(account, scope.with(task).0),
            Some((scope, None)) => {
                scope.results.discard(&mut self.ledger);
                self.scopes.insert_dropped(account);
            }
            None => {}
        }
    }
}
