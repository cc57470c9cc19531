//! The tasks at a bank that have failed, and are not to be handed out for now.
//!
//! They wait in ready queues like any others, so they go to disk, are cancelled and are audited in the same way.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use serde::{Deserialize, Serialize};

use super::job_part::JobParts;
use super::ready_queue::ReadyQueue;
use super::task::Task;
use super::windows::Windows;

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
    pub(super) fn iter(&self) -> impl Iterator<Item = ReadyQueue> {
        self.pausing().chain(self.parked.values().copied())
    }

    pub(super) fn pausing(&self) -> impl Iterator<Item = ReadyQueue> {
        self.pausing_briefly().chain(self.put_off.values().copied())
    }

    pub(super) fn pausing_briefly(&self) -> impl Iterator<Item = ReadyQueue> {
        self.pausing.values().chain(self.awaiting.values()).copied()
    }

    pub(super) fn parked(&self) -> impl Iterator<Item = (JobId, ReadyQueue)> {
        self.parked.iter().map(|(&job, &tasks)| (job, tasks))
    }

    pub(super) fn parked_of(&self, job: JobId) -> Option<ReadyQueue> {
        self.parked.get(&job).copied()
    }

    pub(super) fn park(&mut self, parts: &mut JobParts, task: Task) {
        self.parked.entry(task.job()).or_insert_with(|| ReadyQueue::new(parts)).push(parts, task);
    }

    pub(super) fn take_parked(&mut self, job: JobId) -> Option<ReadyQueue> {
        self.parked.remove(&job)
    }

    /// Forgets the jobs whose parked tasks have all been cancelled.
    pub(super) fn tidy(&mut self, parts: &JobParts) {
        self.parked.retain(|_, tasks| !tasks.is_empty(parts));
    }

    pub(super) fn pause(&mut self, parts: &mut JobParts, task: Task, until_ms: u64) {
        self.pausing.entry(until_ms).or_insert_with(|| ReadyQueue::new(parts)).push(parts, task);
    }

    pub(super) fn put_off(&mut self, parts: &mut JobParts, task: Task, until_ms: u64) {
        self.put_off.entry(until_ms).or_insert_with(|| ReadyQueue::new(parts)).push(parts, task);
    }

    pub(super) fn await_process(&mut self, parts: &mut JobParts, task: Task, until_ms: u64) {
        self.awaiting.entry(until_ms).or_insert_with(|| ReadyQueue::new(parts)).push(parts, task);
    }

    /// One of the tasks that wait for a new process, if a newcomer `can_run` any that is first in its queue.
    pub(super) fn take_awaiting(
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
    pub(super) fn due_at(&self) -> Option<u64> {
        let all = [&self.pausing, &self.awaiting, &self.put_off].into_iter();
        all.filter_map(|it| it.keys().next()).min().copied()
    }

    pub(super) fn take_due(&mut self, now_ms: u64) -> impl Iterator<Item = ReadyQueue> {
        let all = [&mut self.pausing, &mut self.awaiting, &mut self.put_off].into_iter();
        all.flat_map(move |it| it.extract_if(..=now_ms, |_, _| true)).map(|(_, tasks)| tasks)
    }
}
