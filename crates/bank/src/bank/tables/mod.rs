//! Opens and frees tables, and deals with the shares that are inside them.

pub(crate) mod contents;
pub(crate) mod epochs;
pub(crate) mod pins;

use std::collections::BTreeMap;

use allback_catalog::Catalog;
use allback_credit::{Ledger, Share};
use allback_protocol::commit::{self, Refusal, Reply};
use allback_protocol::limits::{Limit, MAX_CLIENTS_REFERENCES_WITHOUT_ROOM, MAX_PAYLOAD_BYTES};
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::nesting::Extent;
use allback_protocol::status::Totals;
use allback_protocol::task::Kind;
use allback_protocol::{BankId, JobId, TableId, WorkerId};

use self::contents::{Cleanup, Containers, Contents, References};
use super::accounts::jobs::Jobs;
use super::events::Events;
use super::exchange::channel::Channels;
use super::exchange::directory::Directory;
use super::exchange::item::Item;
use super::exchange::remote_call::{Purpose, RemoteCall, TableWork};
use super::homes::envelope::Forwarded;
use super::tasks::job_part::JobParts;
use super::tasks::task::Task;
use super::view::view;
use super::workers::identities::Identities;
use crate::Rules;

/// The jobs of the clean-ups that fall due in one entry.
pub(crate) type CleanupJobs = BTreeMap<Kind, Share>;

view! {
    /// What it takes to open tables, and to give workers and clients handles to them.
    pub(crate) struct TablesView {
        copies { id: BankId }
        reads { rules: Rules, directory: Directory, events: Events, jobs: Jobs, parts: JobParts }
        changes {
            ledger: Ledger,
            catalog: Catalog,
            contents: Containers,
            identities: Identities,
            totals: Totals,
            channels: Channels,
        }
    }
}

