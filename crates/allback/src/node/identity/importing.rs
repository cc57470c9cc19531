//! Makes the tables of a suspended job anew.

use std::collections::HashSet;
use std::panic::resume_unwind;
use std::sync::{Arc, OnceLock};
use std::thread;

use allback_place::{Index, Storage};
use allback_protocol::nesting::Extent;
use allback_protocol::{BankId, TableId};
use allback_store::{MoveError, StoreError};

use super::{Identity, NewTable};
use crate::{Error, TableRef};

/// Each account waits for a bank's log, so many are opened at once.
const OPENERS: usize = 64;

/// Gives a saved table for each of those in `index`. They are the client's alone, and are freed if it dies.
/// Each goes on under its old id if it `keeps` that.
pub(crate) fn import_tables(
    identity: &Arc<Identity>,
    storage: &Storage,
    index: &Index,
    keeps: impl Fn(TableId) -> bool + Sync,
) -> Result<Vec<TableRef>, Error> {
    let tables = open_accounts(identity, index, keeps)?;
    let ids = Vec::from_iter(tables.iter().map(TableRef::account));
    match identity.wait_for(identity.store.import(storage, index, &ids))? {
        Err(MoveError::Table(StoreError::Freed(_))) => Err(Error::Fenced),
        outcome => Ok(outcome.map(|()| tables)?),
    }
}

fn open_accounts(
    identity: &Arc<Identity>,
    index: &Index,
    keeps: impl Fn(TableId) -> bool + Sync,
) -> Result<Vec<TableRef>, Error> {
    let opened = vec![OnceLock::<TableRef>::new(); index.tables.len()];
    let ring = || Error::NotResumed("its copy has a table that contains itself".into());
    let table = |at: usize| opened[at].get().cloned().ok_or_else(ring);
    // The index has the origins of only these. The records have those of the others.
    let contained: HashSet<_> = index.tables.iter().flat_map(|it| &it.references).collect();
    let open = |&at: &usize| {
        let inner = index.tables[at].references.iter().map(|&inner| table(inner));
        let inner = inner.collect::<Result<Vec<_>, _>>()?;
        let listing = Vec::from_iter(inner.iter().map(|it| (it.account(), it.extent())));
        let extent = Extent::of(index.contents[index.tables[at].content].len, &listing);
        let (home, serial) = index.tables[at].origin.unwrap_or(index.tables[at].id);
        let origin = Some(TableId::new(BankId(home), serial))
            .filter(|&it| contained.contains(&at) && keeps(it));
        let extent = Extent { origin, ..extent };
        let new = NewTable::containing(&inner)?;
        let handle = identity.open(new, &mut |mut answer| identity.await_answer(&mut answer))?;
        opened[at].get_or_init(|| TableRef::new(handle, extent));
        Ok::<_, Error>(())
    };
    for level in index.levels() {
        thread::scope(|scope| {
            let mut openers = Vec::new();
            for some in level.chunks(level.len().div_ceil(OPENERS)) {
                let work = || some.iter().try_for_each(open);
                openers.push(thread::Builder::new().spawn_scoped(scope, work)?);
            }
            openers.into_iter().try_for_each(|it| it.join().unwrap_or_else(|it| resume_unwind(it)))
        })?;
    }
    (0..opened.len()).map(table).collect()
}
