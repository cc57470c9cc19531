//! The tasks of a search that ends in a checked refutation. No answer rests on one machine.

use allback::{Context, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::cube::{Answer, Cube, HALVINGS, conquer, patience};
use crate::formula::{self, Formula, Literal};
use crate::proof::refutes;
use crate::split::split;

/// A cube whose proofs have been rejected so often is an error.
const MOST_REJECTIONS: u32 = 3;

/// A cube, and what is to be done with it.
#[derive(Serialize, Deserialize)]
pub struct Checked {
    pub cube: Cube,
    pub step: Step,
    /// How many of its proofs were wrong.
    pub rejections: u32,
}

#[derive(Serialize, Deserialize)]
pub enum Step {
    Solve,
    Split,
    /// This table has the solver's proof.
    Check(TableRef),
}

/// A result of the job.
#[derive(Serialize, Deserialize)]
pub enum Finding {
    Model(TableRef),
    /// One host has refuted this cube, and another has checked the proof.
    Refuted(Vec<Literal>),
}

impl Task for Checked {
    const NAME: &str = "checked";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Checked { cube, step, rejections } = self;
        let formula = Formula::from_table(&cx.map(&cube.formula)?);
        let next = |step| Checked { cube: cube.clone(), step, rejections };
        match step {
            Step::Solve => {
                cx.limit(patience(&formula), &next(Step::Split))?;
                let mut proof = Formula::default();
                match conquer(&formula, &cube.literals, cube.conflicts, Some(&mut proof), cx) {
                    Answer::Refuted => {
                        let proof = cx.put(proof.to_table())?;
                        cx.spawn_at(Place::OtherHost, &next(Step::Check(proof)))?;
                    }
                    Answer::Model(model) => {
                        let model = cx.put(formula::to_table(&model))?;
                        cx.emit(&Finding::Model(model))?;
                    }
                    Answer::Open => _ = cx.exceed_limit(),
                }
            }
            Step::Split => {
                cx.add("split", 1);
                for literals in split(&formula, &cube.literals, HALVINGS) {
                    let cube = Cube { literals, ..cube.clone() };
                    cx.spawn(&Checked { cube, step: Step::Solve, rejections: 0 })?;
                }
            }
            Step::Check(proof) => {
                if refutes(&formula, &cube.literals, &Formula::from_table(&cx.map(&proof)?)) {
                    cx.add("refuted", 1);
                    cx.emit(&Finding::Refuted(cube.literals))?;
                } else if rejections < MOST_REJECTIONS {
                    // It is solved anew in this very run, which is not on the host of the wrong proof.
                    cx.add("rejected", 1);
                    Checked { rejections: rejections + 1, ..next(Step::Solve) }.run(cx)?;
                } else {
                    return Err(format!("every proof for {:?} was wrong", cube.literals).into());
                }
            }
        }
        Ok(())
    }

    /// Proofs take room until they are checked.
    fn priority(&self) -> i32 {
        matches!(self.step, Step::Check(_)).into()
    }
}
