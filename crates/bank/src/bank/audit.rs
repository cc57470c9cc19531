//! Opens the books to a checker. Over all banks, the credit out must equal the credit held.

use std::collections::BTreeMap;
use std::iter::once;

use allback_credit::{Bundle, Credit, Loss, Recount, Share};
use allback_protocol::bound::Bound;
use allback_protocol::message::Lane;
use allback_protocol::status::Event;
use allback_protocol::{BankId, EscrowId, JobId, ScopeId, TableId, WorkerId};

use super::Bank;
use super::child_batch::ChildBatch;
use super::events::Stamp;
use super::holdings::{TaskHoldings, Waiting};
use super::identities::Staged;
use super::returned::Returned;
use super::task_queue::TaskQueue;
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
    /// The sums for tasks in memory, which are shown where they wait.
    Holding,
    Scrap,
    Staged(WorkerId),
    Scope(ScopeId),
    Escrow(EscrowId),
    Shared,
    Handle(WorkerId),
    Pin(&'a str),
    Result(&'a str),
    Table(TableId),
    InTransit(BankId),
    Pledge,
    Load,
    HeldBack,
    /// It is kept for a cut of this job.
    Cut(JobId),
}

impl Bank {
    /// Whether `table` is open here, and its put has saved it.
    pub fn has_saved(&self, table: allback_protocol::TableId) -> bool {
        self.catalog.get(table).is_some_and(|record| record.digest.is_some())
    }

    /// Whether it has heard that `escrow` is firm, and has not forgotten that.
    pub fn knows_firm(&self, escrow: allback_protocol::EscrowId) -> bool {
        self.escrows.is_firm(escrow)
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

    /// Whether it has heard of an escrow whose scope is cancelled.
    pub fn knows_a_curtailed_escrow(&self) -> bool {
        self.cancelled.accounts().iter().any(|&it| self.escrows.is_curtailed(it))
    }

    /// The live workers that can run tasks.
    pub fn workers(&self) -> impl Iterator<Item = WorkerId> {
        super::queues::workers(&self.identities).map(|(&worker, _)| worker)
    }

    /// Whether a job is at rest here for a cut.
    pub fn has_fixed_jobs(&self) -> bool {
        self.parts.is_any_fixed()
    }

    /// Whether tasks have come back from workers during a cut, and wait for its end.
    pub fn has_stranded_tasks(&self) -> bool {
        !self.identities.stranded.is_empty()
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
            ("parts of jobs", self.parts.remembered()),
            ("names", self.names.remembered(&self.directory)),
            ("settings of jobs", self.settings.remembered()),
            ("heavy jobs", self.heavy.jobs().len()),
            ("stand-ins", self.stand_ins.len()),
            ("loads", self.loads.jobs().len()),
            ("embargoes", self.loads.embargoes.jobs().count()),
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
            ("scopes", self.scopes.remembered() + self.audiences.len()),
            ("escrows", self.escrows.remembered()),
            ("goals", self.goals.seen_keys() as usize),
            ("bytes of blobs", self.blob_bytes() as usize),
            ("shared goals", self.shared.remembered()),
            ("lemmas", self.lemmas.remembered()),
            ("contents of tables", self.contents.iter().len()),
            ("remote calls", identities().map(|identity| identity.remote_calls.len()).sum()),
            ("jobs with parked tasks", self.queues.set_aside.parked().count()),
            ("early payloads", self.early_payloads.remembered()),
            ("windows", self.windows.remembered()),
            ("counts of unfinished tasks", self.unfinished.remembered()),
            ("suspensions", self.suspensions.remembered()),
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

    /// Whether the holdings in memory count as many tasks of each account as a search finds.
    pub fn has_right_counts(&self) -> bool {
        let mut surplus = BTreeMap::<_, i64>::new();
        for sums in holdings(self) {
            sums.shares().for_each(|(of, tasks)| *surplus.entry(of).or_default() += tasks as i64);
        }
        let mut find = |account| *surplus.entry(account).or_default() -= 1;
        visit_waiting(self, |task, _| task.job.iter().for_each(&mut find));
        for (job, part) in self.parts.iter() {
            part.scopes.continuations().for_each(|_| find(job));
        }
        surplus.values().all(|&tasks| tasks == 0)
    }

    /// Shows `visit` every piece of credit here, with where it is and since when.
    pub(super) fn visit_credit<'a>(
        &'a self,
        received: impl Fn(BankId, Lane) -> u64,
        mut visit: impl FnMut(Credit, Spot<'a>, Stamp),
    ) {
        self.visit_unpacked_credit(&mut visit);
        visit_waiting(self, |task, spot| {
            task.tables.iter().for_each(|share| visit(share.credit(), spot, task.since));
        });
        for stack in self.parts.scrap.stacks() {
            stack.tasks().visit(|task| {
                task.tables.iter().for_each(|share| visit(share.credit(), Spot::Scrap, task.since));
            });
        }
        for sums in holdings(self) {
            sums.credit().for_each(|sum| visit(sum, Spot::Holding, Stamp::default()));
        }
        for (bank, item) in self.channels.in_transit(received) {
            let credit = item.credit_held().into_iter();
            credit.for_each(|sum| visit(sum, Spot::InTransit(bank), Stamp::default()));
        }
    }

    /// The shares of the tasks that are on disk, or were dropped there.
    pub(super) fn bundles(&self) -> impl Iterator<Item = &Bundle> {
        self.parts.spills().flat_map(|(_, spill)| spill.bundles()).chain(self.deferred.bundles())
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
            for (share, since) in identity.handles.values() {
                all(&mut once(share), Spot::Handle(id), *since);
            }
            all(&mut identity.remote_calls.shares(), Spot::Handle(id), unknown);
        }
        for (id, Staged { reports, end, .. }) in self.identities.staged() {
            let mut shares = reports.iter().chain(end).flat_map(TaskReport::shares);
            all(&mut shares, Spot::Staged(id), unknown);
        }
        for (_, Returned { task, .. }) in self.identities.stranded.all() {
            all(&mut task.shares(), Spot::Queued, task.since);
        }
        for (_, part) in self.parts.iter() {
            for (id, share) in part.early_results.shares() {
                all(&mut once(share), Spot::Staged(id), unknown);
            }
            for (_, task) in part.goals.waiting() {
                all(&mut task.shares(), Spot::Queued, task.since);
            }
            for (id, share, since) in part.scopes.shares() {
                all(&mut once(share), Spot::Scope(id), since);
            }
            all(&mut part.unplaced.shares(), Spot::Queued, unknown);
        }
        for (id, share, since) in self.escrows.shares() {
            all(&mut once(share), Spot::Escrow(id), since);
        }
        self.deferred.visit_shares(|share| all(&mut once(share), Spot::Queued, unknown));
        all(
            &mut self.shared.shares(&self.parts).chain(self.lemmas.shares()),
            Spot::Shared,
            unknown,
        );
        self.jobs
            .shares()
            .chain(self.stand_ins.shares())
            .for_each(|(job, share)| all(&mut once(share), Spot::Result(job), unknown));
        all(&mut self.loads.shares(), Spot::Load, unknown);
        self.suspensions.shares().for_each(|(job, it)| all(&mut once(it), Spot::Cut(job), unknown));
        all(&mut self.removals.shares(), Spot::InTransit(BankId::FIRST), unknown);
        self.pins
            .iter()
            .for_each(|(name, share, since)| all(&mut once(share), Spot::Pin(name), since));
        for (id, contents) in self.contents.iter() {
            all(&mut contents.shares(), Spot::Table(id), contents.since);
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

/// Shows `visit` each task in memory that is alive and has its credit in holdings, but for continuations.
pub(super) fn visit_waiting(bank: &Bank, mut visit: impl FnMut(&Waiting, Spot<'static>)) {
    for (tasks, spot) in queues(bank) {
        tasks.levels().stacks().for_each(|stack| stack.tasks().visit(|task| visit(task, spot)));
    }
    child_batches(bank).for_each(|(children, spot)| children.tasks.visit(|task| visit(task, spot)));
}

/// The credit of those tasks, and of continuations.
fn holdings(bank: &Bank) -> impl Iterator<Item = &Bundle> {
    let queued = bank.parts.queues().map(|(.., tasks)| tasks.holdings());
    let all = queued.chain(child_batches(bank).map(|(children, _)| &children.holdings));
    let of_scopes = bank.parts.iter().map(|(_, part)| part.scopes.holdings().sums());
    all.flat_map(TaskHoldings::sums).chain(of_scopes)
}

fn queues(bank: &Bank) -> impl Iterator<Item = (&TaskQueue, Spot<'static>)> {
    let parked = bank.queues.set_aside.parked().map(|(_, queue)| (queue, Spot::Parked));
    let pausing = bank.queues.set_aside.pausing().map(|queue| (queue, Spot::Pausing));
    let all = bank.queues.waiting().map(|queue| (queue, Spot::Queued)).chain(pausing).chain(parked);
    all.flat_map(|(queue, spot)| queue.jobs(&bank.parts).map(move |(_, tasks)| (tasks, spot)))
}

fn child_batches(bank: &Bank) -> impl Iterator<Item = (&ChildBatch, Spot<'static>)> {
    let staged = bank.identities.staged().flat_map(|(id, staged)| {
        staged.children.iter().map(move |children| (children, Spot::Staged(id)))
    });
    let others = bank.parts.unplaced().chain(bank.deferred.child_batches());
    staged.chain(others.map(|children| (children, Spot::Queued)))
}
