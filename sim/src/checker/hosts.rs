//! A task that must keep away from a host never begins a run there, not even one that will not count.
//! A job knows the host of every run that has counted.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use allback_protocol::mark::Mark;

use super::Checker;
use crate::TaskNo;

#[derive(Default)]
pub(super) struct Hosts {
    /// Each run of a parent spawns its child with another mark, and perhaps on another host.
    shunned: BTreeMap<(TaskNo, u32), String>,
}

impl Hosts {
    pub fn is_any_shunned(&self) -> bool {
        !self.shunned.is_empty()
    }
}

impl Checker {
    pub fn must_avoid(&mut self, task: TaskNo, mark: Mark, host: &str) {
        self.hosts.shunned.insert((task, mark.0), host.into());
    }

    /// A checkpoint gives a task a `new` mark.
    pub fn goes_on_as(&mut self, task: TaskNo, old: Mark, new: Mark) {
        if let Some(host) = self.hosts.shunned.get(&(task, old.0)).cloned() {
            self.must_avoid(task, new, &host);
        }
    }

    pub(super) fn check_runs_by_host(&self, job: JobId) {
        if let Some(it) = self.state.ids().find_map(|bank| self.state.bank(bank).evidence(job)) {
            let (listed, finished) = (it.by_host.runs(), it.status.tally.finished);
            assert!(
                listed == finished,
                "job {job} has {finished} counted runs, and its hosts have {listed}"
            );
        }
    }

    pub fn began_on(&mut self, task: TaskNo, mark: Mark, host: &str) {
        if let Some(shunned) = self.hosts.shunned.get(&(task, mark.0)) {
            self.report.away_runs += 1;
            assert!(shunned != host, "task {task} began on {host}, where its parent ran");
        }
    }
}
