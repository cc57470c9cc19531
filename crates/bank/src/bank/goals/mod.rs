//! Goals: tasks that are spawned under a key, of which only one counts in a job.
//!
//! A key has one *owner* for as long as its job runs. That bank marks the key and accepts the task in
//! one step of its log, so no fault can separate the two, and it gives back the shares of every later
//! task with that key. Marks never move: a bank is not retired while it is an owner, and a job fails
//! if one of its owners is written off. `journal/goals.md` has the reasons.

mod marks;
mod run;
#[cfg(test)]
mod stories;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};

use allback_credit::Share;
use allback_protocol::goal::GoalKey;
use allback_protocol::limits::Limit;
use allback_protocol::message::Lane;
use allback_protocol::status::Verdict;
use allback_protocol::task::Place;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use self::marks::Marks;
use self::waiting::Waiting;
use super::Bank;
use super::channel::Item;
use super::footprints::Footprints;
use super::parcel::{Failure, Parcel};
use super::task::Task;

/// An owner is *swamped* from when it has goals waiting for more entries than the first number, until
/// it has them for fewer than the second. The others then wait for it likewise.
const SWAMPED_ENTRIES: (usize, usize) = (8, 2);
/// A job is modest if so many of its size would be within the limit on marks.
const MODEST_JOBS: u64 = 4000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Goals {
    /// The banks among which each job's keys are divided. The first bank decides, and tells the rest.
    owners: BTreeMap<JobId, Vec<BankId>>,
    waiting: Waiting,
    marks: Marks,
    /// The owners that are swamped with goals to look up, job by job. This bank may be one.
    swamped: BTreeSet<(JobId, BankId)>,
    /// How many keys one entry looks up, if the leader has found its disk too slow for the usual number.
    lookup_limit: Option<u32>,
    lookups: u64,
}

impl Goals {
    /// Whether some job that has no verdict yet keeps marks at `bank`.
    pub fn is_owner(&self, bank: BankId) -> bool {
        self.owners.values().any(|owners| owners.contains(&bank))
    }

    /// What the first bank must tell one that has just joined.
    pub fn news(&self) -> impl Iterator<Item = Item> {
        self.owners.iter().map(|(&job, owners)| Item::Owners(job, owners.clone()))
    }

    pub fn learn_owners(&mut self, job: JobId, owners: Vec<BankId>) {
        self.owners.insert(job, owners);
    }

    pub fn note_swamped(&mut self, job: JobId, bank: BankId, is_swamped: bool) {
        if is_swamped {
            self.swamped.insert((job, bank));
        } else {
            self.swamped.remove(&(job, bank));
        }
    }

    /// Nothing more will be heard from `bank`.
    pub fn part_from(&mut self, bank: BankId) {
        self.swamped.retain(|&(_, swamped)| swamped != bank);
    }

    pub fn limit_lookups(&mut self, limit: u32) {
        self.lookup_limit = Some(limit);
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Task> {
        self.waiting.tasks()
    }

    /// The share of its job that one of the waiting goals holds.
    pub fn share_of(&mut self, job: JobId) -> Option<&mut Share> {
        self.waiting.first_of(job).map(|task| &mut task.job)
    }

    pub fn footprints(&self) -> &Footprints {
        self.waiting.footprints()
    }

    /// About what each job's marks take.
    pub fn disk_footprints(&self) -> impl Iterator<Item = (JobId, usize)> {
        self.owners.keys().map(|&job| (job, self.marks.len_of(job) as usize * size_of::<GoalKey>()))
    }

    pub fn remembered(&self) -> usize {
        self.owners.len()
            + self.swamped.len()
            + self.waiting.jobs().len()
            + self.marks.len() as usize
    }
}

impl Bank {
    /// Takes a new goal out of its spawner's scope, and sends it to the owner of its key.
    ///
    /// If it stayed in the scope, cancelling that would drop it, and its mark would keep everyone
    /// else from spawning it.
    pub(super) fn place_goal(&mut self, key: GoalKey, mut task: Task) {
        task.leave_scope().into_iter().for_each(|share| self.ledger.give_back(share));
        self.route_goal(key, task);
    }

    /// Only the first bank is ever sent a goal that it does not own.
    pub(super) fn receive_goal(&mut self, key: GoalKey, task: Task) {
        if self.id == BankId::FIRST {
            self.route_goal(key, task);
        } else {
            self.goals.waiting.push(key, task);
        }
    }

    fn route_goal(&mut self, key: GoalKey, mut task: Task) {
        if self.cancelled.contains(&task.job()) {
            return self.drop_task(task);
        }
        match self.goal_owner(task.job(), key) {
            Some(owner) if owner == self.id => self.goals.waiting.push(key, task),
            None if self.id == BankId::FIRST => {
                let error = "a clean-up task spawned a goal, but is in no job".into();
                let failure = Some(Failure { errors: 0, error });
                let share = self.ledger.split(&mut task.job);
                self.send_home(Parcel { failure, ..Parcel::empty(share) });
                self.drop_task(task);
            }
            owner => {
                let to = owner.unwrap_or(BankId::FIRST);
                self.channels.with(to).push(Lane::Work, &Item::Goal(key, task));
            }
        }
    }

