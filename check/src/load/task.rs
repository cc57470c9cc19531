//! The one task type of the load.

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
    tables: Vec<Table>,
    ballast: String,
}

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
        Step { job, shape, size, index: 0, span: size, parent: None, tables, ballast }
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
        let spans = self.child_spans(&mut rng);
        let plain = self.shape == Shape::Tiny && !self.is_last() && rng.u8(..50) > 0;
        let flushed = if !plain && rng.u8(..10) == 0 { spans.len().div_ceil(2) } else { 0 };
        if !plain {
            self.use_tables(cx, run, &mut rng.fork())?;
        }

        let mut index = self.index + 1;
        for (child, &span) in spans.iter().enumerate() {
            let parent = (child >= flushed).then_some(run);
            // Newer references push older ones out, so that tables die in the middle of a job.
            let tables = self.tables.iter().rev().take(2).rev().cloned().collect();
            let place = match rng.u8(..4) {
                _ if self.shape == Shape::Chain => Place::Away(rng.u64(..)),
                _ if plain => Place::Anywhere,
                0 => Place::Anywhere,
                1 => Place::Key(rng.u64(..8)),
                _ => Place::Away(rng.u64(..)),
            };
            let ballast = self.ballast.clone();
            cx.spawn_at(place, &Step { index, span, parent, tables, ballast, ..*self })?;
            index += span;
            if child + 1 == flushed {
                timed("flush", || cx.flush(0))?;
            }
        }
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
        Ok(())
    }

    fn use_tables(&mut self, cx: &mut Context, run: RunNumber, rng: &mut Rng) -> Result<(), Error> {
        let shelf = cx.kept::<Shelf>();
        let large = self.shape == Shape::Large;
        let new = match rng.u8(..40) {
            _ if large && self.index > 0 => None,
            _ if large => Some(Table::put(LARGE_TABLE_BYTES, |bytes| cx.put(bytes))?),
            0 | 1 => Some(Table::put(everyday_len(rng), |bytes| cx.put(bytes))?),
            2 => shelf.oldest(),
            _ => None,
        };
        if let Some(table) = new {
            record::write(Entry::Holds { run: Some(run), table: table.id() });
            if !large && rng.u8(..4) == 0 {
                shelf.keep(&table);
            }
            self.tables.push(table);
        }
        // The last task always reads, since by then the fewest references are left.
        if large || self.is_last() || rng.u8(..8) == 0 {
            for table in &self.tables {
                table.verify(|reference| cx.map(reference))?;
            }
        }
        Ok(())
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
