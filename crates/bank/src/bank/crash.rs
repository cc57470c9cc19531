//! Blames tasks for the crashes that their workers report.

use allback_protocol::commit::first_line;
use allback_protocol::crash::Crash;
use allback_protocol::limits;
use allback_protocol::{TaskId, WorkerId};
use allback_sched::standing::Repute;

use super::Bank;
use super::retries::Next;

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
        let mut moving = Vec::new();
        for id in suspects {
            let site = self.site_of(worker);
            let identity = self.identities.committing(worker);
            let Some(task) = identity.tasks.get_mut(&id) else { continue };
            let sort = task.sort();
            let repute = self.standings.repute(site, sort);
            let history = task.history.get_or_insert_default();
            if history.tries.reflects_on(site) {
                self.standings.note_failure(site, sort, &first_line(&cause), self.clock.now_ms());
            }
            history.tries.note_site(site);
            history.crashes = history.crashes.saturating_add(1);
            let (crashes, kind, depth) = (history.crashes, task.kind.without_results(), task.depth);
            // This may be the only worker of its bank, and the last try must not be on it as well.
            if is_proven
                && crashes + 1 == self.rules.max_attempts
                && history.tries.sites().len() == 1
            {
                if !self.has_better_place(worker, id) {
                    moving.extend(
                        self.identities.committing(worker).take_back(id, &mut self.deferred),
                    );
                }
                continue;
            }
            if !is_proven || crashes < self.rules.max_attempts {
                continue;
            }
            let may_be_the_machine = repute == Repute::Doubted || history.tries.sites().len() == 1;
            let is_reprieved = may_be_the_machine && self.has_better_place(worker, id);
            let identity = self.identities.committing(worker);
            if let Some(task) = identity.tasks.get_mut(&id).filter(|_| is_reprieved) {
                task.history.get_or_insert_default().is_reprieved = true;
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
            self.fail_for_good(task, error);
        }
        self.fence(worker, format!("its process crashed: {cause}"));
        for mut task in moving {
            self.count_requeued(&mut task);
            task.history.get_or_insert_default().next = Some(Next::Try);
            self.keep(task);
        }
    }

    /// Whether a worker that is not failing would take this task of `worker`, and has not had it yet.
    fn has_better_place(&self, worker: WorkerId, id: TaskId) -> bool {
        let Some(task) = self.identities.live[&worker].tasks.get(&id) else { return false };
        let tried = task.history.as_ref().map_or(&[][..], |history| history.tries.sites());
        let mut sites =
            self.identities.workers_from(0, None, task).flat_map(|(_, it)| it.standing.site);
        sites.any(|it| {
            !tried.contains(&it) && self.standings.repute(it, task.sort()) < Repute::Failing
        })
    }
}
