//! Keeps tasks from workers that do not know their type, in their shape and version.
//!
//! The surplus has only tasks that every worker of this bank can run, so nothing that hands it out
//! needs to ask. The others wait here, by kind. When all workers are alike, there are none.

use std::collections::BTreeMap;

use allback_protocol::kind::{TaskTypes, Unmatched};
use allback_protocol::message::Lane;
use allback_protocol::task::{Kind, Place};
use allback_protocol::wait::{Need, Wait};
use allback_protocol::{BankId, JobId, WorkerId};
use serde::{Deserialize, Serialize};

use super::Bank;
use super::channel::Item;
use super::directory::{Directory, Route};
use super::identities::{Identities, Identity};
use super::surplus::Surplus;
use super::task::Task;

/// A status lists no more waits than this, and no more other shapes in each.
const MAX_LISTED: usize = 100;
const MAX_OTHERS: usize = 4;
/// A worker may name so many types that it spawns and cannot run.
const MAX_NAMED: usize = 256;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Matching {
    /// The types that some worker of this bank knows.
    known: TaskTypes,
    /// Those that all of them know. A bank without workers goes by the other banks, and if
    /// they have none either, every type is common.
    common: Option<TaskTypes>,
    /// The tasks of other kinds than those.
    waiting: BTreeMap<Kind, Surplus>,
    /// Tasks that have a better place to wait now. They may be millions, and move a part at a time.
    displaced: Vec<Surplus>,
    /// Whether a worker or a route has changed in this entry.
    #[serde(skip)]
    is_stale: bool,
}

impl Matching {
    pub fn known(&self) -> &TaskTypes {
        &self.known
    }

    /// How many tasks wait here.
    pub fn len(&self) -> usize {
        self.queues().map(|tasks| tasks.len()).sum()
    }

    pub(super) fn has_displaced(&self) -> bool {
        !self.displaced.is_empty()
    }

    /// The queues whose tasks some worker of this bank can run.
    pub fn runnable_queues(&self) -> impl Iterator<Item = &Surplus> {
        self.waiting.iter().filter(|(kind, _)| self.known.contains(**kind)).map(|(_, tasks)| tasks)
    }

    /// Whether the cluster has workers that differ in their types.
    pub fn is_mixed(&self, directory: &Directory) -> bool {
        let others = other_banks(directory).map(|route| &route.types);
        let own = Some(&self.known).filter(|known| !known.is_empty());
        let mut all = self.common.iter().chain(own).chain(others);
        all.next().is_some_and(|first| all.any(|other| other != first))
    }

    /// Whether any bank is known to have a worker.
    pub fn has_workers(&self) -> bool {
        self.common.is_some()
    }

    pub(super) fn is_common(&self, kind: Kind) -> bool {
        self.common.as_ref().is_none_or(|common| common.contains(kind))
    }

    pub(super) fn queues(&self) -> impl Iterator<Item = &Surplus> {
        self.waiting.values().chain(&self.displaced)
    }

    /// Those that are not displaced, in the order of [`Matching::queues_mut`].
    pub(super) fn settled_queues(&self) -> impl Iterator<Item = &Surplus> {
        self.waiting.values()
    }

    pub(super) fn all_queues_mut(&mut self) -> impl Iterator<Item = &mut Surplus> {
        self.waiting.values_mut().chain(&mut self.displaced)
    }

    pub(super) fn queues_mut(&mut self) -> impl Iterator<Item = (Kind, &mut Surplus)> {
        self.waiting.iter_mut().map(|(&kind, tasks)| (kind, tasks))
    }

    /// A worker has joined or gone, or something has changed at another bank.
    pub(super) fn note_change(&mut self) {
        self.is_stale = true;
    }

    /// Says whether a type has stopped being common.
    fn count_types(&mut self, identities: &Identities, directory: &Directory) -> bool {
        let mut takers: Vec<_> = workers(identities).map(|(_, it)| &it.profile.types).collect();
        takers.dedup();
        self.known = takers.iter().flat_map(|types| types.iter()).collect();
        if takers.is_empty() {
            takers.extend(other_banks(directory).map(|route| &route.types));
        }
        let is_common = |&(kind, _): &(Kind, &str)| takers.iter().all(|types| types.contains(kind));
        let common = takers.first().map(|types| types.iter().filter(is_common).collect());
        match std::mem::replace(&mut self.common, common) {
            Some(before) => before.iter().any(|(kind, _)| !self.is_common(kind)),
            None => self.common.is_some(),
        }
    }
}

fn workers(identities: &Identities) -> impl Iterator<Item = (&WorkerId, &Identity)> {
    identities.live.iter().filter(|(_, identity)| identity.profile.slots > 0)
}

/// The banks that have workers, and can be reached.
fn other_banks(directory: &Directory) -> impl Iterator<Item = &Route> + Clone {
    directory.routes().iter().filter(|route| route.open && !route.types.is_empty())
}

