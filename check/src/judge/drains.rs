//! That SIGTERM has a worker finish its running tasks and leave, without a fence.

use std::collections::HashSet;

use allback::Verdict;

use super::history::History;
use super::report::{Promise, Report};
use crate::record::{Departure, Entry, Event, Time};

pub fn judge(history: &History, report: &mut Report) {
    let faults = history.timeline.faults.iter().filter(|fault| fault.kind == "Drain");
    let mut drains =
        Vec::from_iter(faults.flat_map(|it| it.nodes.iter().map(|node| (node, it.from, it.to))));
    for line in history.lines {
        let Entry::Departed(Departure { node, signalled, code, staying, .. }) = &line.entry else {
            continue;
        };
        match (code, staying) {
            (Some(0), _) => drains.push((node, *signalled, line.at)),
            // The last workers must give up in time, and others may run out of notice.
            (Some(1), 0 | 1) | (None, 1..) => {}
            _ => {
                let what = format!("{node} left with {code:?}, while {staying} workers stayed");
                report.broken(Promise::Service, line.at, what);
            }
        }
    }
    for (node, from, to) in drains {
        let Some(worker) = identity(history, node, from, to) else { continue };
        let mut broken = |what| report.broken(Promise::Service, to, what);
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
fn identity<'a>(history: &'a History, node: &str, from: Time, to: Time) -> Option<&'a str> {
    let lives = history.processes.values().filter(|process| process.node == node);
    let life = lives.filter(|life| life.started < from).max_by_key(|life| life.started)?;
    // A watcher that restarts hears old events again.
    let mut heard = HashSet::new();
    let joins = history.lines.iter().filter_map(|line| match &line.entry {
        Entry::Event { event: Event::Joined { worker, host, pid }, .. } if heard.insert(worker) => {
            ((life.started..to).contains(&line.at) && host == life.host && *pid == life.pid)
                .then_some(worker.as_str())
        }
        _ => None,
    });
    joins.last()
}
