//! One job's goals at a bank: who owns their keys, and those that wait here for their lookup.

use std::collections::BTreeMap;

use allback_credit::{Ledger, Share};
use allback_protocol::BankId;
use allback_protocol::goal::GoalKey;
use serde::{Deserialize, Serialize};

use crate::bank::tasks::task::Task;

pub(super) type Goal = (GoalKey, Task);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct JobGoals {
    /// The banks among which its keys are divided, if known. Its home decides, and tells the rest.
    pub owners: Vec<BankId>,
    /// By priority and depth, as tasks run. If lookups are what limits a search, taking the oldest first
    /// would make it a breadth-first one, with a frontier to match. No level is empty.
    waiting: BTreeMap<(i32, u32), Vec<Goal>>,
    bytes: usize,
}

impl JobGoals {
    pub fn owner(&self, key: GoalKey) -> Option<BankId> {
        Some(self.owners[key.low.checked_rem(self.owners.len() as u64)? as usize])
    }

    /// Has a goal whose key this bank owns wait for its lookup.
    pub fn push(&mut self, key: GoalKey, task: Task) {
        self.bytes += task.memory_size().1;
        self.waiting.entry((task.priority, task.depth)).or_default().push((key, task));
    }

    /// Takes the most pressing, in batches.
    pub fn take(&mut self, mut most: usize) -> Vec<Vec<Goal>> {
        let mut taken = Vec::new();
        while most > 0
            && let Some(mut level) = self.waiting.last_entry()
        {
            let goals = match level.get().len().saturating_sub(most) {
                0 => level.remove(),
                left => level.get_mut().split_off(left),
            };
            most -= goals.len();
            self.bytes -= goals.iter().map(|(_, task)| task.memory_size().1).sum::<usize>();
            taken.push(goals);
        }
        taken
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Goal> {
        self.waiting.values().flatten()
    }

    pub fn count(&self) -> usize {
        self.waiting.values().map(Vec::len).sum()
    }

    /// The size of those that wait.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Another share of the job, if any goal waits.
    pub fn share(&mut self, ledger: &mut Ledger) -> Option<Share> {
        self.waiting.values_mut().flatten().next().map(|(_, task)| ledger.split(&mut task.job))
    }
}
