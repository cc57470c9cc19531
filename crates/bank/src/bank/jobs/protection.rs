//! What a job that can [go back to a backup](crate::bank::rewind) keeps, and which of its accounts clients see.

use std::collections::{BTreeMap, BTreeSet};

use allback_credit::Share;
use allback_protocol::goal::GoalKey;
use allback_protocol::membership::WriteOffs;
use allback_protocol::status::{self, EventKind, Verdict};
use allback_protocol::suspension::records::{self, CutSerial};
use allback_protocol::{ClusterId, JobId, TableId, codec};
use serde::{Deserialize, Serialize};

use super::{Job, Jobs, Phase};
use crate::Bank;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::bank) struct Protection {
    /// Each copy says in which era it was cut. One of another era may lack results that have been read.
    pub era: u64,
    /// The copy with which the era began, if the job was resumed then.
    pub first_copy: Option<u64>,
    pub has_backup: bool,
    /// The ids that it had before its rewinds. Clients may still ask by any of them.
    pub former: Vec<JobId>,
    pub role: Role,
    /// The job that is being built to take its place.
    pub understudy: Option<JobId>,
    /// Why the last backup or rewind failed, unless one has succeeded since.
    pub trouble: Option<String>,
    /// Whether the first bank may have a stand-in for it. Its verdict is hidden meanwhile.
    #[serde(default)]
    pub has_stand_in: bool,
    /// Those that cannot have taken any of its tables.
    #[serde(default)]
    pub began_in: WriteOffs,
    #[serde(default)]
    pub amendments: records::Amendments,
    /// The job that has taken its place. That may be deleted before this account has closed.
    #[serde(default)]
    pub successor: Option<JobId>,
    /// How many cuts it has had under each id of its cluster. Only a restore adds another.
    #[serde(default)]
    pub cuts: BTreeMap<u64, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::bank) enum Role {
    /// It has the name, and its verdict will be the job's.
    Leading,
    /// It has the name, but has been ended for a write-off. Clients see it as running.
    Stranded,
    /// It has the name, and its account has closed. Clients see it as running until its results' tables have been found.
    Unconfirmed,
    /// It is being built to take this one's place. No client sees it.
    Understudy(JobId),
    /// Its place has been taken. No client sees it.
    Replaced,
}

/// Finds the jobs that have a [`Protection`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Protected {
    ids: BTreeSet<JobId>,
    by_former_id: BTreeMap<JobId, JobId>,
}

impl Protection {
    /// One whose era begins now, at the job's `home`.
    pub fn new(job: JobId, home: &Bank) -> Protection {
        // Another cluster may well have the same job at the same position, but it has drawn other numbers.
        let drawn = (home.nonce, home.lineage, home.cluster);
        Protection {
            era: GoalKey::of(&codec::encode(&(drawn, job, home.position))).low,
            first_copy: None,
            has_backup: false,
            former: Vec::new(),
            role: Role::Leading,
            understudy: None,
            trouble: None,
            has_stand_in: false,
            began_in: home.directory.membership().write_offs(),
            amendments: Default::default(),
            successor: None,
            cuts: BTreeMap::new(),
        }
    }

    pub fn count_cut(&mut self, ClusterId(cluster): ClusterId) -> CutSerial {
        let number = self.cuts.entry(cluster).or_default();
        *number += 1;
        CutSerial { cluster, number: *number }
    }

    /// Whether a restore has undone that cut. One of the present `cluster` may be later than a stand-in has heard.
    pub fn has_undone(&self, cut: CutSerial, cluster: Option<ClusterId>) -> bool {
        cluster != Some(ClusterId(cut.cluster)) && self.cuts.get(&cut.cluster) < Some(&cut.number)
    }

    pub(super) fn status(&self) -> status::Protection {
        status::Protection {
            era: self.era,
            programs: self.amendments.programs,
            has_backup: self.has_backup,
            is_stranded: self.role == Role::Stranded,
            is_unconfirmed: self.role == Role::Unconfirmed,
            trouble: self.trouble.clone(),
        }
    }
}

impl Protected {
    pub fn len(&self) -> usize {
        self.ids.len() + self.by_former_id.len()
    }

    pub fn add(&mut self, id: JobId, job: &Job) {
        if let Some(protection) = &job.protection {
            self.ids.insert(id);
            self.by_former_id.extend(protection.former.iter().map(|&former| (former, id)));
        }
    }

    pub fn remove(&mut self, id: JobId, job: &Job) {
        self.ids.remove(&id);
        for former in job.protection.iter().flat_map(|it| &it.former) {
            self.by_former_id.remove(former);
        }
    }
}

impl Job {
    pub(in crate::bank) fn protection(&self) -> Option<&Protection> {
        self.protection.as_deref()
    }

    pub(in crate::bank) fn role(&self) -> Role {
        self.protection().map_or(Role::Leading, |it| it.role)
    }

    /// Whether it has its name, and is listed.
    pub fn is_shown(&self) -> bool {
        matches!(self.role(), Role::Leading | Role::Stranded | Role::Unconfirmed)
    }

    /// The verdict that clients are told.
    pub fn shown_verdict(&self) -> Option<&Verdict> {
        let is_final = |it: &Protection| it.role == Role::Leading && !it.has_stand_in;
        self.verdict().filter(|_| self.protection().is_none_or(is_final))
    }

