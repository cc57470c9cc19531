//! The rules that a run follows with large tables that may not be saved yet, as a real task's thread does.

use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::task::Label;
use allback_worker::{
    Call, Effects, Emitted, FULL_LINE, Handle, IN_SLOT_PATIENCE, Outcome, Run, WaitsFor, Worker,
};

use super::early::{EarlySave, News, Stage};
use super::thread::Stop;
use super::{Identity, State, Table};
use crate::{ms, one_in};

/// What a run knows of the doubtful tables that it may meet.
#[derive(Default)]
pub(super) struct Doubts {
    /// Those that came with its task.
    inputs: Vec<Handle>,
    saves: Vec<EarlySave>,
    /// Whether it can open no escrow any more.
    is_final: bool,
    /// Whether the one that it is in is known to be firm.
    is_firm: bool,
}

enum Doubt {
    Own(EarlySave),
    Input,
    /// Another run has left it on this worker.
    Kept,
}

/// One run of a task, in a slot.
#[derive(Clone, Copy)]
pub(super) struct Doubter<'a> {
    node: &'a Identity,
    pub slot: usize,
    pub label: Label,
}

impl Identity {
    /// Call it before the code of the task has its tables.
    pub(super) fn begin_doubting(&self, slot: usize, call: &Call) -> Doubter<'_> {
        let run = Doubter { node: self, slot, label: call.label };
        let mut inputs = Vec::new();
        if call.label.escrow.is_some() {
            inputs.extend(call.tables.iter().cloned());
            inputs.iter().for_each(Handle::doubt);
            // A real reference says how large its table is.
            let is_small = |it: &&Handle| !self.shared.large_tables.borrow().contains(&it.table());
            inputs.iter().filter(is_small).for_each(Handle::end_doubt);
            inputs.retain(Handle::is_doubtful);
            self.shared.checker().report.member_runs += 1;
        } else {
            run.accept(&call.tables);
        }
        run.doubts(|it| *it = Doubts { inputs, ..Doubts::default() });
        run
    }
}

