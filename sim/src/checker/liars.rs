//! What a machine that lies has run, and so what may come of a rechecked job.

use allback_protocol::JobId;
use allback_protocol::status::JobStatus;
use rustc_hash::FxHashSet;

use super::Checker;
use crate::{Machine, TaskNo};

#[derive(Default)]
pub(super) struct Liar {
    /// Known once it has run anything.
    host: Option<String>,
    /// The tasks of which it has begun an unchecked run. All those of searches are `None`.
    trusted_with: FxHashSet<Option<TaskNo>>,
}

impl Checker {
    pub fn liar_runs(&mut self, machine: Machine, task: Option<TaskNo>, is_drawn: bool) {
        self.liar.host = Some(format!("m{machine}"));
        self.liar.trusted_with.extend((!is_drawn).then_some(task));
    }

    /// Whether a job that is `done` may have a wrong sum, since the liar was trusted in it and has not been caught.
    pub(super) fn may_be_deceived(&mut self, root: TaskNo, status: &JobStatus) -> bool {
        let barred = &status.settings.barred;
        let is_fair = barred.iter().all(|it| Some(it) == self.liar.host.as_ref());
        assert!(is_fair, "liars: job {} has barred {barred:?}", status.id);
        self.report.outvoted += barred.len() as u64;
        barred.is_empty() && self.has_trusted_liar(root)
    }

    /// A job has failed because a host has computed wrongly.
    pub(super) fn failed_for_a_lie(&mut self, id: JobId, root: TaskNo, reason: &str) {
        let is_named =
            self.liar.host.as_ref().is_some_and(|it| reason.contains(&format!("host {it} ")));
        let in_search =
            self.program.search(root).is_some() && self.liar.trusted_with.contains(&None);
        let is_fair = is_named && (in_search || self.has_trusted_liar(root));
        assert!(is_fair, "liars: job {id} failed without cause: {reason}");
        self.report.failed += 1;
        self.report.tainted += 1;
    }

    /// A job has failed because two hosts have differed. The one that it has trusted may be the honest one.
    pub(super) fn failed_for_a_dispute(&mut self, id: JobId, reason: &str) {
        let is_fair = self.liar.host.as_ref().is_some_and(|it| reason.contains(&format!(" {it} ")));
        assert!(is_fair, "liars: job {id} failed without cause: {reason}");
        self.report.failed += 1;
    }

    fn has_trusted_liar(&self, root: TaskNo) -> bool {
        self.liar.host.is_some()
            && self
                .program
                .tree(root)
                .into_iter()
                .any(|it| self.liar.trusted_with.contains(&Some(it)))
    }
}
