//! Keeps the sticky tasks of one key on one worker.
//!
//! A hash of the key ranks the banks, and the first that can run the task [seats] the key at one of its workers.
//! Each worker has a queue of its own here, so a backlog goes to disk like any other, and no other worker is fed from it.
//!
//! A task has its key for life. So however it comes back to a bank, it goes the same way again.

mod placing;
mod seats;

use std::collections::BTreeMap;

use allback_protocol::size::Class;
use allback_protocol::{JobId, WorkerId};
use serde::{Deserialize, Serialize};

pub(crate) use self::placing::{StickyView, place, pop_moving};
use self::seats::{Seats, admits};
use super::dispatch::census;
use super::exchange::channel::Channels;
use super::exchange::directory::Directory;
use super::queue::queues::Queues;
use super::queue::ready_queue::ReadyQueue;
use super::tasks::job_part::JobParts;
use super::tasks::task::Task;
use super::workers::identities::{Identities, Identity};
use super::workers::windows::Windows;

/// Every entry looks for starved jobs at every worker, so only among so many owners, and so many jobs of each.
const LOOKS: usize = 4;

/// The sticky tasks that wait at a bank, and the workers of their keys.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sticky {
    seats: Seats,
    by_worker: BTreeMap<WorkerId, ReadyQueue>,
    /// Those that no worker can have for now.
    unseated: Option<ReadyQueue>,
    /// Those that must be placed anew. They may be millions, and move a part at a time.
    moving: Vec<ReadyQueue>,
    /// Those of jobs that are not whole yet. The bank of their key may know of no embargo.
    #[serde(default)]
    embargoed: BTreeMap<JobId, ReadyQueue>,
}

impl Sticky {
    pub fn all(&self) -> impl Iterator<Item = ReadyQueue> {
        self.staying().chain(self.moving.iter().copied())
    }

    pub fn staying(&self) -> impl Iterator<Item = ReadyQueue> {
        self.by_worker.values().chain(self.embargoed.values()).copied().chain(self.unseated)
    }

    pub fn wait_for(&self, worker: WorkerId) -> bool {
        self.by_worker.contains_key(&worker)
    }

    pub fn is_moving(&self, queue: ReadyQueue) -> bool {
        self.moving.contains(&queue)
    }

    /// There may be a worker now for the tasks that had none.
    pub fn reconsider(&mut self) {
        self.moving.extend(self.unseated.take());
    }

    /// Has the tasks placed whose job `is_embargoed` no more.
    pub fn lift_embargoes(&mut self, is_embargoed: impl Fn(JobId) -> bool) {
        let free = self.embargoed.extract_if(.., |&job, _| !is_embargoed(job));
        self.moving.extend(free.map(|(_, tasks)| tasks));
    }

    /// For each job that has such tasks: the class of one, and about how many are of its type.
    pub fn unseated(&self, parts: &JobParts) -> impl Iterator<Item = (JobId, Class, u64)> {
        let jobs = self.unseated.into_iter().flat_map(|queue| queue.jobs(parts));
        let sharers = jobs.clone().count();
        jobs.filter_map(move |(job, tasks)| {
            let class = tasks.example(Task::class)?;
            let count = census::by_kind(tasks, sharers).get(&class.kind).copied().unwrap_or(1.0);
            Some((job, class, count.round() as u64))
        })
    }

    /// Gives each worker as many of its own as it wants.
    pub fn feed(
        &mut self,
        identities: &mut Identities,
        parts: &mut JobParts,
        windows: &Windows,
        now_ms: u64,
    ) {
        self.welcome(identities, now_ms);
        for (worker, tasks) in self.by_worker.clone() {
            let identity = identities.live.get_mut(&worker).filter(|it| !it.is_draining);
            let stays = identity.is_some_and(|it| feed_one(it, tasks, parts, windows));
            self.moving.extend((!stays).then_some(tasks));
            if !stays || tasks.is_empty(parts) {
                self.by_worker.remove(&worker);
            }
        }
        self.moving.retain(|tasks| !tasks.is_empty(parts));
    }

    /// The tasks that wait for the keys which newcomers take must follow those.
    fn welcome(&mut self, identities: &Identities, now_ms: u64) {
        for giver in self.seats.welcome(identities, now_ms) {
            self.moving.extend(self.by_worker.remove(&giver));
        }
    }
}

/// Says no if the worker may no longer have one of the tasks.
fn feed_one(
    identity: &mut Identity,
    tasks: ReadyQueue,
    parts: &mut JobParts,
    windows: &Windows,
) -> bool {
    // Its other tasks do not count. They can be shed, and may never run out.
    while let Some(task) =
        match identity.tasks.sticky().min(identity.load().tasks) < identity.demand.want {
            true => tasks.pop_ready(parts, windows),
            false => pop_for_starved_job(identity, tasks, parts, windows),
        }
    {
        let is_admitted = admits(identity, &task);
        let has_room = !task.is_large() || identity.prospect(&task).is_some();
        if !(is_admitted
            && has_room
            && (is_starved(identity, task.job()) || identity.has_memory_for(&task, windows)))
        {
            tasks.put_back(parts, task);
            return is_admitted;
        }
        identity.tasks.deliver(task, false);
    }
    true
}

/// A worker shares its slots only among the jobs that it has tasks of, and one job's sticky backlog there may last for
/// hours. So however many it has, it gets one for each slot from any other job.
fn pop_for_starved_job(
    identity: &Identity,
    tasks: ReadyQueue,
    parts: &mut JobParts,
    windows: &Windows,
) -> Option<Task> {
    let next = tasks.by_owner(parts).take(LOOKS).flat_map(|jobs| jobs.take(LOOKS));
    let starved = Vec::from_iter(next.filter(|&job| is_starved(identity, job)));
    starved.into_iter().find_map(|job| tasks.pop_ready_of(parts, windows, job))
}

fn is_starved(identity: &Identity, job: JobId) -> bool {
    identity.tasks.counts().of(job) < identity.demand.width.min(identity.demand.want) as usize
}

impl Queues {
    /// Whether [`move_on`] has work. It waits while its job has no room in a channel, since what waits there is in memory.
    pub(crate) fn can_move_sticky(
        &self,
        parts: &JobParts,
        directory: &Directory,
        channels: &Channels,
    ) -> bool {
        let moving = &self.sticky.moving;
        let Some(at) = ReadyQueue::next_to_empty(moving, parts) else { return false };
        let next = moving[at].next_to_move(parts);
        let is_open = |to| directory.get(to).is_some_and(|route| route.open);
        !channels
            .queued()
            .any(|(to, queued)| next.is_some_and(|job| queued.has(job)) && is_open(to))
    }
}
