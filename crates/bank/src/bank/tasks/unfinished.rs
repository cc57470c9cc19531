//! How many unfinished tasks each job has. `journal/cost.md` has the reasons.
//!
//! Each bank counts those that it has, and now and then tells their jobs' homes what has changed. Nothing is added
//! up as tasks come and go, so no way of dropping a task can leave the number wrong for good.

use std::collections::BTreeMap;

use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use super::job_part::{JobPart, JobParts};
use crate::bank::Bank;
use crate::bank::accounts::jobs::Jobs;
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;
use crate::bank::workers::identities::Identities;

/// No more changes than this go to one home at a time. The rest follow.
const MAX_CHANGES: usize = 10_000;

/// Some jobs, each with the number of its tasks at one bank.
pub(crate) type Counts = Vec<(JobId, u64)>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct UnfinishedTasks {
    /// What each home has been told of the tasks here.
    told: CountsByBank,
    /// What each other bank has said of the jobs whose home this is.
    heard: CountsByBank,
}

/// It has no zeros, and no bank without a job.
#[derive(Debug, Default, Serialize, Deserialize)]
struct CountsByBank(BTreeMap<BankId, BTreeMap<JobId, u64>>);

impl CountsByBank {
    fn update(&mut self, bank: BankId, changes: &Counts) {
        let counts = self.0.entry(bank).or_default();
        for &(job, tasks) in changes {
            _ = if tasks == 0 { counts.remove(&job) } else { counts.insert(job, tasks) };
        }
        self.0.retain(|_, counts| !counts.is_empty());
    }
}

impl UnfinishedTasks {
    pub(crate) fn hear(&mut self, from: BankId, changes: &Counts) {
        self.heard.update(from, changes);
    }

    /// The tasks of a bank that was removed are elsewhere or lost, and its jobs' new home has been told nothing.
    pub(crate) fn forget_removed(&mut self, directory: &Directory) {
        for counts in [&mut self.told, &mut self.heard] {
            counts.0.retain(|&bank, _| directory.successor(bank) == bank);
        }
    }

    pub(crate) fn remembered(&self) -> usize {
        self.told.0.len() + self.heard.0.len()
    }

    /// Those of a job whose home this is. Tasks between two banks are counted by neither, but 0 would look like a verdict.
    pub(crate) fn of_job(
        &self,
        job: JobId,
        jobs: &Jobs,
        parts: &JobParts,
        identities: &Identities,
    ) -> u64 {
        if !jobs.is_open(job) {
            return jobs.is_awaited(job).into();
        }
        let part = parts.get(job);
        let held = identities.live.values().map(|it| it.tasks.counts().of(job));
        let stranded = identities.stranded.counts().filter(|it| it.0 == job).map(|it| it.1);
        let held = held.chain(stranded).map(|tasks| tasks as u64);
        let elsewhere = self.heard.0.values().filter_map(|it| it.get(&job).copied());
        let tasks: u64 = held.chain(elsewhere).chain(part.map(waiting_in)).sum();
        let graph = part.and_then(|part| part.graph.as_ref());
        tasks.saturating_add_signed(graph.map_or(0, |graph| graph.tasks_less_parts())).max(1)
    }

    pub(crate) fn tell(
        &mut self,
        home: BankId,
        changes: Counts,
        directory: &Directory,
        channels: &mut Channels,
    ) {
        if can_tell(home, directory) {
            self.told.update(home, &changes);
            channels.with(home).push(Lane::Credit, &Item::Unfinished(changes));
        }
    }
}

/// What each home that can be told has yet to hear.
pub fn changes(bank: &Bank) -> BTreeMap<BankId, Counts> {
    let told = &bank.unfinished.told.0;
    let held = bank.identities.counts();
    let waiting = bank.parts.iter().map(|(job, part)| (job, waiting_in(part)));
    let gone = told.values().flat_map(|counts| counts.keys().map(|&job| (job, 0)));
    let mut here = BTreeMap::<JobId, u64>::new();
    for (job, tasks) in held.map(|(job, tasks)| (job, tasks as u64)).chain(waiting).chain(gone) {
        *here.entry(job).or_default() += tasks;
    }
    let mut changes = BTreeMap::<BankId, Counts>::new();
    for (job, tasks) in here {
        let home = bank.directory.successor(job.home());
        let before = told.get(&home).and_then(|counts| counts.get(&job)).unwrap_or(&0);
        if tasks != *before && can_tell(home, &bank.directory) {
            let list = changes.entry(home).or_default();
            list.extend((list.len() < MAX_CHANGES).then_some((job, tasks)));
        }
    }
    changes
}

/// Counts would pile up for a bank that is down, and would hold up a hand-over, which waits for empty channels.
fn can_tell(home: BankId, directory: &Directory) -> bool {
    let stays = |bank| matches!(directory.removal(bank), None | Some(Removal::Draining));
    home != directory.own()
        && directory.get(home).is_some_and(|route| route.reachable)
        && stays(home)
        && stays(directory.own())
}

fn waiting_in(part: &JobPart) -> u64 {
    let queued = part.queues.values().map(|tasks| tasks.len());
    let unplaced = part.unplaced.child_batches().map(|children| children.len());
    queued.chain(unplaced).chain([part.scopes.alive(), part.goals.count()]).sum::<usize>() as u64
}
