//! Saves that go on after their put has returned, and readers that come before those have ended.

use std::time::Duration;

use allback_protocol::tables::{Answer, ToCatalog};
use allback_protocol::{TableId, WorkerId};
use tokio::time::{Instant, timeout_at};

use crate::{Store, StoreError};

/// How often a putter tells home that it is still saving.
const WORD_INTERVAL: Duration = Duration::from_millis(500);

/// What a table's home knows of its save.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SaveNews {
    /// Its copies are on record.
    Saved,
    /// So they are, but no live worker has one.
    Missing,
    /// This worker has its bytes, and is saving them.
    UnderWay(WorkerId),
    /// Its putter has given up, or has long been silent.
    Forsaken,
}

impl Store {
    /// Keeps telling home that this node is saving `table`, of which it may hold no share. Returns once there is
    /// nothing to save any more, with [`StoreError::Freed`] or [`StoreError::Lost`].
    pub async fn announce_save(&self, table: TableId) -> StoreError {
        self.run(|node| async move {
            let mut answers = node.homes.listen(table);
            loop {
                let is_obstructed = node.homes.obstacles.has(table);
                (node.homes.send)(table.home(), ToCatalog::Saving { table, is_obstructed });
                let next = Instant::now() + WORD_INTERVAL;
                while let Ok(answer) = timeout_at(next, answers.recv()).await {
                    match answer.flatten() {
                        None => return StoreError::Freed(table),
                        Some(Answer::Lost) => return StoreError::Lost(table),
                        Some(_) => {}
                    }
                }
            }
        })
        .await
    }

    /// Has home record that this node will never save `table`, so that nothing goes on waiting for that.
    pub async fn give_up_save(&self, table: TableId) {
        let is_known = |answer| matches!(answer, Answer::GivenUp | Answer::Recorded).then_some(());
        // A table that is freed or lost is awaited by nothing.
        _ = self.ask_home(table, ToCatalog::GivenUp(table), is_known).await;
    }

    /// Asks home about the save of `table` until the news `is_enough`. Home tells of the save's end unasked.
    pub async fn await_save_news(
        &self,
        table: TableId,
        is_enough: fn(SaveNews) -> bool,
    ) -> Result<SaveNews, StoreError> {
        let pick = move |answer| {
            let news = match answer {
                Answer::Sources { sources, .. } if sources.is_empty() => SaveNews::Missing,
                Answer::Sources { .. } => SaveNews::Saved,
                Answer::Unsaved { putter, .. } => SaveNews::UnderWay(putter),
                Answer::Forsaken | Answer::GivenUp => SaveNews::Forsaken,
                _ => return None,
            };
            is_enough(news).then_some(news)
        };
        self.run(|node| async move { node.homes.ask(table, ToCatalog::Find(table), pick).await })
            .await
    }
}
