//! Adds up the [marks](allback_protocol::mark) of children, as their runs hand them to the worker.
//!
//! It reads the list of children for itself, to see which are members of which new scope. So it also
//! witnesses the bank's reading of that list.

use std::collections::BTreeMap;

use allback_protocol::commit::ScopeEnd;
use allback_protocol::mark::{Mark, RunMarks};
use allback_protocol::task::Place;

use crate::{Call, Effects};

/// What unfinished runs have handed over, by their tasks' places. Most have handed over nothing.
#[derive(Default)]
pub(crate) struct Marks {
    runs: BTreeMap<usize, Spawned>,
}

/// The children of one run, since its last flush.
#[derive(Default)]
struct Spawned {
    /// Of those that are in no new scope.
    sums: RunMarks,
    children: u64,
    /// The scopes that are being filled, outermost first.
    open: Vec<OpenScope>,
    /// Of the task that is the only child if the run goes over its time limit.
    instead: RunMarks,
}

struct OpenScope {
    /// How many children came before its continuation, and how many there are once it is full.
    start: u64,
    end: u64,
    continuation: Mark,
    members: Mark,
    /// What the run had added to the job's sum before. A scope that is undone takes its unique tasks with it.
    job_before: Mark,
}

impl Marks {
    /// The run in `held[at]` sends these children to its bank, and goes on.
    pub fn send(&mut self, at: usize, children: &mut [Call]) {
        self.runs.entry(at).or_default().add(children);
    }

    /// It has sent all of a scope whose size was not known. Tells `end` the sum of the members.
    pub fn end_scope(&mut self, at: usize, mut end: ScopeEnd) -> ScopeEnd {
        let run = self.runs.entry(at).or_default();
        let Some(scope) = run.open.pop() else { return end };
        end.members.marks = scope.members;
        if !end.is_filled {
            *run.innermost() -= scope.continuation;
            run.sums.job = scope.job_before;
        }
        end
    }

    /// It flushes all that it has sent.
    pub fn flush(&mut self, at: usize) -> RunMarks {
        std::mem::take(&mut self.runs.entry(at).or_default().sums)
    }

    /// It has set itself a time limit.
    pub fn limit(&mut self, at: usize, instead: &mut Call) {
        let mut only = Spawned::default();
        only.add(std::slice::from_mut(instead));
        self.runs.entry(at).or_default().instead = only.sums;
    }

    /// What it has spawned if it goes over that.
    pub fn instead(&self, at: usize) -> RunMarks {
        self.runs.get(&at).map(|run| run.instead).unwrap_or_default()
    }

    /// It has returned with `effects`, which get the marks of all the children that count with them.
    #[inline]
    pub fn finish(&mut self, at: usize, effects: &mut Effects) {
        let mut run = self.runs.remove(&at).filter(|_| effects.has_sent_ahead).unwrap_or_default();
        run.add(&mut effects.children);
        effects.marks += run.sums;
    }

    /// It has ended, in whatever way.
    #[inline]
    pub fn stop(&mut self, at: usize) {
        self.runs.remove(&at);
    }
}

impl Spawned {
    /// Adds the next children, and tells each continuation among them the sum of its members.
    fn add(&mut self, children: &mut [Call]) {
        let first = self.children;
        for next in 0..children.len() {
            let (Call { mark, place, .. }, start) = (&children[next], self.children);
            self.children += 1;
            match place {
                Place::Once(_) => self.sums.job += *mark,
                _ => *self.innermost() += *mark,
            }
            if let Place::After(members) = place {
                let end = self.children + u64::from(members.count);
                let (continuation, members, job_before) = (*mark, Mark::ZERO, self.sums.job);
                self.open.push(OpenScope { start, end, continuation, members, job_before });
            }
            while let Some(scope) = self.open.pop_if(|scope| scope.end <= self.children) {
                if let Some(at) = scope.start.checked_sub(first)
                    && let Place::After(members) = &mut children[at as usize].place
                {
                    members.marks = scope.members;
                }
            }
        }
    }

    fn innermost(&mut self) -> &mut Mark {
        self.open.last_mut().map_or(&mut self.sums.own, |scope| &mut scope.members)
    }
}

#[cfg(test)]
mod tests {
    use allback_protocol::goal::GoalKey;
    use allback_protocol::task::{Kind, Label, Members};
    use allback_protocol::{BankId, JobId};

    use super::*;

    const FILLING: Place = Place::After(Members::new(u32::MAX));
    const ONCE: Place = Place::Once(GoalKey { high: 0, low: 0 });

    fn children<const N: usize>(all: [(Place, u32); N]) -> Vec<Call> {
        let (scope, depth, priority, family, extra_slots) = Default::default();
        let (job, kind) = (JobId::new(BankId::FIRST, 0), Kind(0));
        let label =
            Label { scope, depth, priority, family, extra_slots, ..Label::first(job, kind) };
        Vec::from(all.map(|(place, mark)| {
            let (tables, payload) = Default::default();
            Call { label, mark: Mark(mark), place, tables, payload }
        }))
    }

    fn sums(own: u32, job: u32) -> RunMarks {
        RunMarks { own: Mark(own), job: Mark(job) }
    }

    #[test]
    fn a_child_counts_in_its_innermost_scope_and_a_unique_one_in_its_job() {
        let (after, here) = (|count| Place::After(Members::new(count)), Place::Anywhere);
        let all = [(after(4), 1), (here, 2), (after(2), 4), (ONCE, 8), (here, 16), (after(0), 32)];
        let mut effects = Effects { children: children(all), ..Effects::default() };
        Marks::default().finish(0, &mut effects);
        let of_scopes = effects.children.iter().filter_map(|child| match child.place {
            Place::After(members) => Some(members.marks.0),
            _ => None,
        });
        assert_eq!((effects.marks, Vec::from_iter(of_scopes)), (sums(33, 8), vec![6, 16, 0]));
    }

    #[test]
    fn a_scope_that_went_ahead_and_is_undone_leaves_no_mark() {
        let mut marks = Marks::default();
        marks.send(0, &mut children([(FILLING, 1), (ONCE, 2), (Place::Anywhere, 4), (FILLING, 8)]));
        marks.send(0, &mut children([(ONCE, 16), (Place::Anywhere, 32)]));
        marks.end_scope(0, ScopeEnd { members: Members::new(2), is_filled: false });
        let end = marks.end_scope(0, ScopeEnd { members: Members::new(2), is_filled: true });
        assert_eq!((marks.flush(0), end.members.marks), (sums(1, 2), Mark(4)));
    }

    #[test]
    fn what_went_ahead_counts_once_and_only_if_its_run_says_so() {
        for (has_sent_ahead, own) in [(true, 6), (false, 4)] {
            let mut marks = Marks::default();
            marks.send(0, &mut children([(Place::Anywhere, 1)]));
            marks.flush(0);
            marks.send(0, &mut children([(Place::Anywhere, 2)]));
            let children = children([(Place::Anywhere, 4)]);
            let mut effects = Effects { children, has_sent_ahead, ..Effects::default() };
            marks.finish(0, &mut effects);
            assert_eq!((effects.marks, marks.runs.len()), (sums(own, 0), 0));
        }
    }
}
