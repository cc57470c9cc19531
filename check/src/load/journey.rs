//! A job whose long tasks save their progress, in scopes, in shared goals and outside both.
//!
//! Each step has every kind of effect, so one that is lost or counts twice shows in the answer.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use allback::{Client, Context, Error, Job, Place, Task, TaskError};
use serde::{Deserialize, Serialize};

use super::laden;
use super::table::{Table, everyday_len};
use super::tails::release;
use crate::record::{self, Entry, Footprint, Time};

/// So many walks are members of scopes, and as many again belong to none.
const SCOPES: u32 = 6;
/// So many more are shared goals.
const GOALS: u32 = 3;
const WALKS: u32 = 2 * SCOPES + GOALS;
const STEPS: u32 = 40;
/// Each is used again and again, so a copy that lacks the seen keys runs too many tasks.
const TAGS: u32 = 25;
/// A laden journey also has so many lines of so many tasks, which hand large tables on.
const LINES: u32 = 2;
const HOPS: u32 = 30;

#[derive(Serialize, Deserialize)]
pub struct Journey {
    pub number: u64,
    pub part: Part,
}

#[derive(Serialize, Deserialize)]
pub enum Part {
    Start,
    /// The same, but it then keeps the job open until the faults are over.
    StartAndStay,
    /// Starts the rest, and the lines.
    Laden,
    Hop {
        left: u32,
        table: Option<Table>,
    },
    /// The continuation of a scope around the rest of a line.
    Landed(u32),
    Ask(u32),
    Walk {
        walk: u32,
        from: u32,
        state: Option<Table>,
    },
    Gather(u32),
    Read(Table),
    Unique,
}

type Step = (Footprint, Option<Table>);

impl Task for Journey {
    const NAME: &'static str = "journey";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let mut run = Run { journey: self.number, since: record::now() };
        let outcome = run.play(self.part, cx);
        run.note(None);
        if let Some(error) = outcome.as_ref().err().filter(|error| !super::is_expected(error)) {
            record::write(Entry::Surprise { what: format!("a task got: {error}") });
        }
        Ok(outcome?)
    }
}

struct Run {
    journey: u64,
    since: Time,
}

impl Run {
    fn play(&mut self, part: Part, cx: &mut Context) -> Result<(), Error> {
        let walk = |walk| self.task(Part::Walk { walk, from: 0, state: None });
        match part {
            Part::Start => (0..SCOPES).try_for_each(|scope| {
                cx.spawn_at(away(), &self.task(Part::Ask(scope)))?;
                cx.spawn_at(away(), &walk(SCOPES + scope))
            }),
            Part::StartAndStay => {
                self.play(Part::Start, cx).and_then(|()| cx.flush(0))?;
                while !std::fs::exists("finish")? {
                    if cx.is_cancelled() {
                        return Err(Error::Cancelled);
                    }
                    sleep(Duration::from_millis(300));
                    self.note(None);
                }
                Ok(())
            }
            Part::Laden => {
                let line = self.task(Part::Hop { left: HOPS, table: None });
                (0..LINES).try_for_each(|_| cx.spawn_at(away(), &line))?;
                self.play(Part::Start, cx)
            }
            Part::Hop { left, table } => self.hop(cx, left, table),
            Part::Landed(hops) => {
                let mut got = cx.results::<u32>()?;
                got.sort();
                cx.add("whole lines", got.iter().copied().eq(0..hops).into());
                got.iter().filter(|_| hops < HOPS).try_for_each(|hop| cx.emit(hop))
            }
            Part::Ask(scope) => cx.scope(&self.task(Part::Gather(scope)), |cx| {
                cx.wait_for(goal_of(scope).to_le_bytes(), &walk(goal_of(scope)))?;
                cx.spawn_at(away(), &walk(scope))
            }),
            Part::Walk { walk, from, state } => self.walk(cx, walk, from, state),
            Part::Gather(scope) => {
                let steps = cx.results::<Step>()?;
                cx.add("whole scopes", are_all(&steps, [scope, goal_of(scope)]).into());
                // Several scopes wait for each goal, and the first passes its results on.
                let is_own = |step: &&Step| scope < GOALS || step.0.walk == scope;
                steps.iter().filter(is_own).try_for_each(|step| cx.emit(step))
            }
            Part::Read(table) => read(cx, &table).map(|()| cx.add("reads", 1)),
            Part::Unique => {
                cx.add("unique", 1);
                Ok(())
            }
        }
    }

    /// Every tenth opens a scope. Some read their table, and some take a checkpoint with it.
    fn hop(&mut self, cx: &mut Context, left: u32, table: Option<Table>) -> Result<(), Error> {
        let rng = &mut fastrand::Rng::new();
        sleep(Duration::from_millis(rng.u64(..120)));
        match (rng.u8(..16), &table) {
            (0, Some(table)) => read(cx, table)?,
            (1, _) => cx.checkpoint(&self.task(Part::Hop { left, table: table.clone() }))?,
            _ => {}
        }
        cx.add("hops", 1);
        if left < HOPS {
            cx.emit(&left)?;
        }
        let Some(rest) = left.checked_sub(1) else { return Ok(()) };
        let new = rng.bool().then(|| Table::put(laden::len(rng), |bytes, _| cx.put(bytes)));
        let new = new.transpose()?.inspect(|it| laden::note(record::unique_number(), it.seed));
        let next = self.task(Part::Hop { left: rest, table: new.or(table) });
        match left % 10 {
            0 => cx.scope(&self.task(Part::Landed(left)), |cx| cx.spawn_at(away(), &next)),
            _ => cx.spawn_at(away(), &next),
        }
    }

