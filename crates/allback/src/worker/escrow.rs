//! A run's dealings with large tables that may not be saved yet.
//!
//! One rule keeps them safe: **a task carries a [doubtful](Handle::is_doubtful) table only inside an escrow that waits for it.**
//! So a run passes on its own tables, for which it opens an escrow as it ends, and those that it came with, for which
//! it is in one. Any other way out for a reference waits for the save. And what no void could undo waits
//! until there can be none.

use std::sync::Arc;

use allback_protocol::TableId;
use allback_protocol::mark::Mark;
use allback_store::SaveNews;
use allback_worker::{
    Emitted, Handle, Handles, IN_SLOT_PATIENCE, Outcome, WaitsFor, Worker, escrow_weight,
};

use super::context::Context;
use crate::Error;
use crate::node::{EarlySave, Identity};

/// What a run knows of the doubtful tables that it may meet.
#[derive(Default)]
pub(super) struct Doubts {
    /// Whether any of the rest has been touched. Every tiny task looks at this alone.
    pub has_any: bool,
    /// Those that came with its task, in order, while that is in an escrow which may be void.
    inputs: Vec<TableId>,
    /// The saves of its own early puts.
    saves: Vec<EarlySave>,
    /// Whether it can open no escrow any more.
    is_final: bool,
    /// Whether the one that it is in is known to be firm.
    is_firm: bool,
}

/// How a run has come by a doubtful table.
#[derive(Clone)]
pub(super) enum Doubt {
    Own(EarlySave),
    /// If the table is lost, the run's escrow is void, and the run is abandoned.
    Input,
    /// Another run has left it on this worker.
    Kept,
}

impl Doubts {
    #[inline]
    pub fn clear(&mut self) {
        if self.has_any {
            self.inputs.clear();
            self.saves.clear();
            (self.has_any, self.is_final, self.is_firm) = (false, false, false);
        }
    }

    /// Takes the tables of a task that is in an escrow, before its code has them.
    pub fn note_inputs(&mut self, tables: &[Handle]) {
        tables.iter().for_each(Handle::doubt);
        self.inputs.extend(tables.iter().filter(|it| it.is_doubtful()).map(Handle::table));
        self.inputs.sort_unstable();
        self.has_any |= !self.inputs.is_empty();
    }

    pub fn may_put_early(&self) -> bool {
        !self.is_final
    }

    pub fn note_put(&mut self, save: EarlySave) {
        self.saves.retain(|it| !it.is_needless());
        self.saves.push(save);
        self.has_any = true;
    }

    fn save_of(&self, table: &Handle) -> Option<&EarlySave> {
        // After a rewind a table is doubtful again, and its save, which has ended well, says nothing of that.
        let is_its_save = |it: &&EarlySave| it.table == table.table() && !it.is_needless();
        table.is_doubtful().then(|| self.saves.iter().find(is_its_save))?
    }
}

impl Context {
    /// How this run has come by `table`, unless that is known to be saved.
    #[inline]
    pub(super) fn doubt_about(&mut self, table: &Handle) -> Option<Doubt> {
        if table.is_doubtful() { self.trace(table) } else { None }
    }

    fn trace(&mut self, table: &Handle) -> Option<Doubt> {
        if let Some(save) = self.doubts.save_of(table) {
            return Some(Doubt::Own(save.clone()));
        }
        if self.label.escrow.is_none() || self.doubts.is_firm {
            // A run from before a rewind may have come with the very table that is lost, and must not vouch for it to others.
            let may_vouch = !self.is_cancelled();
            let is_input = self.with_own_run(|it, run, _| {
                let inputs = &it.call(run).tables;
                inputs.iter().filter(|_| may_vouch).for_each(Handle::end_doubt);
                inputs.iter().any(|it| it.table() == table.table())
            });
            if is_input {
                return None;
            }
        } else if self.doubts.inputs.binary_search(&table.table()).is_ok() {
            return Some(Doubt::Input);
        }
        table.is_doubtful().then_some(Doubt::Kept)
    }

    /// Waits for the doubtful tables of the child that was just pushed, unless an escrow of that child's will.
    #[inline(never)]
    pub(super) fn cover_youngest(&mut self) -> Result<(), Error> {
        let (.., tables) = self.youngest.top().expect("it was just pushed");
        for table in Handles::from_iter(tables.iter().filter(|it| it.is_doubtful()).cloned()) {
            match self.doubt_about(&table) {
                None | Some(Doubt::Input) => {}
                Some(Doubt::Own(_)) if !self.doubts.is_final => {}
                Some(doubt) => self.await_save(&table, doubt)?,
            }
        }
        Ok(())
    }

    /// Waits until `tables` are saved, for something that names them and may outlast any escrow.
    #[inline]
    pub(super) fn await_saves(&mut self, tables: &[Handle]) -> Result<(), Error> {
        for table in tables {
            if let Some(doubt) = self.doubt_about(table) {
                self.await_save(table, doubt)?;
            }
        }
        Ok(())
    }

    /// The same for those that this run has put, for a task that would be in no escrow of this run's.
    pub(super) fn await_own_saves(&mut self, tables: &[Handle]) -> Result<(), Error> {
        for table in tables {
            if let Some(save) = self.doubts.save_of(table).cloned() {
                self.await_save(table, Doubt::Own(save))?;
            }
        }
        Ok(())
    }

