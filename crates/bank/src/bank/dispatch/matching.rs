//! Keeps tasks from workers that do not know their type, in their shape and version, or are too small for them.
//!
//! A new task that only other banks can run goes there at once, and its job's window paces it. Nothing
//! would pace those that were waiting already, and they may be gigabytes. These **strays** stay, on disk
//! if need be, and another bank gets a few whenever it is short of them, or has only worse.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::kind::{SHIPPED, Unmatched};
use allback_protocol::message::Lane;
use allback_protocol::size::Class;
use allback_protocol::status::EventKind;
use allback_protocol::task::{Kind, Place};
use allback_protocol::wait::{Need, Wait};
use allback_protocol::{BankId, JobId, pool};

use crate::bank::Bank;
use crate::bank::accounts::jobs::Jobs;
use crate::bank::budget::Budget;
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;
use crate::bank::queue::queues::{Queues, banks_that_run, other_banks, workers};
use crate::bank::queue::task_queue::TaskQueue;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::Task;
use crate::bank::workers::identities::{Identities, Identity};

/// A status lists no more waits than this, and no more other shapes in each.
const MAX_LISTED: usize = 100;
const MAX_OTHERS: usize = 4;
/// Finding the place for another try takes about as long as moving so many tasks.
const AIM_UNITS: usize = 8;

impl Queues {
    /// Has a task wait for a worker: here, unless only another bank has one that matches.
    pub(crate) fn enqueue(
        &mut self,
        parts: &mut JobParts,
        place: Place,
        task: Task,
        position: u64,
        directory: &Directory,
        channels: &mut Channels,
    ) {
        let class = task.class();
        if self.hands_out(class) {
            return self.push(parts, task);
        }
        let banks = banks_that_run(directory, class);
        let choice = match place {
            Place::Key(key) | Place::Reader(key) => key,
            _ => position,
        };
        match banks.clone().nth(choice as usize % banks.count().max(1)) {
            Some(bank) => channels.with(bank).push(Lane::Work, &Item::Task(place, task)),
            None => self.push(parts, task),
        }
    }

    /// The types and jobs of the strays that could go to bank `to`, each with the rank of its best.
    pub fn strays(
        &self,
        parts: &JobParts,
        to: BankId,
        directory: &Directory,
    ) -> Vec<((Class, JobId), (i32, u32))> {
        let queues = self.unmatched().filter(move |(class, _)| directory.may_send(*class, to));
        let by_job = queues.flat_map(|(class, tasks)| {
            tasks.jobs(parts).filter_map(move |(job, it)| Some(((class, job), it.best()?)))
        });
        by_job.collect()
    }

    /// Whether a worker here can run such tasks, and fewer than so many `bytes` of the job's wait for it,
    /// or none as good as the `best`. A search may never run out of worse ones until that has run.
    pub fn is_short_of(
        &self,
        parts: &JobParts,
        (class, job): (Class, JobId),
        best: (i32, u32),
        bytes: u32,
    ) -> bool {
        let has_enough = |tasks: &TaskQueue| {
            (tasks.levels().task_bytes() >= bytes as usize || tasks.spill().is_some())
                && tasks.best() >= Some(best)
        };
        let tasks = self.of_class(class).and_then(|queue| queue.of(parts, job));
        self.can_run(class) && !tasks.is_some_and(has_enough)
    }

    /// Sends about so many `bytes` of each that is `wanted`, but none of a job that has no room in the channel.
    pub(crate) fn send_strays(
        &mut self,
        parts: &mut JobParts,
        to: BankId,
        wanted: &[(Class, JobId)],
        bytes: u32,
        directory: &Directory,
        channels: &mut Channels,
    ) {
        let queued = channels.queued().filter(|&(bank, _)| bank == to);
        let backed_up: BTreeSet<_> = queued.flat_map(|(_, it)| it.jobs()).collect();
        // More would shut their job's window.
        let part = channels.window_bytes() / 2 / wanted.len().max(1);
        for &(class, job) in wanted {
            if backed_up.contains(&job) || !directory.may_send(class, to) {
                continue;
            }
            // All that run the class may ask in one entry.
            let takers = banks_that_run(directory, class).count();
            let mut left = (part / takers).min(bytes as usize).max(1);
            while left > 0
                && let Some(task) = self.pop_of_class(parts, class, job)
            {
                left = left.saturating_sub(task.memory_size().1);
                channels.with(to).push(Lane::Work, &Item::Task(Place::Anywhere, task));
            }
        }
    }

    /// The name of a type that some worker within reach knows.
    fn name_of<'a>(&'a self, kind: Kind, directory: &'a Directory) -> Option<&'a str> {
        let all = other_banks(directory).map(|it| &it.types).chain([self.known()]);
        all.flat_map(|types| types.iter()).find(|it| it.0 == kind).map(|(_, name)| name)
    }

    /// Whether such tasks, which no worker can run, could run on a host that they shun.
    fn lacks_only_host(&self, class: Class) -> bool {
        let anywhere = Class { shunned: Default::default(), ..class };
        !class.shunned.is_empty() && self.can_run_anywhere(anywhere)
    }

