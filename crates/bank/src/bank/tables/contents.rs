//! What tables hold besides their bytes: references to other tables, and clean-up tasks.
//!
//! Both are shares that the table's home keeps until the table's account closes. They are fixed once,
//! before anyone can refer to the table, so tables cannot form a cycle.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Add, Sub};

use allback_catalog::Catalog;
use allback_credit::{Ledger, Share};
use allback_protocol::limits::REFERENCE_BYTES;
use allback_protocol::nesting::{Extent, Listing};
use allback_protocol::tables::{Answer, MAX_LISTED_REFERENCES, ToCatalog};
use allback_protocol::task::Kind;
use allback_protocol::{JobId, TableId, WorkerId};
use serde::{Deserialize, Serialize};

use crate::Rules;
use crate::bank::events::Stamp;

/// A share of each of some tables, with its extent.
pub(crate) type References = Vec<(Share, Extent)>;

/// The contents of those tables that hold more than bytes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Containers {
    by_table: BTreeMap<TableId, Contents>,
    /// What they count toward the limit on the references that clients keep.
    of_clients: usize,
    /// The same for the limit on those that tasks have put.
    of_tasks: usize,
    /// Each job's part of that. A table that was unsaved is no job's, since any worker may have saved it.
    of_jobs: BTreeMap<JobId, usize>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Contents {
    pub references: References,
    pub cleanup: Option<Cleanup>,
    /// Who put the table, and when.
    pub born: WorkerId,
    pub since: Stamp,
    pub is_a_clients: bool,
    pub job: Option<JobId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Cleanup {
    pub kind: Kind,
    pub tables: Vec<Share>,
    pub payload: Vec<u8>,
}

impl Containers {
    /// Roughly the memory that they take, without the tables that they refer to.
    pub fn bytes(&self) -> usize {
        (self.of_clients + self.of_tasks) * size_of::<(Share, Extent)>()
    }

    /// Says what a table contains, if that is the question and is kept here. It never changes, so even a
    /// deposed leader may tell.
    pub fn answer(&self, question: &ToCatalog, catalog: &Catalog) -> Option<(TableId, Answer)> {
        match *question {
            ToCatalog::Describe(table) => {
                let likeness = catalog.get(table)?.digest?.likeness;
                let is_container = self.get(table).is_some_and(|it| !it.references.is_empty());
                let has_cleanup = self.get(table).is_some_and(|it| it.cleanup.is_some());
                Some((table, Answer::Description { likeness, is_container, has_cleanup }))
            }
            ToCatalog::References(table) => {
                let contents = self.get(table)?;
                let is_short = contents.references.len() <= MAX_LISTED_REFERENCES;
                Some((table, Answer::References(is_short.then(|| contents.listing()))))
            }
            ToCatalog::Contents { table, ahead } => {
                let listings = self.list_within(table, ahead.min(MAX_LISTED_REFERENCES))?;
                Some((table, Answer::Contents(listings)))
            }
            _ => None,
        }
    }

    pub fn get(&self, table: TableId) -> Option<&Contents> {
        self.by_table.get(&table)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (TableId, &Contents)> {
        self.by_table.iter().map(|(&table, contents)| (table, contents))
    }

    /// Lists `table`, and then those inside it that are here, breadth first, until that has taken `ahead`
    /// references.
    pub fn list_within(&self, table: TableId, mut ahead: usize) -> Option<Vec<(TableId, Listing)>> {
        let mut listings = vec![(table, self.get(table)?.listing())];
        let inner = |listing: &Listing| Vec::from_iter(listing.iter().map(|&(inner, _)| inner));
        let (mut next, mut seen) = (VecDeque::from(inner(&listings[0].1)), BTreeSet::new());
        next.truncate(ahead);
        while let Some(table) = next.pop_front() {
            let fits = |it: &&Contents| it.references.len() <= ahead && seen.insert(table);
            let Some(listing) = self.get(table).filter(fits).map(Contents::listing) else {
                continue;
            };
            ahead -= listing.len();
            next.extend(inner(&listing));
            listings.push((table, listing));
        }
        Some(listings)
    }

    /// Gives an open table its contents. If it has some already, these are a repeat, and are given back.
    pub fn fill(&mut self, table: TableId, mut contents: Contents, ledger: &mut Ledger) {
        if self.by_table.contains_key(&table) {
            return contents.discard(ledger);
        }
        // Another bank's note would have to go there and back before the next link could be freed.
        contents.references.iter_mut().for_each(|(share, _)| ledger.repatriate(share));
        self.adopt(table, contents);
    }

    /// Takes over a table from a bank that retires, without moving any credit.
    pub fn adopt(&mut self, table: TableId, contents: Contents) {
        self.remove(table);
        self.count(&contents, usize::add);
        self.by_table.insert(table, contents);
    }

    /// Another share of each table that `table` refers to.
    pub fn split(&mut self, table: TableId, ledger: &mut Ledger) -> References {
        let references =
            self.by_table.get_mut(&table).into_iter().flat_map(|it| &mut it.references);
        references.map(|(share, extent)| (ledger.split(share), *extent)).collect()
    }

    pub fn remove(&mut self, table: TableId) -> Option<Contents> {
        self.by_table.remove(&table).inspect(|it| self.count(it, usize::sub))
    }

    /// Whether `contents` are a task's, and too much beside the others. Beyond the `limit`, a job may have only as
    /// many as are left below twice that. So one that has many fails, and leaves room for those that have few.
    pub fn is_too_much_for_tasks(&self, contents: &Contents, limit: usize) -> bool {
        let left = (2 * limit).saturating_sub(self.of_tasks);
        let has_its_part = |job| self.of_jobs.get(&job).unwrap_or(&0) + contents.weight() > left;
        self.of_tasks >= limit && !contents.is_a_clients && contents.job.is_none_or(has_its_part)
    }

    /// Has `contents` `change` each total that they are part of.
    fn count(&mut self, contents: &Contents, change: fn(usize, usize) -> usize) {
        let total = if contents.is_a_clients { &mut self.of_clients } else { &mut self.of_tasks };
        *total = change(*total, contents.weight());
        if let Some(job) = contents.job {
            let part = change(self.of_jobs.remove(&job).unwrap_or(0), contents.weight());
            self.of_jobs.extend((part > 0).then_some((job, part)));
        }
    }

    pub fn of_clients(&self) -> usize {
        self.of_clients
    }

    pub fn of_tasks(&self) -> usize {
        self.of_tasks
    }

    /// Whether a task's table with references could soon be refused here.
    ///
    /// It says so long before, since a worker's puts run ahead of its receipts. A task whose last put crossed the
    /// limit would otherwise lose that table and run again, without an error that counts toward giving it up.
    pub fn may_refuse_references(&self, rules: &Rules) -> bool {
        let limit = rules.tasks_references;
        self.of_tasks() >= limit - limit / 16
    }
}

impl Contents {
    /// Gives back the shares of contents that no table keeps.
    pub fn discard(self, ledger: &mut Ledger) {
        let cleanup = self.cleanup.into_iter().flat_map(|cleanup| cleanup.tables);
        let shares = self.references.into_iter().map(|(share, _)| share).chain(cleanup);
        shares.for_each(|share| ledger.give_back(share));
    }

    pub fn listing(&self) -> Listing {
        self.references.iter().map(|(share, extent)| (share.account(), *extent)).collect()
    }

    /// Its size, besides its shares.
    pub fn bytes(&self) -> usize {
        self.cleanup.as_ref().map_or(0, |cleanup| cleanup.payload.len())
    }

    /// What it counts toward a limit on references.
    fn weight(&self) -> usize {
        1 + self.shares().count() + self.bytes() / REFERENCE_BYTES
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        let cleanup = self.cleanup.iter().flat_map(|cleanup| &cleanup.tables);
        self.references.iter().map(|(share, _)| share).chain(cleanup)
    }
}

#[test]
fn a_table_keeps_its_first_contents() {
    let bank = allback_protocol::BankId::FIRST;
    let (mut containers, mut ledger) = (Containers::default(), Ledger::new(bank, 64));
    let outer = ledger.open().account();
    let [first, second] = [(); 2].map(|()| {
        let (inner, born) = (ledger.open(), WorkerId { bank, serial: 0 });
        let (table, references) = (inner.account(), vec![(inner, Extent::default())]);
        let contents = Contents {
            references,
            cleanup: None,
            born,
            since: Stamp::default(),
            is_a_clients: false,
            job: None,
        };
        containers.fill(outer, contents, &mut ledger);
        table
    });
    assert_eq!(Vec::from_iter(ledger.settle()), [second]);
    assert_eq!(containers.split(outer, &mut ledger)[0].0.account(), first);
}
