//! Opens and frees tables, and deals with the shares that are inside them.

use std::collections::BTreeMap;

use allback_credit::Share;
use allback_protocol::commit::{self, Refusal, Reply};
use allback_protocol::limits::{Limit, MAX_CLIENTS_REFERENCES_WITHOUT_ROOM, MAX_PAYLOAD_BYTES};
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::nesting::Extent;
use allback_protocol::status::EventKind;

use allback_protocol::task::{Kind, Place};
use allback_protocol::{BankId, JobId, TableId, WorkerId};

use super::Bank;
use super::channel::Item;
use super::contents::{Cleanup, Contents, References};

use super::remote_call::{Purpose, RemoteCall, TableWork};
use super::task::Task;
use super::task_report::TaskReport;

/// The jobs of the clean-ups that fall due in one entry.
pub(super) type CleanupJobs = BTreeMap<Kind, Share>;

impl Bank {
    /// Opens a table here. Its `contents`, if any, are kept until it is freed.
    pub(super) fn open_table(&mut self, contents: Option<Contents>) -> Share {
        let share = self.ledger.open_unique();
        self.catalog.open(share.account());
        contents
            .into_iter()
            .for_each(|contents| self.contents.fill(share.account(), contents, &mut self.ledger));
        self.totals.tables_created += 1;
        share
    }

    /// Gives the worker handles to new reserved ids of `home`, or sends there for them.
    pub(super) fn keep_reserved_ids(
        &mut self,
        worker: WorkerId,
        home: BankId,
        count: u32,
    ) -> Result<Reply, Refusal> {
        let is_client = self.identities.committing(worker).profile.is_client();
        // A channel to such a bank would never be empty, and this one could never retire.
        if is_client && self.directory.get(home).is_none() && self.removal(home).is_none() {
            return Err(Refusal::NoSuchBank);
        }
        let work = |_: &mut Bank| Ok(TableWork::ReserveIds(home, count));
        let ids = self.call_home(worker, Purpose::ReservedIds(home), work)?;
        if is_client {
            let unfilled = &mut self.identities.committing(worker).unfilled;
            unfilled.extend(ids.iter().flatten().map(|(share, _)| share.account()));
        }
        Ok(ids.map_or(Reply::Later, |ids| self.hand_out_all(worker, ids)))
    }

    /// Has the home of the reserved id `table` keep `references` in it.
    pub(super) fn fill(
        &mut self,
        worker: WorkerId,
        table: TableId,
        references: Vec<(TableId, Extent)>,
        job: Option<JobId>,
    ) -> Result<Reply, Refusal> {
        let identity = self.identities.committing(worker);
        let is_client = identity.profile.is_client();
        if is_client && !identity.unfilled.contains(&table) {
            return Err(Refusal::NoSuchTable);
        }
        let done = self.call_home(worker, Purpose::Fill(table), |bank| {
            let contents =
                bank.gather(worker, commit::Contents { references, cleanup: None, job })?;
            Ok(TableWork::Fill(table, contents.into()))
        })?;
        let Some(unwanted) = done else { return Ok(Reply::Later) };
        if !unwanted.is_empty() {
            unwanted.into_iter().for_each(|(share, _)| self.ledger.give_back(share));
            let limit = if is_client { Limit::ClientsReferences } else { Limit::TasksReferences };
            return Err(Refusal::OverLimit(limit));
        }
        self.identities.committing(worker).unfilled.remove(&table);
        Ok(Reply::Ok)
    }

    /// Splits shares off the worker's for all that a new table is to hold.
    ///
    /// A table's references are fixed before anyone can refer to it, so tables cannot form a cycle.
    pub(super) fn gather(
        &mut self,
        worker: WorkerId,
        commit::Contents { references, cleanup, job }: commit::Contents,
    ) -> Result<Contents, Refusal> {
        if cleanup.is_some() && self.frontier().cleanup_bytes() > self.rules.cleanup_bytes {
            return Err(Refusal::OverLimit(Limit::Cleanups));
        }
        let identity = self.identities.committing(worker);
        let of_cleanup = cleanup.iter().flat_map(|cleanup| &cleanup.tables);
        let named = references.iter().map(|(table, _)| table).chain(of_cleanup);
        let payload_bytes = cleanup.as_ref().map_or(0, |cleanup| cleanup.payload.len());
        if payload_bytes.max(5 * named.clone().count()) > MAX_PAYLOAD_BYTES {
            return Err(Refusal::Oversized);
        }
        if named.clone().any(|table| identity.unfilled.contains(table)) {
            return Err(Refusal::NoSuchTable);
        }
        let is_a_clients = identity.profile.is_client();
        let lenders = identity.lenders(named.copied()).map_err(|_| Refusal::NoSuchTable)?;
        let mut split = |table| self.ledger.split(identity.lend(lenders[&table], table));
        Ok(Contents {
            references: references
                .into_iter()
                .map(|(table, extent)| (split(table), extent))
                .collect(),
            cleanup: cleanup.map(|commit::Cleanup { kind, tables, payload }| Cleanup {
                kind,
                tables: tables.into_iter().map(split).collect(),
                payload,
            }),
            born: worker,
            since: self.events.now(),
            is_a_clients,
            job: job.filter(|_| !is_a_clients),
        })
    }

    /// Gives the worker a handle to each table in `table`, or sends to its home for them.
    pub(super) fn keep_references(
        &mut self,
        worker: WorkerId,
        table: TableId,
    ) -> Result<Reply, Refusal> {
        let references = if table.home() == self.id {
            // Nothing can free the table before this is done, so no share need be split to keep it.
            self.identities.committing(worker).share_of(table).ok_or(Refusal::NoSuchTable)?;
            Some(self.contents.split(table, &mut self.ledger))
        } else {
            self.call_home(worker, Purpose::References(table), |bank| {
                if bank.removal(table.home()).is_some_and(Removal::is_loss) {
                    return Err(Refusal::ContentsLost(table));
                }
                bank.split_handle(worker, table).map(TableWork::Split)
            })?
        };
        Ok(references.map_or(Reply::Later, |references| self.hand_out_all(worker, references)))
    }

