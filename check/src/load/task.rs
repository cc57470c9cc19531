//! The tasks of the load.

use std::thread::sleep;
use std::time::Duration;

use allback::{Context, Error, Place, Task, TaskError};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::table::{Table, everyday_len};
use super::worker::Shelf;
use super::{LARGE_TABLE_BYTES, Shape, is_expected, timed};
use crate::record::{self, Counted, End, Entry, JobNumber, RunNumber};

/// Task `index` of a job. Its subtree is the tasks `index..index + span`.
#[derive(Serialize, Deserialize)]
pub struct Step {
    job: JobNumber,
    shape: Shape,
    size: u32,
    index: u32,
    span: u32,
    parent: Option<RunNumber>,
    /// Whether it is the continuation of a scope, whose results it passes on.
    gathers: bool,
    tables: Vec<Table>,
    ballast: String,
}

/// Removes an outside object, which here exists only in the record.
#[derive(Serialize, Deserialize)]
pub struct CleanUp(u64);

/// What a task emits.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub counted: Counted,
    pub table: Option<Table>,
}

impl Step {
    /// The first task of a job.
    pub fn root(job: JobNumber, shape: Shape, size: u32, table: Option<Table>) -> Step {
        let tables = Vec::from_iter(table);
        let ballast = "x".repeat(if shape == Shape::Bulky { 128 << 10 } else { 0 });
        Step {
            job,
            shape,
            size,
            index: 0,
            span: size,
            parent: None,
            gathers: false,
            tables,
            ballast,
        }
    }
}

impl Task for CleanUp {
    const NAME: &'static str = "clean up";

    fn run(self, _: &mut Context) -> Result<(), TaskError> {
        record::write(Entry::CleanedUp { seed: self.0 });
        Ok(())
    }
}

impl Task for Step {
    const NAME: &'static str = "step";

    fn run(mut self, cx: &mut Context) -> Result<(), TaskError> {
        let run = fastrand::u64(..1 << 48);
        let worker = cx.worker().to_string();
        record::write(Entry::Began { run, job: self.job, index: self.index, worker });
        for table in &self.tables {
            record::write(Entry::Holds { run: Some(run), table: table.id() });
        }

        let outcome = self.work(cx, run);
        // Erring this late shows whether a failed run's children and results are really dropped.
        let errs = (self.shape == Shape::Doomed && self.is_last()) || fastrand::u32(..500) == 0;
        let end = match &outcome {
            Ok(()) if errs => End::Erred,
            Ok(()) => End::Completed,
            Err(error) if is_expected(error) => End::Stopped,
            Err(error) => {
                record::write(Entry::Surprise { what: format!("a task got: {error}") });
                End::Erred
            }
        };
        record::write(Entry::Ended { run, end, last: self.is_last() });
        outcome?;
        match errs {
            true if fastrand::bool() => std::panic::resume_unwind(Box::new("a planned panic")),
            true => Err("a planned error".into()),
            false => Ok(()),
        }
    }
}

impl Step {
    /// Every run of a task draws the same numbers, so it has the same children.
    fn work(&mut self, cx: &mut Context, run: RunNumber) -> Result<(), Error> {
        let mut rng = Rng::with_seed(self.job.rotate_left(20) ^ u64::from(self.index));
        let plain = self.shape == Shape::Tiny && !self.is_last() && rng.u8(..50) > 0;
        if !plain {
            self.use_tables(cx, run, &mut rng.fork())?;
        }
        self.spawn_children(cx, run, plain, &mut rng)?;
        sleep(Duration::from_millis(match self.shape {
            Shape::Slow if self.is_last() => 3_000,
            Shape::Short if self.is_last() => rng.u64(2..10),
            Shape::Short | Shape::Chain => rng.u64(..2),
            Shape::Tiny => 0,
            _ => rng.u64(..15),
        }));

        let table = self.tables.last().filter(|_| !plain && rng.u8(..16) == 0).cloned();
        let counted = Counted { index: self.index, run, parent: self.parent };
        cx.emit(&Outcome { counted, table })?;
        cx.add("tasks", 1);
        cx.add("runs", run);
        cx.max("index", self.index.into());
        // A continuation that starts too early leaves its job short of these results.
        for outcome in if self.gathers { cx.results::<Outcome>()? } else { Vec::new() } {
            cx.emit(&outcome)?;
            outcome.table.into_iter().for_each(|table| self.hold(run, table));
        }
        Ok(())
    }

