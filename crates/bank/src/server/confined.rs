//! What a reader is shown if its credential confines it to one owner's jobs.

use std::collections::{BTreeMap, VecDeque};

use allback_protocol::JobId;
use allback_protocol::commit::Refusal;
use allback_protocol::message::{Answer, Query};
use allback_protocol::settings::OwnerKey;
use allback_protocol::status::{Explanation, Wait};

use crate::Bank;
use crate::bank::settings::is_pin_of;

/// More jobs than this have no lines left in a leader's memory.
const MOST_PAST_OWNERS: usize = 1 << 16;

/// The owners of the jobs that have ended last. A job's lines outlast its settings at any bank but its home.
#[derive(Default)]
pub(super) struct PastOwners {
    by_job: BTreeMap<JobId, OwnerKey>,
    order: VecDeque<JobId>,
}

impl PastOwners {
    pub fn note(&mut self, bank: &Bank, job: JobId, owner: OwnerKey) {
        if bank.settings.get(job).is_none() && self.by_job.insert(job, owner).is_none() {
            self.order.push_back(job);
        }
        let too_many = self.order.len().saturating_sub(MOST_PAST_OWNERS);
        self.order.drain(..too_many).for_each(|oldest| _ = self.by_job.remove(&oldest));
    }
}

/// A bank as one owner may see it.
pub(super) struct View<'a> {
    pub bank: &'a Bank,
    pub past: &'a PastOwners,
    pub owner: &'a str,
}

impl View<'_> {
    /// The answer to a query that is not the owner's business. Of another's job it is that there is none.
    pub fn screen(&self, query: &Query) -> Option<Answer> {
        let unless_own = |job: JobId, answer| (!self.owns(job)).then_some(answer);
        let at_home = |job| {
            unless_own(job, Answer::Jobs(Vec::new())).filter(|_| self.bank.jobs.contains(job))
        };
        let refused = Answer::Refused(Refusal::Confined);
        // There is no default, so that a new query cannot be open to all by oversight.
        match *query {
            Query::JobNamed(ref name) => at_home(self.bank.jobs.named(name)?),
            Query::Job { job, .. }
            | Query::Attend(job)
            | Query::Outputs { job, .. }
            | Query::Best { job, .. }
            | Query::Lemmas { job, .. }
            | Query::Lemma(job, _) => at_home(job),
            Query::Lines { job, after } => unless_own(job, Answer::Lines(Vec::new(), after)),
            Query::IsBusyWith(job) => unless_own(job, Answer::IsBusy(false)),
            Query::Waits(job) => unless_own(job, Answer::Waits(Vec::new())),
            Query::Explain(job) => unless_own(job, Answer::Explanation(Explanation::new(job))),
            Query::CutPage { cut, .. } => unless_own(cut.job, Answer::Refused(Refusal::CutGone)),
            Query::Activity(ref jobs) => {
                (!jobs.iter().all(|&job| self.owns(job))).then_some(refused)
            }
            Query::Events { .. } | Query::NamesAt { .. } | Query::Drain(_) | Query::Reliance(_) => {
                Some(refused)
            }
            // The home confines a request, and lists only the owner's jobs. A status is trimmed.
            Query::Request(_) | Query::Jobs { .. } | Query::Status => None,
            Query::Referral { .. }
            | Query::Home(_)
            | Query::Witnessed(_)
            | Query::Directory
            | Query::Partners
            | Query::Membership
            | Query::Position
            | Query::CanRun(_)
            | Query::CanRunWithout(..) => None,
        }
    }

    /// Takes out of an answer what names the pins, tasks and errors of others.
    pub fn trim(&self, answer: &mut Answer) {
        let is_for_owner = |wait: &Wait| wait.account.is_none_or(|account| self.owns(account));
        match answer {
            Answer::Status(status, waits, _) => {
                waits.retain(is_for_owner);
                status.pins.retain(|name| is_pin_of(self.owner, name));
                status.pin_count = status.pins.len() as u64;
                status.tasks_waiting.clear();
                status.fences.clear();
                for worker in &mut status.workers {
                    worker.barred.retain(|bar| bar.job.is_some_and(|job| self.owns(job)));
                }
            }
            Answer::Waits(waits) => waits.retain(is_for_owner),
            Answer::Explanation(explanation) => explanation.waits.retain(is_for_owner),
            _ => {}
        }
    }

    fn owns(&self, job: JobId) -> bool {
        let at_home = self.bank.jobs.get(job).map(|it| &it.settings);
        match at_home.or(self.bank.settings.get(job)) {
            Some(settings) => settings.owner == self.owner,
            None => self.past.by_job.get(&job) == Some(&OwnerKey::of(self.owner)),
        }
    }
}
