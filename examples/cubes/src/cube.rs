//! The tasks: one solver on the whole formula, in a race with many on its cubes.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use allback::{Context, TableRef, Task, TaskError};
use cadical::{Callbacks, Solver};
use serde::{Deserialize, Serialize};

use crate::formula::{self, Formula, Literal};
use crate::split::split;

/// The first task. Each side of the race emits a table with a model, or `None` if there is none.
///
/// Splitting throws away what a solver has learned. Some formulas are easy only with that, and nothing
/// tells them from the others beforehand. So one slot never splits.
#[derive(Serialize, Deserialize)]
pub struct Race {
    pub whole: Cube,
    /// Leaves out the side that never splits.
    pub cubes_only: bool,
}

/// The side that never splits.
#[derive(Serialize, Deserialize)]
pub struct Whole(TableRef);

/// The part of the search in which all of `literals` hold. Its result, if any, is a table with a model.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cube {
    pub formula: TableRef,
    pub literals: Vec<Literal>,
    /// How many conflicts the solver may spend on it before it counts as hard.
    pub conflicts: i32,
}

/// Runs instead of a cube that is hard.
#[derive(Serialize, Deserialize)]
pub struct Split(Cube);

/// Runs once every cube is refuted, or one has a model.
#[derive(Serialize, Deserialize)]
pub struct Conclude;

/// Whether this worker plays a faulty machine, whose solver finds no model of anything.
pub static LIES: AtomicBool = AtomicBool::new(false);

/// A hard cube is halved this many times over.
pub const HALVINGS: u32 = 4;
/// In a large formula conflicts are slow, so a cube is also hard after this long.
const PATIENCE: Duration = Duration::from_secs(10);

impl Task for Race {
    const NAME: &str = "race";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if !self.cubes_only {
            cx.spawn(&Whole(self.whole.formula.clone()))?;
        }
        Ok(cx.scope(&Conclude, |cx| cx.spawn(&self.whole))?)
    }
}

impl Task for Whole {
    const NAME: &str = "whole";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let formula = Formula::from_table(&cx.map(&self.0)?);
        let model = match conquer(&formula, &[], -1, None, cx) {
            Answer::Refuted => None,
            Answer::Model(model) => Some(cx.put(formula::to_table(&model))?),
            Answer::Open => return Err(allback::Error::Cancelled.into()),
        };
        Ok(cx.emit(&model)?)
    }

    fn priority(&self) -> i32 {
        1
    }
}

impl Task for Cube {
    const NAME: &str = "cube";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let formula = Formula::from_table(&cx.map(&self.formula)?);
        cx.limit(patience(&formula), &Split(self.clone()))?;
        match conquer(&formula, &self.literals, self.conflicts, None, cx) {
            Answer::Refuted => cx.add("refuted", 1),
            Answer::Model(model) => {
                let model = cx.put(formula::to_table(&model))?;
                cx.emit(&model)?;
                cx.cancel_scope()?;
            }
            Answer::Open => _ = cx.exceed_limit(),
        }
        Ok(())
    }
}

impl Task for Split {
    const NAME: &str = "split";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let formula = Formula::from_table(&cx.map(&self.0.formula)?);
        cx.add("split", 1);
        for literals in split(&formula, &self.0.literals, HALVINGS) {
            cx.spawn(&Cube { literals, formula: self.0.formula.clone(), ..self.0 })?;
        }
        Ok(())
    }
}

impl Task for Conclude {
    const NAME: &str = "conclude";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        Ok(cx.emit(&cx.results::<TableRef>()?.pop())?)
    }
}

pub enum Answer {
    Refuted,
    Model(Vec<Literal>),
    /// It ran out of conflicts, or was cancelled.
    Open,
}

/// After how long a cube is hard.
pub fn patience(formula: &Formula) -> Duration {
    // Loading the formula must not use the time up, or every part would be split again.
    PATIENCE + Duration::from_micros(10) * formula.clauses().count() as u32
}

/// With -1 for `conflicts` there is no limit. The clauses that the solver learns are added to `proof`.
pub fn conquer(
    formula: &Formula,
    cube: &[Literal],
    conflicts: i32,
    proof: Option<&mut Formula>,
    cx: &Context,
) -> Answer {
    if LIES.load(Relaxed) {
        return Answer::Refuted;
    }
    // CaDiCaL tells of the clauses that it learns from conflicts, and not of those that it finds by simplifying.
    let config = if proof.is_some() { "plain" } else { "default" };
    let mut solver = Solver::with_config(config).expect("CaDiCaL has this configuration");
    cube.iter().for_each(|&literal| solver.add_clause([literal]));
    formula.clauses().for_each(|clause| solver.add_clause(clause.iter().copied()));
    solver.set_callbacks(Some(Listener { cx, proof, looked_at: Instant::now() }));
    solver.set_limit("conflicts", conflicts).expect("CaDiCaL has this limit");
    match solver.solve() {
        Some(false) => Answer::Refuted,
        Some(true) => {
            let literal = |v| if solver.value(v) == Some(false) { -v } else { v };
            Answer::Model((1..=formula.variables()).map(literal).collect())
        }
        None => Answer::Open,
    }
}

struct Listener<'a> {
    cx: &'a Context,
    proof: Option<&'a mut Formula>,
    looked_at: Instant,
}

impl Callbacks for Listener<'_> {
    fn terminate(&mut self) -> bool {
        if self.looked_at.elapsed() < Duration::from_millis(50) {
            return false;
        }
        self.looked_at = Instant::now();
        self.cx.is_cancelled()
    }

    fn max_length(&self) -> i32 {
        if self.proof.is_some() { i32::MAX } else { 0 }
    }

    fn learn(&mut self, clause: &[Literal]) {
        self.proof.iter_mut().for_each(|proof| proof.add(clause.iter().copied()));
    }
}
