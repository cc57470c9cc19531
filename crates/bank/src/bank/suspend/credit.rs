//! Checks a part against the job's credit.
//!
//! Only the credit in the places that were copied is counted. So if a task is anywhere else, less is found than is out.

use std::collections::BTreeSet;

use allback_credit::{Credit, Recount, Share};
use allback_protocol::{EscrowId, JobId};
use serde::{Deserialize, Serialize};

use super::Spoiled;
use super::reading::{held_by, holders};
use crate::Bank;
use crate::bank::escrows::{self, Fate};
use crate::bank::identities::Identity;
use crate::bank::task_report::TaskReport;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Witness {
    credit: Recount,
    /// How many tasks have their credit in the holdings that were counted, and have yet to be copied.
    pub holders: i64,
    /// Commits change the tasks of workers without a stir, so those are compared before and after.
    with_workers: u64,
    /// If a member of an escrow was found whose fate nobody knows.
    #[serde(default)]
    doubt: Option<Spoiled>,
    /// The open escrows whose members were left out.
    #[serde(default)]
    pub left_out: BTreeSet<EscrowId>,
}

pub(super) fn missing() -> Spoiled {
    Spoiled::Flawed("not all of its tasks were found. Report this as a bug in allback".into())
}

impl Witness {
    /// Counts all but the shares in the job's graph, which may be millions.
    pub fn of(bank: &Bank, job: JobId) -> Witness {
        let (credit, with_workers) = (bank.ledger.recount(job), hash_held_tasks(bank, job));
        let mut witness = Witness { credit, with_workers, ..Witness::default() };
        let mut count = |credit: Credit| {
            if credit.0 == job {
                witness.credit.count_held(credit);
            }
        };
        for identity in workers(bank, job) {
            identity.tasks.values().for_each(|task| count(task.job.credit()));
            // What a run has sent ahead is left out of the copy, in which that run does not count.
            for staged in identity.staged.values() {
                let reports = staged.reports.iter().chain(&staged.end);
                reports.flat_map(TaskReport::shares).map(Share::credit).for_each(&mut count);
                let children = staged.children.iter().flat_map(|it| it.holdings.sums());
                children.flat_map(|sums| sums.credit()).for_each(&mut count);
            }
        }
        bank.escrows.shares_of(job).map(Share::credit).for_each(&mut count);
        let Some(part) = bank.parts.get(job) else { return witness };
        part.early_results.shares().for_each(|(_, share)| count(share.credit()));
        let queued = part.queues.values().flat_map(|queue| queue.sums_of_job());
        for sums in queued.chain([part.scopes.holdings().sums()]) {
            sums.credit().for_each(&mut count);
            witness.holders += sums.shares_of(job) as i64;
        }
        witness
    }

    pub fn count(&mut self, credit: Credit) {
        self.credit.count_held(credit);
    }

    /// Whether what is in this escrow belongs in the copy. The understudy of an open or void one is there instead.
    pub fn admits(&mut self, bank: &Bank, escrow: Option<EscrowId>) -> bool {
        let Some(escrow) = escrow else { return true };
        let fate = bank.fate(escrow);
        match fate {
            Fate::Firm | Fate::Void => {}
            Fate::Open => _ = self.left_out.insert(escrow),
            Fate::Lost => self.doubt = Some(Spoiled::Hopeless(escrows::why_unknown(bank, escrow))),
        }
        fate == Fate::Firm
    }

    /// Once all is copied: how much more of the job's credit this bank has out than in its part.
    pub fn conclude(self, bank: &Bank, job: JobId) -> Result<Recount, Spoiled> {
        if let Some(why) = self.doubt {
            Err(why)
        } else if self.with_workers != hash_held_tasks(bank, job) {
            Err(Spoiled::Stirred)
        } else if self.holders != 0 {
            Err(missing())
        } else {
            Ok(self.credit)
        }
    }
}

fn workers(bank: &Bank, job: JobId) -> impl Iterator<Item = &Identity> {
    bank.identities.live.values().filter(move |identity| identity.tasks.sizes().of(job) > 0)
}

/// A worker never gives a number to two tasks, and a task's flushes only become more. So no change can undo another.
fn hash_held_tasks(bank: &Bank, job: JobId) -> u64 {
    let tasks = holders(bank, job).into_iter().flat_map(|worker| {
        held_by(bank, job, worker).map(move |(id, task)| (worker, id, task.flushes()))
    });
    let hash =
        |task| allback_protocol::goal::GoalKey::of(&allback_protocol::codec::encode(&task)).low;
    tasks.map(hash).fold(0, u64::wrapping_add)
}
