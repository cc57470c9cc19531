//! The one task: solve a cube, or split it.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use allback::{Context, TableRef, Task, TaskError};
use cadical::{Callbacks, Solver};
use serde::{Deserialize, Serialize};

use crate::formula::{self, Literal};

/// The part of the search in which all of `literals` hold. Its result, if any, is a table with a model.
#[derive(Serialize, Deserialize)]
pub struct Cube {
    pub formula: TableRef,
    pub literals: Vec<Literal>,
    /// How many conflicts the solver may spend on it before it counts as hard.
    pub conflicts: i32,
}

/// A hard cube is split on this many variables at once.
const SPLIT_VARIABLES: usize = 3;

impl Task for Cube {
    const NAME: &str = "cube";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self.conquer(cx)? {
            Answer::Refuted => cx.add("refuted", 1),
            Answer::Model(model) => {
                let model = cx.put(formula::to_table(&model))?;
                cx.emit(&model)?;
            }
            Answer::Hard(variables) => {
                cx.add("split", 1);
                for signs in 0..1 << variables.len() {
                    let sign =
                        |(i, &v): (usize, &Literal)| if signs >> i & 1 == 1 { v } else { -v };
                    let mut literals = self.literals.clone();
                    literals.extend(variables.iter().enumerate().map(sign));
                    // If there was nothing to split on, the one child must try harder.
                    let conflicts = self.conflicts.saturating_mul(1 + variables.is_empty() as i32);
                    cx.spawn(&Cube { formula: self.formula.clone(), literals, conflicts })?;
                }
            }
        }
        Ok(())
    }
}

enum Answer {
    Refuted,
    Model(Vec<Literal>),
    /// These variables were in the most conflicts.
    Hard(Vec<Literal>),
}

impl Cube {
    fn conquer(&self, cx: &mut Context) -> Result<Answer, TaskError> {
        let table = cx.map(&self.formula)?;
        let mut solver = Solver::new();
        let mut literals = formula::from_table(&table).peekable();
        while literals.peek().is_some() {
            solver.add_clause(literals.by_ref().take_while(|&literal| literal != 0));
        }
        self.literals.iter().for_each(|&literal| solver.add_clause([literal]));
        let variables = 1..=solver.max_variable();
        let conflicts = vec![0; *variables.end() as usize + 1];
        solver.set_callbacks(Some(Watch { cx, looked_at: Instant::now(), conflicts }));
        solver.set_limit("conflicts", self.conflicts).map_err(|error| error.to_string())?;

        Ok(match solver.solve() {
            Some(false) => Answer::Refuted,
            Some(true) => Answer::Model(
                variables.map(|v| if solver.value(v) == Some(false) { -v } else { v }).collect(),
            ),
            None => {
                let conflicts = &solver.get_callbacks().expect("they were set").conflicts;
                let mut busiest: Vec<_> =
                    variables.filter(|&v| conflicts[v as usize] > 0).collect();
                busiest.sort_by_key(|&v| Reverse(conflicts[v as usize]));
                busiest.truncate(SPLIT_VARIABLES);
                Answer::Hard(busiest)
            }
        })
    }
}

/// Looks over the solver's shoulder.
struct Watch<'a> {
    cx: &'a Context,
    looked_at: Instant,
    /// For each variable, how many learned clauses it was in. None that the cube fixes can be.
    conflicts: Vec<u64>,
}

impl Callbacks for Watch<'_> {
    fn terminate(&mut self) -> bool {
        if self.looked_at.elapsed() < Duration::from_millis(50) {
            return false;
        }
        self.looked_at = Instant::now();
        self.cx.is_cancelled()
    }

    fn max_length(&self) -> i32 {
        i32::MAX
    }

    fn learn(&mut self, clause: &[Literal]) {
        clause.iter().for_each(|literal| self.conflicts[literal.unsigned_abs() as usize] += 1);
    }
}
