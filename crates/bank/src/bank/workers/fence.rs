//! How an identity begins and ends, and what becomes of the tasks that it did not finish.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::WorkerId;
use allback_protocol::message::Profile;
use allback_protocol::standing::FailedRun;
use allback_protocol::status::{EventKind, Fence};
use allback_protocol::task::Place;

use super::identities::Identities;
use super::returned::{Cause, Returned};
use crate::bank::accounts::task_report::TaskReport;
use crate::bank::escrows::Subject;
use crate::bank::tasks::failures::Cost;
use crate::bank::tasks::task::{Origin, Task};
use crate::bank::{Bank, Halt};

impl Identities {
    /// The bank must halt if the worker has deliveries that the disks forgot. Other tasks may have their numbers by
    /// now, and it would finish those without having run them.
    pub(crate) fn check_returning(&self, worker: WorkerId, deliveries: u64) -> Option<Halt> {
        let known = self.live.get(&worker)?.delivered_at_roll_call?;
        let proof = (deliveries > known)
            .then(|| format!("{worker} has deliveries that it does not know of"))?;
        Some(Halt(format!("it has lost state that it acknowledged ({proof})")))
    }
}

impl Bank {
    pub(crate) fn join(&mut self, mut profile: Profile) {
        if self.identities.with_nonce(profile.nonce).is_some()
            || self.directory.removal(self.id).is_some()
        {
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
            self.identities.site_of(worker, self.id, &self.standings);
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
    pub(crate) fn fence(&mut self, worker: WorkerId, reason: String) {
        self.fence_after(Vec::new(), worker, reason);
    }

    /// The same for one whose process is known to have ended during these `fatal` runs.
    pub(crate) fn fence_after(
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
        self.retire(worker, Some(fatal));
        self.events.push(EventKind::Fenced { worker, reason });
        self.events.push(EventKind::Reclaimed { worker, tasks, handles, suspect });
    }

    pub(crate) fn leave(&mut self, worker: WorkerId) {
        let site = self.identities.live.get(&worker).and_then(|identity| identity.standing.site);
        site.inspect(|&site| self.standings.end_spells(site));
        self.retire(worker, None);
        self.events.push(EventKind::Left { worker });
    }

    /// Only one that is fenced has a list of `fatal` runs.
    fn retire(&mut self, worker: WorkerId, fatal: Option<Vec<FailedRun>>) {
        let Some(mut identity) = self.identities.remove(worker) else { return };
        self.queues.note_change();
        self.escrows.note_change(Subject::Putter(worker));
        // It may have lent any of its tables, and their borrowers may have lent them on.
        let (has_lent, mut held_back) = (identity.profile.inbox.is_some(), BTreeSet::new());
        let (is_fenced, mut told) = (fatal.is_some(), BTreeSet::new());
        let mut fatal = BTreeMap::from_iter(fatal.into_iter().flatten().map(|run| (run.task, run)));
        for id in identity.tasks.ids() {
            let cause = match identity.standing.site.zip(fatal.remove(&id)) {
                Some((site, run)) => Cause::Failed(site, run.into(), Cost::Process),
                None => Cause::Orphaned,
            };
            let mut returned = identity.let_go(id, cause).expect("it was just listed");
            let tells = is_fenced && told.insert(returned.task.job());
            returned.fenced_on = tells.then(|| identity.profile.host.clone());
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

    pub(crate) fn count_requeued(&mut self, task: &mut Task) {
        let mut report = TaskReport::empty(self.ledger.split(&mut task.job));
        report.tally.requeued = 1;
        self.send_home(report);
    }

    pub(crate) fn requeue(&mut self, mut task: Task) {
        self.count_requeued(&mut task);
        match task.tables.last().filter(|_| task.is_reader && !task.is_large()) {
            // Readers of one table stay together, or every worker would fetch it.
            Some(table) => self.place(Place::Reader(table.account().serial()), task),
            None => self.place_here(Place::Anywhere, task),
        }
    }

    /// Undoes what the task's run has staged at `worker`, and sends the task to where it waits for its next.
    pub(crate) fn send_on(&mut self, worker: WorkerId, returned: Returned) {
        let job = returned.task.job();
        if self.parts.is_fixed(job) {
            let by_worker = self.identities.stranded.0.entry(job).or_default();
            return by_worker.entry(worker).or_default().push(returned);
        }
        let Returned { id: _, mut task, staged, cause, fenced_on } = returned;
        if let Some(host) = fenced_on {
            let mut report = TaskReport::empty(self.ledger.split(&mut task.job));
            report.by_host.add(&host, 0, 1);
            self.send_home(report);
        }
        staged.into_iter().for_each(|staged| staged.undo(&mut self.deferred));
        match cause {
            Cause::Shed(place @ Place::Away(_)) => {
                self.place(place, Task { born: Origin::new(worker, true), ..task })
            }
            Cause::Shed(place) => self.place(place, task),
            Cause::GivenUp => match self.openings.place_for(&task, worker) {
                Place::Anywhere => self.place_here(Place::Anywhere, task),
                place => self.place(place, task),
            },
            Cause::Failed(site, run, cost) => self.retry(site, task, *run, cost),
            Cause::Orphaned => self.requeue(task),
            Cause::Witnessed(witness, text) => {
                crate::bank::tasks::hearing::hear(self, task, *witness, &text)
            }
            Cause::Barred(host) => crate::bank::tasks::hearing::turn_away(self, task, host),
        }
    }

    /// Sends on the stranded tasks of the jobs that are fixed no more.
    pub(crate) fn free_stranded(&mut self) {
        let free = self.identities.stranded.0.extract_if(.., |&job, _| !self.parts.is_fixed(job));
        for (worker, all) in Vec::from_iter(free.flat_map(|(_, by_worker)| by_worker)) {
            all.into_iter().for_each(|returned| self.send_on(worker, returned));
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
