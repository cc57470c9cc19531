//! Turns a worker's report of its crash into failed runs, which are then [tried again](crate::bank::lifecycle::retries) like any others.

use allback_protocol::crash::Crash;
use allback_protocol::standing::{Blame, FailedRun};
use allback_protocol::{WorkerId, limits};

use crate::bank::Bank;

impl Bank {
    /// Ends the identity of a worker whose last commit says that its process is crashing.
    pub(crate) fn handle_crash(&mut self, worker: WorkerId, crash: Crash) {
        let Crash { mut cause, suspects, bystanders, is_proven } = crash;
        limits::shorten(&mut cause);
        let identity = self.identities.committing(worker);
        for id in bystanders {
            let Some(task) = identity.tasks.get_mut(&id) else { continue };
            let history = task.history.get_or_insert_default();
            history.crashes_beside = history.crashes_beside.saturating_add(1);
        }
        let mut fatal = Vec::new();
        for id in suspects {
            let Some(task) = identity.tasks.get_mut(&id) else { continue };
            let (kind, host) = (task.kind.without_results(), &identity.profile.host);
            let name = identity.profile.types.iter().find(|(known, _)| *known == kind);
            let who = format!("task `{}` at depth {}", name.map_or("?", |it| it.1), task.depth);
            let crashes = &mut task.history.get_or_insert_default().crashes;
            *crashes = crashes.saturating_add(1);
            let (blame, what) = match is_proven {
                true => (
                    Blame::Task,
                    format!("crashed its worker {crashes} times, the last while it ran alone"),
                ),
                // Its thread may be the victim of the task beside it.
                false => (Blame::Worker, "was running when its worker crashed".into()),
            };
            let error = format!("{who} {what} on {host}: {cause}");
            fatal.push(FailedRun { task: id, blame, error, ran_ms: 0 });
        }
        self.fence_after(fatal, worker, format!("its process crashed: {cause}"));
    }
}
