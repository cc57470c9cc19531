//! What a service is promised: bills, slots, traces, pools, sticky keys, deadlines, quick small jobs, and jobs that end with their clients.

use std::collections::HashMap;

use allback::Verdict;

use super::DONE_WITHIN;
use super::history::History;
use super::report::{Promise, Report, seconds};
use crate::load::service::SMALL_PATH;
use crate::record::{Entry, Event, SECOND, Stint, Time};

/// So long after a fault, or after a worker came or went, keys have moved and banks are in touch.
const SETTLES_WITHIN: Time = 10 * SECOND;
/// What a run may cost beyond the time that it saw itself.
const OVERHEAD: Time = SECOND / 10;
/// Twice what `docs/monitoring.md` gives for the lag of the slots' figures.
const SLOTS_LAG: Time = 6 * SECOND;
/// How long a trace may take to reach the workers.
const TRACE_STARTS_WITHIN: Time = SECOND;
/// The percentiles of a small job's added delay, and the most that each may be.
const SMALL_DELAYS: [(usize, Time); 2] = [(50, SECOND / 4), (99, 2 * SECOND)];

/// Each job's runs in the order of their start, with the last sign of each.
type Runs<'a> = HashMap<u64, Vec<(&'a Stint, Time)>>;

pub fn judge(history: &History, report: &mut Report) {
    let runs = runs(history);
    bills_are_fair(history, &runs, report);
    slots_are_counted(history, &runs, report);
    traces_have_the_runs(history, &runs, report);
    keys_stick(history, &runs, report);
    pools_keep_apart(history, report);
    children_keep_away(history, report);
    jobs_expire_on_time(history, report);
    small_jobs_are_quick(history, report);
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

/// The figures are sampled, so they may be off by a quarter, and are judged only in a calm.
fn slots_are_counted(history: &History, runs: &Runs, report: &mut Report) {
    for line in history.lines {
        let Entry::Slots { job, computed, all, cluster } = line.entry else { continue };
        let runs = runs.get(&job).map_or(&[][..], Vec::as_slice);
        let taken_by = |at: Time| -> Time {
            let each = |&(run, until): &(&Stint, Time)| {
                Time::from(run.slots) * until.min(at).saturating_sub(run.since)
            };
            runs.iter().map(each).sum()
        };
        let (least, most) = (taken_by(line.at.saturating_sub(SLOTS_LAG)), taken_by(line.at));
        let cluster = f64::from(cluster);
        let is_right = (least * 3 / 4..=most * 5 / 4).contains(&computed)
            && (cluster * 0.75..=cluster * 1.25).contains(&all);
        if !is_right && runs.first().is_none_or(|run| is_calm(history, run.0.since, line.at)) {
            let what = format!(
                "job {job} is said to have computed {computed} of {most} us, on {all} of {cluster} slots"
            );
            report.broken(Promise::Service, line.at, what);
        }
    }
}

fn traces_have_the_runs(history: &History, runs: &Runs, report: &mut Report) {
    for line in history.lines {
        let Entry::Traced { job, since, until, runs: shown } = line.entry else { continue };
        let runs = runs.get(&job).map_or(&[][..], Vec::as_slice);
        let begun = runs.iter().filter(|run| run.0.since < line.at + OVERHEAD).count() as u64;
        let is_within = |(run, end): &&(&Stint, Time)| {
            run.since > since + TRACE_STARTS_WITHIN && end + TRACE_STARTS_WITHIN < until
        };
        let within = runs.iter().filter(is_within).count() as u64;
        if shown > begun || shown < within && is_calm(history, since, line.at) {
            let what = format!("a trace of job {job} has {shown} runs, not {within} to {begun}");
            report.broken(Promise::Service, line.at, what);
        }
    }
}

fn keys_stick(history: &History, runs: &Runs, report: &mut Report) {
    let changes = history.lines.iter().filter(|line| {
        let Entry::Event { event, .. } = &line.entry else { return false };
        matches!(event, Event::Joined { .. } | Event::Left { .. } | Event::Fenced { .. })
    });
    let changes = Vec::from_iter(changes.map(|line| line.at));
    let mut sticky = Vec::from_iter(runs.values().flatten().map(|run| run.0));
    sticky.sort_by_key(|run| run.since);
    let mut last = HashMap::new();
    for run in sticky {
        let Some(before) = run.key.and_then(|key| last.insert(key, run)) else { continue };
        // The watcher hears of a change a little after it.
        let span = before.since.saturating_sub(SETTLES_WITHIN)..run.since + SECOND;
        if before.worker != run.worker
            && is_calm(history, before.since, run.since)
            && !changes.iter().any(|at| span.contains(at))
        {
            report.broken(Promise::Service, run.since, format!("{run:?} left {}", before.worker));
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

fn children_keep_away(history: &History, report: &mut Report) {
    for line in history.lines {
        if let Entry::KeptAway { host, shuns } = &line.entry
            && host == shuns
        {
            report.broken(
                Promise::Service,
                line.at,
                format!("a task ran on {host}, as its parent did"),
            );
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

fn small_jobs_are_quick(history: &History, report: &mut Report) {
    let times = history.lines.iter().filter_map(|line| match line.entry {
        Entry::Answered { since } => Some(history.timeline.longest_healed(since, line.at)),
        _ => None,
    });
    let mut delays = Vec::from_iter(times.map(|time| time.saturating_sub(SMALL_PATH)));
    delays.sort();
    for (percent, most) in SMALL_DELAYS {
        if let Some(&delay) = delays.get(delays.len() * percent / 100).filter(|&&it| it > most) {
            let what = format!("small jobs were {} s late at percentile {percent}", seconds(delay));
            report.broken(Promise::Service, history.end, what);
        }
    }
}

/// Whether there was no fault between two times, nor shortly before.
fn is_calm(history: &History, from: Time, to: Time) -> bool {
    let mut faults = history.timeline.faults.iter();
    faults.all(|fault| fault.from > to || fault.to + SETTLES_WITHIN < from)
}
