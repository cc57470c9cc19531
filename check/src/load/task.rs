//! The tasks of the load.

use std::thread::sleep;
use std::time::{Duration, Instant};

use allback::{Context, Error, Place, Task, TaskError};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::object::CleanUp;
use super::shelf::{SHELF_LIFE, Shelf};
use super::table::{Table, everyday_len};
use super::tree::{Branch, Duty, Spawn};
use super::{LARGE_TABLE_BYTES, crash, is_expected, laden, library, lines, loans, timed, tower};
use crate::record::{self, Counted, End, Entry, RunNumber, Shape};
use crate::trouble::Trouble;

/// One task of a job.
#[derive(Serialize, Deserialize)]
pub struct Step {
    branch: Branch,
    tables: Vec<Table>,
    pub ballast: String,
}

/// What a task emits.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub counted: Counted,
    pub table: Option<Table>,
    /// Whether that is the top of a tower, with a level for each task before this one.
    pub is_tower: bool,
}

impl Step {
    /// The first task of a job.
    pub fn root(branch: Branch, table: Option<Table>) -> Step {
        let ballast = "x".repeat(if branch.shape == Shape::Bulky { 128 << 10 } else { 0 });
        Step { branch, tables: Vec::from_iter(table), ballast }
    }
}

impl Task for Step {
    const NAME: &'static str = "step";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if self.branch.shape == Shape::Fallback && self.branch.is_bad() {
            let mut branch = self.branch;
            branch.duty = Duty::StandIn;
            cx.on_failure(&Step { branch, tables: self.tables.clone(), ballast: String::new() })?;
        }
        let mut run = Run::begin(self, cx);
        if run.step.branch.duty == Duty::Straggle {
            return run.straggle(cx);
        }
        if let Err(error) = run.first_half(cx) {
            return run.end(Err(error));
        }
        let length = run.step.branch.length(&mut run.rng);
        match run.step.branch.shape {
            Shape::Abandoned => run.sit_on_tables(cx, length),
            Shape::Lingering if run.step.branch.is_last() => run.linger(cx, length),
            shape if shape.is_line() && run.step.branch.is_leaf() => run.read_inside(cx, length),
            Shape::Waiting => run.wait_twice(cx, length / 2),
            Shape::Pruned | Shape::Ranked if run.rng.bool() => run.wait_twice(cx, length / 2),
            _ => {
                sleep(length);
                (1..30).take_while(|_| Trouble::Crawling.strikes()).for_each(|_| sleep(length));
                run.finish(cx)
            }
        }
    }

    fn priority(&self) -> i32 {
        self.branch.priority()
    }

    fn slots(&self) -> u32 {
        self.branch.slots()
    }
}

/// Longer than P5 allows, so it shows if a verdict or a continuation waits for a dropped task.
const STRAGGLER_IS_DEAF_FOR: Duration = Duration::from_secs(7);

/// Longer than the epoch after a lost loan lasts, so only its holder's own share keeps a table.
const OUTLASTS_AN_EPOCH: Duration = Duration::from_secs(9);

/// One run of a step. Its end is recorded when it is dropped, as the runtime may do while it waits.
struct Run {
    step: Step,
    number: RunNumber,
    rng: Rng,
    /// Whether it leaves tables alone, and spawns in the simplest way.
    plain: bool,
    end: End,
}

impl Drop for Run {
    fn drop(&mut self) {
        let last = self.step.branch.is_last();
        record::write(Entry::Ended { run: self.number, end: self.end, last });
    }
}

impl Run {
    fn begin(step: Step, cx: &Context) -> Run {
        let (run, branch) = (record::unique_number(), step.branch);
        let worker = cx.worker().to_string();
        record::write(Entry::Began { run, job: branch.job, index: branch.index, worker });
        if branch.duty == Duty::StandIn {
            record::write(Entry::StandsIn { run });
        }
        if branch.shape == Shape::Wide {
            record::write(Entry::Takes { run, slots: branch.slots() });
        }
        for table in &step.tables {
            record::write(Entry::Holds { run: Some(run), table: table.id() });
        }
        let mut rng = if branch.shape.is_fickle() { Rng::with_seed(run) } else { branch.rng() };
        let plain = match branch.shape {
            Shape::Tiny => !branch.is_last() && rng.u8(..50) > 0,
            // A `put` may wait for seconds, and these tasks have few slots to share.
            Shape::Ranked => true,
            Shape::Tower => true,
            // A run that waits for a table gives up its slots.
            Shape::Wide => true,
            // A flush would outlast the task, and its replacement would spawn that child again.
            Shape::Bare => true,
            Shape::Fallback => branch.is_bad(),
            _ => false,
        };
        Run { step, number: run, rng, plain, end: End::Stopped }
    }

