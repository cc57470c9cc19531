//! Each job's fair share of some slots: they are divided among owners, and then among each owner's jobs.
//!
//! Whoever wants less than an equal part leaves the rest to the others. That is known as max-min fairness.

use allback_protocol::JobId;

use crate::tuning::{FEW_SLOTS, FLOOD_SHARES};

/// What one job has and wants of some workers.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// Which job.
    pub job: JobId,
    /// Whose it is.
    pub owner: u64,
    /// What it weighs among the jobs of its owner. An owner weighs as much as its heaviest job.
    pub weight: f64,
    /// Whether the bank treats it as heavy.
    pub is_heavy: bool,
    /// How many tasks it has, wherever they run or wait.
    pub tasks: u32,
    /// How many of those may have slots.
    pub running: u32,
    /// How many wait at the bank.
    pub waiting: u32,
}

pub(super) struct Owner {
    pub key: u64,
    pub jobs: Vec<Portion>,
    /// How many slots its light jobs have, and may be given.
    pub running: u32,
    pub most: u32,
    /// Whether they are far too many for that.
    pub floods: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Portion {
    pub demand: Demand,
    /// How many slots the job would have if it wanted any number.
    pub share: f64,
    /// How many it may be given while it is light.
    pub most: u32,
    /// Whether it is light, wants no more than that, and is no part of a flood.
    pub is_modest: bool,
}

impl Portion {
    /// How many more kept slots it should have.
    pub fn due(&self) -> u32 {
        self.most.saturating_sub(self.demand.running).min(self.demand.waiting)
    }
}

/// The owners, in the order of their keys.
pub(super) fn divide(demands: &mut [Demand], slots: u32) -> Vec<Owner> {
    demands.sort_unstable_by_key(|it| (it.owner, it.job));
    let by_owner = || demands.chunk_by(|a, b| a.owner == b.owner);
    let tasks = |jobs: &[Demand]| jobs.iter().map(|it| f64::from(it.tasks)).sum();
    let weight = |jobs: &[Demand]| jobs.iter().map(|it| it.weight).fold(0.0, f64::max);
    let owners_level = level(by_owner().map(|jobs| (tasks(jobs), weight(jobs))), slots.into());
    // Among very many, a share is a fraction of a slot, and a job with a few children would run them one by one.
    let whole = |share: f64| (share.ceil() as u32).max((slots / FEW_SLOTS.0).min(FEW_SLOTS.1));
    let owner = |jobs: &[Demand]| {
        let own = (owners_level * weight(jobs)).min(slots.into());
        let level = level(jobs.iter().map(|it| (it.tasks.into(), it.weight)), own);
        let mut jobs = Vec::from_iter(jobs.iter().map(|&demand| {
            let share = (level * demand.weight).min(own);
            let most = if demand.is_heavy { 0 } else { whole(share) };
            Portion { demand, share, most, is_modest: most > 0 && demand.tasks <= most }
        }));
        let wanted: u64 = jobs.iter().map(|it| u64::from(it.demand.tasks.min(it.most))).sum();
        let floods = wanted > FLOOD_SHARES * u64::from(whole(own));
        jobs.iter_mut().for_each(|job| job.is_modest &= !floods);
        // A flood's jobs become heavy one by one. If they then ceased to count, it would get ever more slots.
        let counted = |it: &Portion| match it.demand.is_heavy {
            true => u32::from(floods) * it.demand.running.min(it.share.ceil() as u32),
            false => it.demand.running,
        };
        let running = jobs.iter().map(counted).fold(0, u32::saturating_add);
        // Those may never end, and the next must have its turn all the same.
        let is_stalled = jobs.iter().all(|it| it.demand.is_heavy || it.demand.running == 0);
        let most = whole(own).max(if is_stalled { running + 1 } else { 0 });
        Owner { key: jobs[0].demand.owner, running, most, floods, jobs }
    };
    by_owner().map(owner).collect()
}

/// The slots for each unit of weight, among those who want so many and weigh so much. It is infinite if all have enough.
fn level(claims: impl Iterator<Item = (f64, f64)>, mut slots: f64) -> f64 {
    let mut claims = Vec::from_iter(claims.map(|(wants, weight)| (wants / weight, weight)));
    claims.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut weights: f64 = claims.iter().map(|(_, weight)| weight).sum();
    for (enough, weight) in claims {
        if enough * weights > slots {
            return (slots / weights).max(f64::MIN_POSITIVE);
        }
        (slots, weights) = (slots - enough * weight, weights - weight);
    }
    f64::INFINITY
}
