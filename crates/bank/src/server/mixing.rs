//! Gathers what waits on workers and at the bank, and has tasks passed as [the scheduler](mixing) says.
//!
//! Each new [`QueueSummary`] is held against the offers of this bank, and then of one other.

use std::collections::BTreeMap;

use allback_protocol::link::Time;
use allback_protocol::message::{FromBank, ToBank};
use allback_protocol::queue::Queue;
use allback_protocol::summary::{JobSummary, MAX_JOBS, QueueSummary};
use allback_protocol::{JobId, WorkerId};
use allback_sched::mixing::{self, Offer};
use allback_sched::tuning::JOBS_PER_LOOK;
use fastrand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::ServerState;
use super::leader::Leader;
use crate::Bank;
use crate::command::Command;

impl Leader {
    /// The work of each tick.
    pub fn mix(&mut self, state: &mut ServerState, now: Time) {
        let mut summaries = Vec::new();
        for (&worker, attendance) in &mut self.workers {
            let Some(identity) = state.bank.identities.live.get(&worker) else { continue };
            let (commit, summary) = &identity.summary;
            let is_new = std::mem::replace(&mut attendance.mixed_at, *commit) != *commit;
            if !is_new || identity.demand.want == 0 {
                continue;
            }
            let mut summary = summary.clone();
            // Chains in all its slots leave nothing waiting, and yet no room for another job.
            if summary.stocks.is_empty() && !identity.load().has_free_slot() {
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
        let mut jobs: Vec<_> = offers(&state.bank, &mut state.random).into_values().collect();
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
fn offers(bank: &Bank, random: &mut Rng) -> BTreeMap<JobId, Vec<Offer>> {
    let mut offers = BTreeMap::<_, Vec<Offer>>::new();
    for stock in bank
        .queues
        .runnable()
        .flat_map(|queue| stocks_of_ready_queue(queue.in_memory(), random))
        .filter(|stock| !bank.throttle.holds(stock.job))
    {
        offers.entry(stock.job).or_default().push(Offer { from: None, stock });
    }
    // A summary does not say of which types its tasks are.
    let are_alike = !bank.queues.is_mixed(&bank.directory);
    for (&worker, identity) in bank.identities.live.iter().filter(|_| are_alike) {
        for stock in identity.summary.1.stocks.iter().filter(|stock| stock.tasks > 1) {
            offers.entry(stock.job).or_default().push(Offer { from: Some(worker), stock: *stock });
        }
    }
    offers
}

/// A worker soon runs its own few good tasks. The ready queue does not, so it is judged by its best.
fn stocks_of_ready_queue(
    ready_queue: &Queue<impl Serialize + DeserializeOwned>,
    random: &mut Rng,
) -> Vec<JobSummary> {
    // If it always listed the same jobs, the others would never be offered.
    let jobs = ready_queue.jobs().len();
    let first = if jobs > MAX_JOBS { random.usize(..jobs) } else { 0 };
    let tasks = |job| ready_queue.count(job, None, 1 << 12).min(1 << 30) as u32;
    ready_queue
        .summary_from(first, 1)
        .stocks
        .into_iter()
        .map(move |stock| JobSummary { tasks: tasks(stock.job), ..stock })
        .collect()
}

#[test]
fn one_good_task_among_poor_ones_in_the_ready_queue_is_wished_for() {
    use allback_protocol::BankId;
    use allback_protocol::task::{Kind, Label};

    let queue = |priorities: &[i32]| {
        let (mut queue, job) = (Queue::default(), JobId::new(BankId::FIRST, 0));
        for &priority in priorities {
            queue.push(
                &Label {
                    job,
                    scope: None,
                    kind: Kind(0),
                    depth: 0,
                    priority,
                    family: Default::default(),
                    extra_slots: 0,
                },
                (),
            );
        }
        queue
    };
    let (busy, owner) = (queue(&[-1; 99]).summary(3), WorkerId { bank: BankId::FIRST, serial: 0 });
    let stock = stocks_of_ready_queue(&queue(&[-1, -1, 0, -1, -1]), &mut Rng::with_seed(0))[0];
    let grants = mixing::grant(vec![Offer { from: None, stock }], &mut [(owner, busy)]);
    assert!(grants.iter().map(|(_, pass)| pass.above).eq([Some(-1)]));
}