    fn first_half(&mut self, cx: &mut Context) -> Result<(), Error> {
        if self.step.branch.is_laden {
            let new = laden::next(cx, self.step.tables.last(), &mut Rng::with_seed(self.number))?;
            new.into_iter().for_each(|table| self.hold(table));
        } else if self.step.branch.shape == Shape::Tower {
            self.raise_tower(cx)?;
        } else if self.step.branch.shape.is_line() {
            self.wrap_table(cx)?;
        } else if self.step.branch.shape.is_fickle() {
            self.pass_tables_on(cx)?;
        } else if self.step.branch.shape == Shape::Library {
            match self.step.tables.last() {
                Some(table) => library::read(cx, table, &mut self.rng.fork())?,
                None => library::put(cx, &mut self.rng.fork()).map(|table| self.hold(table))?,
            }
        } else if !self.plain {
            let mut rng = self.rng.fork();
            self.use_tables(cx, &mut rng)?;
        }
        self.spawn_children(cx)
    }

    fn raise_tower(&mut self, cx: &mut Context) -> Result<(), Error> {
        let top = tower::raise(cx, self.step.tables.last())?;
        self.hold(top.clone());
        if !self.step.branch.is_last() {
            return Ok(());
        }
        tower::descend(&top, self.step.branch.index, |at| Ok((cx.map(at)?, cx.references(at)?)))
    }

    /// A line's first task only finds its first worker, and a leaf only reads.
    fn wrap_table(&mut self, cx: &mut Context) -> Result<(), Error> {
        let (branch, rng) = (self.step.branch, &mut self.rng.fork());
        if branch.index == 0 || branch.is_leaf() {
            return Ok(());
        }
        if self.step.tables.is_empty() {
            let first = lines::begin(cx, branch.job, rng)?;
            self.hold(first);
        }
        for _ in 0..=u8::from(lines::wraps_twice(&branch, rng)) {
            let outer = lines::wrap(cx, branch.job, &self.step.tables[self.step.tables.len() - 1])?;
            self.hold(outer);
        }
        if branch.shape == Shape::KeptLine && rng.u8(..4) == 0 {
            let worker = cx.worker().to_string();
            cx.kept::<Shelf>().keep(&self.step.tables[0], worker, OUTLASTS_AN_EPOCH);
        }
        Ok(())
    }

    /// Takes out a table that is deep inside, and reads it only when the rest of the line is over.
    fn read_inside(mut self, cx: &mut Context, length: Duration) -> Result<(), TaskError> {
        let top =
            self.step.tables.last().filter(|_| length == Duration::from_millis(lines::READER_MS));
        let inner = top.map(|top| lines::unwrap(cx, self.step.branch.job, top)).transpose();
        let read = inner.and_then(|inner| {
            inner.iter().for_each(|inner| self.hold(inner.clone()));
            sleep(length);
            inner.map_or(Ok(()), |inner| inner.verify(|reference| cx.map(reference)))
        });
        match read {
            Ok(()) => self.finish(cx),
            Err(error) => self.end(Err(error)),
        }
    }

    /// Reads, puts and keeps small tables. Few runs keep any one, so none hides another's loss.
    fn pass_tables_on(&mut self, cx: &mut Context) -> Result<(), Error> {
        let (shelf, branch, rng) = (cx.kept::<Shelf>(), self.step.branch, &mut self.rng.fork());
        let is_relay = branch.shape.is_relay();
        let len = match branch.shape {
            Shape::Freight => loans::stub_len,
            Shape::Cargo => loans::large_len,
            _ => loans::small_len,
        };
        let mut inner = None;
        if let Some(table) = self.step.tables.last()
            && (is_relay || branch.is_last() || rng.u8(..16) == 0)
        {
            inner = loans::open(cx, table)?;
        }
        let often = if branch.shape == Shape::Lingering { 8 } else { 40 };
        let new = match rng.u8(..often) {
            0 => shelf.oldest(),
            1 => Some(loans::put_small(cx, None, len, rng)?),
            2 if !is_relay => Some(loans::put_small(cx, self.step.tables.last(), len, rng)?),
            // A relay mostly hands on the reference that it took out, and now and then nests deeper.
            _ if is_relay => {
                let inner = inner.as_ref().filter(|_| rng.u8(..8) > 0);
                Some(loans::put_small(cx, inner.or(self.step.tables.last()), len, rng)?)
            }
            _ => None,
        };
        inner.into_iter().chain(new).for_each(|table| self.hold(table));
        if let Some(table) = self.step.tables.last().filter(|_| rng.u8(..often) == 0) {
            shelf.keep(table, cx.worker().to_string(), OUTLASTS_AN_EPOCH);
        }
        Ok(())
    }

