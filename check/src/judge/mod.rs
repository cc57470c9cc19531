//! The judge: it holds a record against each promise in `PROMISES.md`.

mod ailments;
mod copies;
mod drains;
mod failures;
mod fences;
mod history;
mod homes;
mod jobs;
mod journeys;
mod lemmas;
mod limits;
mod names;
mod nesting;
mod orphans;
mod outages;
pub mod report;
mod resources;
mod restarts;
mod scopes;
mod searches;
mod service;
mod shortage;
mod stops;
mod tables;
#[cfg(test)]
mod tests;
mod timeline;

use crate::record::{Entry, Line, SECOND, Time};
pub use ailments::CLEARED_WITHIN;
use history::History;
use report::{Promise, Report};

/// P5's limit for a verdict.
pub const DONE_WITHIN: Time = 5 * SECOND;
/// P5's limit for a free.
pub const FREED_WITHIN: Time = 30 * SECOND;

/// Judges a whole record.
///
/// `skew` is how far apart the machines' clocks were. It excuses only the order of two events,
/// and never extends a limit.
pub fn judge(lines: &[Line], skew: Time) -> Report {
    let history = History::new(lines, skew);
    let mut report = Report::default();
    for fault in &history.timeline.faults {
        *report.faults.entry(fault.kind.clone()).or_default() += 1;
    }
    jobs::judge(&history, &mut report);
    scopes::judge(&history, &mut report);
    searches::judge(&history, &mut report);
    lemmas::judge(&history, &mut report);
    journeys::judge(&history, &mut report);
    tables::judge(&history, &mut report);
    orphans::judge(&history, &mut report);
    copies::judge(&history, &mut report);
    shortage::judge(&history, &mut report);
    nesting::judge(&history, &mut report);
    fences::judge(&history, &mut report);
    drains::judge(&history, &mut report);
    limits::judge(&history, &mut report);
    names::judge(&history, &mut report);
    homes::judge(&history, &mut report);
    restarts::judge(&history, &mut report);
    stops::judge(&history, &mut report);
    ailments::judge(&history, &mut report);
    failures::judge(&history, &mut report);
    resources::judge(&history, &mut report);
    service::judge(&history, &mut report);
    for line in lines {
        judge_line(line, &history, &mut report);
    }
    if report.jobs_done == 0 {
        report.broken(Promise::Evidence, history.end, "no job was done".into());
    }
    if history.is_within_model() && history.clients_finished.is_none() {
        report.broken(
            Promise::Evidence,
            history.end,
            format!("a client did not finish{}", open_calls(lines)),
        );
    }
    report
}

/// What each client's process that never finished last said that it was waiting for.
fn open_calls(lines: &[Line]) -> String {
    let mut last = std::collections::BTreeMap::new();
    for line in lines {
        match &line.entry {
            Entry::StillOpen { calls } => _ = last.insert(line.process, (line.at, calls)),
            Entry::Finished => _ = last.remove(&line.process),
            _ => {}
        }
    }
    let calls = last.into_values().flat_map(|(at, calls)| calls.iter().map(move |call| (at, call)));
    calls
        .map(|(at, (since, what))| format!("; {what} was open for {} s", (at - since) / SECOND))
        .collect()
}

/// Some lines speak for themselves.
fn judge_line(line: &Line, history: &History, report: &mut Report) {
    let tolerated = history.timeline.tolerates(line.at);
    let (promise, what) = match &line.entry {
        Entry::Unreadable { why, .. } | Entry::Surprise { what: why }
            if history.names_a_lost_table(why, line.at) =>
        {
            return;
        }
        Entry::Exited { node, .. } if history.timeline.was_sabotaged(node, line.at) => return,
        Entry::Tried { what, wrong } => {
            report.trials += 1;
            let Some(wrong) = wrong else { return };
            (Promise::P6, format!("job {what} ended with {wrong}"))
        }
        Entry::Idle { what, since, until } => {
            let stall = history.timeline.longest_healed(*since, *until);
            report.worst_stall.raise(stall, *until, || format!("job {what}"));
            if stall <= DONE_WITHIN {
                return;
            }
            (Promise::P5, format!("job {what} ran nothing for {} ms, healed", stall / 1000))
        }
        Entry::Unreadable { table, why } if tolerated || why == "wrong bytes" => {
            (Promise::P3, format!("table {table} was held, but gave: {why}"))
        }
        Entry::Missing { what } if history.must_remember(line.at) => {
            (Promise::P7, format!("{what} was confirmed, and is gone"))
        }
        Entry::Surprise { what } if tolerated => (Promise::Service, what.clone()),
        Entry::Exited { node, how, excused: false } if tolerated => {
            (Promise::Service, format!("{node} ended by itself: {how}"))
        }
        Entry::Intruded { how, got_in } => {
            report.intrusions += 1;
            if !got_in {
                return;
            }
            (Promise::Service, format!("an intruder got in: {how}"))
        }
        Entry::Waited { call, since } if tolerated => {
            // A machine that has vanished still runs, and waits for as long as it is gone.
            let node = history.processes.get(&line.process).map_or("", |process| process.node);
            if history.timeline.has_vanished(node, line.at) {
                return;
            }
            let wait = history.timeline.longest_healed(*since, line.at);
            return report.worst_call.raise(wait, line.at, || call.clone());
        }
        _ => return,
    };
    report.broken(promise, line.at, what);
}
