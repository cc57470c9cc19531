//! Tasks that come back from a worker unfinished, whether it has let them go or has gone itself.
//!
//! Each goes on its way at once, unless its job is [fixed](super::job_part::JobParts::is_fixed) for a cut. It then waits
//! here with all that its run has staged, and the cut finds it as if its worker still held it. Otherwise each death
//! would cost a cut, and a job whose copy takes longer than the time between two could never be backed up.

use std::collections::BTreeMap;

use allback_protocol::standing::FailedRun;
use allback_protocol::task::Place;
use allback_protocol::{JobId, TaskId, WorkerId};
use allback_sched::retry::Site;
use serde::{Deserialize, Serialize};

use super::Bank;
use super::identities::{Identity, Staged};
use super::retries::Cost;
use super::task::{Origin, Task};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Returned {
    id: TaskId,
    pub task: Task,
    pub staged: Option<Box<Staged>>,
    cause: Cause,
}

/// Why a task has come back.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Cause {
    /// Its worker would rather have it run there.
    Shed(Place),
    GivenUp,
    Failed(Site, Box<FailedRun>, Cost),
    /// Its worker has gone, through no fault of the task.
    Orphaned,
}

/// Those that wait for the end of a cut. They are no more than the workers held as their job came to rest.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Stranded(BTreeMap<JobId, BTreeMap<WorkerId, Vec<Returned>>>);

impl Stranded {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn all(&self) -> impl Iterator<Item = (WorkerId, &Returned)> {
        self.0.values().flatten().flat_map(|(&worker, all)| all.iter().map(move |it| (worker, it)))
    }

    /// The workers that have held those of `job`.
    pub fn workers(&self, job: JobId) -> impl Iterator<Item = WorkerId> {
        self.0.get(&job).into_iter().flat_map(|by_worker| by_worker.keys().copied())
    }

    /// Those of `job` that `worker` has held, with the ids that they had there.
    pub fn of(&self, job: JobId, worker: WorkerId) -> impl Iterator<Item = (TaskId, &Task)> {
        let all = self.0.get(&job).and_then(|by_worker| by_worker.get(&worker));
        all.into_iter().flatten().map(|it| (it.id, &it.task))
    }

    /// How many each job has.
    pub fn counts(&self) -> impl Iterator<Item = (JobId, usize)> {
        self.0.iter().map(|(&job, by_worker)| (job, by_worker.values().map(Vec::len).sum()))
    }
}

impl Identity {
    /// Takes a task back, for [`Bank::send_on`].
    pub(super) fn let_go(&mut self, id: TaskId, cause: Cause) -> Option<Returned> {
        let task = self.tasks.remove(id)?;
        Some(Returned { id, task, staged: self.staged.remove(&id).map(Box::new), cause })
    }
}

impl Bank {
    /// Undoes what the task's run has staged at `worker`, and sends the task to where it waits for its next.
    pub(super) fn send_on(&mut self, worker: WorkerId, returned: Returned) {
        let job = returned.task.job();
        if self.parts.is_fixed(job) {
            let by_worker = self.identities.stranded.0.entry(job).or_default();
            return by_worker.entry(worker).or_default().push(returned);
        }
        let Returned { id: _, task, staged, cause } = returned;
        staged.into_iter().for_each(|staged| staged.undo(&mut self.deferred));
        match cause {
            Cause::Shed(place @ Place::Away(_)) => {
                self.place(place, Task { born: Origin::new(worker, true), ..task })
            }
            Cause::Shed(place) => self.place(place, task),
            Cause::GivenUp => match self.openings.place_for(&task, worker) {
                Place::Anywhere => self.place_here(Place::Anywhere, task),
                place => self.place(place, task),
            },
            Cause::Failed(site, run, cost) => self.retry(site, task, *run, cost),
            Cause::Orphaned => self.requeue(task),
        }
    }

    /// Spoils the cuts that have stranded a member of a cancelled scope. That scope could not close until the cut has ended,
    /// and another bank may not come to rest until it has closed.
    pub(super) fn stir_for_cancelled_stranded(&mut self) {
        if !self.cancelled.accounts().is_empty() {
            let tasks = self.identities.stranded.all().map(|(_, it)| &it.task);
            let cancelled =
                tasks.filter(|it| it.scope().is_some_and(|it| self.cancelled.contains(&it)));
            cancelled.for_each(|task| self.parts.stir(task.job()));
        }
    }

    /// Sends on the stranded tasks of the jobs that are fixed no more.
    pub(super) fn free_stranded(&mut self) {
        let free = self.identities.stranded.0.extract_if(.., |&job, _| !self.parts.is_fixed(job));
        for (worker, all) in Vec::from_iter(free.flat_map(|(_, by_worker)| by_worker)) {
            all.into_iter().for_each(|returned| self.send_on(worker, returned));
        }
    }
}
