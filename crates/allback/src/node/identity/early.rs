//! Saves that go on after their put has returned, and waiting for those of other workers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use allback_protocol::tables::Likeness;
use allback_protocol::{JobId, TableId};
use allback_store::{SaveNews, StoreError, Unsaved};
use tokio::sync::{Semaphore, watch};

use super::Identity;
use super::tables::{ROOM_PATIENCE, SAVE_RETRY};
use crate::Error;

/// The save of a table whose put has returned. It goes on if this is dropped.
#[derive(Clone)]
pub(crate) struct EarlySave {
    pub table: TableId,
    pub len: u64,
    stage: watch::Receiver<Stage>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Saving,
    /// The table is saved or freed.
    Needless,
    GivenUp,
}

impl EarlySave {
    pub fn is_needless(&self) -> bool {
        *self.stage.borrow() == Stage::Needless
    }

    pub fn is_given_up(&self) -> bool {
        *self.stage.borrow() == Stage::GivenUp
    }
}

impl Identity {
    /// Saves `table` until that is done, or it is freed, or this identity ends. Where there is no room, it waits for
    /// as long as its run had `worked`, since that must be done again if it gives up.
    pub fn save_early(
        self: &Arc<Self>,
        (table, job): (TableId, JobId),
        unsaved: Unsaved,
        worked: Duration,
    ) -> EarlySave {
        self.store.offer(table, &unsaved);
        let (node, (tell, stage)) = (self.clone(), watch::channel(Stage::Saving));
        let (mut ended, turns) = (self.ended.subscribe(), self.early_turns.of(job));
        let early_save = EarlySave { table, len: unsaved.bytes().len(), stage };
        let save = async move {
            let outcome = tokio::select! {
                outcome = node.keep_trying(table, &unsaved, &turns, worked.max(ROOM_PATIENCE)) => outcome,
                gone = node.store.announce_save(table) => Err(gone),
            };
            drop(unsaved);
            let likeness = outcome.as_ref().ok().copied();
            node.with(|state, _| state.worker.early_puts().handle_end(table, likeness));
            // A drain may have waited for this alone.
            node.stir();
            match outcome {
                Ok(_) | Err(StoreError::Freed(_)) => _ = tell.send_replace(Stage::Needless),
                Err(error) => {
                    tracing::warn!("{error}; the task that put table {table} will run again");
                    tell.send_replace(Stage::GivenUp);
                    node.store.give_up_save(table).await;
                }
            }
        };
        self.store.spawn(async move {
            tokio::select! {
                () = save => {}
                _ = ended.wait_for(|&ended| ended) => {}
            }
        });
        early_save
    }

    async fn keep_trying(
        self: &Arc<Self>,
        table: TableId,
        unsaved: &Unsaved,
        turns: &Semaphore,
        patience: Duration,
    ) -> Result<Likeness, StoreError> {
        let began = Instant::now();
        loop {
            let turn = turns.acquire().await;
            let outcome = self.store.save_for_likeness(table, unsaved.bytes().clone()).await;
            drop(turn);
            match outcome {
                Err(full @ StoreError::TablesFull { .. }) => {
                    // This save takes no turn at the disks, so later ones had better.
                    self.with(|state, now| state.worker.puts().note_short_of_room(now));
                    if began.elapsed() > patience {
                        return Err(full);
                    }
                    tracing::warn!("{full}; waiting");
                }
                outcome => return outcome,
            }
            tokio::time::sleep(SAVE_RETRY).await;
        }
    }

    /// Waits until a save of this worker's has ended, in whatever way.
    pub fn await_early_save(
        self: &Arc<Self>,
        EarlySave { mut stage, .. }: EarlySave,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<(), Error> {
        let ended = async { stage.wait_for(|&it| it != Stage::Saving).await.is_ok() };
        self.wait_for_bytes(ended, is_wanted)?.then_some(()).ok_or(Error::Fenced)
    }

    /// What the home of `table` says of its save, unless it takes longer than `patience`.
    pub fn save_news_within(
        self: &Arc<Self>,
        table: TableId,
        patience: Duration,
    ) -> Result<Option<SaveNews>, Error> {
        self.fetch(false, &|| true, async || {
            tokio::select! {
                news = self.save_news(table, |_| true) => news.map(Some),
                () = self.store.sleep(patience) => Ok(None),
            }
        })
    }

    /// The first news of the save of `table` that `is_enough`.
    pub fn await_save_news(
        self: &Arc<Self>,
        table: TableId,
        is_enough: fn(SaveNews) -> bool,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<SaveNews, Error> {
        self.fetch(false, is_wanted, async || self.save_news(table, is_enough).await)
    }

    /// Home calls a table lost only if it was saved, or if that home is written off with all its tables and escrows.
    async fn save_news(
        &self,
        table: TableId,
        is_enough: fn(SaveNews) -> bool,
    ) -> Result<SaveNews, StoreError> {
        match self.store.await_save_news(table, is_enough).await {
            Err(StoreError::Lost(_)) => Ok(SaveNews::Missing),
            news => news,
        }
    }
}
