//! The promises of shared bounds.

use std::collections::BTreeMap;

use allback_bank::Bank;
use allback_protocol::bound::{Bound, Score, Sense};
use allback_protocol::link::Time;
use allback_protocol::status::{JobStatus, Verdict};
use allback_protocol::task::Output;
use allback_protocol::{JobId, codec};

use super::Checker;
use crate::{Step, TaskNo};

/// Each run adds up to this much to the cost that it offers, so a rerun does not make up for a lost offer.
pub(crate) const JITTER: i64 = 99;

/// By job, and whether it is the maximum.
pub(super) type Bounds = BTreeMap<(JobId, bool), Record>;

/// In costs, of which lower is better.
#[derive(Default)]
pub(super) struct Record {
    /// When each was first offered.
    offered: BTreeMap<i64, Time>,
    /// The best that the job's home has had in its log.
    committed: Option<i64>,
}

/// A job has two bounds: a minimum of integers, and a maximum of floats.
pub(crate) fn bound(is_max: bool, cost: i64) -> Bound {
    match is_max {
        false => Bound { name: "least".into(), sense: Sense::Min, score: cost.into() },
        true => {
            Bound { name: "most".into(), sense: Sense::Max, score: (cost as f64 / -4.0).into() }
        }
    }
}

pub(crate) fn cost(score: Score) -> i64 {
    score.as_i64().unwrap_or((score.as_f64() * -4.0) as i64)
}

impl Checker {
    pub fn offered(&mut self, job: JobId, is_max: bool, cost: i64) {
        self.report.offers += 1;
        let record = self.bounds.entry((job, is_max)).or_default();
        record.offered.entry(cost).or_insert(self.clock.now());
    }

    /// A task has read a bound, and might prune by it.
    pub fn saw_bound(&mut self, job: JobId, is_max: bool, cost: i64) {
        self.report.bounds_seen += 1;
        let record = self.bounds.get(&(job, is_max));
        let is_safe = record.and_then(|it| it.committed).is_some_and(|best| best <= cost);
        self.demand(
            is_safe,
            format_args!("bound: a task of job {job} saw {cost} before it was committed"),
        );
    }

    /// A task that has been looking all along sees this at last.
    pub fn awaited_bound(&mut self, job: JobId, is_max: bool, cost: i64, since: Time) {
        let offered_at = self.bounds.get(&(job, is_max)).and_then(|it| it.offered.get(&cost));
        if let Some(&at) = offered_at.filter(|_| !self.may_have_lost_a_loan()) {
            self.report.worst_spread =
                self.report.worst_spread.max(self.clock.now() - at.max(since));
        }
    }

    /// A client has read a job's verdict, and then the best offer to one of its bounds.
    pub fn read_best(
        &mut self,
        root: TaskNo,
        status: &JobStatus,
        is_max: bool,
        best: Option<&Output>,
    ) {
        if !self.is_strict() {
            return;
        }
        let (job, told) =
            (status.id, status.bounds.get(&bound(is_max, 0).name).map(|&it| cost(it)));
        let record = self.bounds.remove(&(job, is_max)).unwrap_or_default();
        let result =
            best.map(|best| codec::decode(&best.payload).expect("bound: a result is damaged"));
        assert!(told == result, "bound: job {job} has {told:?}, with the result for {result:?}");
        assert!(
            told == record.committed,
            "bound: job {job} has {told:?}, but had {:?}",
            record.committed
        );
        assert!(
            told.is_none_or(|it| record.offered.contains_key(&it)),
            "bound: nobody offered {told:?}"
        );
        self.bounds.extend(told.map(|_| ((job, is_max), record)));

        let optional = self.program.optional(root);
        let counted = self.program.tree(root).into_iter().filter(|task| !optional.contains(task));
        for steps in counted.flat_map(|task| self.program.steps(task)) {
            for step in steps.iter().filter(|_| status.verdict == Some(Verdict::Done)) {
                if let Step::Offer { is_max: it, cost, .. } = *step {
                    let is_in = it != is_max || told.is_some_and(|best| best <= cost + JITTER);
                    assert!(is_in, "bound: job {job} has {told:?}, though {cost} was offered");
                }
            }
        }
    }

    pub(super) fn inherit_bounds(&mut self, old: JobId, new: JobId) {
        for is_max in [false, true] {
            if let Some(offered) = self.bounds.get(&(old, is_max)).map(|it| it.offered.clone()) {
                self.bounds.insert((new, is_max), Record { offered, committed: None });
            }
        }
    }

    pub(super) fn note_committed_bounds(&mut self, replica: &Bank) {
        for (&(job, is_max), record) in &mut self.bounds {
            let best = replica.bounds(job).find(|it| (it.sense == Sense::Max) == is_max);
            record.committed =
                record.committed.into_iter().chain(best.map(|it| cost(it.score))).min();
        }
    }
}
