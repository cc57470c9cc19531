//! Tasks that come back from a worker unfinished, whether it has let them go or has gone itself.
//!
//! Each goes on its way at once, unless its job is [fixed](crate::bank::tasks::job_part::JobParts::is_fixed) for a cut. It then waits
//! here with all that its run has staged, and the cut finds it as if its worker still held it. Otherwise each death
//! would cost a cut, and a job whose copy takes longer than the time between two could never be backed up.

use std::collections::BTreeMap;

use allback_protocol::host::HostId;
use allback_protocol::recheck::Witness;
use allback_protocol::standing::{Blame, FailedRun};
use allback_protocol::task::Place;
use allback_protocol::{BankId, JobId, TaskId, WorkerId};
use allback_sched::retry::Site;
use allback_sched::standing::Standings;
use serde::{Deserialize, Serialize};

use super::identities::{Identities, Identity, Staged};
use crate::bank::lifecycle::cancelled::Cancelled;
use crate::bank::tasks::failures::Cost;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::Task;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Returned {
    pub(super) id: TaskId,
    pub task: Task,
    pub staged: Option<Box<Staged>>,
    pub(super) cause: Cause,
    /// The host of the worker, if that was fenced, and this is the one task that tells its job so.
    #[serde(default)]
    pub fenced_on: Option<String>,
}

/// Why a task has come back.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// Its worker would rather have it run there.
    Shed(Place),
    GivenUp,
    Failed(Site, Box<FailedRun>, Cost),
    /// Its worker has gone, through no fault of the task.
    Orphaned,
    /// Its run has become a [witness](crate::bank::tasks::recheck). The text describes the task.
    Witnessed(Box<Witness>, String),
    /// This host is barred from its job.
    Barred(HostId),
}

/// Those that wait for the end of a cut. They are no more than the workers held as their job came to rest.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stranded(pub(super) BTreeMap<JobId, BTreeMap<WorkerId, Vec<Returned>>>);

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
    pub(crate) fn let_go(&mut self, id: TaskId, cause: Cause) -> Option<Returned> {
        let task = self.tasks.remove(id)?;
        let staged = self.staged.remove(&id).map(Box::new);
        Some(Returned { id, task, staged, cause, fenced_on: None })
    }
}

impl Identities {
    /// Why a task has come back whose `run` at `worker` has not finished it.
    pub(crate) fn cause_of(
        &mut self,
        worker: WorkerId,
        run: FailedRun,
        own: BankId,
        standings: &Standings,
    ) -> Cause {
        let host = &self.live[&worker].profile.host;
        match run.blame {
            Blame::Witness(testimony) => {
                Cause::Witnessed(Witness { host: host.clone(), testimony }.into(), run.error)
            }
            Blame::Barred => Cause::Barred(HostId::of(host)),
            _ => Cause::Failed(self.site_of(worker, own, standings), run.into(), Cost::Run),
        }
    }

    /// Spoils the cuts that have stranded a member of a cancelled scope. That scope could not close until the cut has ended,
    /// and another bank may not come to rest until it has closed.
    pub(crate) fn stir_for_cancelled_stranded(&self, cancelled: &Cancelled, parts: &mut JobParts) {
        if !cancelled.accounts().is_empty() {
            let tasks = self.stranded.all().map(|(_, it)| &it.task);
            let members = tasks.filter(|it| it.scope().is_some_and(|it| cancelled.contains(&it)));
            members.for_each(|task| parts.stir(task.job()));
        }
    }
}