impl TablesView<'_> {
    /// Opens a table here. Its `contents`, if any, are kept until it is freed.
    pub(crate) fn open_table(&mut self, contents: Option<Contents>) -> Share {
        let share = self.ledger.open_unique();
        self.catalog.open(share.account());
        contents
            .into_iter()
            .for_each(|contents| self.contents.fill(share.account(), contents, self.ledger));
        self.totals.tables_created += 1;
        share
    }

    /// Gives the worker handles to new reserved ids of `home`, or sends there for them.
    pub(crate) fn keep_reserved_ids(
        &mut self,
        worker: WorkerId,
        home: BankId,
        count: u32,
    ) -> Result<Reply, Refusal> {
        let is_client = self.identities.committing(worker).profile.is_client();
        // A channel to such a bank would never be empty, and this one could never retire.
        if is_client && self.directory.get(home).is_none() && self.directory.removal(home).is_none()
        {
            return Err(Refusal::NoSuchBank);
        }
        let work = |_: &mut Self| Ok(TableWork::ReserveIds(home, count));
        let ids = self.call_home(worker, Purpose::ReservedIds(home), work)?;
        if is_client {
            let unfilled = &mut self.identities.committing(worker).unfilled;
            unfilled.extend(ids.iter().flatten().map(|(share, _)| share.account()));
        }
        Ok(ids.map_or(Reply::Later, |ids| self.hand_out_all(worker, ids)))
    }

    /// Has the home of the reserved id `table` keep `references` in it.
    pub(crate) fn fill(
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
    pub(crate) fn gather(
        &mut self,
        worker: WorkerId,
        commit::Contents { references, cleanup, job }: commit::Contents,
    ) -> Result<Contents, Refusal> {
        if cleanup.is_some() && self.parts.cleanup_bytes() > self.rules.cleanup_bytes {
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
    pub(crate) fn keep_references(
        &mut self,
        worker: WorkerId,
        table: TableId,
    ) -> Result<Reply, Refusal> {
        let references = if table.home() == self.id {
            // Nothing can free the table before this is done, so no share need be split to keep it.
            self.identities.committing(worker).share_of(table).ok_or(Refusal::NoSuchTable)?;
            Some(self.contents.split(table, self.ledger))
        } else {
            self.call_home(worker, Purpose::References(table), |bank| {
                if bank.directory.removal(table.home()).is_some_and(Removal::is_loss) {
                    return Err(Refusal::ContentsLost(table));
                }
                bank.split_handle(worker, table).map(TableWork::Split)
            })?
        };
        Ok(references.map_or(Reply::Later, |references| self.hand_out_all(worker, references)))
    }

    /// Gives the worker a share of a table that it has borrowed, or sends to its home for one.
    pub(crate) fn keep_borrowed(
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

    /// Gives back a request about a job or pin, which is for their home to answer.
    pub(crate) fn take_remote_call(&mut self, remote_call: RemoteCall) -> Option<Forwarded> {
        match remote_call {
            RemoteCall::Out(worker, work) => {
                let (purpose, references) = self.do_work(work);
                let answer = RemoteCall::Back(worker, purpose, references);
                self.channels.with(worker.bank).push(Lane::Work, &Item::RemoteCall(answer));
            }
            RemoteCall::Request(forwarded) => return Some(*forwarded),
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
        None
    }

    /// A table is freed: returns the shares inside it, and gives its clean-up task to be placed.
    ///
    /// The clean-ups of one entry and one kind make one of the `jobs`, which takes turns with the users' jobs.
    /// A job is dropped as a whole if it outgrows a bank, and that must not harm the clean-ups of other code.
    pub(crate) fn release(&mut self, table: TableId, jobs: &mut CleanupJobs) -> Option<Task> {
        let Contents { references, cleanup, born, .. } = self.contents.remove(table)?;
        for (share, _) in references {
            // A chain of tables is freed a link at a time, so no link may wait for the pace.
            self.channels.is_credit_urgent |= share.account().home() != self.id;
            self.ledger.give_back(share);
        }
        let Cleanup { kind, tables, payload } = cleanup?;
        let job = jobs.entry(kind).or_insert_with(|| self.ledger.open());
        let mut task = Task::first(self.ledger.split(job), kind, tables, &payload, born);
        task.history.get_or_insert_default().is_cleanup = true;
        self.totals.tasks_logged += 1;
        Some(task)
    }

    /// Has a table's home do some `work` for a worker, and gives the shares that came of it. If that is
    /// another bank, there are none yet, and the worker asks again when it is prompted.
    fn call_home(
        &mut self,
        worker: WorkerId,
        purpose: Purpose,
        work: impl FnOnce(&mut Self) -> Result<TableWork, Refusal>,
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
        let mut rules = *self.rules;
        if self.jobs.are_refused {
            rules.clients_references =
                rules.clients_references.min(MAX_CLIENTS_REFERENCES_WITHOUT_ROOM);
        }
        work.run(self.contents, self.catalog, self.ledger, &rules)
    }

    fn hand_out_all(&mut self, worker: WorkerId, shares: References) -> Reply {
        let keep = |(share, extent)| (self.hand_out(worker, share), extent);
        Reply::Tables(shares.into_iter().map(keep).collect())
    }

    pub(crate) fn split_handle(
        &mut self,
        worker: WorkerId,
        table: TableId,
    ) -> Result<Share, Refusal> {
        let identity = self.identities.committing(worker);
        let is_unfilled = identity.unfilled.contains(&table);
        let handle = identity.share_of(table).filter(|_| !is_unfilled);
        Ok(self.ledger.split(handle.ok_or(Refusal::NoSuchTable)?))
    }

    /// Makes a share the worker's own, for a handle.
    pub(crate) fn hand_out(&mut self, worker: WorkerId, share: Share) -> TableId {
        let table = share.account();
        let identity = self.identities.committing(worker);
        identity.keep(share, self.events.now(), self.ledger);
        table
    }
}
