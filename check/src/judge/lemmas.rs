//! What `docs/shared-results.md` promises. The judge solves each graph by itself.

use std::collections::{BTreeSet, HashMap};

use allback::Verdict;

use super::history::History;
use super::report::{Promise, Report};
use crate::record::{End, Entry, Found, JobNumber, Shape, Told, Ways};

/// Every run of a continuation is judged, also those that did not count or whose job ended early.
pub fn judge(history: &History, report: &mut Report) {
    let mut searches: HashMap<JobNumber, Search> = HashMap::new();
    for line in history.lines {
        if let Entry::Lemmas { job, ways } = &line.entry {
            searches.insert(*job, Search::new(ways));
        }
    }
    for line in history.lines {
        let Entry::Told(told) = &line.entry else { continue };
        let Some(run) = history.runs.get(&told.run) else { continue };
        let Some(search) = searches.get_mut(&run.job) else { continue };
        report.waits += told.waits.len() as u64;
        report.unresolved_waits += told.unresolved as u64;
        let finished = |found: &Found| {
            history.runs.get(&found.run).is_some_and(|finder| {
                (finder.job, finder.end) == (run.job, Some(End::Completed))
                    && !history.surely_before(run.began, finder.until)
            })
        };
        let wrong = if !told.results.iter().all(finished) {
            Some("the result of a run that had not finished")
        } else if history.jobs[&run.job].shape == Some(Shape::Rings) {
            search.without_roles(told)
        } else {
            search.with_roles(told)
        };
        if let Some(wrong) = wrong {
            report.broken(Promise::P6, line.at, format!("job {} gave {wrong}: {told:?}", run.job));
        }
    }
    for (number, search) in searches {
        let Some(job) = history.jobs.get(&number) else { continue };
        let Some(&(at, status)) = job.statuses.first() else { continue };
        for goal in 0..search.ways.len() as u32 {
            let count = status.counters.get(&format!("goal {goal}")).copied().unwrap_or(0);
            let owed = status.verdict == Verdict::Done
                && job.shape == Some(Shape::Rings)
                && search.results.contains_key(&goal);
            if count > 1 || (owed && count == 0) {
                let what = format!("job {number} expanded goal {goal} {count} times");
                report.broken(Promise::P2, at, what);
            }
        }
    }
}

struct Search<'a> {
    ways: &'a Ways,
    proved: BTreeSet<u32>,
    /// For each goal, those that it waits for, however indirectly.
    below: Vec<BTreeSet<u32>>,
    /// What the first waiter for each goal got.
    results: HashMap<u32, BTreeSet<Found>>,
}

impl<'a> Search<'a> {
    fn new(ways: &'a Ways) -> Self {
        let (mut proved, mut below) = (BTreeSet::new(), vec![BTreeSet::new(); ways.len()]);
        for _ in ways {
            for (goal, ways) in ways.iter().enumerate().rev() {
                if ways.iter().any(|way| way.iter().all(|premise| proved.contains(premise))) {
                    proved.insert(goal as u32);
                }
                for &premise in ways.iter().flatten() {
                    let further = below[premise as usize].clone();
                    below[goal].extend(further.into_iter().chain([premise]));
                }
            }
        }
        Search { ways, proved, below, results: HashMap::new() }
    }

    fn leads(&self, from: u32, to: u32) -> bool {
        self.below[from as usize].contains(&to)
    }

    fn ring_below(&self, told: &Told) -> bool {
        let mut below = told.waits.iter().flat_map(|&goal| &self.below[goal as usize]);
        below.any(|&goal| self.leads(goal, goal))
    }

    fn waits_in_ring(&self, told: &Told, goal: u32) -> bool {
        told.goal.is_some_and(|waiter| self.leads(goal, waiter))
    }

    fn agrees(&mut self, goal: u32, results: BTreeSet<Found>) -> bool {
        *self.results.entry(goal).or_insert(results.clone()) == results
    }

    /// Each goal waits once for all of its premises and has two results, so the graph says it all.
    fn without_roles(&mut self, told: &Told) -> Option<&'static str> {
        let (inside, outside): (Vec<u32>, Vec<u32>) =
            told.waits.iter().partition(|&&goal| self.waits_in_ring(told, goal));
        if told.unresolved != inside.len() || told.cancelled {
            return Some("other waits as unresolved than those inside a ring");
        }
        if told.provisional != self.ring_below(told) {
            return Some("a wrong word on whether results are provisional");
        }
        let complete = |&goal: &u32| {
            let waits = outside.iter().filter(|&&other| other == goal).count();
            let results = BTreeSet::from_iter(told.results.iter().filter(|r| r.goal == goal));
            let times = |result| told.results.iter().filter(|&other| other == result).count();
            results.len() == 2 && results.into_iter().all(|result| times(result) == waits)
        };
        if told.results.len() != 2 * outside.len() || !outside.iter().all(complete) {
            return Some("a wait other results than all of its goal's, once");
        }
        let of = |goal| told.results.iter().copied().filter(|found| found.goal == goal).collect();
        (!outside.into_iter().all(|goal| self.agrees(goal, of(goal))))
            .then_some("two waits for one goal different results")
    }

    /// A way's waits are for premises, and a query's are all for one goal.
    fn with_roles(&mut self, told: &Told) -> Option<&'static str> {
        let provable = told.waits.iter().all(|goal| self.proved.contains(goal));
        let proved = !told.cancelled && told.results.len() >= told.waits.len();
        let inside = told.waits.iter().filter(|&&goal| self.waits_in_ring(told, goal));
        if provable && !proved {
            Some("no proof, though there is one")
        } else if !provable && (told.cancelled != told.goal.is_some() || !told.results.is_empty()) {
            Some("a proof, though there is none")
        } else if told.unresolved > inside.count() {
            Some("a wait as unresolved outside a ring")
        } else if (told.provisional && !self.ring_below(told))
            || (told.unresolved > 0 && !told.provisional)
        {
            Some("a wrong word on whether results are provisional")
        } else if told.goal.is_none() {
            let results = BTreeSet::from_iter(told.results.iter().copied());
            let once = results.len() * told.waits.len() == told.results.len();
            (!once || !self.agrees(told.waits[0], results))
                .then_some("two waits for one goal different results")
        } else {
            None
        }
    }
}
