//! Finds the tables of a protected job's results, so that it can have its verdict.
//!
//! Only a client's store can walk nested tables. Any client does so that asks about such a job, with or without backups.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use allback_protocol::commit::{Refusal, Request};
use allback_protocol::message::{Answer, Query};
use allback_protocol::resumption::Order;
use allback_protocol::{JobId, TableId};
use allback_store::{Found, MoveError, Verified};
use allback_worker::Handles;
use parking_lot::Mutex;

use super::{Client, ClientState};
use crate::{Error, StoreError};

/// A search that has failed is not begun again for so long.
const REST: Duration = Duration::from_secs(1);

/// What a client knows of the tables of protected jobs, by the id that each job had then.
pub(super) struct Confirmations {
    client: Weak<ClientState>,
    by_job: Mutex<BTreeMap<JobId, Search>>,
}

#[derive(Default)]
struct Search {
    is_under_way: bool,
    /// One of which no copy was found. It may be one that no task waits for.
    missing: Option<TableId>,
    verified: Verified,
}

impl Confirmations {
    pub fn new(client: Weak<ClientState>) -> Arc<Confirmations> {
        Arc::new(Confirmations { client, by_job: Mutex::default() })
    }

    /// Looks for the tables of an unconfirmed job in the background, unless that is under way.
    pub fn begin(self: &Arc<Self>, job: JobId) {
        let mut by_job = self.by_job.lock();
        let search = by_job.entry(job).or_default();
        if !search.is_under_way {
            let (this, thread) = (self.clone(), thread::Builder::new().name("confirmation".into()));
            search.is_under_way = thread.spawn(move || this.search(job)).is_ok();
        }
    }

    fn search(&self, job: JobId) {
        let Some(state) = self.client.upgrade() else { return };
        let own = Client(state, Default::default(), Arc::default(), None);
        // One that has left may still wait, but has no store. Its helper leaves again as it is dropped.
        let has_left = *own.0.has_left.borrow();
        let searcher = if has_left { own.reconnect() } else { Ok(own.clone()) };
        match searcher.and_then(|it| it.confirm(job, self.find_tables(&it, job)?)) {
            // The second if it has been confirmed meanwhile, or has gone back.
            Ok(()) | Err(Error::Refused(Refusal::NoSuchJob)) => _ = self.by_job.lock().remove(&job),
            Err(error) => {
                // To leave in the middle of a search fails that.
                if has_left == *own.0.has_left.borrow() {
                    tracing::warn!("job {job} has no verdict until its tables are found: {error}");
                }
                drop(own);
                thread::sleep(REST);
                self.by_job.lock().entry(job).and_modify(|it| it.is_under_way = false);
            }
        }
    }

    fn find_tables(&self, searcher: &Client, job: JobId) -> Result<Found, Error> {
        let (tables, identity) = (searcher.tables_of(job)?, searcher.identity()?);
        self.tell_of_missing(searcher, job);
        let verified = self.by_job.lock().entry(job).or_default().verified.clone();
        let found = searcher.0.background.wait(identity.store.find_copies(&tables, &verified));
        match found {
            Err(MoveError::Table(StoreError::Lost(table))) => {
                searcher.tell_home(Order::Refute(job, table))?
            }
            Err(MoveError::NoCopy(table)) => self.note_missing(job, table),
            _ => {}
        }
        Ok(found?)
    }

    /// Has `status` name a table that was missed. Its home passes over that once it has a copy, or is freed.
    pub fn tell_of_missing(&self, teller: &Client, job: JobId) {
        let missing = self.by_job.lock().get(&job).and_then(|it| it.missing);
        if let Some(table) = missing {
            _ = teller.identity().map(|it| it.store.tell_of_wait(table, job));
        }
    }

    fn note_missing(&self, job: JobId, table: TableId) {
        self.by_job.lock().entry(job).or_default().missing = Some(table);
    }
}

impl Client {
    pub(super) fn tell_home(&self, order: Order) -> Result<(), Error> {
        self.request(Request::Resume(order), Handles::new()).map(drop)
    }

    /// A table of a protected job could not be backed up. If it has been written off, the job need not wait for it.
    pub(super) fn note_fault(&self, job: JobId, fault: &MoveError) {
        match fault {
            MoveError::Table(StoreError::Lost(_)) => _ = self.tell_home(Order::Lost(job)),
            &MoveError::NoCopy(table) => self.0.homes.confirmations.note_missing(job, table),
            _ => {}
        }
    }

    fn confirm(&self, job: JobId, _: Found) -> Result<(), Error> {
        self.tell_home(Order::Confirm(job))
    }

    /// All that an unconfirmed job waits for.
    fn tables_of(&self, job: JobId) -> Result<Vec<TableId>, Error> {
        let mut tables = Vec::new();
        loop {
            match self.ask(Query::TablesOf(job, tables.last().copied()))? {
                Answer::Tables(page) if page.is_empty() => return Ok(tables),
                Answer::Tables(page) => tables.extend(page),
                _ => return Err(Error::Protocol),
            }
        }
    }
}
