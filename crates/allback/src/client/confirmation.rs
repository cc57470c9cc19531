//! Finds the tables of a protected job's results, so that it can have its verdict.
//!
//! Only a client's store can walk nested tables. Any client does so that asks about such a job, with or without backups.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use allback_protocol::commit::Request;
use allback_protocol::message::{Answer, Query};
use allback_protocol::resumption::Order;
use allback_protocol::{JobId, TableId};
use allback_store::MoveError;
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
        let client = Client(state, Default::default(), Arc::default(), None);
        client.tell_of_missing(job);
        match client.find_tables(job).and_then(|()| client.tell_home(Order::Confirm(job))) {
            Ok(()) => _ = self.by_job.lock().remove(&job),
            Err(error) => {
                if !*client.0.has_left.borrow() {
                    tracing::warn!("job {job} has no verdict until its tables are found: {error}");
                }
                drop(client);
                thread::sleep(REST);
                self.by_job.lock().entry(job).and_modify(|it| it.is_under_way = false);
            }
        }
    }
}

impl Client {
    pub(super) fn tell_home(&self, order: Order) -> Result<(), Error> {
        self.request(Request::Resume(order), Handles::new()).map(drop)
    }

    /// A table of a protected job could not be read. If it has been written off, the job need not wait for it.
    pub(super) fn note_fault(&self, job: JobId, fault: &MoveError) {
        match fault {
            MoveError::Table(StoreError::Lost(_)) => _ = self.tell_home(Order::Lost(job)),
            &MoveError::NoCopy(table) => {
                self.0.homes.confirmations.by_job.lock().entry(job).or_default().missing =
                    Some(table)
            }
            _ => {}
        }
    }

    /// Has `status` name a table that this client has missed. Its home passes over that once it has a copy, or is freed.
    pub(super) fn tell_of_missing(&self, job: JobId) {
        let missing = self.0.homes.confirmations.by_job.lock().get(&job).and_then(|it| it.missing);
        if let Some(table) = missing {
            _ = self.identity().map(|it| it.store.tell_of_wait(table, job));
        }
    }

    fn find_tables(&self, job: JobId) -> Result<(), Error> {
        let mut after = None;
        loop {
            let Answer::Tables(page) = self.ask(Query::TablesOf(job, after))? else {
                return Err(Error::Protocol);
            };
            let Some(&last) = page.last() else { return Ok(()) };
            let store = self.identity()?.store.clone();
            match self.0.background.wait(store.find_copies(&page)) {
                Ok(()) => after = Some(last),
                Err(fault) => {
                    self.note_fault(job, &fault);
                    return Err(fault.into());
                }
            }
        }
    }
}
