//! What `docs/failures.md` promises of tasks that are given up, and that the runtime is never at fault.
//!
//! A `done` beside a parked task is judged as P1. A task that counts beside its replacement is
//! judged as P2, and one of which neither counts as P6.

use std::collections::HashSet;

use allback::Verdict;

use super::history::{History, Job, Run};
use super::report::{Promise, Report};
use crate::record::{End, Entry, Event, SECOND, Shape, Status, Time};

/// One error begins a task's span of tries, and three more must follow it.
pub const FEWEST_ERRORS: usize = 4;
const SHORTEST_SPAN: Time = SECOND;

pub fn judge(history: &History, report: &mut Report) {
    for line in history.lines {
        let mut broken = |promise, what| report.broken(promise, line.at, what);
        match &line.entry {
            Entry::Event { event: Event::Verdict { verdict, .. }, .. }
            | Entry::Verdict { status: Status { verdict, .. }, .. } => {
                if let Verdict::Failed { reason } = verdict
                    && reason.contains("the runtime is at fault")
                {
                    broken(Promise::P1, format!("a job lost or doubled a task: {reason}"));
                }
            }
            Entry::StandsIn { run } => {
                let Run { job, index, .. } = history.runs[run];
                if !may_be_given_up(history, &history.jobs[&job], index, line.at) {
                    broken(Promise::P6, format!("job {job} replaced task {index} too soon"));
                }
            }
            &Entry::Stalled { job: number, parked } => {
                let job = &history.jobs[&number];
                let open = unfinished(history, job, line.at);
                if open.len() as u64 != parked {
                    broken(Promise::P6, format!("job {number} parked {parked} of tasks {open:?}"));
                } else if !open.iter().all(|&index| may_be_given_up(history, job, index, line.at)) {
                    broken(Promise::P6, format!("job {number} parked one of {open:?} too soon"));
                }
            }
            _ => {}
        }
    }
    for (number, job) in &history.jobs {
        if let Some(Shape::Parked | Shape::Fallback) = job.shape
            && let Some((at, Verdict::Failed { reason })) = job.first_verdict()
            // Whether a write-off may fail it is judged as for any job.
            && !(history.write_off.is_some() && reason.contains("which was written off"))
        {
            report.broken(Promise::P6, at, format!("job {number} was to go on, but: {reason}"));
        }
    }
}

/// Whether a task has by then erred of itself often enough, and for long enough.
pub fn may_be_given_up(history: &History, job: &Job, index: u32, at: Time) -> bool {
    let runs = job.runs.iter().map(|run| &history.runs[run]);
    let erred = runs.filter(|run| run.index == index && run.end == Some(End::Erred));
    let erred = Vec::from_iter(erred.filter(|run| !history.surely_before(at, run.until)));
    let spans = |first: &&Run| {
        erred.iter().any(|last| !history.surely_before(last.until, first.began + SHORTEST_SPAN))
    };
    erred.len() >= FEWEST_ERRORS && erred.iter().any(spans)
}

/// The tasks that had begun by then, and had no completed run.
fn unfinished(history: &History, job: &Job, at: Time) -> HashSet<u32> {
    let runs = || job.runs.iter().map(|run| &history.runs[run]).filter(|run| run.began < at);
    let completed = runs().filter(|run| run.end == Some(End::Completed));
    let completed: HashSet<u32> = completed.map(|run| run.index).collect();
    runs().map(|run| run.index).filter(|index| !completed.contains(index)).collect()
}
