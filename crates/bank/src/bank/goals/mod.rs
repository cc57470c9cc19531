//! Goals: tasks that are spawned under a key, of which only one counts in a job.
//!
//! A key has one *owner* for as long as its job runs. That bank notes the key as seen, and accepts the
//! task in one step of its log, so no fault can separate the two, and it gives back the shares of every
//! later task with that key. Seen keys never move: a bank is not retired while it is an owner, and a
//! job fails if one of its owners is written off. `journal/goals.md` has the reasons.

mod routing;
mod state;
#[cfg(test)]
mod stories;
mod waiting;

use allback_protocol::goal::GoalKey;
use allback_protocol::{BankId, JobId};

pub(crate) use self::state::Goals;
pub(crate) use self::waiting::JobGoals;
use super::accounts::jobs::Jobs;
use super::exchange::channel::Channels;
use super::exchange::directory::Directory;
use super::exchange::item::Item;
use super::tasks::job_part::JobParts;

impl Goals {
    /// The job's account has closed, so none of its goals can come any more. Says whether it had any.
    pub(crate) fn close(&mut self, job: JobId, parts: &mut JobParts) -> bool {
        self.forget(job);
        parts.get(job).is_some()
            && !parts.change(job, |part| std::mem::take(&mut part.goals.owners)).is_empty()
    }
}

impl JobParts {
    /// The bank that owns a key. Another bank than the job's home may not have heard yet, and must then go
    /// through that. The home knows it for every job but one of clean-up tasks.
    pub(crate) fn goal_owner(
        &mut self,
        job: JobId,
        key: GoalKey,
        jobs: &Jobs,
        directory: &Directory,
        channels: &mut Channels,
    ) -> Option<BankId> {
        let owner = |parts: &JobParts| parts.get(job)?.goals.owner(key);
        owner(self).or_else(|| {
            let owners = jobs.contains(job).then(|| directory.choose_owners())?;
            channels.broadcast(&Item::Owners(job, owners.clone()), directory);
            self.change(job, |part| part.goals.owners = owners);
            owner(self)
        })
    }
}
