//! A bank's part of a capped job's slots, which it gives to its workers as permits.
//!
//! Tasks are placed as any others are, and a permit goes with each for as long as there is one. A worker gives back a task
//! for which it has none, so the limit does not depend on any of the ways in which a task can reach a worker.

use std::collections::BTreeMap;

use allback_protocol::settings::PermitsHeld;
use allback_protocol::summary::Pass;
use allback_protocol::{JobId, TaskId, WorkerId};
use allback_sched::quota::Appetite;
use serde::{Deserialize, Serialize};

use super::{Grant, Report, spread};
use crate::Bank;
use crate::bank::identities::{Identities, Identity};

/// So many tasks go with a new permit, or more if its worker's tasks have been short. With one, a slot would wait for
/// the bank after every task.
pub(super) const STOCK_PER_PERMIT: u32 = 16;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Quota {
    /// The number of the last grant, and its slots.
    serial: u64,
    pub slots: u32,
    holders: BTreeMap<WorkerId, Holder>,
    /// What the job's home was last told.
    pub reported: Option<Report>,
    /// Whether none of the job's tasks waits here.
    pub is_dry: bool,
}

/// The permits that one worker may have.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Holder {
    /// At its last word.
    said: u32,
    /// Those of each delivery since, by its number.
    sent: BTreeMap<u64, u32>,
}

/// What a worker has been sent of one capped job in this entry.
#[derive(Default)]
struct Shipment {
    /// The number of the first delivery that is a small task.
    first_small: Option<u64>,
    /// How many small tasks have got a permit.
    permitted: u32,
}

impl Holder {
    fn permits(&self) -> u32 {
        self.sent.values().copied().fold(self.said, u32::saturating_add)
    }
}

impl Quota {
    /// Until a worker that has tasks of the job says otherwise, they may be in all of its slots.
    pub fn new(job: JobId, identities: &Identities) -> Quota {
        let busy = identities.live.iter().filter(|(_, it)| it.tasks.sizes().of(job) > 0);
        let holder = |it: &Identity| Holder { said: it.profile.slots, sent: BTreeMap::new() };
        Quota { holders: busy.map(|(&id, it)| (id, holder(it))).collect(), ..Quota::default() }
    }

    /// It has no slots until the next grant, and no permit sets out that has not yet.
    pub fn after_update(mut self) -> Quota {
        for holder in self.holders.values_mut() {
            *holder = Holder { said: holder.permits(), sent: BTreeMap::new() };
        }
        Quota { holders: self.holders, ..Quota::default() }
    }

    pub fn permits_with(&self, worker: WorkerId, delivery: u64) -> Option<u32> {
        self.holders.get(&worker)?.sent.get(&delivery).copied()
    }

    pub fn is_held_by(&self, worker: WorkerId) -> bool {
        self.holders.contains_key(&worker)
    }

    pub fn holders(&self) -> impl Iterator<Item = WorkerId> {
        self.holders.keys().copied()
    }

    pub fn permits_of(&self, worker: WorkerId) -> u32 {
        self.holders.get(&worker).map_or(0, Holder::permits)
    }

    fn used(&self) -> u32 {
        self.holders.values().map(Holder::permits).fold(0, u32::saturating_add)
    }

    fn free(&self) -> u32 {
        self.slots.saturating_sub(self.used())
    }
}

pub(super) fn take_grant(bank: &mut Bank, job: JobId, grant: Grant) {
    if let Some(quota) = under(bank, job, grant.updates).filter(|it| it.serial < grant.serial) {
        (quota.serial, quota.slots) = (grant.serial, grant.slots);
        bank.settings.to_report.insert(job);
    }
}

/// Takes a worker's word on its permits.
pub(in crate::bank) fn note_permits(bank: &mut Bank, worker: WorkerId, all: &[PermitsHeld]) {
    for &PermitsHeld { job, updates, deliveries, permits } in all {
        let Some(quota) = under(bank, job, updates) else { continue };
        let sent = quota.holders.remove(&worker).unwrap_or_default().sent.split_off(&deliveries);
        if permits > 0 || !sent.is_empty() {
            quota.holders.insert(worker, Holder { said: permits, sent });
        }
        // The commit's keyed children go to their workers only if there is a permit for them.
        offer_free_permits(bank, job);
        bank.settings.to_report.insert(job);
    }
}

/// Brings a quota up to date, and gives the report that its home has yet to hear.
pub(super) fn review(bank: &mut Bank, job: JobId, updates: u64, max_slots: u32) -> Option<Report> {
    let (waiting, widest) = waiting(bank, job, max_slots);
    let quota = bank.settings.quotas.get_mut(&job)?;
    quota.holders.retain(|worker, _| bank.identities.live.contains_key(worker));
    let (used, wanted) = (quota.used(), quota.used().saturating_add(waiting));
    let mut widths = bank.identities.live.values().map(|it| it.demand.width);
    let unmet = widths.try_fold(wanted, u32::checked_sub).unwrap_or(0);
    let appetite = Appetite { slots: used.max(wanted - unmet), least: widest.max(used.min(1)) };
    let excess = used.saturating_sub(quota.slots);
    let report = Report { updates, serial: quota.serial, excess, appetite };
    let is_news = quota.reported.replace(report) != Some(report);
    bank.settings.to_spread.extend((waiting > 0 && used < quota.slots).then_some(job));
    offer_free_permits(bank, job);
    is_news.then_some(report)
}

