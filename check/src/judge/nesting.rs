//! What `docs/tables.md` promises of deeply nested tables, and of clean-ups that fail.

use std::collections::HashMap;

use super::FREED_WITHIN;
use super::failures::FEWEST_ERRORS;
use super::history::{History, bank_of};
use super::report::{Promise, Report};
use crate::record::{Entry, Event, Time, planned_failure};

/// A table with more levels than this below it has the home of the deepest table in it.
const SHALLOW: u32 = 64;

pub fn judge(history: &History, report: &mut Report) {
    deep_tables_share_a_home(history, report);
    if history.is_within_model() {
        failing_clean_ups_are_reported(history, report);
    }
}

/// The load nests deeply only one table in each, and never by way of a pin.
fn deep_tables_share_a_home(history: &History, report: &mut Report) {
    let contents = history.lines.iter().filter_map(|line| match &line.entry {
        Entry::Contains { outer, inner } => Some((line.at, outer.as_str(), inner.as_str())),
        _ => None,
    });
    let retirements = history.lines.iter().filter_map(|line| match line.entry {
        Entry::Retiring { bank } => Some((bank, line.at)),
        _ => None,
    });
    let retirements: HashMap<u16, Time> = retirements.collect();
    // The first bank becomes the home of a retired bank's tables, which keep their ids.
    let may_have_moved = |table, at| {
        let ordered = bank_of(table).and_then(|bank| retirements.get(&bank));
        ordered.is_some_and(|&ordered| !history.surely_before(at, ordered))
    };
    let mut levels: HashMap<&str, u32> = HashMap::new();
    for (at, outer, inner) in contents.filter(|&(at, ..)| history.timeline.tolerates(at)) {
        let below = levels.get(inner).unwrap_or(&0) + 1;
        levels.insert(outer, below);
        report.deep_tables += u64::from(below > SHALLOW);
        let is_at_home = bank_of(outer) == bank_of(inner)
            || bank_of(outer) == Some(0) && may_have_moved(inner, at);
        if below > SHALLOW && !is_at_home {
            let what = format!("table {outer} is {below} deep, and not at the home of {inner}");
            report.broken(Promise::Service, at, what);
        }
    }
}

fn failing_clean_ups_are_reported(history: &History, report: &mut Report) {
    let (mut errors, mut events) = (HashMap::<u64, Vec<Time>>::new(), Vec::new());
    for line in history.lines {
        match &line.entry {
            Entry::CleanUpErrs { seed } => errors.entry(*seed).or_default().push(line.at),
            Entry::Event { event: Event::CleanupFailed { error }, .. } => {
                events.push((line.at, error));
            }
            _ => {}
        }
    }
    for (seed, errors) in errors {
        let planned = planned_failure(seed);
        let given_up = events.extract_if(.., |(_, error)| error.contains(&planned));
        let given_up = given_up.map(|(at, _)| at).min();
        report.clean_ups_given_up += u64::from(given_up.is_some());
        let at = given_up.unwrap_or(history.end);
        if given_up.is_some() && errors.len() < FEWEST_ERRORS {
            report.broken(Promise::Service, at, format!("clean-up {seed} had too few tries"));
        } else if history.timeline.longest_healed(errors[0], at) > FREED_WITHIN {
            report.broken(Promise::Service, at, format!("clean-up {seed} was not reported"));
        }
    }
    for (at, error) in events {
        report.broken(Promise::Service, at, format!("a sound clean-up was reported: {error}"));
    }
}
