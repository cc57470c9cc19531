//! That SIGTERM has a worker finish its running tasks and leave, without a fence.

use std::collections::HashSet;

use allback::Verdict;

use super::history::History;
use super::report::{Promise, Report};
use crate::record::{Entry, Event, Fault};

pub fn judge(history: &History, report: &mut Report) {
    for drain in history.timeline.faults.iter().filter(|fault| fault.kind == "Drain") {
        let Some(worker) = identity(history, drain) else { continue };
        let mut broken = |what| report.broken(Promise::Service, drain.to, what);
        let is_fence = |entry: &Entry| match entry {
            Entry::Event { event: Event::Fenced { worker: fenced, .. }, .. } => fenced == worker,
            _ => false,
        };
        if history.lines.iter().any(|line| is_fence(&line.entry)) {
            broken(format!("{worker} was drained, and was fenced"));
        }
        for run in history.runs.values().filter(|run| run.worker == worker && run.end.is_none()) {
            // Nobody waits for a task that a cancel, a failure or its time limit has abandoned.
            let job = &history.jobs[&run.job];
            let done = matches!(job.first_verdict(), Some((_, Verdict::Done)));
            if done && !job.may_drop(run.index) && !run.replaced {
                broken(format!("{worker} was drained, and cut a task of job {} short", run.job));
            }
        }
    }
}

/// The identity under which a worker last joined before it was drained.
fn identity<'a>(history: &'a History, drain: &Fault) -> Option<&'a str> {
    let lives = history.processes.values().filter(|p| drain.nodes.iter().any(|n| n == p.node));
    let life = lives.filter(|life| life.started < drain.from).max_by_key(|life| life.started)?;
    // A watcher that restarts hears old events again.
    let mut heard = HashSet::new();
    let joins = history.lines.iter().filter_map(|line| match &line.entry {
        Entry::Event { event: Event::Joined { worker, host, pid }, .. } if heard.insert(worker) => {
            ((life.started..drain.to).contains(&line.at) && host == life.host && *pid == life.pid)
                .then_some(worker.as_str())
        }
        _ => None,
    });
    joins.last()
}
