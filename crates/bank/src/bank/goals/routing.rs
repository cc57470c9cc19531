//! Takes goals to the owners of their keys, and accepts those that are new.

use allback_protocol::goal::GoalKey;
use allback_protocol::limits::Limit;
use allback_protocol::mark::Mark;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::task::Place;

use std::collections::BTreeSet;

use crate::bank::Bank;
use crate::bank::accounts::task_report::TaskReport;
use crate::bank::budget::Budget;
use crate::bank::exchange::item::Item;
use crate::bank::lifecycle::rewind;
use crate::bank::tasks::job_part::Has;
use crate::bank::tasks::marks;
use crate::bank::tasks::task::Task;

impl Bank {
    /// Takes a new goal out of its spawner's scope, and sends it to the owner of its key.
    ///
    /// If it stayed in the scope, cancelling that would drop it, and its seen key would keep everyone
    /// else from spawning it.
    pub(crate) fn place_goal(&mut self, key: GoalKey, mut task: Task) {
        task.leave_scope().into_iter().for_each(|share| self.ledger.give_back(share));
        self.route_goal(key, task);
    }

    /// Only its job's home is ever sent a goal that it does not own.
    pub(crate) fn receive_goal(&mut self, key: GoalKey, task: Task) {
        if self.directory.answers_for(task.job()) {
            self.route_goal(key, task);
        } else {
            self.parts.change(task.job(), |it| it.goals.push(key, task));
        }
    }

    fn route_goal(&mut self, key: GoalKey, mut task: Task) {
        if self.cancelled.contains(&task.job()) {
            return self.drop_task(task);
        }
        match self.parts.goal_owner(
            task.job(),
            key,
            &self.jobs,
            &self.directory,
            &mut self.channels,
        ) {
            Some(owner) if owner == self.id => {
                self.parts.change(task.job(), |it| it.goals.push(key, task))
            }
            None if self.directory.answers_for(task.job()) => {
                let error = "a clean-up task spawned a goal, but is in no job".into();
                let share = self.ledger.split(&mut task.job);
                self.send_home(TaskReport::failing(share, error));
                self.drop_task(task);
            }
            owner => {
                let to = owner.unwrap_or(task.job().home());
                let item = self.early_payloads.make_lean(to, Item::Goal(key, task));
                self.channels.with(to).push(Lane::Work, &item);
            }
        }
    }

    /// Accepts those of the waiting goals whose keys have not been seen, as far as one entry may.
    pub(crate) fn sift_goals(&mut self, budget: &mut Budget) {
        let jobs = self.parts.jobs_with(Has::GoalsToLookUp);
        let (most, (_, most_lookups)) = (budget.left(), self.lookups());
        // The limit on lookups is for the whole entry.
        budget.spend(most, 0);
        for &job in &jobs {
            if self.cancelled.contains(&job)
                || self.directory.removal(job.home()) == Some(Removal::WrittenOff)
            {
                let goals = self.parts.change(job, |it| it.goals.take(most.div_ceil(jobs.len())));
                goals.into_iter().flatten().for_each(|(_, task)| self.drop_task(task));
            } else {
                let most = most.min(most_lookups as usize).div_ceil(jobs.len());
                let goals = self.parts.change(job, |part| part.goals.take(most));
                let mut duplicates = None;
                for (mut task, is_new) in self.goals.look_up(job, goals) {
                    if !is_new {
                        let none = || marks::report(self.ledger.split(&mut task.job), Mark::ZERO);
                        duplicates.get_or_insert_with(none).marks -= task.mark;
                    }
                    if is_new { self.accept_goal(task) } else { task.discard(&mut self.ledger) }
                }
                duplicates.into_iter().for_each(|report| self.send_home(report));
            }
        }
    }

    /// How many keys have ever been looked up, and how many one entry may.
    pub fn lookups(&self) -> (u64, u32) {
        let (made, limit) = self.goals.lookups(&self.rules);
        (made + self.lemmas.lookups(), limit)
    }

    fn accept_goal(&mut self, mut task: Task) {
        if self.goals.is_over_limit(task.job(), &self.rules) {
            let failure = TaskReport::over_limit(&mut task, Limit::Goals, &mut self.ledger);
            self.send_home(failure);
            return self.drop_task(task);
        }
        self.place_here(Place::Anywhere, task);
    }

    /// Fails the jobs of this home that had seen keys at a lost bank, since their goals could count twice. Forgets
    /// the keys of jobs whose home is lost, since nobody will say that those have ended.
    pub(crate) fn lose_seen_keys(&mut self) {
        // Its jobs are on their way to the first bank, which does this once they have arrived.
        if self.removals.has_parted_with_tables() {
            return;
        }
        // Goals can arrive before the list of owners.
        for job in BTreeSet::from_iter(self.goals.jobs().chain(self.parts.jobs_with(Has::Owners))) {
            let owners = self.parts.get(job).map_or(&[][..], |part| &part.goals.owners);
            if self.directory.removal(job.home()) == Some(Removal::WrittenOff) {
                self.goals.close(job, &mut self.parts);
            } else if let Some(lost) = owners.iter().find(|&&it| self.directory.is_lost(it)) {
                let reason = format!(
                    "the keys of its goals were lost with bank {lost}, which was written off"
                );
                self.at_home(|home| rewind::lose(home, job, reason));
            }
        }
    }
}
