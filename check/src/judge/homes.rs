//! A job or pin is lost only with its own home, and only once that is written off.

use super::history::History;
use super::report::{Promise, Report};
use crate::record::Entry;

pub fn judge(history: &History, report: &mut Report) {
    for line in history.lines.iter().filter(|line| history.must_remember(line.at)) {
        let (what, lost) = match &line.entry {
            Entry::JobGone { job, why } => {
                (format!("job {job} ({why})"), history.loss_of_job(&history.jobs[job]))
            }
            Entry::PinGone { table, why } => {
                (format!("pin {table} ({why})"), history.loss_of_pin(table))
            }
            _ => continue,
        };
        if lost.is_none_or(|lost| history.surely_before(line.at, lost.from)) {
            report.broken(Promise::P7, line.at, format!("{what} was confirmed, and is gone"));
        }
    }
}
