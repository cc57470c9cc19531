//! Blames tasks for the crashes that their workers report.

use allback_protocol::WorkerId;
use allback_protocol::crash::Crash;
use allback_protocol::limits;

use super::Bank;

use super::task_report::{Failure, TaskReport};

impl Bank {
    /// Ends the identity of a worker whose last commit says that its process is crashing.
    pub(super) fn handle_crash(&mut self, worker: WorkerId, crash: Crash) {
        let Crash { mut cause, suspects, bystanders, is_proven } = crash;
        limits::shorten(&mut cause);
        for id in bystanders {
            let Some(task) = self.identities.committing(worker).tasks.get_mut(&id) else {
                continue;
            };
            let history = task.history.get_or_insert_default();
            history.crashes_beside = history.crashes_beside.saturating_add(1);
        }
        for id in suspects {
            let identity = self.identities.committing(worker);
            let Some(task) = identity.tasks.get_mut(&id) else { continue };
            let history = task.history.get_or_insert_default();
            history.crashes = history.crashes.saturating_add(1);
            let (crashes, kind, depth) = (history.crashes, task.kind.without_results(), task.depth);
            if !is_proven || crashes < self.rules.max_attempts {
                continue;
            }
            let name = identity.profile.types.iter().find(|(known, _)| *known == kind);
            let error = format!(
                "task `{}` at depth {depth} crashed its worker {crashes} times, the last while it \
                 ran alone on {}: {cause}",
                name.map_or("?", |(_, name)| name),
                identity.profile.host,
            );
            let task = identity.take_back(id, &mut self.deferred).expect("it was just seen");
            let job = self.abandon(task);
            self.send_home(TaskReport {
                failure: Some(Failure { errors: 0, error }),
                ..TaskReport::empty(job)
            });
        }
        self.fence(worker, format!("its process crashed: {cause}"));
    }
}
