//! Keeps tasks from workers that do not know their type, in their shape and version.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use allback_protocol::kind::Unmatched;
use allback_protocol::message::Lane;
use allback_protocol::task::{Kind, Place};
use allback_protocol::wait::{Need, Wait};

use super::Bank;
use super::channel::Item;
use super::identities::Identity;
use super::queues::{banks_knowing, other_banks, workers};
use super::task::Task;

/// A status lists no more waits than this, and no more other shapes in each.
const MAX_LISTED: usize = 100;
const MAX_OTHERS: usize = 4;

impl Bank {
    /// Has a task wait for a worker: here, unless only another bank has one that matches.
    pub(super) fn enqueue(&mut self, place: Place, task: Task) {
        let kind = task.kind.without_results();
        if self.queues.is_common(kind) || self.queues.known().contains(kind) {
            return self.queues.push(task);
        }
        let banks = banks_knowing(&self.directory, kind);
        let choice = match place {
            Place::Key(key) | Place::Reader(key) => key,
            _ => self.position,
        };
        match banks.clone().nth(choice as usize % banks.count().max(1)) {
            Some(bank) => self.channels.with(bank).push(Lane::Work, &Item::Task(place, task)),
            None => self.queues.push(task),
        }
    }

    /// The tasks that no worker can run, by job and type.
    pub(crate) fn unmatched(&self) -> impl Iterator<Item = Wait> {
        let by_job = self.queues.unmatched().flat_map(|(&kind, tasks)| {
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
            for (other, its_name) in types.iter().filter(|(other, _)| other.has_same_name(kind)) {
                if *name.get_or_insert(its_name) == its_name && other != Kind::of_json(its_name) {
                    others.entry(other.to_string()).or_insert_with(|| who.clone());
                }
            }
        }
        let others = others.into_iter().take(MAX_OTHERS).collect();
        Unmatched { name: name.map(String::from), fingerprint: kind.to_string(), tasks, others }
    }

    pub(super) fn place_displaced(&mut self) {
        let mut budget = self.budget();
        while !budget.is_spent()
            && let Some(task) = self.queues.pop_displaced()
        {
            budget.spend(1, task.memory_size().1);
            self.place_here(Place::Anywhere, task);
        }
    }
}
