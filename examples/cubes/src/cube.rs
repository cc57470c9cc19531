//! The one task: solve a cube, or split it.

use std::time::{Duration, Instant};

use allback::{Context, TableRef, Task, TaskError};
use cadical::{Callbacks, Solver};
use serde::{Deserialize, Serialize};

use crate::formula::{self, Formula, Literal};
use crate::split::split;

/// The part of the search in which all of `literals` hold. Its result, if any, is a table with a model.
#[derive(Serialize, Deserialize)]
pub struct Cube {
    pub formula: TableRef,
    pub literals: Vec<Literal>,
    /// How many conflicts the solver may spend on it before it counts as hard.
    pub conflicts: i32,
}

/// A hard cube is halved this many times over.
const HALVINGS: u32 = 4;

impl Task for Cube {
    const NAME: &str = "cube";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let formula = Formula::from_table(&cx.map(&self.formula)?);
        match self.conquer(&formula, cx) {
            Answer::Refuted => cx.add("refuted", 1),
            Answer::Model(model) => {
                let model = cx.put(formula::to_table(&model))?;
                cx.emit(&model)?;
            }
            Answer::Hard => {
                cx.add("split", 1);
                for literals in split(&formula, &self.literals, HALVINGS) {
                    cx.spawn(&Cube { literals, formula: self.formula.clone(), ..self })?;
                }
            }
        }
        Ok(())
    }
}

enum Answer {
    Refuted,
    Model(Vec<Literal>),
    Hard,
}

impl Cube {
    fn conquer(&self, formula: &Formula, cx: &Context) -> Answer {
        let mut solver = Solver::new();
        self.literals.iter().for_each(|&literal| solver.add_clause([literal]));
        formula.clauses().for_each(|clause| solver.add_clause(clause.iter().copied()));
        solver.set_callbacks(Some(UntilCancelled { cx, looked_at: Instant::now() }));
        solver.set_limit("conflicts", self.conflicts).expect("CaDiCaL has this limit");
        match solver.solve() {
            Some(false) => Answer::Refuted,
            Some(true) => {
                let literal = |v| if solver.value(v) == Some(false) { -v } else { v };
                Answer::Model((1..=formula.variables()).map(literal).collect())
            }
            None => Answer::Hard,
        }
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
