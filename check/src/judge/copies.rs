//! That a table which is pinned, or in a result, is on three disks, whoever leaves.

use std::collections::{HashMap, HashSet};

use super::history::History;
use super::report::{Promise, Report};
use crate::record::{Departure, Entry, Line, SECOND, Time};

const COPIES: usize = 3;
/// A `put` may have begun this long before its pin, and a fault since then may have taken a copy.
const PUT_TAKES: Time = 5 * SECOND;

/// Only those are judged, since most other tables are gone before the census has seen them.
pub fn judge(history: &History, report: &mut Report) {
    let mut disks: HashMap<&str, HashSet<&str>> = HashMap::new();
    let mut counts: HashMap<&str, Vec<Time>> = HashMap::new();
    let (mut pinned, mut pins) = (HashMap::new(), Vec::new());
    let mut first_held: HashMap<&str, Time> = HashMap::new();
    for line in history.lines {
        match &line.entry {
            Entry::Appeared { node, file } => _ = disks.entry(file).or_default().insert(node),
            Entry::Memory { node, .. } => counts.entry(node).or_default().push(line.at),
            Entry::Holds { table, .. } => _ = first_held.entry(table).or_insert(line.at),
            Entry::Pinned { table } => _ = pinned.insert(table, line.at),
            Entry::Unpinning { table } => {
                pins.extend(pinned.remove(table).map(|from| (table.as_str(), from, from, line.at)));
            }
            _ => {}
        }
    }
    // A task's small put saves nothing by itself, but a result must never refer to such a draft.
    let results = history.jobs.values().flat_map(|job| {
        job.result_tables.iter().filter_map(|&table| {
            Some((table, *first_held.get(table)?, job.readings.first()?.0, job.deleting?))
        })
    });
    let is_count = |line: &&Line| matches!(line.entry, Entry::Departed(_) | Entry::Spread { .. });
    let rigs_counts = Vec::from_iter(history.lines.iter().filter(is_count));
    for (table, put, from, to) in pins.into_iter().chain(results) {
        for line in rigs_counts.iter().filter(|line| line.at < to) {
            if let Some(what) = shortage(&line.entry, table, from) {
                report.broken(Promise::P7, line.at, format!("table {table} {what}"));
            }
        }
        let since = put.saturating_sub(PUT_TAKES);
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

/// What the rig found amiss with a table that was confirmed at `saved`.
fn shortage(entry: &Entry, table: &str, saved: Time) -> Option<String> {
    match entry {
        Entry::Departed(Departure { node, signalled, code, staying, elsewhere })
            if saved < *signalled =>
        {
            let wanted = match code {
                Some(0) => (*staying).clamp(2, COPIES),
                None => (*staying).min(1),
                Some(_) => 0,
            };
            let copies = *elsewhere.get(table)?;
            (copies < wanted)
                .then(|| format!("had {copies} copies left when {node} ended with {code:?}"))
        }
        Entry::Spread { since, zones, copies } if saved < *since => {
            let copies = copies.get(table).map_or(&[][..], Vec::as_slice);
            let is_short =
                copies.len() < COPIES || copies.iter().collect::<HashSet<_>>().len() < *zones;
            is_short.then(|| format!("had copies in the zones {copies:?}, with {zones} zones up"))
        }
        _ => None,
    }
}
