//! What a node has lately learned about a table, so that it need not ask for each read.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::tables::{Answer, Digest, Disk, ToCatalog};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use crate::StoreError;
use crate::home::Homes;
use crate::manifest::Manifest;
use crate::patience::Patience;

/// What a table's bytes must match, and who has them.
pub(crate) struct Outline {
    pub digest: Digest,
    pub parent: Option<Disk>,
    pub sources: Vec<Disk>,
    pub at_once: usize,
    /// It comes with the first chunk.
    pub manifest: OnceLock<Arc<Manifest>>,
    /// Whether it comes from the node that is saving the table, and not from home.
    is_unsaved: bool,
    made_at: Instant,
}

#[derive(Default)]
pub(crate) struct Outlines(Mutex<FxHashMap<TableId, Arc<Outline>>>);

/// How long an outline is used. A source that dies meanwhile costs one failed call.
const LIFETIME: Duration = Duration::from_secs(20);
/// By then the table has been saved, and there are better sources.
const UNSAVED_LIFETIME: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(200);

impl Outline {
    /// Puts `question`, which is about `table`, to its home.
    pub async fn ask(
        homes: &Homes,
        table: TableId,
        question: ToCatalog,
    ) -> Result<Outline, StoreError> {
        let outline = |answer| match answer {
            Answer::Sources { digest, parent, sources, at_once } => Some(Outline {
                digest,
                parent,
                sources,
                at_once,
                manifest: OnceLock::new(),
                is_unsaved: false,
                made_at: Instant::now(),
            }),
            _ => None,
        };
        homes.ask(table, question, outline).await
    }

    fn is_fresh(&self) -> bool {
        self.made_at.elapsed() < if self.is_unsaved { UNSAVED_LIFETIME } else { LIFETIME }
    }
}

impl Outlines {
    /// The outline of a table of `len` bytes. It waits for as long as no live worker has a copy.
    pub async fn get(
        &self,
        homes: &Homes,
        table: TableId,
        len: u64,
    ) -> Result<Arc<Outline>, StoreError> {
        let mut patience = Patience::new();
        loop {
            let known = self.0.lock().get(&table).filter(|known| known.is_fresh()).cloned();
            let outline = match known {
                Some(known) => known,
                None => Outline::ask(homes, table, ToCatalog::Find(table)).await?.into(),
            };
            if outline.digest.len != len {
                return Err(StoreError::WrongLength(table));
            }
            if !outline.sources.is_empty() {
                self.0.lock().insert(table, outline.clone());
                return Ok(outline);
            }
            homes.obstacles.note(table);
            if patience.wears_thin() {
                tracing::warn!("waiting for a copy of table {table}: no live worker has one");
            }
            sleep(RETRY).await;
        }
    }

    /// Has readers go to the `saver` of a table that its home does not know of yet.
    pub fn add_unsaved(&self, table: TableId, manifest: Arc<Manifest>, saver: Disk) {
        let outline = Outline {
            digest: manifest.digest(table),
            parent: None,
            sources: vec![saver],
            at_once: 1,
            manifest: manifest.into(),
            is_unsaved: true,
            made_at: Instant::now(),
        };
        self.0.lock().insert(table, outline.into());
    }

    pub fn of_unsaved(&self, table: TableId) -> Option<Arc<Outline>> {
        self.0.lock().get(&table).filter(|it| it.is_unsaved && it.is_fresh()).cloned()
    }

    /// What a table's bytes must match, if that is known.
    pub fn digest(&self, table: TableId) -> Option<Digest> {
        self.0.lock().get(&table).map(|outline| outline.digest)
    }

    pub fn forget(&self, table: TableId) {
        self.0.lock().remove(&table);
    }

    /// Forgets what has grown old.
    pub fn tidy(&self) {
        self.0.lock().retain(|_, outline| outline.is_fresh());
    }
}
