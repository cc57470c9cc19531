//! Gathers what waits on workers and at the bank, and has tasks passed as [the scheduler](mixing) says.
//!
//! Each new [`QueueSummary`] is held against the offers of this bank, and then of one other.

use std::collections::BTreeMap;

use allback_protocol::kind::TaskTypes;
use allback_protocol::link::Time;
use allback_protocol::message::{FromBank, ToBank};
use allback_protocol::summary::{JobSummary, MAX_JOBS, QueueSummary};
use allback_protocol::{JobId, WorkerId};
use allback_sched::mixing::{self, Offer};
use allback_sched::tuning::JOBS_PER_LOOK;
use fastrand::Rng;

use super::ServerState;
use super::leader::Leader;
use super::reserve::Reserves;
use allback_bank::Bank;
use allback_bank::Command;

impl Leader {
    /// The work of each tick.
    pub fn mix(&mut self, state: &mut ServerState, now: Time) {
        let mut summaries = Vec::new();
        for (&worker, attendance) in self.workers.iter_mut() {
            let Some(identity) = state.bank.identities().live().get(&worker) else { continue };
            let (commit, summary) = &identity.summary;
            let is_new = std::mem::replace(&mut attendance.mixed_at, *commit) != *commit;
            if !is_new || identity.demand.want == 0 {
                continue;
            }
            let mut summary = summary.clone();
            // Chains in all its slots leave nothing waiting, and yet no room for another job. So do large tasks,
            // of which the next wait at the bank.
            let is_full = !identity.load().has_free_slot() || identity.has_large_tasks();
            if summary.stocks.is_empty() && is_full {
                let running = identity.tasks.values().map(|task| (task.job(), task.priority)).min();
                summary.stocks.extend(running.map(|(job, floor)| JobSummary {
                    job,
                    tasks: 0,
                    floor,
                }));
            }
            if !summary.stocks.is_empty() {
                summaries.push((worker, summary));
            }
        }
        state.random.shuffle(&mut summaries);
        self.grant_wishes(state, &mut summaries);

        let open = self.peers.values().filter(|peer| peer.may_offer(now)).count();
        let chosen = state.random.usize(..open.max(1));
        let peer = self.peers.values_mut().filter(|peer| peer.may_offer(now)).nth(chosen);
        if let Some(peer) = peer.filter(|_| !summaries.is_empty()) {
            peer.dialer.send(&ToBank::Summaries(summaries), now);
        }
    }

    /// Has tasks passed to the owners of `summaries`, and adds them to those.
    pub fn grant_wishes(
        &mut self,
        state: &mut ServerState,
        summaries: &mut [(WorkerId, QueueSummary)],
    ) {
        if summaries.is_empty() {
            return;
        }
        let offers = offers(&state.bank, &self.reserves, &mut state.random);
        let mut jobs: Vec<_> = offers.into_values().collect();
        state.random.shuffle(&mut jobs);
        for offers in jobs.into_iter().take(JOBS_PER_LOOK) {
            for (from, pass) in mixing::grant(offers, summaries) {
                match from.map(|from| self.workers.get(&from).and_then(|from| from.link())) {
                    Some(Some(link)) => _ = state.links.send(link, &FromBank::Pass(pass)),
                    Some(None) => {}
                    None => self.proposals.push(&Command::Pass(pass)),
                }
            }
        }
    }
}

/// What could be passed on, job by job.
fn offers(bank: &Bank, reserves: &Reserves, random: &mut Rng) -> BTreeMap<JobId, Vec<Offer>> {
    let mut offers = BTreeMap::<_, Vec<Offer>>::new();
    for stock in bank
        .queues()
        .runnable()
        .flat_map(|queue| {
            let jobs = queue
                .jobs(bank.parts())
                .filter_map(|(job, it)| Some((job, it.len(), it.best()?.0)));
            let jobs = jobs.filter(|it| !bank.heavy().is_light(it.0) || !reserves.serves(queue));
            stocks_of_ready_queue(jobs.collect(), random)
        })
        .filter(|stock| !bank.windows().is_shut(stock.job))
    {
        offers.entry(stock.job).or_default().push(Offer { from: None, stock });
    }
    // A summary does not say of which types its tasks are.
    let are_alike = !bank.queues().is_mixed(bank.directory());
    // One machine with a model must not end the mixing among all the others.
    let is_usual = |types: &TaskTypes| {
        are_alike
            || bank.queues().is_default_pool_alike()
                && types.unpooled().count() == types.iter().len()
    };
    let usual = bank.identities().live().iter().filter(|(_, it)| is_usual(&it.profile.types));
    for (&worker, identity) in usual {
        let can_pass = |stock: &&JobSummary| stock.tasks > 1 && !bank.windows().is_shut(stock.job);
        for stock in identity.summary.1.stocks.iter().filter(can_pass) {
            offers.entry(stock.job).or_default().push(Offer { from: Some(worker), stock: *stock });
        }
    }
    offers
}

/// A worker soon runs its own few good tasks. The ready queue does not, so it is judged by its best.
/// It has so many tasks of each of these `jobs`, and the best has this priority.
fn stocks_of_ready_queue(mut jobs: Vec<(JobId, usize, i32)>, random: &mut Rng) -> Vec<JobSummary> {
    // If it always listed the same jobs, the others would never be offered.
    let first = if jobs.len() > MAX_JOBS { random.usize(..jobs.len()) } else { 0 };
    jobs.rotate_left(first);
    let stock = |(job, tasks, floor): (_, usize, _)| JobSummary {
        job,
        tasks: tasks.min(1 << 30) as u32,
        floor,
    };
    jobs.into_iter().take(MAX_JOBS).map(stock).collect()
}

#[test]
fn one_good_task_among_poor_ones_in_the_ready_queue_is_wished_for() {
    use allback_protocol::BankId;
    use allback_protocol::summary::QueueSummary;

    let (job, owner) = (JobId::new(BankId::FIRST, 0), WorkerId { bank: BankId::FIRST, serial: 0 });
    let busy = QueueSummary {
        depth: 3,
        stocks: [JobSummary { job, tasks: 99, floor: -1 }].into_iter().collect(),
    };
    let stock = stocks_of_ready_queue(vec![(job, 5, 0)], &mut Rng::with_seed(0))[0];
    let grants = mixing::grant(vec![Offer { from: None, stock }], &mut [(owner, busy)]);
    assert!(grants.iter().map(|(_, pass)| pass.above).eq([Some(-1)]));
}
