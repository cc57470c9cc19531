//! Opens and frees tables, and deals with the shares that are inside them.

use allback_credit::Share;
use allback_protocol::commit::{self, Refusal, Reply};
use allback_protocol::limits::MAX_PAYLOAD_BYTES;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::nesting::Extent;
use allback_protocol::status::EventKind;
use allback_protocol::task::Place;
use allback_protocol::{TableId, WorkerId};

use super::Bank;
use super::channel::Item;
use super::contents::{Cleanup, Contents, References};
use super::errand::{Errand, Purpose};
use super::identities::Identity;
use super::parcel::Parcel;
use super::task::Task;

impl Bank {
    /// Opens a table here. Its `contents`, if any, are kept until it is freed.
    pub(super) fn open_table(&mut self, mut contents: Option<Contents>) -> Share {
        // Another bank's note would have to go there and back before the next link could be freed.
        let inner = contents.iter_mut().flat_map(|contents| &mut contents.references);
        inner.for_each(|(share, _)| self.ledger.repatriate(share));
        let share = self.ledger.open();
        self.catalog.open(share.account());
        self.contents.extend(contents.map(|contents| (share.account(), contents)));
        self.totals.tables_created += 1;
        share
    }

    /// Has the home of `table`, which is among `references`, open a table that contains them.
    pub(super) fn open_table_beside(
        &mut self,
        worker: WorkerId,
        table: TableId,
        references: Vec<(TableId, Extent)>,
        nonce: u64,
    ) -> Result<Reply, Refusal> {
        let purpose = Purpose::Opening(nonce);
        let identity = self.identities.committing(worker);
        let share = if let Some(errand) = identity.errands.get_mut(&purpose) {
            let Some((share, _)) = errand.as_mut().and_then(Vec::pop) else {
                return Ok(Reply::Later);
            };
            identity.errands.remove(&purpose);
            share
        } else {
            references.iter().find(|(inner, _)| *inner == table).ok_or(Refusal::NoSuchTable)?;
            let contents = self.gather(worker, commit::Contents { references, cleanup: None })?;
            if table.home() != self.id {
                self.identities.committing(worker).errands.insert(purpose, None);
                let errand = Errand::Open { worker, nonce, contents: contents.into() };
                self.channels.with(table.home()).push(Lane::Work, &Item::Errand(errand));
                return Ok(Reply::Later);
            }
            self.open_table(Some(contents))
        };
        Ok(Reply::Table(self.hand_out(worker, share), Extent::default()))
    }

    /// Splits shares off the worker's for all that a new table is to hold.
    ///
    /// The table's own account is not open yet, so tables cannot form a cycle.
    pub(super) fn gather(
        &mut self,
        worker: WorkerId,
        commit::Contents { references, cleanup }: commit::Contents,
    ) -> Result<Contents, Refusal> {
        let identity = self.identities.committing(worker);
        let of_cleanup = cleanup.iter().flat_map(|cleanup| &cleanup.tables);
        let mut named = references.iter().map(|(table, _)| table).chain(of_cleanup);
        let payload_bytes = cleanup.as_ref().map_or(0, |cleanup| cleanup.payload.len());
        if payload_bytes.max(5 * named.clone().count()) > MAX_PAYLOAD_BYTES {
            return Err(Refusal::Oversized);
        }
        if !named.all(|&table| identity.share_of(table).is_some()) {
            return Err(Refusal::NoSuchTable);
        }
        let mut split =
            |table| self.ledger.split(identity.share_of(table).expect("it was checked"));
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
        })
    }

    /// Gives the worker a handle to each table in `table`, or sends to its home for them.
    pub(super) fn keep_references(
        &mut self,
        worker: WorkerId,
        table: TableId,
    ) -> Result<Reply, Refusal> {
        let identity = self.identities.committing(worker);
        let purpose = Purpose::References(table);
        let references = if table.home() == self.id {
            identity.share_of(table).ok_or(Refusal::NoSuchTable)?;
            self.split_references(table)
        } else if let Some(errand) = identity.errands.get_mut(&purpose) {
            let Some(references) = errand.take() else { return Ok(Reply::Later) };
            identity.errands.remove(&purpose);
            references
        } else if self.directory.removal(table.home()).is_some_and(Removal::is_loss) {
            return Err(Refusal::ContentsLost(table));
        } else {
            let share = self.ledger.split(identity.share_of(table).ok_or(Refusal::NoSuchTable)?);
            identity.errands.insert(purpose, None);
            let errand = Item::Errand(Errand::Out { worker, table: share });
            self.channels.with(table.home()).push(Lane::Work, &errand);
            return Ok(Reply::Later);
        };
        let keep = |(share, extent)| (self.hand_out(worker, share), extent);
        Ok(Reply::Tables(references.into_iter().map(keep).collect()))
    }

    pub(super) fn run_errand(&mut self, errand: Errand) {
        match errand {
            Errand::Out { worker, table: share } => {
                let table = share.account();
                let (purpose, references) =
                    (Purpose::References(table), self.split_references(table));
                let errand = Errand::Back { worker, purpose, references };
                self.channels.with(worker.bank).push(Lane::Work, &Item::Errand(errand));
                self.ledger.give_back(share);
            }
            Errand::Open { worker, nonce, contents } => {
                let references = vec![(self.open_table(Some(*contents)), Extent::default())];
                let errand = Errand::Back { worker, purpose: Purpose::Opening(nonce), references };
                self.channels.with(worker.bank).push(Lane::Work, &Item::Errand(errand));
            }
            Errand::Back { worker, purpose, references } => {
                // An errand that was abandoned and made again comes back twice.
                let awaits = |it: &&mut Identity| matches!(it.errands.get(&purpose), Some(None));
                match self.identities.live.get_mut(&worker).filter(awaits) {
                    Some(identity) => {
                        identity.errands.insert(purpose, Some(references));
                        identity.errands_back += 1;
                    }
                    None => {
                        references.into_iter().for_each(|(share, _)| self.ledger.give_back(share))
                    }
                }
            }
        }
    }

    /// A table is freed: returns the shares inside it, and starts its clean-up task.
    ///
    /// The clean-ups of one entry make one `job`, which takes turns with the users' jobs.
    pub(super) fn release(&mut self, table: TableId, job: &mut Option<Share>) {
        let Some(Contents { references, cleanup, born, .. }) = self.contents.remove(&table) else {
            return;
        };
        for (share, _) in references {
            // A chain of tables is freed a link at a time, so no link may wait for the pace.
            self.is_credit_urgent |= share.account().home() != self.id;
            self.ledger.give_back(share);
        }
        if let Some(Cleanup { kind, tables, payload }) = cleanup {
            let job = job.get_or_insert_with(|| self.ledger.open());
            let task = Task::first(self.ledger.split(job), kind, tables, &payload, born);
            self.totals.tasks_logged += 1;
            self.place_here(Place::Anywhere, task);
        }
    }

    /// Nobody reads what a clean-up task reports, and its failure stops no other, unless they have
    /// outgrown a bank.
    pub(super) fn file_for_cleanup(&mut self, mut parcel: Parcel) {
        if parcel.ending.is_some() {
            self.cancel(parcel.share.account());
        }
        if let Some(failure) = parcel.failure.take() {
            self.events.push(EventKind::CleanupFailed { error: failure.error });
        }
        parcel.discard(&mut self.ledger);
    }

    fn split_references(&mut self, table: TableId) -> References {
        let references =
            self.contents.get_mut(&table).into_iter().flat_map(|it| &mut it.references);
        references.map(|(share, extent)| (self.ledger.split(share), *extent)).collect()
    }
}