    /// Call it before any effect that a void could not undo. It waits until nothing that the run has made, or will, can be in
    /// an escrow that is not firm.
    pub(super) fn settle(&mut self) -> Result<(), Error> {
        self.forgo_escrow()?;
        let Some(escrow) = self.label.escrow.filter(|_| !self.doubts.is_firm) else {
            return Ok(());
        };
        let ask = |worker: &mut Worker, now| worker.escrows().await_firm(escrow, now);
        if let Some(answer) = self.identity.begin_asking_if(ask) {
            match self.off_the_clock(|cx| cx.await_slow_answer(WaitsFor::Escrow, answer)) {
                Ok(Outcome::Ok) => {}
                Err(Error::Fenced) => return self.watch(Err(Error::Fenced)),
                // The bank refuses a void one, whose runs are about to be abandoned.
                _ => return self.watch(Err(Error::Cancelled)),
            }
            self.identity.with(|state, _| state.worker.escrows().note_firm(escrow));
        }
        self.doubts.is_firm = true;
        Ok(())
    }

    /// Has the run do without an escrow of its own if its results have become too large for one. To wait only
    /// after it has returned would delay a verdict with no task at work.
    #[cold]
    pub(super) fn fit_deposit(&mut self) -> Result<(), Error> {
        if self.doubts.saves.is_empty() || self.doubts.is_final {
            return Ok(());
        }
        let results = self.result_bytes();
        let fits = self.with_own_run(|worker, run, _| worker.escrows().may_open(run, results));
        if fits { Ok(()) } else { self.forgo_escrow() }
    }

    /// Whether it may be in an escrow that is not firm, so that calls which cannot be undone may wait.
    #[doc(hidden)]
    pub fn is_in_escrow(&self) -> bool {
        self.label.escrow.is_some()
    }

    pub(super) fn result_bytes(&self) -> usize {
        self.effects.emitted.iter().map(Emitted::bytes).sum()
    }

    /// Has a run that has returned end in an escrow, if its children carry tables that it has left unsaved.
    #[inline]
    pub(super) fn end_in_escrow(&mut self) -> Result<(), Error> {
        if self.doubts.saves.is_empty() { Ok(()) } else { self.open_escrow() }
    }

    #[cold]
    fn open_escrow(&mut self) -> Result<(), Error> {
        let tables = self.own_tables_of_children();
        if tables.is_empty() {
            return Ok(());
        }
        let is_given_up = |it| self.doubts.save_of(it).is_some_and(EarlySave::is_given_up);
        if !self.doubts.is_final && !tables.iter().any(is_given_up) {
            let (mut effects, mark) = (std::mem::take(&mut self.effects), Mark(fastrand::u32(..)));
            let bytes = tables.iter().filter_map(|it| Some(self.doubts.save_of(it)?.len)).sum();
            let weight = escrow_weight(bytes, self.identity.store.disk_bytes());
            let unsaved = (tables.iter().map(Handle::table).collect(), weight);
            let is_open = self.with_own_run(|worker, run, _| {
                worker.escrows().open(run, &mut effects, unsaved, mark)
            });
            self.effects = effects;
            if is_open {
                return Ok(());
            }
        }
        self.await_own_saves(&tables)
    }

    fn forgo_escrow(&mut self) -> Result<(), Error> {
        if !self.doubts.is_final && !self.doubts.saves.is_empty() {
            let tables = self.own_tables_of_children();
            self.await_own_saves(&tables)?;
        }
        (self.doubts.has_any, self.doubts.is_final) = (true, true);
        Ok(())
    }

    /// Each once, and only while it is doubtful.
    fn own_tables_of_children(&mut self) -> Vec<Handle> {
        self.children();
        let mut own = Vec::<Handle>::new();
        for table in self.effects.children.iter().flat_map(|child| &child.tables) {
            if self.doubts.save_of(table).is_some()
                && own.iter().all(|it| it.table() != table.table())
            {
                own.push(table.clone());
            }
        }
        own
    }

    #[cold]
    fn await_save(&mut self, table: &Handle, doubt: Doubt) -> Result<(), Error> {
        self.off_the_clock(|cx| {
            // Most such tables are saved by now, and to get a slot back may take far longer than to ask.
            if !matches!(doubt, Doubt::Own(_)) && cx.ask_of_save(table)? == Some(SaveNews::Saved) {
                return Ok(());
            }
            cx.leave_slot_for(WaitsFor::Table(table.table()), |node, _, is_wanted| {
                resolve(node, table, doubt, is_wanted)
            })
        })
    }

    /// What the home of `table` says of its save, if it does so soon.
    pub(super) fn ask_of_save(&mut self, table: &Handle) -> Result<Option<SaveNews>, Error> {
        let news = self.identity.save_news_within(table.table(), IN_SLOT_PATIENCE);
        if let Ok(Some(SaveNews::Saved)) = news {
            table.end_doubt();
        }
        self.watch(news)
    }
}

/// Waits until `table` is saved. If it never will be, the run cannot count, and its task is not to blame.
pub(super) fn resolve(
    node: &Arc<Identity>,
    table: &Handle,
    doubt: Doubt,
    is_wanted: &dyn Fn() -> bool,
) -> Result<(), Error> {
    let is_input = matches!(doubt, Doubt::Input);
    let is_enough: fn(SaveNews) -> bool = match doubt {
        _ if !table.is_doubtful() => return Ok(()),
        Doubt::Own(save) => {
            node.await_early_save(save, is_wanted)?;
            return if table.is_doubtful() { Err(Error::Cancelled) } else { Ok(()) };
        }
        Doubt::Input => |news| matches!(news, SaveNews::Saved | SaveNews::Missing),
        Doubt::Kept => |news| !matches!(news, SaveNews::UnderWay(_)),
    };
    if node.await_save_news(table.table(), is_enough, is_wanted)? == SaveNews::Saved || is_input {
        table.end_doubt();
        return Ok(());
    }
    // The next run would find the reference again. A new identity has none of this one's.
    tracing::warn!("a task has kept table {}, which is lost", table.table());
    node.with(|state, now| state.worker.departure().leave_after_saves(now));
    node.stir();
    Err(Error::Cancelled)
}
