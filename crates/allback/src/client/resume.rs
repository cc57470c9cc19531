//! Reads a suspended job from its place: first the tables, and then the records that refer to them.

use std::collections::HashMap;
use std::sync::Arc;

use allback_place::{Location, PlaceError, Saved, Storage};
use allback_protocol::suspension::records::Page;
use allback_protocol::{BankId, TableId};

use super::loading::Load;
use super::{Client, Job};
use crate::node::{Identity, import_tables};
use crate::{Error, payload};

/// What is to change about a job as it is [resumed](Client::resume_with).
#[derive(Clone, Debug, Default)]
pub struct ResumeOptions {
    /// Another name than it had. That makes it another job, which needs a place of its own.
    pub name: Option<String>,
}

impl Client {
    /// Goes on with a job that was [suspended](Client::suspend) or [backed up](Client::back_up), by any cluster.
    ///
    /// A copy that is damaged or partial is refused. Repeating this is harmless: you get the job that was made of
    /// the same copy. If this is cut short, the job may be there, but cannot be done until this is repeated.
    pub fn resume(&self, from: impl Into<Location>) -> Result<Job, Error> {
        self.resume_with(from, ResumeOptions::default())
    }

    /// The same, under another name.
    pub fn resume_with(
        &self,
        from: impl Into<Location>,
        options: ResumeOptions,
    ) -> Result<Job, Error> {
        let background = &self.0.background;
        let storage = background.wait(Storage::open(from.into()))?;
        loop {
            let identity = self.identity()?;
            let mut saved = background.wait(Saved::open(&storage))?;
            match resume(self, &identity, &mut saved, &options) {
                Err(Error::Fenced) => {}
                Err(Error::Place(PlaceError::Damaged { .. }))
                    if background.wait(saved.is_replaced())? => {}
                outcome => return outcome,
            }
        }
    }
}

fn resume(
    client: &Client,
    identity: &Arc<Identity>,
    saved: &mut Saved,
    ResumeOptions { name }: &ResumeOptions,
) -> Result<Job, Error> {
    let background = &client.0.background;
    let Some(Page::Job(mut record)) = next_page(client, saved)? else {
        return Err(Error::NotResumed("its copy does not begin with a job".into()));
    };
    record.name = name.clone().unwrap_or(record.name);
    let mut load = Load::new(client, saved.id(), (*record).clone())?;
    if let Some(job) = load.job().filter(|_| load.is_whole()) {
        return Ok(job);
    }
    background.wait(saved.check_records())?;
    let index = background.wait(saved.index())?;
    let old_ids = index.tables.iter().map(|it| TableId::new(BankId(it.id.0), it.id.1));
    let tables: HashMap<_, _> =
        old_ids.zip(import_tables(identity, saved.storage(), &index)?).collect();
    let handle = |old| tables.get(&old).map(|it| it.handle.clone());

    load.add(Page::Job(record), handle)?;
    loop {
        match next_page(client, saved) {
            Ok(Some(page)) => load.add(page, handle)?,
            Ok(None) => return load.finish(),
            Err(error) => return load.abandon().and(Err(error)),
        }
    }
}

fn next_page(client: &Client, saved: &mut Saved) -> Result<Option<Page>, Error> {
    let bytes = client.0.background.wait(saved.next_page())?;
    bytes.map(|it| ciborium::from_reader(&it[..]).map_err(payload::encoding)).transpose()
}
