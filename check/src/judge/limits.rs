//! That hostile jobs end as `docs/limits.md` says, and that honest jobs beside them are on time.

use std::collections::HashSet;

use super::DONE_WITHIN;
use super::history::History;
use super::report::{Promise, Report, seconds};
use crate::load::hostile::Attack;
use crate::record::{Entry, Shape};

pub fn judge(history: &History, report: &mut Report) {
    let mut kinds = HashSet::new();
    for line in history.lines {
        let Entry::Attacked { kind, what, since, wrong } = &line.entry else { continue };
        kinds.insert(kind);
        if let Some(wrong) = wrong {
            report.broken(Promise::P6, line.at, format!("hostile job {what} ended with {wrong}"));
        }
        // A short job needs milliseconds, so all of its time is held to the limit for a verdict.
        let short = history.jobs.iter().filter(|(_, job)| job.shape == Some(Shape::Short));
        for (number, job) in short.filter(|(_, job)| job.accepted && job.since < line.at) {
            let end = job.statuses.first().map_or(history.end, |&(at, _)| at);
            let took = history.timeline.longest_healed(job.since, end);
            if *since < end && took > DONE_WITHIN {
                let what = format!("job {number} took {} s beside {what}", seconds(took));
                report.broken(Promise::Service, end, what);
            }
        }
    }
    if (1..Attack::KINDS).contains(&(kinds.len() as u64)) {
        let what = format!("only {} kinds of hostile job ended", kinds.len());
        report.broken(Promise::Evidence, history.end, what);
    }
}
