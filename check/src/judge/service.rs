//! What a service is promised: bills, pools, and jobs that end with their clients.

use std::collections::HashMap;

use allback::Verdict;

use super::DONE_WITHIN;
use super::history::History;
use super::report::{Promise, Report, seconds};
use crate::record::{Entry, SECOND, Stint, Time};

/// So long after a fault, banks are in touch.
const SETTLES_WITHIN: Time = 10 * SECOND;
/// What a run may cost beyond the time that it saw itself.
const OVERHEAD: Time = SECOND / 10;

/// Each job's runs in the order of their start, with the last sign of each.
type Runs<'a> = HashMap<u64, Vec<(&'a Stint, Time)>>;

pub fn judge(history: &History, report: &mut Report) {
    let runs = runs(history);
    bills_are_fair(history, &runs, report);
    pools_keep_apart(history, report);
    jobs_expire_on_time(history, report);
}

fn runs<'a>(history: &History<'a>) -> Runs<'a> {
    let pulses = history.lines.iter().filter_map(|line| match &line.entry {
        Entry::Works(stint) => Some((stint.run, (stint, line.at))),
        _ => None,
    });
    let mut runs = Runs::new();
    for run in HashMap::<_, _>::from_iter(pulses).into_values() {
        runs.entry(run.0.job).or_default().push(run);
    }
    runs.values_mut().for_each(|runs| runs.sort_by_key(|run| run.0.since));
    runs
}

fn bills_are_fair(history: &History, runs: &Runs, report: &mut Report) {
    let mut last = HashMap::new();
    for line in history.lines {
        let Entry::Billed(bill) = &line.entry else { continue };
        let mut broken =
            |what| report.broken(Promise::Service, line.at, format!("{bill:?} {what}"));
        if let Some(before) = last.insert(bill.job, bill.cost).filter(|&it| it > bill.cost) {
            broken(format!("has fallen from {before}"));
        }
        if bill.unfinished == 0 && bill.verdict.is_none() {
            broken("has nothing unfinished".into());
        }
        let runs = runs.get(&bill.job).map_or(&[][..], Vec::as_slice);
        let sum = |extra: Time| -> Time {
            let begun = runs.iter().filter(|run| run.0.since < line.at + extra);
            begun.map(|(run, until)| Time::from(run.slots) * (until - run.since + extra)).sum()
        };
        if bill.cost > sum(OVERHEAD) + OVERHEAD {
            broken(format!("is above the {} that its runs took", sum(0)));
        }
        // A loan that returns late loses a little, with no fault at all.
        if bill.verdict == Some(Verdict::Done)
            && runs.first().is_some_and(|run| is_calm(history, run.0.since, line.at))
            && bill.cost + SECOND / 4 < sum(0)
        {
            broken(format!("is below the {} that its runs took", sum(0)));
        }
    }
}

fn pools_keep_apart(history: &History, report: &mut Report) {
    let mut members = HashMap::new();
    for line in history.lines {
        let pool = match &line.entry {
            Entry::Pools { pools } => {
                members.insert(line.process, pools);
                continue;
            }
            Entry::Works(Stint { pool: Some(pool), .. }) => pool,
            Entry::Works(_) | Entry::Began { .. } => "default",
            _ => continue,
        };
        let pools = members.get(&line.process);
        if !pools.map_or(pool == "default", |pools| pools.iter().any(|it| it == pool)) {
            let what = format!("a task of pool {pool} ran on a worker of {pools:?}");
            report.broken(Promise::Service, line.at, what);
        }
    }
}

fn jobs_expire_on_time(history: &History, report: &mut Report) {
    for line in history.lines {
        let Entry::Expired { job, earliest, due, grace } = line.entry else { continue };
        // A bank counts in whole milliseconds.
        if line.at + 1_000 < earliest {
            let what = format!("job {job} was failed {} us early", earliest - line.at);
            report.broken(Promise::P6, line.at, what);
        }
        let late = history.timeline.longest_healed(due, line.at).saturating_sub(grace);
        if late > DONE_WITHIN {
            let what = format!("job {job} was failed {} s late, healed", seconds(late));
            report.broken(Promise::P5, line.at, what);
        }
    }
}

/// Whether there was no fault between two times, nor shortly before.
fn is_calm(history: &History, from: Time, to: Time) -> bool {
    let mut faults = history.timeline.faults.iter();
    faults.all(|fault| fault.from > to || fault.to + SETTLES_WITHIN < from)
}
