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
