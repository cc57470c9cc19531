//! How an identity begins and ends, and what becomes of the tasks that it did not finish.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::WorkerId;
use allback_protocol::message::Profile;
use allback_protocol::standing::FailedRun;
use allback_protocol::status::{EventKind, Fence};
use allback_protocol::task::Place;

use super::escrows::Subject;
use super::identities::Identities;
use super::retries::Cost;
use super::returned::Cause;
use super::task::Task;
use super::task_report::TaskReport;
use super::{Bank, Halt};

impl Identities {
    /// The bank must halt if the worker has deliveries that the disks forgot. Other tasks may have their numbers by
    /// now, and it would finish those without having run them.
    pub(super) fn check_returning(&self, worker: WorkerId, deliveries: u64) -> Option<Halt> {
        let known = self.live.get(&worker)?.delivered_at_roll_call?;
        let proof = (deliveries > known)
            .then(|| format!("{worker} has deliveries that it does not know of"))?;
        Some(Halt(format!("it has lost state that it acknowledged ({proof})")))
    }
}

impl Bank {
    pub(super) fn join(&mut self, mut profile: Profile) {
        if self.identities.with_nonce(profile.nonce).is_some() || self.removal(self.id).is_some() {
            return;
        }
        self.hear_last_words(&mut profile);
        // The server has seen that the folder's last worker is gone, so why wait for its lease?
        let disk_of = |profile: &Profile| profile.disk.as_ref().map(|disk| disk.id);
        let same_disk =
            |other: &Profile| disk_of(other).is_some() && disk_of(other) == disk_of(&profile);
        if let Some((&last, _)) =
            self.identities.live.iter().find(|(_, last)| same_disk(&last.profile))
        {
            self.fence(last, "it was restarted".into());
        }
        let worker = WorkerId { bank: self.id, serial: self.identities.joined() };
        self.events.push(EventKind::Joined {
            worker,
            host: profile.host.clone(),
            pid: profile.pid,
        });
        let runs_tasks = profile.runs_tasks();
        self.identities.add(worker, profile, self.epochs.current());
        if runs_tasks {
            self.site_of(worker);
            let newcomer = self.identities.committing(worker);
            if let Some(mut task) =
                self.queues
                    .set_aside
                    .take_awaiting(&mut self.parts, &self.windows, |it| newcomer.takes(it))
            {
                (task.since, task.history.get_or_insert_default().next) = (self.events.now(), None);
                newcomer.tasks.deliver(task, true);
            }
        }
        self.identities.committing(worker).revoked_before = self.directory.revoked_nodes();
        self.queues.note_change();
    }

    /// Retires an identity against its will. Its credit is reclaimed in the same step, never before.
    pub(super) fn fence(&mut self, worker: WorkerId, reason: String) {
        self.fence_after(Vec::new(), worker, reason);
    }

    /// The same for one whose process is known to have ended during these `fatal` runs.
    pub(super) fn fence_after(
        &mut self,
        mut fatal: Vec<FailedRun>,
        worker: WorkerId,
        reason: String,
    ) {
        fatal.extend(self.identities.recall_last_words(worker));
        let Some(identity) = self.identities.live.get_mut(&worker) else { return };
        for (_, task) in identity.tasks.iter_mut() {
            let fences = &mut task.history.get_or_insert_default().fences;
            *fences = fences.saturating_add(1);
        }
        let suspect = identity.tasks.values().filter_map(Task::suspect).max();
        let (tasks, handles) = (identity.tasks.len() as u64, identity.kept());
        let (host, unix_ms) = (identity.profile.host.clone(), self.events.unix_ms);
        // A client that is killed cannot say goodbye. No work is lost, so nobody should be alarmed.
        if !identity.profile.is_client() {
            self.totals.fenced += 1;
            self.events.note_fence(Fence { unix_ms, worker, host, reason: reason.clone(), tasks });
        }
        self.retire(worker, fatal);
        self.events.push(EventKind::Fenced { worker, reason });
        self.events.push(EventKind::Reclaimed { worker, tasks, handles, suspect });
    }

    pub(super) fn leave(&mut self, worker: WorkerId) {
        let site = self.identities.live.get(&worker).and_then(|identity| identity.standing.site);
        site.inspect(|&site| self.standings.end_spells(site));
        self.retire(worker, Vec::new());
        self.events.push(EventKind::Left { worker });
    }

    fn retire(&mut self, worker: WorkerId, fatal: Vec<FailedRun>) {
        let Some(mut identity) = self.identities.remove(worker) else { return };
        self.queues.note_change();
        self.escrows.note_change(Subject::Putter(worker));
        if let Some(disk) = &identity.profile.disk {
            self.events.note_last_host(disk.id, identity.profile.host.clone());
        }
        // It may have lent any of its tables, and their borrowers may have lent them on.
        let (has_lent, mut held_back) = (identity.profile.inbox.is_some(), BTreeSet::new());
        let mut fatal = BTreeMap::from_iter(fatal.into_iter().map(|run| (run.task, run)));
        for id in identity.tasks.ids() {
            let cause = match identity.standing.site.zip(fatal.remove(&id)) {
                Some((site, run)) => Cause::Failed(site, run.into(), Cost::Process),
                None => Cause::Orphaned,
            };
            let mut returned = identity.let_go(id, cause).expect("it was just listed");
            let tables = returned.task.tables_mut();
            let tables = tables.filter(|it| has_lent && held_back.insert(it.account()));
            self.epochs.hold_back(tables.map(|share| self.ledger.split(share)));
            self.send_on(worker, returned);
        }
        let kept = identity.handles.into_values().map(|(share, _)| share);
        if has_lent {
            self.epochs.hold_back(kept)
        } else {
            self.deferred.give_back(kept)
        }
        identity.remote_calls.into_shares().for_each(|share| self.ledger.give_back(share));
    }

    pub(super) fn count_requeued(&mut self, task: &mut Task) {
        let mut report = TaskReport::empty(self.ledger.split(&mut task.job));
        report.tally.requeued = 1;
        self.send_home(report);
    }

    pub(super) fn requeue(&mut self, mut task: Task) {
        self.count_requeued(&mut task);
        match task.tables.last().filter(|_| task.is_reader && !task.is_large()) {
            // Readers of one table stay together, or every worker would fetch it.
            Some(table) => self.place(Place::Reader(table.account().serial()), task),
            None => self.place_here(Place::Anywhere, task),
        }
    }
}

#[test]
fn a_stale_hello_does_not_excuse_the_next() {
    let mut bank = Bank::new(allback_protocol::BankId::FIRST);
    let (host, disk, inbox, types) = Default::default();
    bank.join(Profile {
        nonce: 1,
        host,
        pid: 1,
        slots: 1,
        disk,
        inbox,
        types,
        memory: Default::default(),
    });
    let worker = bank.identities.with_nonce(1).unwrap();
    bank.identities.doubt();
    assert!(bank.identities.check_returning(worker, 0).is_none());
    assert!(bank.identities.check_returning(worker, 1).is_some());
}
