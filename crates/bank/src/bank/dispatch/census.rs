//! How many tasks of each type wait at a bank or on its workers, for those who decide how many workers to run.
//!
//! The types that every worker runs share a queue, which does not count them apart. Its tasks are divided
//! among the types by a sample, so that a status takes no longer for a large frontier.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use allback_protocol::task::Kind;

use crate::bank::accounts::jobs::Jobs;
use crate::bank::exchange::directory::Directory;
use crate::bank::queue::queues::{Queues, other_banks};
use crate::bank::queue::task_queue::TaskQueue;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::workers::identities::Identities;

/// About so many tasks of each queue are looked at, but fewer if they would have more bytes than this.
pub(crate) const SAMPLE: usize = 2048;
const SAMPLE_BYTES: usize = 1 << 20;
/// Each name costs a monitor a series, and clients can make up any number of them.
const MAX_NAMES: usize = 200;

/// By the name of their type. That is empty if the bank does not know it, and for the rarest of very many.
pub fn waiting_tasks(
    identities: &Identities,
    queues: &Queues,
    parts: &JobParts,
    jobs: &Jobs,
    directory: &Directory,
) -> BTreeMap<String, u64> {
    let known = other_banks(directory).map(|it| &it.types).chain([queues.known()]);
    let names = BTreeMap::from_iter(identities.named().chain(known.flat_map(|it| it.iter())));
    let mut counts = BTreeMap::<&str, f64>::new();
    for queue in queues.waiting() {
        let by_job = queue.jobs(parts);
        let sharers = by_job.clone().count();
        for (job, tasks) in by_job {
            for (kind, count) in by_kind(tasks, sharers) {
                let name = names.get(&kind).copied().or_else(|| jobs.get(job)?.name_of_type(kind));
                *counts.entry(name.unwrap_or_default()).or_default() += count;
            }
        }
    }
    for backlog in identities.live.values().flat_map(|it| &it.backlogs) {
        let name = names.get(&backlog.of.kind).copied();
        *counts.entry(name.unwrap_or_default()).or_default() += f64::from(backlog.tasks);
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by(|one, other| other.1.total_cmp(&one.1));
    let mut named = BTreeMap::new();
    for (rank, (name, count)) in counts.into_iter().enumerate() {
        let name = if rank < MAX_NAMES { name } else { "" };
        *named.entry(name.into()).or_default() += count.round() as u64;
    }
    named
}

/// Those on disk are taken to be like those in memory.
pub(crate) fn by_kind(tasks: &TaskQueue, sharers: usize) -> BTreeMap<Kind, f64> {
    let (levels, in_memory) = (tasks.levels(), tasks.holdings().len().max(1));
    let affordable = SAMPLE_BYTES * in_memory / levels.task_bytes().max(1);
    let count = (SAMPLE.min(affordable) / sharers).max(1);
    let mut seen = BTreeMap::<Kind, f64>::new();
    for stack in levels.stacks().step_by(levels.stacks().len().div_ceil(count) | 1) {
        stack.tasks().sample((count * stack.len()).div_ceil(in_memory), |task, weight| {
            *seen.entry(task.kind.without_results()).or_default() += weight;
        });
    }
    let scale = tasks.len() as f64 / seen.values().sum::<f64>();
    seen.values_mut().for_each(|count| *count *= scale);
    seen
}

impl Queues {
    /// How many of each job's tasks wait here for a worker. A job may come several times.
    pub fn ready_tasks(&self, parts: &JobParts) -> impl Iterator<Item = (JobId, usize)> {
        let queues = self.waiting().flat_map(|queue| queue.jobs(parts));
        queues.map(|(job, tasks)| (job, tasks.len())).filter(|&(_, tasks)| tasks > 0)
    }
}
