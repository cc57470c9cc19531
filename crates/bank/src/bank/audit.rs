//! Opens the books to a checker. Over all banks, the credit out must equal the credit held.

use std::iter::once;

use allback_credit::{Bundle, Credit, Loss, Recount, Share};
use allback_protocol::bound::Bound;
use allback_protocol::message::Lane;
use allback_protocol::pack::Pack;
use allback_protocol::status::Event;
use allback_protocol::{BankId, JobId, ScopeId, TableId, WorkerId};

use super::Bank;
use super::events::Stamp;
use super::identities::Staged;
use super::ready_queue::ReadyQueue;
use super::task::Task;
use super::task_report::TaskReport;

/// Where in a bank a piece of credit is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Spot<'a> {
    Task(WorkerId),
    Queued,
    Pausing,
    Parked,
    /// Many shares come as one sum.
    Spilled,
    Staged(WorkerId),
    Scope(ScopeId),
    Shared,
    Handle(WorkerId),
    Pin(&'a str),
    Result(&'a str),
    Table(TableId),
    InTransit(BankId),
    Pledge,
    HeldBack,
}

impl Bank {
    /// Whether `table` is open here, and its put has saved it.
    pub fn has_saved(&self, table: allback_protocol::TableId) -> bool {
        self.catalog.get(table).is_some_and(|record| record.digest.is_some())
    }

    /// What it has done since it was created.
    pub fn totals(&self) -> allback_protocol::status::Totals {
        self.totals
    }

    /// How many log entries have been applied.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// How many of the batches from `bank` have been applied.
    pub fn received(&self, bank: BankId, lane: Lane) -> u64 {
        self.channels.received(bank)[lane as usize].batches
    }

    /// The remembered events from number `seq` on.
    pub fn events(&self, seq: u64) -> impl Iterator<Item = &Event> {
        self.events.since(seq)
    }

    /// Whether this bank counts `bank` among the members.
    pub fn knows(&self, bank: BankId) -> bool {
        self.directory.get(bank).is_some()
    }

    /// The bounds of a job whose home this is, as far as they are committed.
    pub fn bounds(&self, job: JobId) -> impl Iterator<Item = &Bound> {
        self.jobs.get(job).into_iter().flat_map(|job| job.offers().bounds())
    }

    /// Whether a client can see a counter of this name in a job whose home this is.
    pub fn has_counter(&self, job: JobId, name: &str) -> bool {
        self.jobs.get(job).is_some_and(|it| it.status(job, 0).counters.contains_key(name))
    }

    /// How many tasks of a job whose home this is have been put back to run again.
    pub fn requeued(&self, job: JobId) -> u64 {
        self.jobs.get(job).map_or(0, |it| it.status(job, 0).tally.requeued)
    }

    /// The live workers that can run tasks.
    pub fn workers(&self) -> impl Iterator<Item = WorkerId> {
        super::queues::workers(&self.identities).map(|(&worker, _)| worker)
    }

    /// How many workers and clients are live.
    pub fn identities(&self) -> usize {
        self.identities.live.len()
    }

    /// How much it keeps for jobs, tables and tasks. Once those are gone, all of this is zero.
    pub fn remembered(&self) -> Vec<(&'static str, usize)> {
        let identities = || self.identities.live.values();
        // An idle worker keeps a few reserved ids, all of its own bank.
        let reserved_ids: usize = identities().map(|identity| identity.reserved_ids as usize).sum();
        vec![
            ("jobs", self.jobs.items()),
            ("bytes of jobs", self.jobs.bytes()),
            ("parts of jobs", self.parts.iter().len()),
            ("tables", self.catalog.len()),
            ("bytes of tables", self.catalog.bytes() as usize),
            ("shares", self.credit_held(|_, _| 0).len().abs_diff(reserved_ids)),
            ("balances", usize::from(!self.channels.balance.now().is_empty())),
            ("open books", self.ledger.credit_out().count().abs_diff(reserved_ids)),
            ("staged tasks", identities().map(|identity| identity.staged.len()).sum()),
            ("keyed tasks", identities().map(|identity| identity.tasks.keyed() as usize).sum()),
            ("cancelled jobs and scopes", self.cancelled.accounts().len()),
            ("deferred work", self.deferred.len() + usize::from(self.cancelled.needs_sweeping())),
            ("bytes of the frontier", self.frontier().bytes()),
            ("scopes", self.scopes.remembered()),
            ("goals", self.goals.remembered()),
            ("bytes of blobs", self.blob_bytes() as usize),
            ("shared goals", self.shared.remembered()),
            ("lemmas", self.lemmas.remembered()),
            ("contents of tables", self.contents.iter().len()),
            ("remote calls", identities().map(|identity| identity.remote_calls.len()).sum()),
            ("crowded jobs", usize::from(self.early_results.crowding != Default::default())),
            ("jobs with parked tasks", self.queues.set_aside.parked().count()),
            ("throttled jobs", self.throttle.jobs().len()),
            ("items for other banks", self.channels.in_transit(|_, _| 0).count()),
        ]
    }

    /// The credit that is out by this bank's books, and by those that it is sending to another.
    pub fn credit_out(&self, received: impl Fn(BankId, Lane) -> u64) -> Vec<Credit> {
        let sent = self.channels.in_transit(received).flat_map(|(_, item)| item.credit_out());
        let losses = self.removals.pending_losses().map(Loss::credit_out);
        self.ledger.credit_out().chain(sent).chain(losses).collect()
    }

    /// All the credit at this bank. `received` says how many of its batches another has applied.
    pub fn credit_held(&self, received: impl Fn(BankId, Lane) -> u64) -> Vec<Credit> {
        let mut held = Vec::new();
        self.visit_credit(received, |credit, _, _| held.push(credit));
        held
    }

    /// Whether the balance, on which a recount rests, is what a search of all the books finds.
    pub fn is_in_balance(&self) -> bool {
        let mut found = Recount::default();
        let all_sent = |_, _| u64::MAX;
        self.credit_out(all_sent).into_iter().for_each(|credit| found.count_out(credit));
        self.credit_held(all_sent).into_iter().for_each(|credit| found.count_held(credit));
        found == *self.channels.balance.now()
    }

    /// Shows `visit` every piece of credit here, with where it is and since when.
    pub(super) fn visit_credit<'a>(
        &'a self,
        received: impl Fn(BankId, Lane) -> u64,
        mut visit: impl FnMut(Credit, Spot<'a>, Stamp),
    ) {
        self.visit_unpacked_credit(&mut visit);
        for (pack, spot) in self.packs() {
            pack.visit(|task| {
                let since = if spot == Spot::Queued { task.since } else { Stamp::default() };
                task.shares().for_each(|share| visit(share.credit(), spot, since));
            });
        }
        for (bank, item) in self.channels.in_transit(received) {
            let credit = item.credit_held().into_iter();
            credit.for_each(|sum| visit(sum, Spot::InTransit(bank), Stamp::default()));
        }
    }

    /// The shares of the tasks that are on disk, or were dropped there.
    pub(super) fn bundles(&self) -> impl Iterator<Item = &Bundle> {
        self.queues.spills().flat_map(|(_, spill)| spill.bundles()).chain(self.deferred.bundles())
    }

    /// Every pack of tasks here, with where it is.
    pub(super) fn packs(&self) -> impl Iterator<Item = (&Pack<Task>, Spot<'_>)> {
        let staged = self.identities.live.iter().flat_map(|(&id, identity)| {
            let child_batches = identity.staged.values().flat_map(|staged| &staged.children);
            child_batches.map(move |child_batch| (&child_batch.tasks, Spot::Staged(id)))
        });
        let queued = self
            .queues_with_spots()
            .flat_map(|(tasks, spot)| tasks.in_memory().packs().map(move |pack| (pack, spot)));
        let child_batches = self
            .unplaced
            .child_batches()
            .chain(self.deferred.child_batches())
            .map(|child_batch| &child_batch.tasks);
        staged.chain(queued).chain(child_batches.map(|pack| (pack, Spot::Queued)))
    }

    fn queues_with_spots(&self) -> impl Iterator<Item = (&ReadyQueue, Spot<'_>)> {
        let parked = self.queues.set_aside.parked().map(|(_, tasks)| (tasks, Spot::Parked));
        let pausing = self.queues.set_aside.pausing().map(|tasks| (tasks, Spot::Pausing));
        self.queues.waiting().map(|tasks| (tasks, Spot::Queued)).chain(pausing).chain(parked)
    }

    /// The same as [`Bank::visit_credit`], without packs and channels.
    fn visit_unpacked_credit<'a>(&'a self, mut visit: impl FnMut(Credit, Spot<'a>, Stamp)) {
        let unknown = Stamp::default();
        let mut all = |shares: &mut dyn Iterator<Item = &Share>, spot, since| {
            shares.for_each(|share| visit(share.credit(), spot, since));
        };
        for (&id, identity) in &self.identities.live {
            identity
                .tasks
                .values()
                .for_each(|task| all(&mut task.shares(), Spot::Task(id), task.since));
            for Staged { reports, end, .. } in identity.staged.values() {
                let mut shares = reports.iter().chain(end).flat_map(TaskReport::shares);
                all(&mut shares, Spot::Staged(id), unknown);
            }
            for (share, since) in identity.handles.values() {
                all(&mut once(share), Spot::Handle(id), *since);
            }
            all(&mut identity.remote_calls.shares(), Spot::Handle(id), unknown);
        }
        for (tasks, spot) in self.queues_with_spots() {
            tasks.in_memory().loose().for_each(|task| all(&mut task.shares(), spot, task.since));
        }
        for (id, share) in self.early_results.shares() {
            all(&mut once(share), Spot::Staged(id), unknown);
        }
        self.goals.waiting().for_each(|task| all(&mut task.shares(), Spot::Queued, task.since));
        self.deferred.visit_shares(|share| all(&mut once(share), Spot::Queued, unknown));
        all(&mut self.unplaced.shares(), Spot::Queued, unknown);
        self.scopes
            .shares()
            .for_each(|(id, share, since)| all(&mut once(share), Spot::Scope(id), since));
        all(
            &mut self.shared.shares(&self.parts).chain(self.lemmas.shares()),
            Spot::Shared,
            unknown,
        );
        self.jobs
            .shares()
            .for_each(|(job, share)| all(&mut once(share), Spot::Result(job), unknown));
        self.pins
            .iter()
            .for_each(|(name, share, since)| all(&mut once(share), Spot::Pin(name), since));
        for (id, contents) in self.contents.iter() {
            all(&mut contents.shares(), Spot::Table(id), contents.since);
        }

        for share in self.waiting_offers.shares() {
            visit(share.credit(), Spot::InTransit(BankId::FIRST), unknown);
        }
        self.sums.credit().for_each(|(bank, sum)| visit(sum, Spot::InTransit(bank), unknown));
        self.bundles().flat_map(Bundle::credit).for_each(|sum| visit(sum, Spot::Spilled, unknown));
        self.epochs.shares().for_each(|share| visit(share.credit(), Spot::HeldBack, unknown));
        self.ledger.pledges().for_each(|share| visit(share.credit(), Spot::Pledge, unknown));
        let losses = self.removals.pending_losses().flat_map(Loss::credit_held);
        for sum @ (account, issuer, _) in self.ledger.unsent().chain(losses) {
            visit(sum, Spot::InTransit(issuer.bank(account)), unknown);
        }
    }
}
