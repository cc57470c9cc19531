//! Effects that must not count: those of a second task that cancels, and those of a run that has exceeded its limit.

use std::time::Duration;

use allback::{Context, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

use crate::harness::*;

const GOALS: u32 = 300;

#[derive(Serialize, Deserialize)]
enum Search {
    Goals,
    Goal,
    Way,
    CountProofs,
    Exceed { errs: bool },
    Instead,
}

impl Task for Search {
    const NAME: &'static str = "search";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Search::Goals => (0..GOALS).try_for_each(|goal| {
                cx.scope(&Search::CountProofs, |cx| cx.wait_for(goal.to_le_bytes(), &Search::Goal))
            })?,
            Search::Goal => (0..5).try_for_each(|_| cx.spawn(&Search::Way))?,
            Search::Way => cx.emit(&"proof").and_then(|()| cx.cancel_scope())?,
            Search::CountProofs => {
                let proofs = cx.results::<String>()?.len();
                cx.add("proofs", proofs as _);
            }
            Search::Exceed { errs } => {
                cx.limit(Duration::from_secs(3600), &Search::Instead)?;
                assert!(cx.exceed_limit());
                cx.emit(&"no proof")?;
                cx.spawn(&Search::Instead)?;
                _ = cx.flush(0);
                if errs {
                    Err("out of steps")?
                }
            }
            Search::Instead => cx.emit(&"proof")?,
        }
        Ok(())
    }
}

#[test]
#[ignore = "not a test: these tests run it as a worker"]
fn worker_program() {
    crate::tasks::work(Worker::new().task::<Search>());
}

fn start(turn: &Turn) -> Up {
    let this = std::env::current_exe().unwrap();
    let program = [this.to_str().unwrap(), "--exact", "void_effects::worker_program", "--ignored"];
    Up::with_program(turn, "--banks 1 --workers 3 --slots 2", &program)
}

#[test]
fn of_several_tiny_tasks_that_cancel_a_goal_only_one_has_its_results_kept() {
    let turn = Turn::take();
    let up = start(&turn);
    // Tasks run in bursts once their worker has seen that they are tiny.
    for name in ["first", "second", "third"] {
        let job = up.client().submit(name, &Search::Goals).unwrap();
        assert_eq!(done(&job).counters["proofs"], u64::from(GOALS));
    }
}

#[test]
fn nothing_counts_that_a_run_does_after_it_has_exceeded_its_limit() {
    let turn = Turn::take();
    let up = start(&turn);
    for errs in [false, true] {
        let job = up.client().submit(&format!("errs-{errs}"), &Search::Exceed { errs }).unwrap();
        done(&job);
        assert_eq!(Vec::from_iter(job.results::<String>().map(Result::unwrap)), ["proof"]);
    }
}
