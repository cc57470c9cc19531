//! Saves that go on after their put has returned, and what a table's home says of them.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use allback_protocol::tables::{Answer, ToCatalog};
use allback_protocol::{TableId, WorkerId};
use allback_worker::{LEAST_EARLY_BYTES, Put};

use super::store::DIGEST;
use super::{Identity, State, Table};
use crate::{ms, one_in};

/// A verdict that waited for such a save would be late.
const SLOWEST_SAVE: Duration = ms(9000);
/// It outlasts every limit of the checker but that on a whole run.
const LONG_SAVE: Duration = ms(120_000);

/// The save of a table whose put has returned.
#[derive(Clone)]
pub(super) struct EarlySave {
    pub table: TableId,
    stage: Rc<Cell<Stage>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Saving,
    /// The table is saved or freed.
    Needless,
    GivenUp,
}

/// What a table's home knows of its save.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum News {
    Saved,
    UnderWay(WorkerId),
    Forsaken,
}

impl EarlySave {
    pub fn stage(&self) -> Stage {
        self.stage.get()
    }
}

impl Identity {
    /// Makes a large table and leaves its save to go on, unless the run could not end in an escrow for it.
    pub(super) async fn put_early(
        &self,
        slot: usize,
        len: usize,
        results: usize,
    ) -> Option<(Table, EarlySave)> {
        self.shared.early_save_time.filter(|_| len as u64 >= LEAST_EARLY_BYTES)?;
        let handle = self.reserved_table(|State { worker, bursts, .. }| -> Put {
            let run = bursts[slot].single_out(worker, self.now());
            worker.early_puts().begin(run, results, self.now())
        });
        let handle = handle.await?;
        let save = EarlySave { table: handle.table(), stage: Rc::new(Stage::Saving.into()) };
        self.shared.large_tables.borrow_mut().insert(save.table);
        self.shared.checker().put_early(save.table);
        let mut state = self.state();
        state.early_saves.insert(save.table, save.clone());
        state.new_early_saves.push(save.clone());
        (state.is_stirred, state.wants_driver) = (true, true);
        drop(state);
        Some((self.hold(handle), save))
    }

    /// Saves a table until that is done, or it is freed. In a storm it may give up, as when the disks are full.
    pub(super) async fn save_early(self, EarlySave { table, stage }: EarlySave) {
        let time = self.draw_save_time();
        let saves_end_at = &self.shared.saves_end_at;
        saves_end_at.set(saves_end_at.get().max(self.shared.now() + time));
        let save = async {
            self.sleep(time).await;
            if self.shared.checker().is_stormy() && one_in(&mut self.shared.rng(), 24) {
                return Some(Stage::GivenUp);
            }
            self.save(table).await.ok()?;
            Some(Stage::Needless)
        };
        let announce = async {
            loop {
                let saving = ToCatalog::Saving { table, is_obstructed: false };
                self.state().worker.bank_link().send_to_catalog(table.home(), saving, self.now());
                if self.within(ms(500), |it| it.is_freed(table)).await.is_some() {
                    return None;
                }
            }
        };
        let end = first(save, announce).await;
        let likeness = (end == Some(Stage::Needless)).then_some(DIGEST.likeness);
        self.state().worker.early_puts().handle_end(table, likeness);
        stage.set(end.unwrap_or(Stage::Needless));
        self.state().wants_driver = true;
        if end == Some(Stage::GivenUp) {
            self.shared.trace(format_args!("m{} gives up table {table}", self.machine));
            self.shared.checker().gave_up(table);
            first(self.give_up_save(table), self.until(|it| it.is_freed(table))).await;
        }
        self.state().early_saves.remove(&table);
    }

    /// Whether this worker has the bytes of `table` in memory.
    pub(super) fn is_saving(&self, table: TableId) -> bool {
        self.state().early_saves.get(&table).is_some_and(|it| it.stage() == Stage::Saving)
    }

    pub(super) fn ask_for_news(&self, table: TableId) {
        let mut state = self.state();
        state.worker.bank_link().send_to_catalog(table.home(), ToCatalog::Find(table), self.now());
    }

    fn draw_save_time(&self) -> Duration {
        let (usual, rng) =
            (self.shared.early_save_time.unwrap_or_default(), &mut self.shared.rng());
        let slowest = if self.shared.has_long_saves { LONG_SAVE } else { SLOWEST_SAVE };
        if one_in(rng, 60) { slowest } else { usual.mul_f64(rng.f64()) }
    }

    async fn give_up_save(&self, table: TableId) {
        while !matches!(
            self.ask_catalog(table, ToCatalog::GivenUp(table)).await,
            Ok(Answer::GivenUp | Answer::Recorded) | Err(_)
        ) {}
    }
}

impl State {
    /// What the home of `table` has said of its save in this turn. One that is written off is lost like any saved one.
    pub(super) fn news_of(&self, table: TableId) -> Option<News> {
        let mut answers = self.catalog_answers.iter().rev().filter(|(about, _)| *about == table);
        answers.find_map(|(_, answer)| match *answer {
            Answer::Sources { .. } | Answer::Lost => Some(News::Saved),
            Answer::Unsaved { putter, .. } => Some(News::UnderWay(putter)),
            Answer::Forsaken | Answer::GivenUp => Some(News::Forsaken),
            _ => None,
        })
    }

    /// A free takes its table off the list of saves.
    fn is_freed(&self, table: TableId) -> Option<()> {
        (!self.early_saves.contains_key(&table)).then_some(())
    }
}

/// The outcome of whichever ends first.
async fn first<T>(one: impl Future<Output = T>, other: impl Future<Output = T>) -> T {
    let (mut one, mut other) = (pin!(one), pin!(other));
    poll_fn(|context| match one.as_mut().poll(context) {
        Poll::Pending => other.as_mut().poll(context),
        ready => ready,
    })
    .await
}
