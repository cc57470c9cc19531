//! While one bank is stopped, the others go on freeing the tables that were put since.

use std::collections::{HashMap, HashSet};

use allback::Verdict;

use super::history::History;
use super::report::{Promise, Report};
use super::tables::Life;
use crate::record::{Entry, Event, Fault, SECOND, Time};

/// The time that the other banks have to notice the outage, and then to free a table.
const WITHIN: Time = 10 * SECOND;
/// Fewer tables than this would show too little.
const FEWEST: usize = 200;

pub fn judge(history: &History, report: &mut Report, lives: &HashMap<&str, Life>) {
    for fault in history.timeline.faults.iter().filter(|fault| fault.kind == "Outage") {
        judge_disks(history, report, fault);
        let mut left = tables_due(history, fault, lives);
        let due = left.len();
        for line in history.lines.iter().filter(|line| line.at < fault.to) {
            if let Entry::Event { event: Event::TableFreed { table }, .. } = &line.entry {
                left.remove(table.as_str());
            }
        }
        // A worker may have had a table's id since before the outage, and then that table is an old one.
        if left.len() > due / 10 {
            let what = format!("{} of {due} new tables waited for a stopped bank", left.len());
            report.broken(Promise::Service, fault.to, what);
        } else if due < FEWEST {
            let what = format!("only {due} tables came and went while a bank was stopped");
            report.broken(Promise::Evidence, fault.to, what);
        }
    }
}

/// Nobody can tell that bank's workers of a free, so every copy that they are given stays.
fn judge_disks(history: &History, report: &mut Report, fault: &Fault) {
    // Nodes are named `bank-2-0` and `worker-2-1`.
    let bank = |node: &'_ str| node.split('-').nth(1).map(String::from);
    let stopped = fault.nodes.first().and_then(|node| bank(node));
    let during = history.lines.iter().filter(|it| (fault.from + WITHIN..fault.to).contains(&it.at));
    let is_there =
        |entry: &Entry| matches!(entry, Entry::Appeared { node, .. } if bank(node) == stopped);
    if let copies @ 1.. = during.filter(|line| is_there(&line.entry)).count() {
        let what = format!("{copies} copies were saved at the workers of a stopped bank");
        report.broken(Promise::Service, fault.to, what);
    }
}

/// The tables of the jobs that began well into the outage, whose references ended well before it did.
fn tables_due<'a>(
    history: &'a History,
    fault: &Fault,
    lives: &HashMap<&str, Life>,
) -> HashSet<&'a str> {
    let mut seen = HashSet::new();
    let first_holds = history.lines.iter().filter_map(|line| match &line.entry {
        Entry::Holds { run, table } if seen.insert(table) => Some(((*run)?, table.as_str())),
        _ => None,
    });
    let is_due = |(run, table): &(_, &str)| {
        let job = history.runs.get(run).map(|run| &history.jobs[&run.job]);
        let is_done = |(at, verdict): (Time, &Verdict)| at < fault.to && *verdict == Verdict::Done;
        job.is_some_and(|it| {
            it.since > fault.from + WITHIN && it.first_verdict().is_some_and(is_done)
        }) && lives.get(table).is_some_and(|life| life.ended + WITHIN < fault.to)
    };
    first_holds.filter(is_due).map(|(_, table)| table).collect()
}