    /// A fault may make this run an orphan. Its rerun then ends at once, and leaves it the last holder.
    fn linger(self, cx: &mut Context, length: Duration) -> Result<(), TaskError> {
        let (strikes, since) = (record::strikes(), Instant::now());
        sleep(length);
        if record::strikes() == strikes {
            return self.finish(cx);
        }
        let mut until = 0;
        while since.elapsed() < OUTLASTS_AN_EPOCH {
            let now = record::now();
            until = if cx.is_cancelled() { until } else { now };
            sleep(Duration::from_millis(50));
        }
        record::write(Entry::Unaware { run: self.number, until });
        match self.step.tables.iter().try_for_each(|table| loans::open(cx, table).map(drop)) {
            Ok(()) => self.finish(cx),
            Err(error) => self.end(Err(error)),
        }
    }

    /// Whether it is cancelled or fenced meanwhile, what it has mapped must stay valid.
    fn sit_on_tables(self, cx: &mut Context, length: Duration) -> Result<(), TaskError> {
        let tables = &self.step.tables;
        let mapped = Vec::from_iter(tables.iter().map(|table| cx.map(&table.reference)));
        sleep(length);
        let verified = tables.iter().zip(mapped).try_for_each(|(table, mapped)| {
            table.verify(|_| mapped)?;
            table.verify(|reference| cx.map(reference))
        });
        match verified {
            Ok(()) => self.finish(cx),
            Err(error) => self.end(Err(error)),
        }
    }

    /// Waits in both of the ways that need no thread.
    fn wait_twice(self, cx: &mut Context, each: Duration) -> Result<(), TaskError> {
        let since = Instant::now();
        cx.after_delay(each, move |cx| {
            if since.elapsed() < each {
                let what = format!("a delay of {each:?} ended after {:?}", since.elapsed());
                record::write(Entry::Surprise { what });
            }
            let future = async move {
                tokio::time::sleep(each).await;
                self
            };
            cx.after(future, Run::finish)
        })
    }

    fn straggle(self, cx: &Context) -> Result<(), TaskError> {
        record::write(Entry::Straggles { run: self.number });
        sleep(STRAGGLER_IS_DEAF_FOR);
        while !cx.is_cancelled() {
            sleep(Duration::from_millis(20));
        }
        self.end(Err(Error::Cancelled))
    }

    fn finish(mut self, cx: &mut Context) -> Result<(), TaskError> {
        let outcome = self.second_half(cx);
        self.end(outcome)
    }

    fn second_half(&mut self, cx: &mut Context) -> Result<(), Error> {
        let (run, branch) = (self.number, self.step.branch);
        let table = self.step.tables.last().filter(|_| match branch.shape {
            Shape::Tower => branch.is_last(),
            _ => !self.plain && self.rng.u8(..16) == 0,
        });
        let is_tower = branch.shape == Shape::Tower && table.is_some();
        cx.emit(&Outcome { counted: branch.counted(run), table: table.cloned(), is_tower })?;
        cx.add("tasks", 1);
        if branch.duty == Duty::StandIn {
            cx.add("replaced", 1);
        }
        cx.add_wrapping("runs", run);
        cx.max("index", branch.index.into());
        if let Some(scope) = branch.gathers {
            let outcomes = cx.results::<Outcome>()?;
            let results = outcomes.iter().map(|outcome| outcome.counted).collect();
            let cancelled = cx.scope_was_cancelled();
            branch.note_opener(run);
            record::write(Entry::Gathered { run, scope, cancelled, results });
            for outcome in outcomes {
                cx.emit(&outcome)?;
                outcome.table.into_iter().for_each(|table| self.hold(table));
            }
        }
        if let Some(scope) = branch.cancels(&mut self.rng) {
            record::write(Entry::Cancels { run, scope });
            cx.cancel_scope()?;
        }
        Ok(())
    }

