//! Lets jobs that follow each other closely share the table of their program. To put it anew took longer than all the
//! rest of a small job, and each worker had to fetch it again. See journal/warm-jobs.md.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Client;
use crate::node::{Identity, NewTable};
use crate::{Error, TableBytes, TableRef};

/// It counts from the put.
const REUSED_FOR: Duration = Duration::from_secs(5);
/// A table of which no worker shows a copy so soon is put anew. A job would wait for ever for one that has none.
const PATIENCE: Duration = Duration::from_millis(100);

/// A table, with the identity whose fence voids it.
type Put = (Weak<Identity>, TableRef);

/// By the hash of their bytes.
#[derive(Default)]
pub(super) struct RecentPuts(Arc<Mutex<FxHashMap<blake3::Hash, Put>>>);

impl Client {
    /// Like [`Client::put`], but the same bytes give the same table for a few seconds.
    #[doc(hidden)]
    pub fn put_unless_recent(&self, bytes: Vec<u8>) -> Result<TableRef, Error> {
        let (recent, hash) = (&self.0.recent_puts.0, blake3::hash(&bytes));
        let bytes = TableBytes::from(bytes);
        self.through_fences(|identity| {
            let own = Arc::downgrade(identity);
            let known = recent.lock().get(&hash).cloned();
            if let Some((_, table)) = known.filter(|it| it.0.ptr_eq(&own) && !identity.has_ended())
                && self.0.background.wait(identity.store.has_live_copy(table.account(), PATIENCE))
            {
                return Ok(table);
            }
            let table = identity.put(bytes.clone(), NewTable::plain(), &|| true)?;
            recent.lock().insert(hash, (own, table.clone()));
            let recent = Arc::downgrade(recent);
            self.0.background.runtime.spawn(async move {
                tokio::time::sleep(REUSED_FOR).await;
                recent.upgrade().inspect(|it| drop(it.lock().remove(&hash)));
            });
            Ok(table)
        })
    }
}