/// Has permits go with the tasks that this entry has delivered, as far as there are any.
pub(in crate::bank) fn give_permits(bank: &mut Bank) {
    if !bank.settings.quotas.is_empty() {
        std::mem::take(&mut bank.settings.to_spread)
            .into_iter()
            .for_each(|job| spread::to_workers(bank, job));
        let mut free = BTreeMap::new();
        let stocks = bank.identities.live.iter().flat_map(|(&worker, identity)| {
            let workers = bank.identities.buckets() as u32;
            permit(&mut bank.settings.quotas, &mut free, (worker, identity), workers)
        });
        for (pass, permits) in Vec::from_iter(stocks) {
            // Enough must stay for the other permits, also for those that other banks could use.
            let slots = bank.settings.quotas[&pass.job].slots.max(permits);
            let waiting = u64::from(waiting(bank, pass.job, 1).0);
            // Rounded up, or a line of ever deeper tasks would keep a lone permit from the one task that waits.
            let part = (waiting * u64::from(permits)).div_ceil(2 * u64::from(slots));
            bank.queues.sticky.stock(pass, &mut bank.identities, &mut bank.parts);
            bank.pass(Pass { tasks: pass.tasks.min(part as u32), ..pass }, &mut bank.budget());
        }
        let capped = bank.parts.changed().iter().filter(|it| bank.settings.quotas.contains_key(it));
        free.extend(capped.map(|&job| (job, 0)));
        free.into_keys().for_each(|job| offer_free_permits(bank, job));
    }
    bank.identities.live.values_mut().for_each(|identity| identity.tasks.end_entry());
}

/// Gives one worker its permits. Says what stock should go with how many of them.
fn permit(
    quotas: &mut BTreeMap<JobId, Quota>,
    free: &mut BTreeMap<JobId, u32>,
    (worker, identity): (WorkerId, &Identity),
    workers: u32,
) -> Vec<(Pass, u32)> {
    let (deliveries, load) = (identity.tasks.delivered_in_entry(), identity.load());
    let had = load.tasks.saturating_sub(deliveries.clone().count() as u32);
    let idle = load.demand.width.saturating_sub(had);
    let mut shipments = BTreeMap::<JobId, (Shipment, u32)>::new();
    for number in deliveries {
        let Some(task) = identity.tasks.get(&TaskId::delivered(number)) else { continue };
        let Some(quota) = quotas.get_mut(&task.job()) else { continue };
        let free = free.entry(task.job()).or_insert_with(|| quota.free());
        let (shipment, most) = shipments.entry(task.job()).or_insert_with(|| {
            // A busy worker gives the job only its fair share, so more than an even part would lie unused there.
            let useful = idle.max(quota.slots.div_ceil(workers.max(1)));
            let has = quota.holders.get(&worker).map_or(0, Holder::permits);
            (Shipment::default(), useful.min(identity.profile.slots.saturating_sub(has)))
        });
        let (slots, is_small) = (task.needs().least.slots(), !task.is_large());
        if slots > *free {
            continue;
        }
        shipment.first_small = shipment.first_small.or(is_small.then_some(number));
        if !is_small || shipment.permitted < *most {
            *free -= slots;
            shipment.permitted += u32::from(is_small);
            quota.holders.entry(worker).or_default().sent.insert(number, slots);
        }
    }
    let stocks = shipments.into_iter().filter_map(|(job, (shipment, _))| {
        let first = shipment.first_small?;
        let holder = quotas.get_mut(&job)?.holders.entry(worker).or_default();
        // A worker that has a permit for every slot needs no more. But if its tenure is over, it would hand the tasks back.
        holder.sent.entry(first).or_insert(0);
        let permits = holder.permits().max(1);
        let usual = (load.demand.want / load.demand.width.max(1)).saturating_mul(permits);
        let lack = load.demand.want.saturating_sub(identity.held());
        let tasks = usual.min(lack).max(STOCK_PER_PERMIT * shipment.permitted);
        Some((Pass { job, above: None, tasks, to: worker }, permits))
    });
    stocks.collect()
}

/// Has the ready queue hand out tasks for just the permits that are free, and notes whether it has any.
fn offer_free_permits(bank: &mut Bank, job: JobId) {
    let is_dry = waiting(bank, job, 1).0 == 0;
    let Some(quota) = bank.settings.quotas.get_mut(&job) else { return };
    let (free, stake) = (quota.free(), bank.parts.stake(job));
    bank.parts.set_claim(job, stake, Some(free));
    bank.windows.set_without_permits(job, free == 0);
    if std::mem::replace(&mut quota.is_dry, is_dry) != is_dry {
        bank.settings.news.push((job, stake.owner));
    }
}

/// How many slots the job's tasks would take that wait here and take at most `most` each, and the widest of those.
pub(super) fn waiting(bank: &Bank, job: JobId, most: u32) -> (u32, u32) {
    let sticky = bank.queues.sticky.seated().filter_map(|queue| {
        Some((queue.of(&bank.parts, job)?.example(|task| task.needs().least.slots())?, queue))
    });
    let queues = bank.queues.runnable_by_slots().chain(sticky).filter(|&(slots, _)| slots <= most);
    let tasks =
        queues.filter_map(|(slots, queue)| Some((slots, queue.of(&bank.parts, job)?.len())));
    tasks.fold((0, 0), |(sum, widest), (slots, tasks)| {
        let more = slots.saturating_mul(tasks.try_into().unwrap_or(u32::MAX));
        (u32::saturating_add(sum, more), slots.max(widest))
    })
}

/// The job's quota, unless its settings are not those after so many `updates`.
fn under(bank: &mut Bank, job: JobId, updates: u64) -> Option<&mut Quota> {
    bank.settings.get(job).filter(|settings| settings.updates == updates)?;
    bank.settings.quotas.get_mut(&job)
}
