//! What `docs/upgrading.md` promises of `allback stop`. That nothing is lost is judged as P7.

use super::history::History;
use super::report::{Promise, Report};
use crate::record::Entry;

const STOPPED: i32 = 8;

pub fn judge(history: &History, report: &mut Report) {
    for line in history.lines {
        if let Entry::Cramped { exited } = &line.entry
            && !exited.is_empty()
        {
            let what = format!("`stop` had no room, but has stopped {exited:?}");
            report.broken(Promise::Service, line.at, what);
        }
        let &Entry::Stopped { returned, succeeded, disturbed, ref exits } = &line.entry else {
            continue;
        };
        if !succeeded && !disturbed {
            report.broken(Promise::Service, line.at, "`stop` failed, with every bank up".into());
        }
        for (node, code) in exits {
            if *code != Some(STOPPED) && (succeeded || code.is_some()) {
                report.broken(Promise::Service, line.at, format!("`stop` left {node} at {code:?}"));
            }
        }
        for (number, job) in history.jobs.iter().filter(|_| succeeded) {
            if returned < job.since && job.confirmed.is_some_and(|at| at < line.at) {
                report.broken(Promise::P7, line.at, format!("a stopped bank took job {number}"));
            }
        }
    }
}
