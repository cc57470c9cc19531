//! The tasks: one solver on the whole formula, in a race with many on its cubes.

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

/// A hard cube is halved this many times over.
const HALVINGS: u32 = 4;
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
        let model = match conquer(&formula, &[], -1, cx) {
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
        // Loading the formula must not use the time up, or every part would be split again.
        let loading = Duration::from_micros(10) * formula.clauses().count() as u32;
        cx.limit(PATIENCE + loading, &Split(self.clone()))?;
        match conquer(&formula, &self.literals, self.conflicts, cx) {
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

enum Answer {
    Refuted,
    Model(Vec<Literal>),
    /// It ran out of conflicts, or was cancelled.
    Open,
}

/// With -1 for `conflicts` there is no limit.
fn conquer(formula: &Formula, cube: &[Literal], conflicts: i32, cx: &Context) -> Answer {
    let mut solver = Solver::new();
    cube.iter().for_each(|&literal| solver.add_clause([literal]));
    formula.clauses().for_each(|clause| solver.add_clause(clause.iter().copied()));
    solver.set_callbacks(Some(UntilCancelled { cx, looked_at: Instant::now() }));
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

struct UntilCancelled<'a> {
    cx: &'a Context,
    looked_at: Instant,
}

impl Callbacks for UntilCancelled<'_> {
    fn terminate(&mut self) -> bool {
        if self.looked_at.elapsed() < Duration::from_millis(50) {
            return false;
        }
        self.looked_at = Instant::now();
        self.cx.is_cancelled()
    }
}
