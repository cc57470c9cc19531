//! Questions to a table's home.

use std::sync::Arc;
use std::time::Duration;

use allback_protocol::tables::{Answer, ToCatalog};
use allback_protocol::{BankId, JobId, TableId};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::StoreError;
use crate::node::StoreState;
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
    /// Likewise those that have left a question [`UNANSWERED`] times without an answer.
    unanswering: Mutex<FxHashSet<BankId>>,
    pub obstacles: Obstacles,
    /// The waits that have been told of since this time. Thousands of tasks may have the same.
    told: Mutex<(Instant, FxHashSet<(TableId, JobId)>)>,
}

const FIRST_RETRY: Duration = Duration::from_millis(250);
const LAST_RETRY: Duration = Duration::from_millis(750);
/// So many tries take 1.5 s. A home that answers sooner is only far away or busy, and no obstacle.
const UNANSWERED: u32 = 3;

impl Homes {
    pub fn new(send: SendHome) -> Homes {
        let (askers, silent, unanswering, obstacles) = Default::default();
        Homes {
            send,
            askers,
            silent,
            unanswering,
            obstacles,
            told: Mutex::new((Instant::now(), FxHashSet::default())),
        }
    }

    /// Tells a table's home which job needs it, unless that has just been done.
    pub fn tell_of_wait(&self, table: TableId, job: JobId) {
        let mut told = self.told.lock();
        if told.0.elapsed() >= LAST_RETRY {
            *told = (Instant::now(), FxHashSet::default());
        }
        let is_news = told.1.insert((table, job));
        drop(told);
        if is_news {
            (self.send)(table.home(), ToCatalog::Awaited(table, job));
        }
    }

    /// Asks until there is an answer that `pick` takes. It may be one to an earlier question.
    pub async fn ask<T>(
        &self,
        table: TableId,
        question: ToCatalog,
        pick: impl Fn(Answer) -> Option<T>,
    ) -> Result<T, StoreError> {
        let mut answers = self.listen(table);
        let (mut pause, mut tries, mut patience) = (FIRST_RETRY, 0, Patience::new());
        loop {
            (self.send)(table.home(), question.clone());
            let deadline = Instant::now() + pause;
            while let Ok(answer) = timeout_at(deadline, answers.recv()).await {
                let answer = answer.flatten().ok_or(StoreError::Freed(table))?;
                match answer {
                    Answer::Lost => return Err(StoreError::Lost(table)),
                    Answer::Unsaved { is_obstructed, .. } => {
                        (tries, patience) = (0, Patience::new());
                        is_obstructed.then(|| self.obstacles.note(table));
                    }
                    _ => {}
                }
                if let Some(picked) = pick(answer) {
                    return Ok(picked);
                }
            }
            tries += 1;
            if tries >= UNANSWERED {
                self.unanswering.lock().insert(table.home());
            }
            if self.unanswering.lock().contains(&table.home()) {
                self.obstacles.note(table);
            }
            pause = LAST_RETRY.min(2 * pause);
            if patience.wears_thin() {
                tracing::warn!("waiting for bank {}, the home of table {table}", table.home());
            }
        }
    }

    /// All answers about `table` from now on, and `None` for its free.
    pub fn listen(&self, table: TableId) -> mpsc::UnboundedReceiver<Option<Answer>> {
        let (asker, answers) = mpsc::unbounded_channel();
        let mut askers = self.askers.lock();
        askers.retain(|(_, asker)| !asker.is_closed());
        askers.push((table, asker));
        answers
    }

    /// Passes on an answer about `table`, or `None` if it was freed.
    pub fn answer(&self, table: TableId, answer: Option<Answer>) {
        self.silent.lock().remove(&table.home());
        self.unanswering.lock().remove(&table.home());
        for (_, asker) in self.askers.lock().iter().filter(|(about, _)| *about == table) {
            let _ = asker.send(answer.clone());
        }
    }
}

/// Does a `transfer` of a table. If that takes long, the table's home hears for which `job`, and names that if no copy is left.
pub(crate) async fn telling_of_wait<T>(
    node: Arc<StoreState>,
    table: TableId,
    job: Option<JobId>,
    transfer: impl Future<Output = T>,
) -> T {
    let mut transfer = std::pin::pin!(transfer);
    loop {
        match tokio::time::timeout(LAST_RETRY, &mut transfer).await {
            Ok(outcome) => return outcome,
            Err(_) => job.into_iter().for_each(|job| node.homes.tell_of_wait(table, job)),
        }
    }
}

#[tokio::test]
async fn a_home_that_is_only_slow_is_no_obstacle() {
    let (sender, mut sent) = mpsc::unbounded_channel();
    let homes = Homes::new(Box::new(move |_, _| sender.send(()).unwrap()));
    let mut is_obstacle_after = async |serial, tries| {
        let table = TableId::new(BankId::FIRST, serial);
        let home = async {
            for _ in 0..=tries {
                sent.recv().await;
            }
            homes.answer(table, Some(Answer::Recorded));
        };
        tokio::join!(homes.ask(table, ToCatalog::Checksum(table), Some), home).0.unwrap();
        homes.obstacles.has(table)
    };
    assert!(is_obstacle_after(0, UNANSWERED).await);
    assert!(!is_obstacle_after(1, 1).await, "it has answered since");
}
