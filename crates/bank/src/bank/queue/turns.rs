//! Whose task a ready queue hands out next: owners take turns by their weights, and so do each owner's jobs.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::JobId;
use allback_protocol::fleet::mix;
use allback_protocol::settings::{OwnerKey, Stake, Weight};
use serde::{Deserialize, Serialize};

/// How long the lightest wait between two turns. The heaviest wait a millionth of that.
const LONGEST_STRIDE: u64 = 100_000_000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Turns {
    owners: Round<OwnerKey>,
    /// None is empty.
    jobs: BTreeMap<OwnerKey, OwnersJobs>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct OwnersJobs {
    round: Round<JobId>,
    /// The weight that each gives the owner.
    weights: BTreeSet<(Weight, JobId)>,
}

/// Stride scheduling. Whoever is due soonest goes, and is then due again the later, the lighter it is.
#[derive(Debug, Serialize, Deserialize)]
struct Round<K: Ord> {
    order: BTreeSet<(u128, K)>,
    due: BTreeMap<K, u128>,
    /// When the last to go was due. Nobody is owed turns from before that.
    now: u128,
}

impl Turns {
    /// In the order in which they would go if each gave up its turn.
    pub fn iter(&self) -> impl Iterator<Item = JobId> {
        self.by_owner().flatten()
    }

    /// The job that has every turn, if there is no other.
    pub fn only(&self) -> Option<JobId> {
        let (_, jobs) = self.jobs.first_key_value().filter(|_| self.jobs.len() == 1)?;
        let (&job, _) = jobs.round.due.first_key_value()?;
        (jobs.round.due.len() == 1).then_some(job)
    }

    pub fn by_owner(&self) -> impl Iterator<Item = impl Iterator<Item = JobId>> {
        self.owners.iter().map(|owner| self.jobs[&owner].round.iter())
    }

    /// Where in the round it begins depends on `draw`.
    pub fn enter(&mut self, job: JobId, stake: Stake, draw: u64) {
        self.owners.enter(stake.owner, stake.weight, mix(draw));
        let jobs = self.jobs.entry(stake.owner).or_default();
        jobs.round.enter(job, stake.weight, mix(!draw));
        jobs.weights.insert((stake.weight, job));
    }

    /// The stake must be the one that it has entered with.
    pub fn leave(&mut self, job: JobId, stake: Stake) {
        let Some(jobs) = self.jobs.get_mut(&stake.owner) else { return };
        jobs.round.leave(job);
        jobs.weights.remove(&(stake.weight, job));
        if jobs.weights.is_empty() {
            self.jobs.remove(&stake.owner);
            self.owners.leave(stake.owner);
        }
    }

    /// `job` has had its turn.
    pub fn serve(&mut self, job: JobId, stake: Stake) {
        let Some(jobs) = self.jobs.get_mut(&stake.owner) else { return };
        jobs.round.serve(job, stake.weight);
        self.owners.serve(stake.owner, jobs.weights.last().map_or(stake.weight, |it| it.0));
    }

    /// Gives `job` the next turn.
    pub fn put_first(&mut self, job: JobId, owner: OwnerKey) {
        self.jobs.entry(owner).and_modify(|jobs| jobs.round.put_first(job));
        self.owners.put_first(owner);
    }
}

impl<K: Ord> Default for Round<K> {
    fn default() -> Self {
        Round { order: BTreeSet::new(), due: BTreeMap::new(), now: 0 }
    }
}

impl<K: Ord + Copy> Round<K> {
    fn iter(&self) -> impl Iterator<Item = K> {
        self.order.iter().map(|&(_, key)| key)
    }

    /// A newcomer waits for nearly all of its stride. With less, a few that come and go would have many turns ahead of
    /// one that stays. The rest is drawn, since with any fixed place, a queue that is emptied and filled again would always begin with the same job.
    fn enter(&mut self, key: K, weight: Weight, draw: u64) {
        if !self.due.contains_key(&key) {
            let sooner = u128::from(draw) % (stride(weight) / 16);
            self.insert(key, self.now + stride(weight) - sooner);
        }
    }

    fn leave(&mut self, key: K) -> Option<u128> {
        self.due.remove(&key).inspect(|&due| _ = self.order.remove(&(due, key)))
    }

    fn serve(&mut self, key: K, weight: Weight) {
        if self.due.len() > 1
            && let Some(due) = self.leave(key)
        {
            self.now = self.now.max(due);
            self.insert(key, self.now + stride(weight));
        }
    }

    fn put_first(&mut self, key: K) {
        self.leave(key).inspect(|_| self.insert(key, 0));
    }

    fn insert(&mut self, key: K, due: u128) {
        self.due.insert(key, due);
        self.order.insert((due, key));
    }
}

fn stride(weight: Weight) -> u128 {
    (LONGEST_STRIDE / u64::from(weight.thousandths())).into()
}

#[test]
fn owners_take_turns_by_their_heaviest_jobs_and_jobs_by_their_own_weights() {
    let jobs = [("alice", 3.0), ("alice", 1.0), ("bob", 1.0), ("bob", 1.0), ("bob", 1.0)];
    let stakes = jobs.map(|(owner, weight)| {
        let weight = Weight::new(weight).unwrap();
        Stake { owner: OwnerKey::of(owner), weight, ..Stake::default() }
    });
    let (mut turns, mut had) = (Turns::default(), [0_u32; 5]);
    let id = |n| JobId::new(allback_protocol::BankId::FIRST, n);
    (0..).zip(stakes).for_each(|(n, stake)| turns.enter(id(n), stake, n));
    for _ in 0..4800 {
        let job = turns.iter().next().unwrap();
        turns.serve(job, stakes[job.serial() as usize]);
        had[job.serial() as usize] += 1;
    }
    let expected = [2700, 900, 400, 400, 400];
    assert!(had.iter().zip(expected).all(|(had, it)| had.abs_diff(it) <= 2), "{had:?}");
    (0..).zip(stakes).for_each(|(n, stake)| turns.leave(id(n), stake));
    assert!(turns.jobs.is_empty() && turns.owners.due.is_empty());
}

#[test]
fn jobs_that_come_and_go_have_one_turn_each_ahead_of_one_that_waits() {
    let (id, stake) = (|n| JobId::new(allback_protocol::BankId::FIRST, n), Stake::default());
    let mut draws = 0..;
    for _ in 0..1000 {
        let mut turns = Turns::default();
        (0..4).zip(&mut draws).for_each(|(n, draw)| turns.enter(id(n), stake, draw));
        let ahead = draws.by_ref().map_while(|draw| {
            let job = turns.iter().next().filter(|&job| job != id(0))?;
            turns.serve(job, stake);
            turns.leave(job, stake);
            turns.enter(job, stake, draw);
            Some(job)
        });
        assert!(ahead.count() <= 3);
    }
}
