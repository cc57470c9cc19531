//! Spreads a capped job over workers and banks that are busy with other jobs.
//!
//! A busy worker gives the job only its fair share, so the job reaches its limit only if its permits are on many. Mixing does
//! that for other jobs. But it leaves a permit unused until its next look, and passes over a job that has none to spare.

use allback_protocol::JobId;
use allback_protocol::fleet::mix;
use allback_protocol::message::Lane;
use allback_protocol::summary::Pass;
use allback_protocol::task::Place;

use super::quota::{STOCK_PER_PERMIT, waiting};
use crate::Bank;
use crate::bank::channel::Item;
use crate::bank::queues::other_banks;

/// Passes tasks to busy workers for the permits that no idle slot has taken, those with the fewest first.
pub(super) fn to_workers(bank: &mut Bank, job: JobId) {
    let Some(quota) = bank.settings.quotas.get(&job) else { return };
    let mut room = bank.parts.rosters.room(job).unwrap_or(0);
    let workers = || bank.identities.scattered(mix(bank.position) as u32 as usize);
    let width = workers().take_while(|_| room > 0).map(|(_, it)| u64::from(it.demand.width)).sum();
    if u64::from(quota.slots) >= width {
        return;
    }
    let busy = workers().filter(|(_, it)| !it.load().has_free_slot() && !it.standing.is_doubted());
    let mut busy = Vec::from_iter(busy.map(|(worker, identity)| {
        let even = (u64::from(quota.slots) * u64::from(identity.demand.width)).div_ceil(width);
        (quota.permits_of(worker), even as u32, worker)
    }));
    busy.sort_by_key(|&(has, ..)| has);
    for (has, even, to) in busy {
        let tasks = even.saturating_sub(has).min(room);
        room -= tasks;
        if tasks > 0 {
            bank.pass(Pass { job, above: None, tasks, to }, &mut bank.budget());
        }
    }
}

/// Sends some waiting tasks to one other bank, which then asks for a part of the job's slots.
pub(super) fn to_a_bank(bank: &mut Bank, job: JobId) {
    let Some(quota) = bank.settings.quotas.get(&job).filter(|it| it.slots > 1) else { return };
    let mut holders = quota.holders().filter_map(|worker| bank.identities.live.get(&worker));
    if bank.windows.news().holds_back(job) || !holders.any(|it| it.tasks.jobs().nth(1).is_some()) {
        return;
    }
    let tasks = (waiting(bank, job, 1).0 / 4).min(quota.slots.saturating_mul(STOCK_PER_PERMIT));
    let others = Vec::from_iter(other_banks(&bank.directory));
    let Some(to) = others.get(mix(bank.position) as usize % others.len().max(1)) else { return };
    let (can_run, budget) = (|kind| to.types.contains(kind), &mut bank.budget());
    for task in bank.queues.take_best(&mut bank.parts, job, None, tasks as usize, can_run, budget) {
        bank.channels.with(to.info.id).push(Lane::Work, &Item::Task(Place::Anywhere, task));
    }
}