impl Doubter<'_> {
    /// Makes a table, which is an early put if it can be.
    pub async fn put(self, len: usize, effects: &Effects) -> Option<Table> {
        let Doubter { node, slot, .. } = self;
        if let Some(table) = node.unsaved_table(len).await {
            return Some(table);
        }
        if !self.doubts(|it| it.is_final)
            && let Some((table, save)) = node.put_early(slot, len, result_bytes(effects)).await
        {
            self.doubts(|it| it.saves.push(save));
            return Some(table);
        }
        node.put_and_wait(len).await
    }

    /// Waits until `table` can be read, and says whether that is from this worker's memory.
    pub async fn approach(self, table: &Handle) -> Result<bool, Stop> {
        let Some(doubt) = self.doubt_about(table) else { return Ok(false) };
        if self.node.is_saving(table.table()) {
            return Ok(true);
        }
        let news = self.news_within(IN_SLOT_PATIENCE, table.table(), |_| true);
        if let Doubt::Input = doubt
            && one_in(&mut self.node.shared.rng(), 2)
            && let Some(News::UnderWay(putter)) = self.node.off_the_clock(self.slot, news).await
            && self.with_own_run(|worker, run| {
                let now = self.node.now();
                worker.readers().follow_putter(run, (table, 8 << 20), putter, Duration::ZERO, now)
            })
        {
            return Err(Stop::Hindered);
        }
        self.await_save(table, doubt).await.map(|()| false)
    }

    /// Waits for those of a child's `tables` that no escrow of that child's will wait for.
    pub async fn cover(self, tables: &[Handle]) -> Result<(), Stop> {
        for table in tables {
            match self.doubt_about(table) {
                None | Some(Doubt::Input) => {}
                Some(Doubt::Own(_)) if !self.doubts(|it| it.is_final) => {}
                Some(doubt) => self.await_save(table, doubt).await?,
            }
        }
        Ok(())
    }

    /// Waits until `tables` are saved, for something that names them and may outlast any escrow.
    pub async fn await_saves(self, tables: &[Handle]) -> Result<(), Stop> {
        for table in tables {
            if let Some(doubt) = self.doubt_about(table) {
                self.await_save(table, doubt).await?;
            }
        }
        self.accept(tables);
        Ok(())
    }

    /// Waits for those of `tables` that this run has put.
    pub async fn await_own_saves(self, tables: &[Handle]) -> Result<(), Stop> {
        for table in tables {
            if let Some(save) = self.save_of(table) {
                self.await_save(table, Doubt::Own(save)).await?;
            }
        }
        Ok(())
    }

    /// Call it before any effect that a void could not undo.
    pub async fn settle(self, effects: &Effects) -> Result<(), Stop> {
        self.forgo_escrow(effects).await?;
        let Some(escrow) = self.label.escrow.filter(|_| !self.doubts(|it| it.is_firm)) else {
            return Ok(());
        };
        let Doubter { node, slot, .. } = self;
        let ticket = node.state().worker.escrows().await_firm(escrow, node.now());
        if let Some(ticket) = ticket {
            node.state().wants_driver = true;
            node.shared.checker().report.settlings += 1;
            let answer = async {
                loop {
                    self.wait_counts_as_work();
                    let look = |state: &mut State| match state.outcomes.remove(&ticket) {
                        None => self.is_abandoned(state).then_some(false),
                        Some(outcome) => Some(matches!(outcome, Outcome::Ok)),
                    };
                    if let Some(is_firm) = node.within(ms(1000), look).await {
                        return is_firm;
                    }
                }
            };
            let answer = node.out_of_slot_for(slot, WaitsFor::Escrow, answer);
            if !node.off_the_clock(slot, answer).await {
                return Err(Stop::Hindered);
            }
            node.state().worker.escrows().note_firm(escrow);
        }
        self.accept(&self.doubts(|it| it.inputs.clone()));
        self.doubts(|it| it.is_firm = true);
        Ok(())
    }

    /// Waits as the run would have while it made its `effects`, if none of those is a kept table.
    pub async fn catch_up(self, effects: &Effects) -> Result<(), Stop> {
        if effects.children.iter().any(|child| child.place.is_goal()) {
            self.settle(effects).await?;
        }
        for result in &effects.emitted {
            self.await_saves(&result.tables).await?;
        }
        Ok(())
    }

    /// Has the run do without an escrow of its own if its results have become too large for one.
    pub async fn fit_deposit(self, effects: &Effects) -> Result<(), Stop> {
        let fits = self.doubts(|it| it.saves.is_empty() || it.is_final)
            || self.with_own_run(|it, run| it.escrows().may_open(run, result_bytes(effects)));
        if fits { Ok(()) } else { self.forgo_escrow(effects).await }
    }

    /// Has a run that has returned end in an escrow, if its children carry tables that it has left unsaved.
    pub async fn end(self, effects: &mut Effects) -> Result<(), Stop> {
        let tables = self.own_tables_of_children(effects);
        let is_given_up = |it| self.save_of(it).is_some_and(|it| it.stage() == Stage::GivenUp);
        if !tables.is_empty() && !self.doubts(|it| it.is_final) && !tables.iter().any(is_given_up) {
            let (shared, unsaved) = (&self.node.shared, tables.iter().map(Handle::table).collect());
            let mark = shared.draw_mark();
            // Some tables are so large that a few fill a line.
            let weight = if mark.0 % 8 == 0 { FULL_LINE / 2 } else { 1 };
            if self.with_own_run(|it, run| it.escrows().open(run, effects, (unsaved, weight), mark))
            {
                shared.trace(format_args!("m{} ends a run in an escrow", self.node.machine));
                shared.last_putter.set(Some(self.node.machine));
                shared.checker().report.nested_escrows += u64::from(self.label.escrow.is_some());
                return Ok(());
            }
        }
        self.await_own_saves(&tables).await
    }

    /// Whether the run is in an escrow, and its worker has abandoned it. It may then outlast its job.
    pub fn is_void(self) -> bool {
        self.label.escrow.is_some() && self.is_abandoned(&self.node.state())
    }

    async fn forgo_escrow(self, effects: &Effects) -> Result<(), Stop> {
        self.await_own_saves(&self.own_tables_of_children(effects)).await?;
        self.doubts(|it| it.is_final = true);
        Ok(())
    }

    fn own_tables_of_children(self, effects: &Effects) -> Vec<Handle> {
        let mut own = Vec::<Handle>::new();
        for table in effects.children.iter().flat_map(|child| &child.tables) {
            if self.save_of(table).is_some() && own.iter().all(|it| it.table() != table.table()) {
                own.push(table.clone());
            }
        }
        own
    }

    fn save_of(self, table: &Handle) -> Option<EarlySave> {
        let id = table.is_doubtful().then(|| table.table())?;
        self.doubts(|it| it.saves.iter().find(|it| it.table == id).cloned())
    }

    fn doubt_about(self, table: &Handle) -> Option<Doubt> {
        table.is_doubtful().then_some(())?;
        if let Some(save) = self.save_of(table) {
            return Some(Doubt::Own(save));
        }
        if self.label.escrow.is_none() || self.doubts(|it| it.is_firm) {
            self.with_own_run(|it, run| it.call(run).tables.iter().for_each(Handle::end_doubt));
        } else if self.doubts(|it| it.inputs.iter().any(|it| it.table() == table.table())) {
            return Some(Doubt::Input);
        }
        table.is_doubtful().then_some(Doubt::Kept)
    }

    async fn await_save(self, table: &Handle, doubt: Doubt) -> Result<(), Stop> {
        let node = self.node;
        let is_saved = async {
            while table.is_doubtful() && !self.is_abandoned(&node.state()) {
                self.wait_counts_as_work();
                let is_enough: fn(News) -> bool = match &doubt {
                    Doubt::Own(save) => {
                        let has_ended = || save.stage() != Stage::Saving;
                        let look =
                            |it: &mut State| (has_ended() || self.is_abandoned(it)).then_some(());
                        match node.within(ms(1000), look).await {
                            Some(()) => break,
                            None => continue,
                        }
                    }
                    Doubt::Input => |news| news == News::Saved,
                    Doubt::Kept => |news| !matches!(news, News::UnderWay(_)),
                };
                match self.news_within(ms(500), table.table(), is_enough).await {
                    Some(News::Saved) => table.end_doubt(),
                    // The next run would find the reference again. A new identity has none of this one's.
                    Some(_) => {
                        node.state().worker.departure().leave_after_saves(node.now());
                        node.state().wants_driver = true;
                        node.shared.checker().report.forsaken_tables += 1;
                        return false;
                    }
                    None => {}
                }
            }
            !table.is_doubtful()
        };
        let is_saved = node.out_of_slot_for(self.slot, WaitsFor::Table(table.table()), is_saved);
        if node.off_the_clock(self.slot, is_saved).await { Ok(()) } else { Err(Stop::Hindered) }
    }

    /// Asks the home of `table` about its save, once.
    async fn news_within(
        self,
        limit: Duration,
        table: TableId,
        is_enough: fn(News) -> bool,
    ) -> Option<News> {
        self.node.ask_for_news(table);
        let look = |state: &mut State| {
            let news = state.news_of(table).filter(|&it| is_enough(it));
            (news.is_some() || self.is_abandoned(state)).then_some(news)
        };
        self.node.within(limit, look).await.flatten()
    }

    /// For P5, a run that waits is at work for as long as a save is. A save for which no run waits is no work.
    fn wait_counts_as_work(self) {
        let shared = &self.node.shared;
        if shared.now() < shared.saves_end_at.get() {
            shared.checker().busy_for(self.label.job, Duration::ZERO);
        }
    }

    /// These tables are now where no void would take them back.
    fn accept(self, tables: &[Handle]) {
        let state = self.node.state();
        let run = state.bursts[self.slot].run();
        if !state.worker.is_abandoned(run) {
            tables.iter().for_each(|it| self.node.shared.checker().accepted(state.id, it.table()));
        }
    }

    fn is_abandoned(self, state: &State) -> bool {
        state.worker.is_abandoned(state.bursts[self.slot].run())
    }

    fn doubts<T>(self, work: impl FnOnce(&mut Doubts) -> T) -> T {
        work(&mut self.node.state().bursts[self.slot].doubts)
    }

    fn with_own_run<T>(self, work: impl FnOnce(&mut Worker, &Run) -> T) -> T {
        let State { worker, bursts, wants_driver, .. } = &mut *self.node.state();
        *wants_driver = true;
        let run = bursts[self.slot].single_out(worker, self.node.now());
        work(worker, run)
    }
}

fn result_bytes(effects: &Effects) -> usize {
    effects.emitted.iter().map(Emitted::bytes).sum()
}
