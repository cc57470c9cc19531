//! Tells each worker of the stakes of the jobs that it has tasks of, before it has the first.

use std::collections::BTreeMap;

use allback_protocol::link::LinkId;
use allback_protocol::message::FromBank;
use allback_protocol::settings::Stake;
use allback_protocol::{JobId, WorkerId};

use super::links::Links;
use allback_bank::Bank;

/// What a worker has heard on its present link, but for the defaults.
#[derive(Default)]
pub(crate) struct Briefed {
    stakes: BTreeMap<JobId, Stake>,
    host: String,
}

impl Briefed {
    /// Begins a link. The worker has gone by what it heard on the last, and may have missed updates and endings since.
    pub fn begin(bank: &Bank, links: &mut Links, link: LinkId, worker: WorkerId) -> Briefed {
        let identity = &bank.identities().live()[&worker];
        let mut briefed = Briefed { host: identity.profile.host.clone(), ..Briefed::default() };
        if identity.profile.runs_tasks() {
            let jobs = briefed.news(bank, identity.tasks.jobs());
            links.send(link, &FromBank::Briefings { jobs, is_whole: true });
        }
        briefed
    }

    pub fn contains(&self, job: JobId) -> bool {
        self.stakes.contains_key(&job)
    }

    /// Tells the worker what it has not heard of these `jobs`.
    pub fn tell(
        &mut self,
        bank: &Bank,
        (links, link): (&mut Links, LinkId),
        jobs: impl IntoIterator<Item = JobId>,
    ) {
        let jobs = self.news(bank, jobs);
        if !jobs.is_empty() {
            links.send(link, &FromBank::Briefings { jobs, is_whole: false });
        }
    }

    fn news(&mut self, bank: &Bank, jobs: impl IntoIterator<Item = JobId>) -> Vec<(JobId, Stake)> {
        let mut last = None;
        let jobs = jobs.into_iter().filter(|&job| last.replace(job) != Some(job));
        let news = jobs.filter_map(|job| {
            let is_barred = bank.settings().bars(job, &self.host);
            let new = Stake { is_barred, ..bank.parts().stake(job) };
            let old = if new == Stake::default() {
                self.stakes.remove(&job)
            } else {
                self.stakes.insert(job, new)
            };
            (old.unwrap_or_default() != new).then_some((job, new))
        });
        news.collect()
    }
}
