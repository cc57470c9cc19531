//! What the documents promise of goals, bounds and time limits, beyond an exact job.

use std::collections::{HashMap, HashSet};

use allback::Verdict;

use super::DONE_WITHIN;
use super::history::History;
use super::report::{Promise, Report, seconds};
use crate::record::{Entry, JobNumber, Offer, SECOND, Shape, Time};

/// "Within about a minute on any" worker.
const SLOT_IS_FREE_WITHIN: Time = 60 * SECOND;

pub fn judge(history: &History, report: &mut Report) {
    only_one_spawn_starts(history, report);
    bounds_are_exact(history, report);
    limits_hold(history, report);
    slots_are_freed(history, report);
}

fn only_one_spawn_starts(history: &History, report: &mut Report) {
    let mut spawns = HashMap::new();
    for line in history.lines {
        let &Entry::Goal { run, spawn } = &line.entry else { continue };
        let Some(run) = history.runs.get(&run) else { continue };
        if *spawns.entry((run.job, run.index)).or_insert(spawn) != spawn {
            let what = format!("job {} started two spawns of goal {}", run.job, run.index);
            report.broken(Promise::P2, line.at, what);
        }
    }
    report.goals = spawns.len() as u64;
}

fn bounds_are_exact(history: &History, report: &mut Report) {
    let job_of = |run| history.runs.get(run).map(|run| run.job);
    let mut offers: HashMap<JobNumber, HashSet<Offer>> = HashMap::new();
    let mut seen: HashMap<JobNumber, HashSet<(u8, u32)>> = HashMap::new();
    for line in history.lines {
        match &line.entry {
            Entry::Offers(offer) => {
                report.offers += 1;
                offers.entry(job_of(&offer.run).unwrap_or(0)).or_default().insert(*offer);
            }
            Entry::Saw { run, costs } => {
                seen.entry(job_of(run).unwrap_or(0)).or_default().extend(costs)
            }
            Entry::Listened { run, since } if history.counted.contains(run) => {
                let wait = history.timeline.longest_healed(*since, line.at);
                if wait > DONE_WITHIN {
                    let what = format!("run {run} did not hear its offer in {} s", seconds(wait));
                    report.broken(Promise::Service, line.at, what);
                }
            }
            _ => {}
        }
    }
    let mut readings = HashMap::new();
    for line in history.lines {
        let Entry::Bests { job, bests } = &line.entry else { continue };
        let mut broken =
            |promise, what| report.broken(promise, line.at, format!("job {job} {what}"));
        if *readings.entry(job).or_insert(bests) != bests {
            broken(Promise::P6, "changed a bound after its verdict".into());
        }
        let (offers, seen) = (&*offers.entry(*job).or_default(), &*seen.entry(*job).or_default());
        for &(bound, cost, result) in bests {
            if (bound, cost) != (result.bound, result.cost) || !offers.contains(&result) {
                broken(Promise::P6, format!("has {cost} for bound {bound}, with {result:?}"));
            }
        }
        let covers = |bound, cost| bests.iter().any(|best| best.0 == bound && best.1 <= cost);
        for &(bound, cost) in seen {
            if !offers.iter().any(|offer| (offer.bound, offer.cost) == (bound, cost)) {
                broken(Promise::P6, format!("showed {cost} for bound {bound}, never offered"));
            } else if !covers(bound, cost) {
                broken(Promise::P7, format!("showed {cost} for bound {bound}, and has no result"));
            }
        }
        let verdict = history.jobs.get(job).and_then(|job| job.first_verdict());
        let done = matches!(verdict, Some((_, Verdict::Done)));
        for offer in offers.iter().filter(|offer| done && history.counted.contains(&offer.run)) {
            if !covers(offer.bound, offer.cost) {
                broken(Promise::P6, format!("is done, and lacks {offer:?}"));
            }
        }
    }
}

fn limits_hold(history: &History, report: &mut Report) {
    let mut deadlines = HashMap::new();
    let set_at: HashMap<_, _> = HashMap::from_iter(history.lines.iter().filter_map(|line| {
        let Entry::LimitSet { run } = line.entry else { return None };
        Some((run, line.at))
    }));
    for line in history.lines {
        let &Entry::Limited { run, allowed } = &line.entry else { continue };
        deadlines.insert(run, line.at + allowed);
        let Some(until) = history.runs.get(&run).map(|run| run.until) else { continue };
        let since = set_at.get(&run).copied().unwrap_or(line.at);
        let over = history.timeline.longest_healed(since + allowed, until);
        if over > DONE_WITHIN && history.counted.contains(&run) {
            let what = format!("run {run} counted, {} s over its limit", seconds(over));
            report.broken(Promise::Service, until, what);
        }
    }
    for line in history.lines {
        let Entry::Replaces { run, replaced } = &line.entry else { continue };
        report.replacements += 1;
        if deadlines.get(replaced).is_none_or(|&due| history.surely_before(line.at, due)) {
            let what = format!("run {replaced} was replaced before its time was up");
            report.broken(Promise::Service, line.at, what);
        }
        if history.counted.contains(run) && history.counted.contains(replaced) {
            let what = format!("run {replaced} counted, and so did its replacement");
            report.broken(Promise::P2, line.at, what);
        }
    }
}

/// A run that never returns ends only with its process, and it is abandoned by its job's verdict.
fn slots_are_freed(history: &History, report: &mut Report) {
    let hung = history.jobs.iter().filter(|(_, job)| job.shape == Some(Shape::Hung));
    for (number, job) in hung {
        let Some((verdict, _)) = job.first_verdict() else { continue };
        for run in job.runs.iter().map(|run| &history.runs[run]).filter(|run| run.straggles) {
            let kept = history.timeline.longest_healed(verdict, run.until);
            report.hung_runs += 1;
            if kept > SLOT_IS_FREE_WITHIN {
                let what = format!("job {number} kept a slot {} s after its end", seconds(kept));
                report.broken(Promise::Service, run.until, what);
            }
        }
    }
}
