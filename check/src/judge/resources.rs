//! What `docs/resources.md` promises: a worker's runs stay within its slots and its memory.

use std::collections::HashMap;

use super::history::History;
use super::report::{Promise, Report};
use crate::load::WIDEST;
use crate::load::glutton::TASK_MEMORY_MB;
use crate::record::{Entry, Time};

pub fn judge(history: &History, report: &mut Report) {
    let mut running: HashMap<&str, Vec<(Time, u32)>> = HashMap::new();
    for line in history.lines {
        match line.entry {
            Entry::Takes { run, slots } => {
                let run = &history.runs[&run];
                let beside = running.entry(run.worker).or_default();
                beside.retain(|&(until, _)| until > line.at);
                beside.push((run.until, slots));
                let taken: u32 = beside.iter().map(|&(_, slots)| slots).sum();
                if taken > WIDEST {
                    let what = format!("runs took {taken} of {}'s {WIDEST} slots", run.worker);
                    report.broken(Promise::Service, line.at, what);
                }
            }
            // Whoever sets the limit is told to leave an eighth to spare.
            Entry::Gorged { mb } if mb > TASK_MEMORY_MB * 8 / 7 => {
                let what = format!("a worker's tasks had {mb} MiB, of {TASK_MEMORY_MB}");
                report.broken(Promise::Service, line.at, what);
            }
            _ => {}
        }
    }
}
