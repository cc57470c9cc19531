//! That no table is confirmed while there are too few disks to save it, whichever have had a copy before.

use super::history::History;
use super::report::{Promise, Report};
use crate::record::Entry;

pub fn judge(history: &History, report: &mut Report) {
    for line in history.lines {
        let Entry::TooFewDisks { from, to, earlier } = &line.entry else { continue };
        for line in history.lines.iter().filter(|line| (*from..*to).contains(&line.at)) {
            let confirmed = match &line.entry {
                Entry::Pinned { table } => std::slice::from_ref(table),
                Entry::Results { tables, .. } => tables,
                _ => continue,
            };
            for table in confirmed.iter().filter(|&table| !earlier.contains(table)) {
                let what = format!("table {table} was confirmed, while only two disks were there");
                report.broken(Promise::P7, line.at, what);
            }
        }
    }
}
