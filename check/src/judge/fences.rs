//! P4, and that a bank never rewrites its events.

use std::collections::{HashMap, HashSet};

use super::history::History;
use super::report::{Promise, Report};
use crate::record::{Entry, Event, SECOND, Shape, Time};

/// A fence this long after a fault on its node is put down to that fault.
const AFTERMATH: Time = 8 * SECOND;

pub fn judge(history: &History, report: &mut Report) {
    let mut events: HashMap<(u16, u64), &Event> = HashMap::new();
    let mut heard: HashSet<(u16, u64, bool)> = HashSet::new();
    let mut joined: HashMap<&str, Option<&str>> = HashMap::new();
    let mut fenced: HashMap<&str, Time> = HashMap::new();
    let mut left: HashSet<&str> = HashSet::new();
    for line in history.lines.iter().filter(|line| history.must_remember(line.at)) {
        let Entry::Event { bank, seq, event } = &line.entry else { continue };
        let mut broken = |promise, what| report.broken(promise, line.at, what);
        // A blind bank numbers events anew, and the watcher is not sent those whose numbers it has had.
        let blind = history.is_blind(*bank, line.at);
        heard.insert((*bank, *seq, blind));
        match events.insert((*bank, *seq), event) {
            Some(before) if before == event => continue,
            Some(before) => {
                broken(Promise::P7, format!("bank {bank} rewrote {before:?} as {event:?}"))
            }
            None => {}
        }
        match event {
            Event::Joined { worker, host, pid } => {
                let same = history.processes.values().filter(|p| p.host == host && p.pid == *pid);
                let process = same.min_by_key(|process| process.started.abs_diff(line.at));
                if joined.insert(worker, process.map(|process| process.node)).is_some() {
                    broken(Promise::P4, format!("identity {worker} joined twice"));
                }
            }
            Event::Left { worker } => _ = left.insert(worker),
            Event::Reclaimed { worker } => {
                let retired =
                    fenced.contains_key(worker.as_str()) || left.contains(worker.as_str());
                // The watcher may have missed the event before.
                if !retired && heard.contains(&(*bank, seq.wrapping_sub(1), blind)) {
                    broken(Promise::P4, format!("{worker}'s credit was reclaimed without a fence"));
                }
            }
            Event::Fenced { worker, reason } => {
                fenced.entry(worker).or_insert(line.at);
                report.fences += 1;
                let Some(Some(node)) = joined.get(worker.as_str()) else { continue };
                let since = line.at.saturating_sub(AFTERMATH);
                if history.is_within_model() && !history.timeline.hits(node, since, line.at) {
                    report.wrongly_fenced.push((line.at, format!("{node} as {worker}: {reason}")));
                    if hogs(history, worker, line.at) {
                        let what = format!("{worker} was fenced for holding Python's lock");
                        report.broken(Promise::Service, line.at, what);
                    }
                }
            }
            _ => {}
        }
    }

    for run in history.counted.iter().filter_map(|run| history.runs.get(run)) {
        if fenced.get(run.worker).is_some_and(|&at| history.surely_before(at, run.until)) {
            let what =
                format!("job {} counted a run that {} ended when fenced", run.job, run.worker);
            report.broken(Promise::P4, run.until, what);
        }
    }
}

/// Whether a worker held the interpreter's lock then, or just before.
fn hogs(history: &History, worker: &str, at: Time) -> bool {
    let hogs = history.jobs.values().filter(|job| job.shape == Some(Shape::Hog));
    let mut runs = hogs.flat_map(|job| &job.runs).map(|run| &history.runs[run]);
    runs.any(|run| run.worker == worker && (run.began..run.until + SECOND).contains(&at))
}
