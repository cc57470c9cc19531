//! Searches: jobs with goals, shared results, bounds and time limits.
//!
//! As in any job, tasks `0..size` each emit which of their runs counted. A shared goal emits to
//! its waiters instead, so it and its like are numbered from `size` on.

use std::thread::sleep;
use std::time::Duration;

use allback::{Context, Error, Place, Task, TaskError};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::table::Table;
use super::task::Outcome;
use super::{bounds, is_expected, laden, lemmas, loans};
use crate::record::{self, Counted, End, Entry, JobNumber, RunNumber, SECOND, Shape, Time};

/// One task of a search.
#[derive(Serialize, Deserialize, Clone)]
pub struct Seek {
    pub job: JobNumber,
    pub shape: Shape,
    pub size: u32,
    /// Whether its tasks [put large tables](super::laden).
    is_laden: bool,
    pub index: u32,
    pub part: Part,
    parent: Option<RunNumber>,
    table: Option<Table>,
}

/// What a task is to its search.
#[derive(Serialize, Deserialize, Clone, Copy)]
pub enum Part {
    Plain,
    /// A goal that runs once, with a number that only this spawn of it has.
    Goal(u64),
    /// The continuation of a scope in which only goals were spawned.
    Bystander,
    /// It was named by this run, which went over its limit.
    Replaces(RunNumber),
    Shared(lemmas::Part),
}

impl Seek {
    pub fn root(job: JobNumber, shape: Shape, size: u32, is_laden: bool) -> Seek {
        Seek { job, shape, size, is_laden, index: 0, part: Part::Plain, parent: None, table: None }
    }

    /// The same task, if the run that spawns it is not among the job's results.
    pub fn orphaned(self) -> Seek {
        Seek { parent: None, ..self }
    }
}

impl Task for Seek {
    const NAME: &'static str = "seek";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let mut run = Run::begin(self, cx);
        let outcome = run.take_on_tables(cx).and_then(|()| match run.task.shape {
            Shape::Graph => run.visit(cx),
            Shape::Bounded => bounds::run(&mut run, cx),
            Shape::Limited | Shape::Hung => run.race(cx),
            _ => lemmas::run(&mut run, cx),
        });
        // It errs late, which shows whether its goals and waits are dropped.
        let errs = outcome.is_ok() && fastrand::u32(..200) == 0;
        run.end = match &outcome {
            Ok(()) if errs => End::Erred,
            Ok(()) => End::Completed,
            Err(error) if is_expected(error) => End::Stopped,
            Err(error) => {
                record::write(Entry::Surprise { what: format!("a task got: {error}") });
                End::Erred
            }
        };
        outcome?;
        if errs { Err("a planned error".into()) } else { Ok(()) }
    }
}

/// How long a run waits for what must come within 5 s.
pub const LONG_ENOUGH: Time = 7 * SECOND;

/// One run of a task. Its choices are its own, so a rerun does not repeat what was lost.
pub struct Run {
    pub task: Seek,
    pub number: RunNumber,
    pub rng: Rng,
    held: Vec<Table>,
    end: End,
}

impl Drop for Run {
    fn drop(&mut self) {
        let last = self.task.index + 1 == self.task.size;
        record::write(Entry::Ended { run: self.number, end: self.end, last });
    }
}

impl Run {
    fn begin(task: Seek, cx: &Context) -> Run {
        let (number, worker) = (record::unique_number(), cx.worker().to_string());
        record::write(Entry::Began { run: number, job: task.job, index: task.index, worker });
        let (rng, table) = (Rng::with_seed(number), task.table.clone());
        let mut run = Run { task, number, rng, held: Vec::new(), end: End::Stopped };
        table.iter().for_each(|table| run.hold(table));
        run
    }

    /// Keeps a table until the run has ended.
    pub fn hold(&mut self, table: &Table) {
        record::write(Entry::Holds { run: Some(self.number), table: table.id() });
        self.held.push(table.clone());
    }

    fn take_on_tables(&mut self, cx: &mut Context) -> Result<(), Error> {
        if self.task.is_laden
            && let Some(table) = laden::next(cx, self.task.table.as_ref(), &mut self.rng)?
        {
            self.hold(&table);
            laden::note(self.number, table.seed);
            self.task.table = Some(table);
        }
        Ok(())
    }

    /// Gives a table, one time in so many: a small new one, or in a laden job the one that it has.
    pub fn put(&mut self, cx: &mut Context, one_in: u8) -> Result<Option<Table>, Error> {
        if self.rng.u8(..one_in) > 0 {
            return Ok(None);
        } else if self.task.is_laden {
            return Ok(self.task.table.clone());
        }
        let len = loans::small_len(&mut self.rng);
        let table = Table::put(len, |bytes, _| cx.put(bytes))?;
        self.hold(&table);
        Ok(Some(table))
    }

    pub fn child(&self, index: u32, part: Part) -> Seek {
        Seek { index, part, parent: Some(self.number), ..self.task.clone() }
    }