    fn walk(
        &mut self,
        cx: &mut Context,
        walk: u32,
        from: u32,
        mut state: Option<Table>,
    ) -> Result<(), Error> {
        let (run, rng) = (record::unique_number(), &mut fastrand::Rng::new());
        state.iter().try_for_each(|table| read(cx, table))?;
        for step in from..STEPS {
            sleep(Duration::from_millis(rng.u64(..40 + 40 * u64::from(walk % 5))));
            let footprint = Footprint { walk, step, run };
            let new = (step % 10 == 0).then(|| wrap(cx, state.as_ref(), rng)).transpose()?;
            if let Some(table) = &new {
                cx.spawn_at(away(), &self.task(Part::Read(table.clone())))?;
                state = Some(table.clone());
            }
            let result: Step = (footprint, new);
            if step == 0 {
                cx.offer_max("walk", i64::from(walk), &result)?;
            }
            cx.emit(&result)?;
            cx.add("steps", 1);
            cx.spawn_once(((walk + step) % TAGS).to_le_bytes(), &self.task(Part::Unique))?;
            if rng.u8(..3) == 0 || cx.is_draining() {
                let rest = Part::Walk { walk, from: step + 1, state: state.clone() };
                cx.checkpoint(&self.task(rest))?;
                self.note(Some(footprint));
            }
        }
        Ok(())
    }

    fn task(&self, part: Part) -> Journey {
        Journey { number: self.journey, part }
    }

    fn note(&mut self, saved: Option<Footprint>) {
        let since = std::mem::replace(&mut self.since, record::now());
        record::write(Entry::Travelled { journey: self.journey, since, saved });
    }
}

/// Reads a job that is done, and says what is wrong with its answer. Its tables are read if there is a `reader`.
pub fn audit(
    reader: Option<&Client>,
    job: &Job,
    journey: u64,
    is_laden: bool,
) -> Result<Option<String>, Error> {
    let status = job.status()?;
    let steps: Vec<Step> = job.results().collect::<Result<_, _>>()?;
    let best = job.best::<Step>("walk")?.map(|best| best.result);
    for table in steps.iter().chain(&best).filter_map(|step| step.1.as_ref()) {
        reader.map(|client| table.verify(|reference| client.map(reference))).transpose()?;
        release(table.id());
    }
    record::write(Entry::Footprints { journey, all: steps.iter().map(|step| step.0).collect() });

    let reads = WALKS * STEPS / 10;
    let counts = [("steps", WALKS * STEPS), ("reads", reads), ("unique", TAGS)];
    let (hops, landings) = (LINES * (HOPS + 1), LINES * HOPS / 10);
    let lines = [("hops", hops), ("whole lines", landings)].into_iter().filter(|_| is_laden);
    let counts = counts.into_iter().chain([("whole scopes", SCOPES)]).chain(lines);
    let counts = BTreeMap::from_iter(counts.map(|(name, n)| (name.to_string(), u64::from(n))));
    let tasks =
        u64::from(1 + 2 * SCOPES + WALKS + reads + TAGS + u32::from(is_laden) * (hops + landings));
    let right = (counts, tasks, Some(WALKS - 1), true);
    let best = best.map(|step| step.0.walk);
    let got = (status.counters, status.tally.finished, best, are_all(&steps, 0..WALKS));
    Ok((got != right).then(|| format!("{got:?} for {right:?}")))
}

/// Whether these are the steps of those walks, each once.
fn are_all(steps: &[Step], walks: impl IntoIterator<Item = u32>) -> bool {
    let mut got = Vec::from_iter(steps.iter().map(|(it, _)| (it.walk, it.step)));
    got.sort();
    got.into_iter().eq(walks.into_iter().flat_map(|walk| (0..STEPS).map(move |step| (walk, step))))
}

/// Puts a table that contains the one before.
fn wrap(cx: &mut Context, inner: Option<&Table>, rng: &mut fastrand::Rng) -> Result<Table, Error> {
    let references = Vec::from_iter(inner.map(|inner| inner.reference.clone()));
    let outer = Table::put(everyday_len(rng), |bytes, _| cx.put_with(bytes, &references))?;
    Ok(Table { inner: inner.map(|inner| inner.seed), ..outer })
}

fn read(cx: &mut Context, table: &Table) -> Result<(), Error> {
    table.verify(|reference| cx.map(reference))?;
    match (cx.references(&table.reference)?.pop(), table.inner) {
        (Some(reference), Some(seed)) => {
            Table { reference, seed, inner: None }.verify(|reference| cx.map(reference))?
        }
        (None, None) => {}
        _ => cx.add("wrong references", 1),
    }
    Ok(())
}

fn goal_of(scope: u32) -> u32 {
    2 * SCOPES + scope % GOALS
}

fn away() -> Place {
    Place::Away(fastrand::u64(..))
}
