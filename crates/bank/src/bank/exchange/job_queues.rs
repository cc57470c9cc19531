//! The work that waits for room in a channel, in a queue for each job.
//!
//! Batches are numbered when they are sealed, and arrive in that order. If all work were sealed as it
//! came, a job's last result could find hundreds of megabytes of other jobs ahead of it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use allback_protocol::encoded::Encoded;
use allback_protocol::{AccountId, JobId, ScopeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::bank::budget::Budget;

/// Encoded items. Jobs take turns, and the items of one job keep their order.
///
/// Items that belong to no job, such as remote calls, share the queue of `None`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "T: Serialize + DeserializeOwned")]
pub(crate) struct JobQueues<T> {
    /// None is empty.
    queues: BTreeMap<Option<JobId>, JobQueue<T>>,
    /// Whose turn it was last.
    served: Option<JobId>,
    bytes: usize,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "T: Serialize + DeserializeOwned")]
struct JobQueue<T> {
    turns: VecDeque<Turn<T>>,
    #[serde(default)]
    bytes: usize,
    backlog_bytes: usize,
}

/// Whole items that leave together.
#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "T: Serialize + DeserializeOwned")]
pub(crate) struct Turn<T> {
    pub items: Encoded<T>,
    /// How much of them is not tasks, and so could have gone to no other bank.
    pub backlog_bytes: usize,
    /// That of its last item. A scope that has most of a queue's bytes is named in most of its turns.
    scope: Option<ScopeId>,
    /// Whether it has been sifted since its job was cancelled.
    is_sifted: bool,
}

impl<T> Default for JobQueues<T> {
    fn default() -> Self {
        JobQueues { queues: BTreeMap::new(), served: None, bytes: 0 }
    }
}

impl<T: Serialize> JobQueues<T> {
    /// Adds an item to the job's last turn, or to a new one if that has `turn_bytes` already.
    pub fn push(
        &mut self,
        job: Option<JobId>,
        scope: Option<ScopeId>,
        item: &T,
        is_backlog: bool,
        turn_bytes: usize,
    ) {
        let queue = self.queues.entry(job).or_insert(JobQueue {
            turns: VecDeque::new(),
            bytes: 0,
            backlog_bytes: 0,
        });
        if queue.turns.back().is_none_or(|turn| turn.items.len() >= turn_bytes) {
            let items = Encoded::default();
            queue.turns.push_back(Turn { items, backlog_bytes: 0, scope, is_sifted: false });
        }
        let turn = queue.turns.back_mut().expect("one was just made");
        turn.scope = scope;
        let before = turn.items.len();
        allback_protocol::codec::append(&mut turn.items, item);
        let bytes = turn.items.len() - before;
        self.bytes += bytes;
        queue.bytes += bytes;
        if is_backlog {
            turn.backlog_bytes += bytes;
            queue.backlog_bytes += bytes;
        }
    }

    /// Takes the oldest items of the job whose turn it is.
    pub fn pop(&mut self) -> Option<(Option<JobId>, Turn<T>)> {
        let later = self.queues.range((Excluded(self.served), Unbounded));
        self.served = *later.chain(&self.queues).next()?.0;
        Some((self.served, self.pop_of(self.served)?))
    }

    /// Takes the oldest items of `job`, out of its turn.
    pub fn pop_of(&mut self, job: Option<JobId>) -> Option<Turn<T>> {
        let queue = self.queues.get_mut(&job)?;
        let turn = queue.turns.pop_front().expect("no queue is empty");
        self.bytes -= turn.items.len();
        queue.bytes -= turn.items.len();
        queue.backlog_bytes -= turn.backlog_bytes;
        if queue.turns.is_empty() {
            self.queues.remove(&job);
        }
        Some(turn)
    }

    /// Has `sift` say what is left of each turn that names a cancelled job or scope, while `budget` lasts.
    pub fn sift(
        &mut self,
        is_cancelled: impl Fn(AccountId) -> bool,
        budget: &mut Budget,
        mut sift: impl FnMut(&[u8], &mut Budget) -> Vec<u8>,
    ) {
        self.queues.retain(|job, queue| {
            let is_over = job.is_some_and(&is_cancelled);
            queue.turns.retain_mut(|turn| {
                let is_due = is_over && !turn.is_sifted || turn.scope.is_some_and(&is_cancelled);
                if is_due && !budget.is_spent() {
                    let left = sift(&turn.items, budget);
                    let backlog_bytes = turn.backlog_bytes.min(left.len());
                    queue.backlog_bytes -= turn.backlog_bytes - backlog_bytes;
                    queue.bytes = queue.bytes - turn.items.len() + left.len();
                    self.bytes = self.bytes - turn.items.len() + left.len();
                    *turn =
                        Turn { items: left.into(), backlog_bytes, scope: None, is_sifted: is_over };
                }
                !turn.items.is_empty()
            });
            !queue.turns.is_empty()
        });
    }

    /// Counts its bytes again, after its items were encoded anew.
    pub fn measure(&mut self) {
        for queue in self.queues.values_mut() {
            queue.bytes = queue.turns.iter().map(|turn| turn.items.len()).sum();
        }
        self.bytes = self.queues.values().map(|queue| queue.bytes).sum();
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What each job has here: its backlog, and its tasks.
    pub fn sizes(&self) -> impl Iterator<Item = (JobId, usize, usize)> {
        self.queues.iter().filter_map(|(job, queue)| {
            Some(((*job)?, queue.backlog_bytes, queue.bytes.saturating_sub(queue.backlog_bytes)))
        })
    }

    pub fn has(&self, job: JobId) -> bool {
        self.queues.contains_key(&Some(job))
    }

    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.queues.keys().flatten().copied()
    }

    /// All that waits, as runs of encoded items.
    pub fn iter(&self) -> impl Iterator<Item = &Encoded<T>> {
        self.queues.values().flat_map(|queue| &queue.turns).map(|turn| &turn.items)
    }
}

#[test]
fn jobs_take_turns_and_each_keeps_its_order() {
    let [long, short] = [0, 1].map(|n| Some(JobId::new(allback_protocol::BankId::FIRST, n)));
    let mut queues = JobQueues::default();
    (1..=5_u8).for_each(|item| queues.push(long, None, &item, true, 2));
    queues.push(short, None, &6_u8, true, 2);
    queues.push(None, None, &7_u8, false, 2);
    let turns: Vec<_> = std::iter::from_fn(|| queues.pop()).map(|it| it.1.items.to_vec()).collect();
    assert_eq!(turns, [vec![1, 2], vec![6], vec![7], vec![3, 4], vec![5]]);
    assert_eq!((queues.bytes(), queues.sizes().count()), (0, 0));
}
