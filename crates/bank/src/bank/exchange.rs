//! What a bank puts into its channels to other banks, and what it does with what comes out.

use allback_protocol::membership::Removal;
use allback_protocol::message::{BankInfo, Lane, Prefix};
use allback_protocol::task::Place;
use allback_protocol::{AccountId, BankId, codec};

use super::channel::Item;
use super::job_part::Has;
use super::{Bank, Halt};

impl Bank {
    /// Whether sealing the lane would make a batch.
    pub(crate) fn has_unsealed(&self, lane: Lane) -> bool {
        self.channels.has_unsealed(lane)
            || lane == Lane::Credit
                && (self.ledger.has_returns() || self.sums.due(&self.directory).next().is_some())
    }

    /// A bank that is new must also hear what is being cancelled, which escrows are firm, and who owns goals.
    pub(super) fn learn(&mut self, info: BankInfo) {
        let bank = info.id;
        let is_new = self.directory.get(bank).is_none();
        if is_new && self.id == BankId::FIRST && !self.directory.admits_banks() {
            return;
        }
        if self.directory.learn(info) && bank != self.id {
            let is_home = |job: &&AccountId| self.directory.answers_for(**job);
            // Of any other it would never hear the end.
            let is_for_all = |&&it: &&AccountId| {
                !self.scopes.contains(it) || self.audiences.is_every_bank(it, &self.directory)
            };
            for &job in self.cancelled.accounts().iter().filter(is_home).filter(is_for_all) {
                let news =
                    if self.escrows.is_curtailed(job) { Item::Curtail } else { Item::Cancel };
                self.channels.with(bank).push(Lane::Credit, &news(job));
            }
            for escrow in self.escrows.own_firm() {
                self.channels.with(bank).push(Lane::Credit, &Item::Firm(escrow));
            }
            for (job, part) in self.parts.with(Has::Owners).filter(|(job, _)| is_home(&job)) {
                let owners = Item::Owners(job, part.goals.owners.clone());
                self.channels.with(bank).push(Lane::Credit, &owners);
            }
            if is_new {
                super::type_names::introduce(self, bank);
            }
            if let Some(news) = self.windows.said_by(self.id) {
                self.channels.with(bank).push(Lane::Credit, &Item::Windows(news.clone()));
            }
        }
    }

    pub(super) fn seal(&mut self, lane: Lane) {
        if lane == Lane::Credit {
            self.sums.send(&mut self.ledger, &self.directory, &mut self.channels);
        }
        self.channels.seal(lane);
    }

    /// Applies another bank's batch, unless it is a repeat or came too early.
    pub(super) fn receive(&mut self, from: BankId, lane: Lane, prefix: Prefix, items: &[u8]) {
        if self.removal(from).is_some_and(Removal::is_out)
            || !self.channels.receive(from, lane, prefix)
        {
            return;
        }
        self.totals.credit_messages += u64::from(lane == Lane::Credit);
        for item in codec::decode_each(items) {
            match item {
                Ok(item) => {
                    self.channels.note_arrival(&item, self.removals.awaits(from, lane));
                    self.handle_item(from, lane, item);
                }
                Err(error) => self.halt = Some(Halt(format!("bank {from} sent a {error}"))),
            }
        }
    }

    pub(super) fn handle_item(&mut self, from: BankId, lane: Lane, item: Item) {
        super::suspend::note_arrival(self, &item);
        match item {
            Item::Suspension(cut, message) => super::suspend::handle(self, from, cut, *message),
            Item::Settings(job, message) => super::settings::handle(self, from, job, *message),
            Item::Task(Place::Anywhere, task) => self.keep(task),
            Item::Task(place, task) => self.place_here(place, task),
            Item::Goal(key, task) => self.receive_goal(key, task),
            Item::Payload(job, run, message) => {
                super::early_payloads::receive(self, from, (job, run), message)
            }
            Item::Owners(job, owners) => self.parts.change(job, |it| it.goals.owners = owners),
            Item::ForgetGoals(job) => _ = self.forget_goals(job),
            Item::SeenKeys(message) => message.handle(self),
            Item::Embargo(message) => message.handle(self, from),
            Item::Windows(news) => _ = self.windows.hear(from, news),
            Item::Cost(job, slot_us) => super::cost::send_home(self, job, slot_us),
            Item::Unfinished(changes) => self.unfinished.hear(from, &changes),
            Item::HeldBack(share) => self.epochs.hold_back([share]),
            Item::Forgotten(forgotten) => self.jobs.forgotten.adopt(forgotten),
            Item::Deleted(deletions) => self.jobs.deleted.adopt(deletions),
            Item::Rewind(message) => message.handle(self, from),
            Item::Names(message) => self.names.handle(self.id, from, message),
            Item::TaskReport(report) if report.early.is_some() => self.take_early(*report),
            Item::TaskReport(report) => self.send_home(*report),
            Item::Return(credit) if self.ledger.expects(&credit) => self.ledger.accept(credit),
            Item::Cancel(account) => self.handle_cancel(account),
            Item::Curtail(escrow) => super::escrows::note_curtailed(self, escrow),
            Item::TypeName(kind, name) => _ = self.identities.type_names.remember(kind, &name),
            Item::Rewound => self.windows.note_rewind(),
            Item::Spread(scope, bank) => self.audiences.add(
                scope,
                bank,
                &self.scopes,
                &self.cancelled,
                &self.directory,
                &mut self.channels,
            ),
            Item::Doom(escrow) => super::escrows::doom(self, escrow),
            Item::Firm(escrow) => super::escrows::hear_firm(self, escrow),
            Item::Forget(account) => {
                self.cancelled.remove(&account);
                self.escrows.forget(account);
            }
            Item::Pause(job) => self.pauses.begin(job, self.events.unix_ms),
            Item::Dropping(job) => self.pauses.prolong(job, self.events.unix_ms),
            Item::SuccessElsewhere(site, sort, share) => {
                self.standings.note_success_elsewhere(site, sort, share)
            }
            Item::Shared(message) => self.handle_graph_message(*message),
            Item::RemoteCall(remote_call) => self.run_remote_call(remote_call),
            Item::Return(credit) => {
                let (account, ..) = credit.credit();
                let reason = format!("bank {from} returned credit of {account} that is not out");
                self.halt = Some(Halt(reason));
            }
            Item::RemovalMessage(message) => self.handle_removal_message(from, lane, *message),
        }
    }

    /// Tells every other bank.
    pub(super) fn broadcast(&mut self, item: &Item) {
        for bank in self.directory.others() {
            self.channels.with(bank).push(Lane::Credit, item);
        }
    }
}
