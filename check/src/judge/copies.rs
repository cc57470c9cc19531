//! That a table which `put` has confirmed is on three disks.

use std::collections::{HashMap, HashSet};

use super::history::History;
use super::report::{Promise, Report};
use crate::record::{Entry, SECOND, Time};

const COPIES: usize = 3;
/// A `put` may have begun this long before its pin, and a fault since then may have taken a copy.
const PUT_TAKES: Time = 5 * SECOND;

/// Only pins are judged, since most other tables are gone before the census has seen them.
pub fn judge(history: &History, report: &mut Report) {
    let mut disks: HashMap<&str, HashSet<&str>> = HashMap::new();
    let mut counts: HashMap<&str, Vec<Time>> = HashMap::new();
    let (mut pinned, mut pins) = (HashMap::new(), Vec::new());
    for line in history.lines {
        match &line.entry {
            Entry::Appeared { node, file } => _ = disks.entry(file).or_default().insert(node),
            Entry::Memory { node, .. } => counts.entry(node).or_default().push(line.at),
            Entry::Pinned { table } => _ = pinned.insert(table, line.at),
            Entry::Unpinning { table } => {
                pins.extend(pinned.remove(table).map(|from| (table.as_str(), from, line.at)));
            }
            _ => {}
        }
    }
    for (table, from, to) in pins {
        let since = from.saturating_sub(PUT_TAKES);
        let calm = history.timeline.longest_healed(since, to) == to - since;
        // The census looks at a worker's files between any two looks at its memory.
        let looked = counts.values().all(|times| {
            let first = times.partition_point(|&at| !history.surely_before(from, at));
            times.get(first + 1).is_some_and(|&at| history.surely_before(at, to))
        });
        if calm && looked {
            report.copies_counted += 1;
            let copies = disks.get(table).map_or(0, HashSet::len);
            if copies < COPIES {
                report.broken(Promise::P7, to, format!("table {table} had {copies} saved copies"));
            }
        }
    }
}
