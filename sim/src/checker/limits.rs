//! Which limits a job would go over, if all of its tasks ran. It follows `docs/limits.md`.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::codec;
use allback_protocol::limits::Limit;

use super::Checker;
use crate::{Step, TaskNo};

impl Checker {
    /// It leaves out the references in results, so no job that has any may come close to a limit.
    pub(super) fn exceeded(&self, root: TaskNo) -> Vec<Limit> {
        let (mut counters, mut job_bytes) = (BTreeSet::new(), 0);
        let mut scope_bytes = BTreeMap::<_, usize>::new();
        for task in self.program.tree(root) {
            for (at, &step) in
                self.program.steps(task).iter().flat_map(|steps| steps.iter()).enumerate()
            {
                match step {
                    Step::Count { first, end } => counters.extend(first..end),
                    Step::Emit { padding, .. } => {
                        let bytes = codec::encode(&(task, at)).len() + padding;
                        match self.program.scope_of(task) {
                            Some(scope) => *scope_bytes.entry(scope).or_default() += 4 + bytes,
                            None => job_bytes += 64 + bytes,
                        }
                    }
                    _ => {}
                }
            }
        }
        let limits = [
            (Limit::Counters, counters.len() + ["sum", "max"].len() > 1024),
            (Limit::JobResults, job_bytes > self.job_results_bytes),
            (Limit::ScopeResults, scope_bytes.into_values().any(|bytes| bytes > 4 << 20)),
        ];
        limits.into_iter().filter_map(|(limit, is_over)| is_over.then_some(limit)).collect()
    }
}
