//! Keeps the sticky tasks of one key on one worker.
//!
//! A hash of the key ranks the banks, and the first that can run the task [seats](seats) the key at one of its workers.
//! Each worker has a queue of its own here, so a backlog goes to disk like any other, and no other worker is fed from it.
//!
//! A task has its key for life. So however it comes back to a bank, it goes the same way again.

mod other_banks;
mod seats;

use std::collections::BTreeMap;

use allback_protocol::fleet::mix;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::size::Class;
use allback_protocol::standing::Sort;
use allback_protocol::task::{Place, StickyKey};
use allback_protocol::{BankId, JobId, WorkerId};
use serde::{Deserialize, Serialize};

use self::other_banks::OtherBanks;
use self::seats::{Seats, admits};
use super::channel::Item;
use super::deferred::Budget;
use super::directory::Directory;
use super::holdings::Waiting;
use super::identities::{Identities, Identity};
use super::job_part::JobParts;
use super::ready_queue::ReadyQueue;
use super::task::Task;
use super::windows::Windows;
use super::{Bank, census};

/// Every entry looks for starved jobs at every worker, so only among so many owners at a time, and so many jobs of each.
const LOOKS: usize = 4;
/// A worker that has enough gets more only until it has sticky tasks of so many jobs. The others follow as those run out.
const MAX_JOBS: usize = 64;

/// The sticky tasks that wait at a bank, and the workers of their keys.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Sticky {
    seats: Seats,
    #[serde(default)]
    other_banks: OtherBanks,
    by_worker: BTreeMap<WorkerId, ReadyQueue>,
    /// Large tasks wait apart, since they [take turns](super::large_turns) with those that are not sticky.
    #[serde(default)]
    large: BTreeMap<WorkerId, ReadyQueue>,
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
        let seated = self.by_worker.values().chain(self.large.values());
        seated.chain(self.embargoed.values()).copied().chain(self.unseated)
    }

    /// Those that are to move once another has. There may be one for each time that a worker has joined meanwhile.
    pub fn yet_to_move(&self, parts: &JobParts) -> impl Iterator<Item = ReadyQueue> {
        let now = ReadyQueue::next_to_empty(&self.moving, parts);
        (0..).zip(&self.moving).filter(move |it| Some(it.0) != now).map(|it| *it.1)
    }

    pub fn has_large(&self) -> bool {
        !self.large.is_empty()
    }

    pub fn large_for(&self, worker: WorkerId) -> Option<ReadyQueue> {
        self.large.get(&worker).copied()
    }

    pub fn wait_for(&self, worker: WorkerId) -> bool {
        self.by_worker.contains_key(&worker) || self.large.contains_key(&worker)
    }

    pub fn is_moving(&self, queue: ReadyQueue) -> bool {
        self.moving.contains(&queue)
    }

    /// There may be a worker now for the tasks that had none.
    pub fn reconsider(&mut self) {
        self.moving.extend(self.unseated.take());
    }

    /// A worker or a route has changed. The tasks that wait for keys which another bank gets must follow those.
    pub fn rematch(&mut self, directory: &Directory, now_ms: u64) {
        self.reconsider();
        if self.other_banks.review(directory, now_ms) {
            self.moving.extend(std::mem::take(&mut self.by_worker).into_values());
            self.moving.extend(std::mem::take(&mut self.large).into_values());
        }
    }

    /// When [`Sticky::rematch`] is due even so.
    pub fn due_at_ms(&self) -> Option<u64> {
        self.other_banks.due_at_ms()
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

    /// Draws the consequences of who has joined, left or fallen sick, before any task is handed out.
    pub fn review(&mut self, identities: &Identities, parts: &JobParts, now_ms: u64) {
        self.welcome(identities, now_ms);
        let must_move = |worker: &WorkerId, tasks: &mut ReadyQueue| {
            let identity = identities.live.get(worker).filter(|it| !it.is_draining);
            tasks.is_empty(parts) || identity.is_none_or(|it| is_barred_from(it, *tasks, parts))
        };
        self.moving.extend(self.large.extract_if(.., must_move).map(|(_, tasks)| tasks));
    }

    /// Gives each worker as many of its own small tasks as it wants, and moves those that it may no longer have.
    pub fn feed(
        &mut self,
        identities: &mut Identities,
        parts: &mut JobParts,
        windows: &Windows,
        now_ms: u64,
    ) {
        for (worker, tasks) in self.by_worker.clone() {
            let identity = identities.live.get_mut(&worker).filter(|it| !it.is_draining);
            let stays = identity
                .is_some_and(|it| self.feed_one((worker, it), tasks, parts, windows, now_ms));
            self.moving.extend((!stays).then_some(tasks));
            if !stays || tasks.is_empty(parts) {
                self.by_worker.remove(&worker);
            }
        }
        self.moving.retain(|tasks| !tasks.is_empty(parts));
    }

    /// Hands a task to the worker of its key. That keeps the key in use, however long its backlog lasts.
    pub fn deliver(&mut self, (worker, to): (WorkerId, &mut Identity), task: Task, now_ms: u64) {
        task.sticks_to().inspect(|&key| self.seats.note_use(key, worker, now_ms));
        to.tasks.deliver(task, false);
    }

    /// The tasks that wait for the keys which newcomers take must follow those.
    fn welcome(&mut self, identities: &Identities, now_ms: u64) {
        for giver in self.seats.welcome(identities, now_ms) {
            self.moving.extend(self.by_worker.remove(&giver));
            self.moving.extend(self.large.remove(&giver));
        }
    }

    /// Says no if one of the tasks must be placed anew.
    fn feed_one(
        &mut self,
        (worker, identity): (WorkerId, &mut Identity),
        tasks: ReadyQueue,
        parts: &mut JobParts,
        windows: &Windows,
        now_ms: u64,
    ) -> bool {
        // Its other tasks do not count. They can be shed, and may never run out.
        while let Some(task) =
            match identity.tasks.sticky().min(identity.load().tasks) < identity.demand.want {
                true => tasks.pop_ready(parts, windows),
                false => pop_for_starved_job(identity, tasks, parts, windows),
            }
        {
            // An earlier release had large tasks wait here too.
            let stays = admits(identity, &task) && !task.is_large();
            let has_few = identity.tasks.sticky_counts().of(task.job())
                < identity.demand.width.min(identity.demand.want) as usize;
            if !stays || !has_few && !identity.has_memory_for(&task, windows) {
                // At the back, so that it does not keep the other jobs from their few.
                tasks.push(parts, task);
                return stays;
            }
            self.deliver((worker, identity), task, now_ms);
        }
        true
    }
}