    /// The bank that owns a key. Another bank than the first may not have heard yet, and must then go
    /// through the first. The first knows it for every job but one of clean-up tasks.
    pub(super) fn goal_owner(&mut self, job: JobId, key: GoalKey) -> Option<BankId> {
        if !self.goals.owners.contains_key(&job) && self.jobs.contains(job) {
            // In a cluster's first moments no route is open yet, and this bank would get every key.
            let routes = self.directory.routes().iter().filter(|it| it.open || !it.has_opened);
            let is_fit = |&bank: &BankId| bank != self.id && self.removal(bank).is_none();
            let others = routes.map(|route| route.info.id).filter(is_fit);
            let owners: Vec<_> = [self.id].into_iter().chain(others).collect();
            self.broadcast(&Item::Owners(job, owners.clone()));
            self.goals.learn_owners(job, owners);
        }
        let owners = self.goals.owners.get(&job)?;
        Some(owners[(key.low % owners.len() as u64) as usize])
    }

    /// Whether [`Bank::sift_goals`] would do anything.
    pub(super) fn can_sift_goals(&self) -> bool {
        self.goals.waiting.jobs().any(|job| !self.must_hold_goals(job))
    }

    /// Accepts those of the waiting goals whose keys have no mark, as far as one entry may.
    pub(super) fn sift_goals(&mut self) {
        let jobs = self.goals.waiting.jobs().filter(|&job| !self.must_hold_goals(job));
        let jobs: Vec<_> = jobs.collect();
        for &job in &jobs {
            if self.cancelled.contains(&job) {
                let most = self.allowance().left().div_ceil(jobs.len());
                let goals = self.goals.waiting.take(job, most).into_iter().flatten();
                goals.for_each(|(_, task)| self.drop_task(task));
            } else {
                let most = self.allowance().left().min(self.lookups().1 as usize);
                self.look_up_goals(job, most.div_ceil(jobs.len()));
            }
            self.review_swamping(job);
        }
        self.goals.marks.tidy(self.rules.run_keys as usize, &mut self.volumes);
    }

    /// How many keys have ever been looked up, and how many one entry may.
    pub(crate) fn lookups(&self) -> (u64, u32) {
        let limit = self.goals.lookup_limit.unwrap_or(u32::MAX);
        (self.goals.lookups, limit.min(self.rules.work_per_entry))
    }

    fn look_up_goals(&mut self, job: JobId, most: usize) {
        let goals = self.goals.waiting.take(job, most);
        let keys: Vec<_> = goals.iter().flatten().map(|&(key, _)| key).collect();
        self.goals.lookups += keys.len() as u64;
        let are_new = self.goals.marks.insert(job, &keys, &self.volumes);
        for ((_, task), is_new) in goals.into_iter().flatten().zip(are_new) {
            if is_new { self.accept_goal(task) } else { task.discard(&mut self.ledger) }
        }
    }

    fn review_swamping(&mut self, job: JobId) {
        let was_swamped = self.goals.swamped.contains(&(job, self.id));
        let entries = if was_swamped { SWAMPED_ENTRIES.1 } else { SWAMPED_ENTRIES.0 };
        let is_swamped =
            self.goals.waiting.len_of(job) > entries * self.rules.work_per_entry as usize;
        if is_swamped != was_swamped {
            self.goals.note_swamped(job, self.id, is_swamped);
            self.broadcast(&Item::Swamped(job, is_swamped));
        }
    }

    fn accept_goal(&mut self, mut task: Task) {
        let Goals { marks, .. } = &self.goals;
        // A modest job is never failed for what others have taken.
        if marks.len() > self.rules.marks
            && marks.len_of(task.job()) > self.rules.marks / MODEST_JOBS
        {
            let failure = Parcel::over_limit(&mut task, Limit::Goals, &mut self.ledger);
            self.send_home(failure);
            return self.drop_task(task);
        }
        self.place_here(Place::Anywhere, task);
    }

    /// Whether another bank must catch up first. An owner that is swamped itself does not wait for
    /// others that are, or all could wait for ever.
    fn must_hold_goals(&self, job: JobId) -> bool {
        let is_swamped = self.goals.swamped.contains(&(job, self.id));
        let mut swamped = self.goals.swamped.range((job, BankId::FIRST)..=(job, BankId(u16::MAX)));
        !self.cancelled.contains(&job) && !is_swamped && swamped.next().is_some()
    }

    /// At the first bank: the job's account has closed, so none of its goals can come any more.
    pub(super) fn close_goals(&mut self, job: JobId) {
        if self.goals.owners.contains_key(&job) {
            self.broadcast(&Item::ForgetGoals(job));
            self.forget_goals(job);
        }
    }

    pub(super) fn forget_goals(&mut self, job: JobId) {
        self.goals.owners.remove(&job);
        self.goals.marks.forget(job, &mut self.volumes);
    }

    /// At the first bank: fails the jobs that had marks at a lost bank. Their goals could count twice.
    pub(super) fn lose_marks(&mut self, lost: BankId) {
        let bereft = self.goals.owners.iter().filter(|(_, owners)| owners.contains(&lost));
        for job in bereft.map(|(&job, _)| job).collect::<Vec<_>>() {
            let reason =
                format!("the marks of its goals were lost with bank {lost}, which was written off");
            self.end_early(job, Verdict::Failed { reason });
        }
    }
}