    /// The tasks that no worker can run, by job and type, or `only` those of one job.
    pub fn waits_for_workers(
        &self,
        only: Option<JobId>,
        own: BankId,
        identities: &Identities,
        parts: &JobParts,
        jobs: &Jobs,
        directory: &Directory,
    ) -> impl Iterator<Item = Wait> {
        let is_unknown = |class| banks_that_run(directory, class).next().is_none();
        let unknown = self.unmatched().filter(move |(class, _)| is_unknown(*class));
        let by_job = unknown.flat_map(move |(class, tasks)| {
            let asked = tasks.jobs(parts).filter(move |&(job, _)| only.is_none_or(|it| it == job));
            asked.map(move |(job, tasks)| (job, class, tasks.len() as u64))
        });
        // Nobody counts the unsorted by type, so one task of each job stands for the rest.
        let unsorted = self.unsorted().jobs(parts);
        let asked = unsorted.filter(move |&(job, _)| only.is_none_or(|it| it == job));
        let examples = asked.filter_map(|(job, tasks)| Some((job, tasks.example(Task::class)?, 1)));
        let sticky = self.sticky.unseated(parts).filter(move |&(job, class, _)| {
            only.is_none_or(|it| it == job) && !self.can_run(class) && is_unknown(class)
        });
        by_job.chain(examples).chain(sticky).take(MAX_LISTED).map(move |(job, class, tasks)| {
            let unmatched = describe_unmatched(identities, jobs, directory, job, class.kind, tasks);
            let need = match (class.size, self.name_of(class.kind, directory)) {
                (_, Some(name)) if self.lacks_only_host(class) => {
                    let here = workers(identities).map(|(_, it)| &it.profile.host);
                    let hosts = BTreeSet::from_iter(here.filter(|it| !class.shunned.allows(it)));
                    Need::OtherHost {
                        name: name.into(),
                        tasks,
                        hosts: hosts.into_iter().cloned().collect(),
                    }
                }
                (Some(size), Some(name)) => Need::LargerWorker { name: name.into(), tasks, size },
                _ => Need::Worker(unmatched),
            };
            Wait { bank: own, account: Some(job), need }
        })
    }
}

impl Bank {
    /// Has a task that was waiting already, here or at another bank, go on waiting here. One that
    /// has failed takes its [next step](crate::bank::tasks::failures::Next).
    pub(crate) fn keep(&mut self, mut task: Task) {
        let next = task.history.as_mut().and_then(|history| history.next.take());
        if let Some(next) = next.filter(|_| !self.cancelled.covers(&task.label())) {
            return self.go_on(next, task);
        }
        let has_place = self.queues.hands_out(task.class()) || task.sticks_to().is_some();
        if has_place || self.cancelled.covers(&task.label()) {
            return self.place_here(Place::Anywhere, task);
        }
        task.since = self.events.now();
        self.queues.push(&mut self.parts, task);
    }

    pub(crate) fn place_displaced(&mut self, budget: &mut Budget) {
        while !budget.is_spent()
            && let Some(task) = self.queues.pop_displaced(&mut self.parts, budget)
        {
            // A spill counts every share too. It must keep up with this, or memory would fill.
            let aim = if task.history.as_ref().is_some_and(|it| it.next.is_some()) {
                AIM_UNITS
            } else {
                0
            };
            budget.spend(task.shares().count() + aim, task.payload.len());
            if self.queues.is_written_off(&task) {
                let error = format!("an operator wrote off the clean-ups of type {}", task.kind);
                self.events.push(EventKind::CleanupFailed { error });
                task.discard(&mut self.ledger);
            } else {
                self.keep(task);
            }
        }
    }
}

fn describe_unmatched(
    identities: &Identities,
    jobs: &Jobs,
    directory: &Directory,
    job: JobId,
    kind: Kind,
    tasks: u64,
) -> Unmatched {
    let mut name = (identities.named().find(|(other, _)| *other == kind).map(|(_, name)| name))
        .or_else(|| jobs.get(job)?.name_of_type(kind));
    let here = workers(identities).map(|(id, Identity { profile, .. })| {
        (&profile.types, format!("worker {id} (process {} on {})", profile.pid, profile.host))
    });
    let elsewhere =
        other_banks(directory).map(|route| (&route.types, format!("bank {}", route.info.id)));
    let (mut others, mut pools) = (BTreeMap::new(), BTreeSet::new());
    for (types, who) in here.chain(elsewhere) {
        for (other, its_name) in types.iter().filter(|(other, _)| other.has_same_name(kind)) {
            let (bare, pool) = pool::split(its_name);
            // A guess at its name must not make up its pool.
            name = name.or((its_name == bare && bare != SHIPPED).then_some(bare));
            if name == Some(its_name) {
                if other != Kind::of_json(bare).in_pool(pool) {
                    others.entry(other.to_string()).or_insert_with(|| who.clone());
                }
            } else if name.is_some_and(|name| pool::split(name).0 == bare) {
                pools.insert(pool);
            }
        }
    }
    let others = others.into_iter().take(MAX_OTHERS).collect();
    let pools = pools.into_iter().take(MAX_OTHERS).map(String::from).collect();
    Unmatched { name: name.map(String::from), fingerprint: kind.to_string(), tasks, others, pools }
}
