//! Learns how much memory tasks need, and gives up on those that no worker has enough for.

use std::collections::BTreeMap;

use allback_protocol::commit::Hindrance;
use allback_protocol::message::Profile;
use allback_protocol::size::{Class, Needs, Outgrowth, Size};
use allback_protocol::standing::{Blame, FailedRun};
use allback_protocol::{JobId, WorkerId};

use crate::bank::Bank;
use crate::bank::accounts::jobs::Jobs;
use crate::bank::queue::queues::Queues;
use crate::bank::tasks::failures::Replacement;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::workers::held_tasks::HeldTasks;
use crate::bank::workers::identities::Identities;

/// One entry gives up on so many tasks of each job.
const FAILED_AT_ONCE: usize = 16;

impl HeldTasks {
    pub(crate) fn note_outgrowth(&mut self, outgrowth: Outgrowth) {
        let Outgrowth { task, reserved_mib, outgrown_mib, is_replaceable, reason, .. } = outgrowth;
        let Some(held) = self.get_mut(&task) else { return };
        let (history, hindrance) =
            (held.history.get_or_insert_default(), Hindrance::new(task, reason));
        history.outgrowth = hindrance.reason.clone();
        history.replacement = history.replacement.or(is_replaceable.then_some(Replacement::Named));
        let needs = &mut history.needs;
        needs.reserved_mib = needs.reserved_mib.max(reserved_mib);
        needs.stops = needs.stops.saturating_add(1);
        let least = outgrown_mib.map_or(0, |mib| mib.saturating_add(1));
        needs.least.memory_mib = needs.least.memory_mib.max(least);
        self.note_hindrance(hindrance);
    }
}

impl Queues {
    /// The tasks that wait though workers have their type and their slots, because they have outgrown all of those.
    pub fn outgrown(&self) -> impl Iterator<Item = Class> {
        self.unmatched().map(|(class, _)| class).filter(|&class| {
            let size = class.size.map(|size| Size { memory_mib: 0, ..size });
            !self.can_run_anywhere(class) && self.can_run_anywhere(Class { size, ..class })
        })
    }

    /// The jobs with outgrown tasks of this class, but for those that may expect a larger worker until that `is_overdue`.
    pub fn hopeless_jobs(
        &self,
        class: Class,
        is_overdue: bool,
        parts: &JobParts,
        jobs: &Jobs,
    ) -> Vec<JobId> {
        let may_expect = |job| {
            let resumed = jobs.get(job).and_then(|it| it.resumed());
            resumed.zip(class.size).is_some_and(|(it, size)| size.memory_mib <= it.memory_mib)
        };
        let tasks = self.of_class(class).filter(|_| is_overdue || !self.has_ever_fitted(class));
        let with_any = tasks.into_iter().flat_map(|it| it.jobs(parts)).map(|(job, _)| job);
        with_any.filter(|&job| is_overdue || !may_expect(job)).collect()
    }
}

impl Identities {
    /// Such word may come after the fence, when the task could be anywhere. If it is to blame, it will be on a worker
    /// that is fenced again. So that is when to look for word of the time before.
    pub(crate) fn recall_last_words(&mut self, fenced: WorkerId) -> Vec<FailedRun> {
        let killed = self.live.values().filter_map(|it| it.profile.memory.killed.as_ref());
        let mut words = BTreeMap::from_iter(
            killed.map(|it| ((it.nonce, it.outgrowth.task), it.outgrowth.clone())),
        );
        let Some(identity) = self.live.get_mut(&fenced) else { return Vec::new() };
        let mut found = Vec::new();
        for (&task, held) in identity.tasks.iter_mut() {
            let last = held
                .history
                .get_or_insert_default()
                .last_fence
                .replace((identity.profile.nonce, task));
            found.extend(last.and_then(|it| words.remove(&it)).map(|it| Outgrowth { task, ..it }));
        }
        let fatal = found.iter().filter_map(fatal_run).collect();
        found.into_iter().for_each(|it| identity.tasks.note_outgrowth(it));
        fatal
    }
}

impl Bank {
    /// Takes a newcomer's word for what the process before it was running, if that has not been fenced yet.
    pub(crate) fn hear_last_words(&mut self, newcomer: &mut Profile) {
        let Some(killed) = newcomer.memory.killed.take().filter(|_| !newcomer.is_client()) else {
            return;
        };
        match self.identities.with_nonce(killed.nonce) {
            Some(worker) => {
                let fatal = Vec::from_iter(fatal_run(&killed.outgrowth));
                self.identities.committing(worker).tasks.note_outgrowth(killed.outgrowth);
                self.fence_after(fatal, worker, "it was restarted".into());
            }
            None => newcomer.memory.killed = Some(killed),
        }
    }

    pub(crate) fn fail_outgrown(&mut self, class: Class, is_overdue: bool) {
        if !self.queues.outgrown().any(|it| it == class) {
            return;
        }
        for job in self
            .queues
            .hopeless_jobs(class, is_overdue, &self.parts, &self.jobs)
            .repeat(FAILED_AT_ONCE)
        {
            let Some(mut task) = self.queues.pop_of_class(&mut self.parts, class, job) else {
                continue;
            };
            let history = task.history.get_or_insert_default();
            let error = format!(
                "{}. It does not fit even alone on a worker with {} MiB for its tasks, and none has more",
                history.outgrowth,
                history.needs.least.memory_mib - 1,
            );
            // If it is tried again, it may have been mended.
            let least = Size { memory_mib: 0, ..history.needs.least };
            history.needs = Needs { least, ..history.needs };
            self.fail_for_good(task, error);
        }
    }
}

/// A lone run for which the kernel has killed its worker counts as one that has crashed it.
fn fatal_run(words: &Outgrowth) -> Option<FailedRun> {
    let (task, error) = (words.task, words.reason.clone());
    words.is_error.then_some(FailedRun { task, blame: Blame::Task, error, ran_ms: 0 })
}