    /// Whether a rewind could still take results back, so that none may be read.
    pub fn withholds_results(&self) -> bool {
        self.protection.is_some() && self.shown_verdict().is_none()
    }

    /// Whether its verdict waits for a client to find the tables of its results.
    pub fn is_unconfirmed(&self) -> bool {
        self.role() == Role::Unconfirmed
    }

    /// Whether it has ended or is ending, and clients are not told since it may yet go back.
    pub fn is_in_suspense(&self) -> bool {
        matches!(self.role(), Role::Stranded | Role::Unconfirmed)
    }

    /// The tables that its results refer to, and those that its offers do.
    pub(in crate::bank) fn tables(
        &self,
    ) -> (&BTreeMap<TableId, Share>, impl Iterator<Item = TableId>) {
        (&self.tables, self.offers.tables_of_tasks())
    }

    /// Whether it is protected, and nothing has decided its verdict.
    pub(in crate::bank) fn may_rewind(&self) -> bool {
        let is_whole = self.resumed.is_none_or(|it| it.is_whole);
        let runs = self.role() == Role::Leading && self.fate().is_none() && is_whole;
        self.protection.is_some() && (runs || self.is_in_suspense())
    }

    /// Whether it has a backup too.
    pub(in crate::bank) fn can_go_back(&self) -> bool {
        self.may_rewind() && self.protection().is_some_and(|it| it.has_backup)
    }

    /// Whether this `copy`, which has that `record`, is one that it may go back to.
    pub(in crate::bank) fn has_backup(&self, copy: u64, record: &records::Job) -> bool {
        let is_of_era = |it: &Protection| record.era == Some(it.era) || it.first_copy == Some(copy);
        record.first_task.call == self.origin() && self.protection().is_some_and(is_of_era)
    }
}

impl Jobs {
    /// The id under which a job goes on that once had this one.
    pub fn current(&self, id: JobId) -> JobId {
        let successor = || Some(self.current(self.get(id)?.protection()?.successor?));
        self.protected.by_former_id.get(&id).copied().or_else(successor).unwrap_or(id)
    }

    /// Whether there is such a job, and clients have yet to get its verdict.
    pub fn is_awaited(&self, id: JobId) -> bool {
        self.get(id).is_some_and(|it| it.shown_verdict().is_none())
    }

    pub fn protected(&self) -> impl Iterator<Item = (JobId, &Job)> {
        self.protected.ids.iter().map(|&id| (id, &self.by_id[&id]))
    }

    /// Its former ids must stay as they are.
    pub(in crate::bank) fn protection_mut(&mut self, id: JobId) -> Option<&mut Protection> {
        self.by_id.get_mut(&id)?.protection.as_deref_mut()
    }

    pub(in crate::bank) fn protect(&mut self, id: JobId, protection: Protection) {
        let job = self.by_id.get_mut(&id).expect("only a job that is here is protected");
        if let Role::Understudy(leading) = protection.role {
            self.by_name.insert(job.name.clone(), leading);
        }
        job.protection = Some(protection.into());
        self.protected.add(id, job);
    }

    pub(in crate::bank) fn set_rewinds(&mut self, id: JobId, rewinds: u64) {
        self.by_id.entry(id).and_modify(|job| job.rewinds = rewinds);
    }

    /// Gives an `understudy` the name, the ids, the cost and the protection of the job that it was built for.
    pub(in crate::bank) fn swap(&mut self, old: JobId, understudy: JobId) {
        let began_in = self.protection_mut(understudy).expect("it was cast").began_in;
        let job = self.by_id.get_mut(&old).expect("an understudy ends with its job");
        let protection = job.protection.as_mut().expect("it has an understudy");
        let mut former = std::mem::take(&mut protection.former);
        former.push(old);
        (protection.understudy, protection.trouble) = (None, None);
        let new = Protection {
            former,
            role: Role::Leading,
            has_backup: true,
            began_in,
            ..(**protection).clone()
        };
        (protection.role, protection.has_stand_in) = (Role::Replaced, false);
        protection.successor = Some(understudy);
        self.by_name.insert(job.name.clone(), understudy);
        let (patience_ms, slot_us) = (job.patience_ms, job.slot_us);
        self.awaited.remove(&old);
        patience_ms.inspect(|&ms| self.set_patience(understudy, ms));
        self.by_id.entry(understudy).and_modify(|it| it.slot_us = it.slot_us.max(slot_us));
        self.protect(understudy, new);
    }

    /// A job in suspense gets this `verdict`, or else the one that it has hidden. If its account has closed, gives the announcement.
    pub(in crate::bank) fn reveal(
        &mut self,
        id: JobId,
        verdict: Option<Verdict>,
    ) -> Option<EventKind> {
        let job = self.by_id.get_mut(&id).filter(|it| it.is_in_suspense())?;
        job.protection.as_mut()?.role = Role::Leading;
        if let (Phase::Ending(fate) | Phase::Over(fate), Some(verdict)) = (&mut job.phase, verdict)
        {
            *fate = verdict;
        }
        self.awaited.remove(&id);
        self.announcement(id)
    }

    /// The event that tells of a job's verdict, if clients may know that.
    pub(in crate::bank) fn announcement(&self, id: JobId) -> Option<EventKind> {
        let job = self.get(id)?;
        let verdict = job.shown_verdict()?.clone();
        Some(EventKind::Verdict { job: id, name: job.name.clone(), verdict })
    }
}