fn banks_knowing(directory: &Directory, kind: Kind) -> impl Iterator<Item = BankId> + Clone {
    other_banks(directory)
        .filter(move |route| route.types.contains(kind))
        .map(|route| route.info.id)
}

impl Bank {
    /// About how many tasks wait here that could be handed out now.
    pub(crate) fn ready_tasks(&self) -> usize {
        let queues = self.matching.runnable_queues().chain([&self.surplus]);
        queues.map(|tasks| tasks.ready(&self.throttle)).sum()
    }

    /// Has a task wait for a worker: here, unless only another bank has one that matches.
    pub(super) fn enqueue(&mut self, place: Place, task: Task) {
        let kind = task.kind.without_results();
        if self.matching.is_common(kind) {
            return self.surplus.push(&task.label(), task);
        }
        let banks =
            banks_knowing(&self.directory, kind).filter(|_| !self.matching.known.contains(kind));
        let choice = match place {
            Place::Key(key) | Place::Reader(key) => key,
            _ => self.position,
        };
        match banks.clone().nth(choice as usize % banks.count().max(1)) {
            Some(bank) => self.channels.with(bank).push(Lane::Work, &Item::Task(place, task)),
            None => self.matching.waiting.entry(kind).or_default().push(&task.label(), task),
        }
    }

    /// Moves on the tasks that have a better place to wait, now that the workers have changed.
    pub(super) fn rematch(&mut self) {
        self.matching.waiting.retain(|_, tasks| !tasks.is_empty());
        if !std::mem::take(&mut self.matching.is_stale) {
            return;
        }
        if self.matching.count_types(&self.identities, &self.directory) {
            self.matching.displaced.push(std::mem::take(&mut self.surplus));
        }
        for (kind, tasks) in std::mem::take(&mut self.matching.waiting) {
            let is_elsewhere = banks_knowing(&self.directory, kind).next().is_some();
            if self.matching.is_common(kind) || is_elsewhere && !self.matching.known.contains(kind)
            {
                self.matching.displaced.push(tasks);
            } else {
                self.matching.waiting.insert(kind, tasks);
            }
        }
    }

    /// Keeps the name of a type that `worker` has spawned and cannot run, for as long as it lives.
    pub(super) fn name_type(&mut self, worker: WorkerId, kind: Kind, name: &str) {
        let named = &mut self.identities.committing(worker).named;
        if named.iter().len() < MAX_NAMED && name.len() <= 256 {
            *named = named.iter().chain([(kind, name)]).collect();
        }
    }

    /// The tasks that no worker can run, by job and type.
    pub(crate) fn unmatched(&self) -> impl Iterator<Item = Wait> {
        let waiting = self.matching.waiting.iter();
        let waiting = waiting.filter(|(kind, _)| !self.matching.known.contains(**kind));
        let by_job = waiting.flat_map(|(&kind, tasks)| {
            tasks
                .in_memory()
                .jobs()
                .map(move |job| (job, kind, tasks.count(job, None, usize::MAX) as u64))
        });
        by_job.take(MAX_LISTED).map(|(job, kind, tasks)| {
            let need = Need::Worker(self.describe_unmatched(job, kind, tasks));
            Wait { bank: self.id, account: Some(job), need }
        })
    }

    fn describe_unmatched(&self, job: JobId, kind: Kind, tasks: u64) -> Unmatched {
        let mut named = self.identities.live.values().flat_map(|identity| identity.named.iter());
        let mut name = (named.find(|(other, _)| *other == kind).map(|(_, name)| name))
            .or_else(|| self.jobs.get(job)?.name_of_type(kind));
        let here = workers(&self.identities).map(|(id, Identity { profile, .. })| {
            (&profile.types, format!("worker {id} (process {} on {})", profile.pid, profile.host))
        });
        let elsewhere = other_banks(&self.directory)
            .map(|route| (&route.types, format!("bank {}", route.info.id)));
        let mut others = BTreeMap::new();
        for (types, who) in here.chain(elsewhere) {
            for (other, its_name) in types.iter().filter(|(other, _)| other.is_namesake(kind)) {
                if *name.get_or_insert(its_name) == its_name && other != Kind::of_json(its_name) {
                    others.entry(other.to_string()).or_insert_with(|| who.clone());
                }
            }
        }
        let others = others.into_iter().take(MAX_OTHERS).collect();
        Unmatched { name: name.map(String::from), fingerprint: kind.to_string(), tasks, others }
    }

    pub(super) fn place_displaced(&mut self) {
        let mut allowance = self.allowance();
        while !allowance.is_spent()
            && let Some(tasks) = self.matching.displaced.last_mut()
        {
            match tasks.pop_next() {
                Some(task) => {
                    allowance.spend(1, task.footprint().1);
                    self.place_here(Place::Anywhere, task);
                }
                None => _ = self.matching.displaced.pop(),
            }
        }
    }
}