    fn spawn_children(
        &self,
        cx: &mut Context,
        run: RunNumber,
        plain: bool,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        let (mut children, mut index) = (Vec::new(), self.index + 1);
        for span in self.child_spans(rng) {
            let place = match rng.u8(..4) {
                _ if self.shape == Shape::Chain => Place::Away(rng.u64(..)),
                _ if plain => Place::Anywhere,
                0 => Place::Anywhere,
                1 => Place::Key(rng.u64(..8)),
                _ => Place::Away(rng.u64(..)),
            };
            // Newer references push older ones out, so that tables die in the middle of a job.
            let tables = self.tables.iter().rev().take(2).rev().cloned().collect();
            let (parent, ballast) = (Some(run), self.ballast.clone());
            children.push((
                place,
                Step { index, span, parent, gathers: false, tables, ballast, ..*self },
            ));
            index += span;
        }
        let spawn = |cx: &mut Context, children: &[(Place, Step)]| {
            children.iter().try_for_each(|(place, child)| cx.spawn_at(*place, child))
        };
        match (rng.u8(..10), &mut children[..]) {
            (0, [first, rest @ ..]) if !plain => {
                first.1.parent = None;
                spawn(cx, std::slice::from_ref(first))?;
                timed("flush", || cx.flush(0))?;
                spawn(cx, rest)
            }
            (1, [members @ .., (_, then)]) if !plain => {
                then.gathers = true;
                cx.scope(then, |cx| spawn(cx, members))
            }
            (_, children) => spawn(cx, children),
        }
    }

    fn use_tables(&mut self, cx: &mut Context, run: RunNumber, rng: &mut Rng) -> Result<(), Error> {
        let shelf = cx.kept::<Shelf>();
        let large = self.shape == Shape::Large;
        let new = match (rng.u8(..60), self.tables.first()) {
            _ if large && self.index > 0 => None,
            _ if large => Some(Table::put(LARGE_TABLE_BYTES, |bytes, _| cx.put(bytes))?),
            (0, Some(inner)) => {
                let references = std::slice::from_ref(&inner.reference);
                let outer =
                    Table::put(everyday_len(rng), |bytes, _| cx.put_with(bytes, references))?;
                record::write(Entry::Contains { outer: outer.id(), inner: inner.id() });
                Some(Table { inner: Some(inner.seed), ..outer })
            }
            (1, Some(_)) => {
                let object =
                    Table::put(32, |location, seed| cx.put_object(location, &CleanUp(seed)))?;
                record::write(Entry::Object { table: object.id(), seed: object.seed });
                Some(object)
            }
            (0..3, _) => Some(Table::put(everyday_len(rng), |bytes, _| cx.put(bytes))?),
            (3, _) => shelf.oldest(),
            _ => None,
        };
        if let Some(table) = new {
            if !large && rng.u8(..4) == 0 {
                shelf.keep(&table);
            }
            self.hold(run, table);
        }
        // The last task always reads, since by then the fewest references are left.
        if large || self.is_last() || rng.u8(..8) == 0 {
            for table in &self.tables {
                table.verify(|reference| cx.map(reference))?;
                let Some(seed) = table.inner else { continue };
                let [reference] = &cx.references(&table.reference)?[..] else {
                    let why = "other references than it was put with".into();
                    record::write(Entry::Unreadable { table: table.id(), why });
                    continue;
                };
                let inner = Table { reference: reference.clone(), seed, inner: None };
                inner.verify(|reference| cx.map(reference))?;
            }
        }
        Ok(())
    }

    /// Keeps a table until the run has ended.
    fn hold(&mut self, run: RunNumber, table: Table) {
        record::write(Entry::Holds { run: Some(run), table: table.id() });
        self.tables.push(table);
    }

    fn child_spans(&self, rng: &mut Rng) -> Vec<u32> {
        let mut left = self.span - 1;
        let mut spans = Vec::new();
        while left > 0 {
            let span = match (self.shape, spans.len()) {
                (Shape::Chain, 0) => 1,
                (Shape::Chain, _) | (_, 3) => left,
                _ => rng.u32(1..=left),
            };
            spans.push(span);
            left -= span;
        }
        spans
    }

    fn is_last(&self) -> bool {
        self.index + 1 == self.size
    }
}