/// Whether a worker has come to be sick for the next task of some job.
fn is_barred_from(identity: &Identity, tasks: ReadyQueue, parts: &JobParts) -> bool {
    identity.standing.barred().any(|barred| {
        let is_barred = |job, task: &Waiting| Sort::of(job, task.kind) == barred;
        tasks.jobs(parts).any(|(job, it)| it.example(|task| is_barred(job, task)) == Some(true))
    })
}

/// A worker shares its time only among the jobs that have tasks waiting on it, and one job's sticky backlog there may
/// last for hours. So however many it has, each other job gets enough to fill its slots and still have some waiting.
fn pop_for_starved_job(
    identity: &Identity,
    tasks: ReadyQueue,
    parts: &mut JobParts,
    windows: &Windows,
) -> Option<Task> {
    let (held, demand) = (identity.tasks.sticky_counts(), identity.demand);
    let enough = demand.width.saturating_add(identity.summary.1.depth).min(demand.want) as usize;
    let is_full = held.iter().nth(MAX_JOBS - 1).is_some();
    let next = tasks.by_owner(parts).take(LOOKS).flat_map(|jobs| jobs.take(LOOKS));
    let next = Vec::from_iter(next);
    // One must run out there, or a job that is shut out would wait until another's backlog has ended.
    let shuts_out = is_full && next.iter().any(|&job| held.of(job) == 0);
    let gives_way = held.iter().filter(|_| shuts_out).map(|(job, _)| job).min();
    next.into_iter().find_map(|job| {
        let has = held.of(job);
        if is_full && has == 0 {
            return None;
        }
        tasks.end_turn(parts, job);
        (has < enough && gives_way != Some(job)).then(|| tasks.pop_ready_of(parts, windows, job))?
    })
}

/// Has a task wait for the worker of its `key`. If it `was_sent`, every bank that ranks higher has been passed over.
pub(super) fn place(bank: &mut Bank, key: StickyKey, task: Task, was_sent: bool) {
    let Bank { id, queues, identities, parts, directory, channels, clock, loads, .. } = bank;
    if loads.embargoes.contains(task.job()) {
        let queue = queues.sticky.embargoed.entry(task.job());
        return queue.or_insert_with(|| ReadyQueue::new(parts)).push(parts, task);
    }
    let (class, rank) =
        (task.class(), |bank: BankId| mix(u64::from(key.0) << 16 | u64::from(bank.0)));
    // Banks do not know whose workers are sick or draining. Unless it only went down the ranks, it could go round.
    let may_rise = !was_sent || !queues.can_run(class);
    let sticky = &mut queues.sticky;
    let others = sticky.other_banks.that_run(directory, class);
    let other = others.filter(|&it| may_rise || rank(it) < rank(*id)).max_by_key(|&it| rank(it));
    let other = other.filter(|_| directory.removal(*id) != Some(Removal::HandingOver));

    sticky.welcome(identities, clock.now_ms());
    let is_first = other.is_none_or(|it| rank(it) < rank(*id));
    let worker = is_first.then(|| sticky.seats.seat(key, &task, identities, clock.now_ms()));
    let queue = match (worker.flatten(), other.filter(|&it| directory.may_send(class, it))) {
        (Some(worker), _) => {
            let queues = if task.is_large() { &mut sticky.large } else { &mut sticky.by_worker };
            queues.entry(worker).or_insert_with(|| ReadyQueue::new(parts))
        }
        (None, None) => sticky.unseated.get_or_insert_with(|| ReadyQueue::new(parts)),
        (None, Some(other)) => {
            return channels.with(other).push(Lane::Work, &Item::Task(Place::Sticky(key), task));
        }
    };
    queue.push(parts, task);
}

/// Whether [`move_on`] has work. It waits while its job has no room in a channel, since what waits there is in memory.
pub(super) fn can_move(bank: &Bank) -> bool {
    let moving = &bank.queues.sticky.moving;
    let Some(at) = ReadyQueue::next_to_empty(moving, &bank.parts) else { return false };
    let next = moving[at].next_to_move(&bank.parts);
    let is_open = |to| bank.directory.get(to).is_some_and(|route| route.open);
    !bank
        .channels
        .queued()
        .any(|(to, queued)| next.is_some_and(|job| queued.has(job)) && is_open(to))
}

pub(super) fn move_on(bank: &mut Bank, budget: &mut Budget) {
    while !budget.is_spent()
        && can_move(bank)
        && let Some(at) = ReadyQueue::next_to_empty(&bank.queues.sticky.moving, &bank.parts)
    {
        let moving = &mut bank.queues.sticky.moving;
        match moving[at].pop_to_move(&mut bank.parts, budget) {
            Some(task) => {
                budget.spend(task.shares().count(), task.payload.len());
                bank.keep(task);
            }
            None if moving[at].is_empty(&bank.parts) => _ = moving.remove(at),
            None => return,
        }
    }
}
