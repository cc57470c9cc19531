//! Questions to a table's home.

use std::time::Duration;

use allback_protocol::tables::{Answer, ToCatalog};
use allback_protocol::{BankId, TableId};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::StoreError;
use crate::obstacles::Obstacles;
use crate::patience::Patience;

/// Sends a message towards a bank's catalog, without blocking. It may lose it.
pub type SendHome = Box<dyn Fn(BankId, ToCatalog) + Send + Sync>;

/// Talks to tables' homes over a route that may lose messages.
pub(crate) struct Homes {
    pub send: SendHome,
    /// Questions in progress: about one for each slot at most. `None` tells one of a free.
    askers: Mutex<Vec<(TableId, mpsc::UnboundedSender<Option<Answer>>)>>,
    /// The homes that were found silent, and have given no answer since.
    pub silent: Mutex<FxHashSet<BankId>>,
    pub obstacles: Obstacles,
}

const FIRST_RETRY: Duration = Duration::from_millis(250);
const LAST_RETRY: Duration = Duration::from_millis(750);

impl Homes {
    pub fn new(send: SendHome) -> Homes {
        let (askers, silent, obstacles) = Default::default();
        Homes { send, askers, silent, obstacles }
    }

    /// Asks until there is an answer that `pick` takes. It may be one to an earlier question.
    pub async fn ask<T>(
        &self,
        table: TableId,
        question: ToCatalog,
        pick: impl Fn(Answer) -> Option<T>,
    ) -> Result<T, StoreError> {
        let (asker, mut answers) = mpsc::unbounded_channel();
        {
            let mut askers = self.askers.lock();
            askers.retain(|(_, asker)| !asker.is_closed());
            askers.push((table, asker));
        }
        let (mut pause, mut patience) = (FIRST_RETRY, Patience::new());
        loop {
            (self.send)(table.home(), question.clone());
            let deadline = Instant::now() + pause;
            while let Ok(answer) = timeout_at(deadline, answers.recv()).await {
                let answer = answer.flatten().ok_or(StoreError::Freed(table))?;
                if answer == Answer::Lost {
                    return Err(StoreError::Lost(table));
                }
                if let Some(picked) = pick(answer) {
                    return Ok(picked);
                }
            }
            self.obstacles.note(table);
            pause = LAST_RETRY.min(2 * pause);
            if patience.wears_thin() {
                tracing::warn!("waiting for bank {}, the home of table {table}", table.home());
            }
        }
    }

    /// Passes on an answer about `table`, or `None` if it was freed.
    pub fn answer(&self, table: TableId, answer: Option<Answer>) {
        self.silent.lock().remove(&table.home());
        for (_, asker) in self.askers.lock().iter().filter(|(about, _)| *about == table) {
            let _ = asker.send(answer.clone());
        }
    }
}