    /// Gives the worker a share of a table that it has borrowed, or sends to its home for one.
    pub(super) fn keep_borrowed(
        &mut self,
        worker: WorkerId,
        table: TableId,
    ) -> Result<Reply, Refusal> {
        let issued =
            self.call_home(worker, Purpose::Borrowed(table), |_| Ok(TableWork::Issue(table)))?;
        let Some(mut issued) = issued else { return Ok(Reply::Later) };
        let (share, extent) = issued.pop().ok_or(Refusal::NoSuchTable)?;
        Ok(Reply::Table(self.hand_out(worker, share), extent))
    }

    pub(super) fn run_remote_call(&mut self, remote_call: RemoteCall) {
        match remote_call {
            RemoteCall::Out(worker, work) => {
                let (purpose, references) = self.do_work(work);
                let answer = RemoteCall::Back(worker, purpose, references);
                self.channels.with(worker.bank).push(Lane::Work, &Item::RemoteCall(answer));
            }
            RemoteCall::Request(forwarded) => super::homes::forwarding::answer(self, *forwarded),
            RemoteCall::Reply(client, ..) if self.directory.successor(client.bank) != self.id => {
                self.channels.with(client.bank).push(Lane::Work, &Item::RemoteCall(remote_call))
            }
            RemoteCall::Reply(client, purpose, reply, tables) => {
                let mut tables = tables.into_iter().map(|it| (it, Extent::default())).collect();
                if let Some(identity) = self.identities.live.get_mut(&client) {
                    tables = identity.remote_calls.handle_reply(purpose, reply, tables);
                }
                tables.into_iter().for_each(|(unwanted, _)| self.ledger.give_back(unwanted));
            }
            RemoteCall::Back(worker, purpose, references) => {
                let unwanted = match self.identities.live.get_mut(&worker) {
                    Some(identity) => identity.remote_calls.handle_answer(purpose, references),
                    None => references,
                };
                unwanted.into_iter().for_each(|(share, _)| self.ledger.give_back(share));
            }
        }
    }

    /// A table is freed: returns the shares inside it, and starts its clean-up task.
    ///
    /// The clean-ups of one entry and one kind make one of the `jobs`, which takes turns with the users' jobs.
    /// A job is dropped as a whole if it outgrows a bank, and that must not harm the clean-ups of other code.
    pub(super) fn release(&mut self, table: TableId, jobs: &mut CleanupJobs) {
        let Some(Contents { references, cleanup, born, .. }) = self.contents.remove(table) else {
            return;
        };
        for (share, _) in references {
            // A chain of tables is freed a link at a time, so no link may wait for the pace.
            self.channels.is_credit_urgent |= share.account().home() != self.id;
            self.ledger.give_back(share);
        }
        if let Some(Cleanup { kind, tables, payload }) = cleanup {
            let job = jobs.entry(kind).or_insert_with(|| self.ledger.open());
            let mut task = Task::first(self.ledger.split(job), kind, tables, &payload, born);
            task.history.get_or_insert_default().is_cleanup = true;
            self.totals.tasks_logged += 1;
            self.place_here(Place::Anywhere, task);
        }
    }

    /// Nobody reads what a clean-up task reports, and its failure stops no other. If their descendants have
    /// outgrown a bank, those are dropped.
    pub(super) fn file_for_cleanup(&mut self, mut report: TaskReport) {
        if report.ending.is_some() {
            self.cancel_job(report.share.account());
        }
        // What is left of a user's job ends here too, if its home was written off.
        let is_lost = self.directory.is_lost(report.share.account().home());
        if let Some(failure) = report.failure.take().filter(|_| !is_lost) {
            self.events.push(EventKind::CleanupFailed { error: failure.error });
        }
        report.discard(&mut self.ledger);
    }

    /// Has a table's home do some `work` for a worker, and gives the shares that came of it. If that is
    /// another bank, there are none yet, and the worker asks again when it is prompted.
    fn call_home(
        &mut self,
        worker: WorkerId,
        purpose: Purpose,
        work: impl FnOnce(&mut Bank) -> Result<TableWork, Refusal>,
    ) -> Result<Option<References>, Refusal> {
        let calls = &mut self.identities.committing(worker).remote_calls;
        if calls.has_begun(purpose) {
            return Ok(calls.collect(purpose));
        }
        let work = work(self)?;
        if purpose.home() == self.id {
            return Ok(Some(self.do_work(work).1));
        }
        self.identities.committing(worker).remote_calls.begin(purpose);
        let call = Item::RemoteCall(RemoteCall::Out(worker, work));
        self.channels.with(purpose.home()).push(Lane::Work, &call);
        Ok(None)
    }

    fn do_work(&mut self, work: TableWork) -> (Purpose, References) {
        let mut rules = self.rules;
        if self.jobs.are_refused {
            rules.clients_references =
                rules.clients_references.min(MAX_CLIENTS_REFERENCES_WITHOUT_ROOM);
        }
        work.run(&mut self.contents, &mut self.catalog, &mut self.ledger, &rules)
    }

    fn hand_out_all(&mut self, worker: WorkerId, shares: References) -> Reply {
        let keep = |(share, extent)| (self.hand_out(worker, share), extent);
        Reply::Tables(shares.into_iter().map(keep).collect())
    }
}
