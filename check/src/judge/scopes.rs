//! What `docs/scopes.md` promises of continuations and of `cancel_scope`.

use std::collections::{HashMap, HashSet};

use super::history::{Gathering, History};
use super::report::{Promise, Report};
use crate::record::{End, RunNumber};

/// Every run of a continuation is judged, also those that did not count or whose job ended early.
pub fn judge(history: &History, report: &mut Report) {
    for (number, job) in &history.jobs {
        // The putter of a void escrow does not count.
        let may_have_void_escrow = job.laden.iter().any(|run| !history.counted.contains(run));
        let mut first_runs = HashMap::new();
        for gathering in &job.gatherings {
            let &Gathering { at, run, scope, cancelled, results } = gathering;
            if !history.must_remember(at) {
                continue;
            }
            report.continuations += 1;
            report.cancelled_scopes += u64::from(cancelled);
            let mut broken = |promise, what: &str| {
                report.broken(promise, at, format!("job {number}: scope {scope:?} {what}"));
            };

            let runs: HashSet<_> = results.iter().map(|result| result.run).collect();
            // A scope in a void escrow may have ended, and is opened anew by another run.
            let opener = history.runs[&run].opener.filter(|_| may_have_void_escrow);
            let past = (scope, opener, is_redone(history, run));
            if *first_runs.entry(past).or_insert((cancelled, runs.clone())) != (cancelled, runs) {
                broken(Promise::P6, "gave two runs of its continuation different results");
            }
            let indices: HashSet<u32> = results.iter().map(|result| result.index).collect();
            if indices.len() < results.len() || !indices.iter().all(|&index| scope.contains(index))
            {
                broken(Promise::P2, "has a result twice, or one of another scope");
            }
            let began = history.runs.get(&run).map_or(at, |run| run.began);
            let finished = |run| {
                history.runs.get(run).is_some_and(|run| {
                    run.end == Some(End::Completed) && !history.surely_before(began, run.until)
                })
            };
            if !results.iter().all(|result| finished(&result.run)) {
                broken(Promise::P1, "has the result of a run that had not finished");
            }

            let asked = results.iter().any(|result| job.cancels.get(&result.run) == Some(&scope));
            match (cancelled, asked) {
                (true, false) => {
                    broken(Promise::P6, "lacks the result of a task that cancelled it")
                }
                (false, true) => broken(Promise::P6, "ignored a cancel"),
                _ => {}
            }
            let dropped = |index| job.pruned().any(|s| scope.encloses(s) && s.contains(index));
            if !cancelled && !(scope.0..scope.1).all(|i| indices.contains(&i) || dropped(i)) {
                broken(Promise::P6, "ran its continuation on a part of its results");
            }
        }
    }
}

/// A blind bank goes on running its own tasks, and so redoes scopes that it has forgotten. Those
/// runs need agree only with each other, so long as they never count.
fn is_redone(history: &History, number: RunNumber) -> bool {
    let run = &history.runs[&number];
    run.bank().is_some_and(|bank| history.is_blind(bank, run.began))
        && !history.counted.contains(&number)
}