    /// Its children in the tree that reaches every task.
    fn branches(&self) -> std::ops::Range<u32> {
        3 * self.task.index + 1..(3 * self.task.index + 4).min(self.task.size)
    }

    pub fn spawn_branches(&mut self, cx: &mut Context) -> Result<(), Error> {
        self.branches().try_for_each(|index| self.send_away(cx, index))
    }

    fn send_away(&mut self, cx: &mut Context, index: u32) -> Result<(), Error> {
        cx.spawn_at(Place::Away(self.rng.u64(..)), &self.child(index, Part::Plain))
    }

    /// Emits and counts what every task below `size` does.
    pub fn count(&self, cx: &mut Context) -> Result<(), Error> {
        let Seek { index, parent, .. } = self.task;
        let counted = Counted { index, run: self.number, parent };
        cx.add("tasks", 1);
        cx.add_wrapping("runs", self.number);
        cx.max("index", index.into());
        cx.emit(&Outcome { counted, table: None, is_tower: false })
    }

    pub fn work(&mut self, most_ms: u64) {
        sleep(Duration::from_millis(self.rng.u64(..most_ms)));
    }

    /// Spawns its branches and some other tasks as goals. Of eight tasks, one is a plain child, so
    /// that borrowed tasks spawn goals too, and one is the continuation of the task before it.
    fn visit(&mut self, cx: &mut Context) -> Result<(), Error> {
        let (run, Seek { index, size, part, .. }) = (self.number, self.task.clone());
        match part {
            Part::Goal(spawn) => record::write(Entry::Goal { run, spawn }),
            Part::Bystander if !cx.results::<Outcome>()?.is_empty() => {
                record::write(Entry::Surprise { what: "a scope got a goal's result".into() });
            }
            _ => {}
        }
        if let Some(table) = self.task.table.as_ref().filter(|_| self.rng.u8(..4) == 0) {
            table.verify(|reference| cx.map(reference))?;
        }
        self.task.table = self.put(cx, 12)?.or(self.task.table.take());

        let flushes = index % 8 == 1;
        let others = [(); 3].map(|()| self.rng.u32(1..size));
        let goals = self.branches().chain(others).filter(|next| next % 4 != 3);
        let goals = Vec::from_iter(goals.map(|next| {
            let goal = self.child(next, Part::Goal(record::unique_number()));
            if flushes { goal.orphaned() } else { goal }
        }));
        let spawn = |cx: &mut Context| {
            goals.iter().try_for_each(|goal| cx.spawn_once(goal.index.to_le_bytes(), goal))
        };
        if index % 8 == 6 && index + 1 < size {
            cx.scope(&self.child(index + 1, Part::Bystander), spawn)?;
        } else {
            spawn(cx)?;
        }
        if flushes {
            cx.flush(0)?;
        }
        let mut plain = self.branches().filter(|next| next % 8 == 3);
        plain.try_for_each(|next| self.send_away(cx, next))?;
        self.work(8);
        self.count(cx)
    }

    /// Does a task's work under a limit, and ends before that, about then, after it, or never.
    fn race(&mut self, cx: &mut Context) -> Result<(), Error> {
        let run = self.number;
        if let Part::Replaces(replaced) = self.task.part {
            record::write(Entry::Replaces { run, replaced });
            cx.add("replaced", 1);
            if let Some(table) = &self.task.table {
                table.verify(|reference| cx.map(reference))?;
            }
            return self.spawn_branches(cx).and_then(|()| self.count(cx));
        }
        self.task.table = self.put(cx, 12)?.or(self.task.table.take());
        // What it did before the call must be dropped as well as what it does after.
        self.spawn_branches(cx)?;
        let (allowed_ms, hangs) = (self.rng.u64(5..80), self.task.shape == Shape::Hung);
        if hangs && self.task.size > 1 {
            // Its client cancels the job.
            self.hang();
        }
        record::write(Entry::Limited { run, allowed: allowed_ms * 1000 });
        let instead = Seek { part: Part::Replaces(run), ..self.task.clone() };
        cx.limit(Duration::from_millis(allowed_ms), &instead)?;
        if self.task.is_laden {
            record::write(Entry::LimitSet { run });
        }
        self.count(cx)?;
        match self.rng.u8(..4) {
            _ if hangs => self.hang(),
            0 => {
                let until = record::now() + LONG_ENOUGH;
                while !cx.is_cancelled() && record::now() < until {
                    sleep(Duration::from_millis(5));
                }
                if let Some(table) = &self.task.table {
                    table.verify(|reference| cx.map(reference))?;
                }
            }
            1 | 2 => sleep(Duration::from_millis(allowed_ms - 5 + self.rng.u64(..30))),
            _ => {}
        }
        Ok(())
    }

    fn hang(&self) -> ! {
        record::write(Entry::Straggles { run: self.number });
        loop {
            std::thread::park();
        }
    }
}
