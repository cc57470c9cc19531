//! That its home keeps a job until it is deleted and no longer, under an id of its own.

use std::collections::{HashMap, HashSet};

use super::history::History;
use super::report::{Promise, Report};
use crate::record::Entry;

pub fn judge(history: &History, report: &mut Report) {
    let mut owners = HashMap::new();
    for line in history.lines.iter().filter(|line| history.must_remember(line.at)) {
        let mut broken = |promise, what| report.broken(promise, line.at, what);
        match &line.entry {
            Entry::Named { job, id } if *owners.entry(id).or_insert(job) != job => {
                broken(Promise::Service, format!("job {job} got the id {id} of another"));
            }
            Entry::Listed { jobs, since } => {
                let listed = HashSet::<_>::from_iter(jobs);
                let before = |at: Option<_>| at.is_some_and(|at| history.surely_before(at, *since));
                for (number, job) in &history.jobs {
                    let kept = job.deleting.is_none_or(|at| history.surely_before(line.at, at));
                    if listed.contains(number) && before(job.deleted) {
                        broken(Promise::P7, format!("job {number} was deleted, and is listed"));
                    } else if kept && before(job.confirmed) && !listed.contains(number) {
                        broken(Promise::P7, format!("job {number} was confirmed, and is unlisted"));
                    }
                }
            }
            _ => {}
        }
    }
}
