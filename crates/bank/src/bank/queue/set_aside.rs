//! The tasks at a bank that have failed, and are not to be handed out for now.
//!
//! They wait in ready queues like any others, so they go to disk, are cancelled and are audited in the same way.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use serde::{Deserialize, Serialize};

use super::ready_queue::ReadyQueue;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::Task;
use crate::bank::workers::windows::Windows;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SetAside {
    /// Those between two tries, by when their pause ends.
    pausing: BTreeMap<u64, ReadyQueue>,
    /// Those that the next worker to join is to run first, by when they stop waiting for one.
    #[serde(default)]
    awaiting: BTreeMap<u64, ReadyQueue>,
    /// Clean-ups that have had their tries, by when they get another.
    #[serde(default)]
    put_off: BTreeMap<u64, ReadyQueue>,
    #[serde(default)]
    parked: BTreeMap<JobId, ReadyQueue>,
}

impl SetAside {
    pub(crate) fn iter(&self) -> impl Iterator<Item = ReadyQueue> {
        self.pausing().chain(self.parked.values().copied())
    }

    pub(crate) fn pausing(&self) -> impl Iterator<Item = ReadyQueue> {
        self.pausing_briefly().chain(self.put_off.values().copied())
    }

    pub(crate) fn pausing_briefly(&self) -> impl Iterator<Item = ReadyQueue> {
        self.pausing.values().chain(self.awaiting.values()).copied()
    }

    pub(crate) fn parked(&self) -> impl Iterator<Item = (JobId, ReadyQueue)> {
        self.parked.iter().map(|(&job, &tasks)| (job, tasks))
    }

    pub(crate) fn parked_of(&self, job: JobId) -> Option<ReadyQueue> {
        self.parked.get(&job).copied()
    }

    pub(crate) fn park(&mut self, parts: &mut JobParts, task: Task) {
        self.parked.entry(task.job()).or_insert_with(|| ReadyQueue::new(parts)).push(parts, task);
    }

    pub(crate) fn take_parked(&mut self, job: JobId) -> Option<ReadyQueue> {
        self.parked.remove(&job)
    }

    /// Forgets the jobs whose parked tasks have all been cancelled.
    pub(crate) fn tidy(&mut self, parts: &JobParts) {
        self.parked.retain(|_, tasks| !tasks.is_empty(parts));
    }

    pub(crate) fn pause(&mut self, parts: &mut JobParts, task: Task, until_ms: u64) {
        self.pausing.entry(until_ms).or_insert_with(|| ReadyQueue::new(parts)).push(parts, task);
    }

    pub(crate) fn put_off(&mut self, parts: &mut JobParts, task: Task, until_ms: u64) {
        self.put_off.entry(until_ms).or_insert_with(|| ReadyQueue::new(parts)).push(parts, task);
    }

    pub(crate) fn await_process(&mut self, parts: &mut JobParts, task: Task, until_ms: u64) {
        self.awaiting.entry(until_ms).or_insert_with(|| ReadyQueue::new(parts)).push(parts, task);
    }

    /// One of the tasks that wait for a new process, if a newcomer `can_run` any that is first in its queue.
    pub(crate) fn take_awaiting(
        &mut self,
        parts: &mut JobParts,
        windows: &Windows,
        can_run: impl Fn(&Task) -> bool,
    ) -> Option<Task> {
        self.awaiting.values_mut().find_map(|tasks| {
            let task = tasks.pop_ready(parts, windows)?;
            if can_run(&task) {
                return Some(task);
            }
            tasks.put_back(parts, task);
            None
        })
    }

    /// When the next pause ends.
    pub(crate) fn due_at(&self) -> Option<u64> {
        let all = [&self.pausing, &self.awaiting, &self.put_off].into_iter();
        all.filter_map(|it| it.keys().next()).min().copied()
    }

    pub(crate) fn take_due(&mut self, now_ms: u64) -> impl Iterator<Item = ReadyQueue> {
        let all = [&mut self.pausing, &mut self.awaiting, &mut self.put_off].into_iter();
        all.flat_map(move |it| it.extract_if(..=now_ms, |_, _| true)).map(|(_, tasks)| tasks)
    }
}