    fn end(mut self, outcome: Result<(), Error>) -> Result<(), TaskError> {
        if Trouble::Fatal.strikes() {
            crash::announce();
            std::process::abort();
        }
        let errs = self.step.branch.errs();
        if outcome.is_ok() && !errs && Trouble::Broken.strikes() {
            self.end = End::Ailed;
            return Err("the solver cannot be reached".into());
        }
        self.end = match &outcome {
            Ok(()) if errs => End::Erred,
            Ok(()) => End::Completed,
            Err(error) if is_expected(error) => End::Stopped,
            Err(error) => {
                record::write(Entry::Surprise { what: format!("a task got: {error}") });
                End::Erred
            }
        };
        outcome?;
        match errs {
            true if fastrand::bool() => std::panic::resume_unwind(Box::new("a planned panic")),
            true => Err("a planned error".into()),
            false => Ok(()),
        }
    }

    fn spawn_children(&mut self, cx: &mut Context) -> Result<(), Error> {
        use Shape::{Chain, Freight, Hops, Lingering, Relay, Tower};
        let Run { step, rng, plain, .. } = self;
        let mut branches = step.branch.children(self.number, rng);
        let (is_line, last) = (step.branch.shape.is_line(), branches.len().saturating_sub(1));
        let depth = u64::from(cx.depth());
        let place = |i| match rng.u8(..4) {
            // A leaf beside the line stays where it is.
            _ if is_line => lines::place(step.branch.job, depth + u64::from(i == last), rng),
            // A deep line that only keeps away stays in its bank.
            _ if matches!(step.branch.shape, Chain | Tower) && step.branch.job % 2 == 1 => {
                Place::Key(rng.u64(..))
            }
            _ if matches!(
                step.branch.shape,
                Chain | Tower | Hops | Relay | Lingering | Freight
            ) =>
            {
                Place::Away(rng.u64(..))
            }
            _ if *plain => Place::Anywhere,
            0 => Place::Anywhere,
            1 => Place::Key(rng.u64(..8)),
            _ => Place::Away(rng.u64(..)),
        };
        let places: Vec<Place> = (0..branches.len()).map(place).collect();
        let how = step.branch.arrange(&mut branches, *plain, rng);
        // Newer references push older ones out, so that tables die in the middle of a job.
        let tables = &step.tables[step.tables.len().saturating_sub(2)..];
        let child = |(i, branch)| {
            // A line goes on with only the newest table, and its leaf has the one that came.
            let tables = match is_line {
                true if i == last => Vec::from_iter(tables.last().cloned()),
                true => Vec::from_iter(step.tables.first().cloned()),
                false => tables.into(),
            };
            Step { branch, tables, ballast: step.ballast.clone() }
        };
        let children = branches.into_iter().enumerate().map(child);
        let children = Vec::from_iter(places.into_iter().zip(children));

        let spawn = |cx: &mut Context, children: &[(Place, Step)]| {
            children.iter().try_for_each(|(place, child)| cx.spawn_at(*place, child))
        };
        match (how, &children[..]) {
            (Spawn::FlushFirst, [_, rest @ ..]) => {
                spawn(cx, &children[..1])?;
                timed("flush", || cx.flush(0))?;
                spawn(cx, rest)
            }
            (Spawn::LastGathers, [members @ .., (_, then)]) => {
                cx.scope(then, |cx| spawn(cx, members))
            }
            (_, children) => spawn(cx, children),
        }
    }

    fn use_tables(&mut self, cx: &mut Context, rng: &mut Rng) -> Result<(), Error> {
        let (shelf, branch) = (cx.kept::<Shelf>(), self.step.branch);
        let large = branch.shape == Shape::Large;
        let new = match (rng.u8(..60), self.step.tables.first()) {
            _ if large && branch.index > 0 => None,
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
                shelf.keep(&table, cx.worker().to_string(), SHELF_LIFE);
            }
            self.hold(table);
        }
        // The last task always reads, since by then the fewest references are left.
        if large || branch.is_last() || rng.u8(..8) == 0 {
            for table in &self.step.tables {
                loans::open(cx, table)?;
            }
        }
        Ok(())
    }

    /// Keeps a table until the run has ended.
    fn hold(&mut self, table: Table) {
        record::write(Entry::Holds { run: Some(self.number), table: table.id() });
        laden::note(self.number, table.seed);
        self.step.tables.push(table);
    }
}
