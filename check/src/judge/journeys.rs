//! That no checkpoint is lost, and that a job goes on once nothing copies it. Its client checks its answer.

use std::collections::HashMap;

use super::DONE_WITHIN;
use super::history::History;
use super::report::{Promise, Report, seconds};
use crate::record::{Entry, Footprint, Time};

#[derive(Default)]
struct Journey<'a> {
    /// When a task ran, or a command may have held the job up.
    busy: Vec<(Time, Time)>,
    /// From the start of a backup until the job was given up for it.
    rewound: Vec<(Time, Time)>,
    saved: Vec<(Time, Time, Footprint)>,
    arrived: Option<Time>,
    bereft: Option<Time>,
    results: Option<&'a [Footprint]>,
}

pub fn judge(history: &History, report: &mut Report) {
    let has = |is_it: fn(&Entry) -> bool| history.lines.iter().any(|line| is_it(&line.entry));
    if has(|it| matches!(it, Entry::Protected { .. }))
        && !has(|it| matches!(it, Entry::Rewound { .. }))
    {
        report.broken(Promise::Evidence, history.end, "no protected journey went back".into());
    }
    for (number, mut journey) in journeys(history) {
        let Some(arrived) = journey.arrived else { continue };
        // Its tables are looked for once its last task has ended, so only a later loss can have taken one.
        let last_ran = journey.busy.iter().map(|it| it.1).filter(|&it| it <= arrived).max();
        if let Some(at) =
            journey.bereft.filter(|&at| !loses_disks(history, last_ran.unwrap_or(arrived), at))
        {
            let what = format!("journey {number} was `done` with a table that it had lost before");
            report.broken(Promise::P7, at, what);
        }
        for (since, at, step) in journey.saved {
            let is_undone = journey.rewound.iter().any(|&(from, to)| from < at && since < to);
            if !is_undone && journey.results.is_some_and(|results| !results.contains(&step)) {
                let what = format!("journey {number} lost its checkpoint at {step:?}");
                report.broken(Promise::P7, at, what);
            }
        }
        journey.busy.extend(journey.rewound.into_iter().chain([(arrived, arrived)]));
        journey.busy.sort();
        let mut idle_since = journey.busy[0].0;
        for (from, to) in journey.busy.into_iter().filter(|&(from, _)| from <= arrived) {
            let stall = history.timeline.longest_healed(idle_since, from);
            report.worst_stall.raise(stall, from, || format!("journey {number}"));
            if stall > DONE_WITHIN {
                let what = format!("journey {number} ran nothing for {} s, healed", seconds(stall));
                report.broken(Promise::P5, from, what);
            }
            idle_since = idle_since.max(to);
        }
    }
}

fn loses_disks(history: &History, from: Time, to: Time) -> bool {
    history.lines.iter().any(|line| {
        matches!(&line.entry, Entry::Fault(it) if it.kind == "EmptyDisk" && from < it.to && it.from < to)
    })
}

fn journeys<'a>(history: &History<'a>) -> HashMap<u64, Journey<'a>> {
    let mut all = HashMap::<u64, Journey>::new();
    for line in history.lines {
        match line.entry {
            Entry::Travelled { journey, since, saved } => {
                let journey = all.entry(journey).or_default();
                journey.busy.push((since, line.at));
                journey.saved.extend(saved.map(|step| (since, line.at, step)));
            }
            Entry::Moved { journey, since, until, .. } => {
                all.entry(journey).or_default().busy.push((since, until))
            }
            Entry::Rewound { journey, since } => {
                all.entry(journey).or_default().rewound.push((since, line.at))
            }
            Entry::Arrived { journey } => all.entry(journey).or_default().arrived = Some(line.at),
            Entry::Bereft { journey } => all.entry(journey).or_default().bereft = Some(line.at),
            Entry::Footprints { journey, all: ref results } => {
                all.entry(journey).or_default().results = Some(results)
            }
            _ => {}
        }
    }
    all
}
