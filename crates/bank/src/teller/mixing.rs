//! Gathers what waits on workers and at the bank, and has tasks passed as [the scheduler](mixing) says.
//!
//! Each new [`Shelf`] is held against the offers of this bank, and then of one other.

use std::collections::BTreeMap;

use allback_protocol::link::Time;
use allback_protocol::message::{FromBank, ToBank};
use allback_protocol::queue::Queue;
use allback_protocol::shelf::{Shelf, Stock};
use allback_protocol::{JobId, WorkerId};
use allback_sched::mixing::{self, Offer};
use allback_sched::tuning::JOBS_PER_LOOK;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Desk;
use super::lead::Lead;
use crate::Bank;
use crate::command::Command;

impl Lead {
    /// The chore of each tick.
    pub fn mix(&mut self, desk: &mut Desk, now: Time) {
        let mut shelves = Vec::new();
        for (&worker, attendance) in &mut self.workers {
            let Some(identity) = desk.bank.identities.live.get(&worker) else { continue };
            let (commit, shelf) = &identity.shelf;
            let is_new = std::mem::replace(&mut attendance.mixed_at, *commit) != *commit;
            if !is_new || identity.appetite.want == 0 {
                continue;
            }
            let mut shelf = shelf.clone();
            // Chains in all its slots leave nothing waiting, and yet no room for another job.
            if shelf.stocks.is_empty() && !identity.load().has_free_slot() {
                let running = identity.tasks.values().map(|task| (task.job(), task.priority)).min();
                shelf.stocks.extend(running.map(|(job, floor)| Stock { job, tasks: 0, floor }));
            }
            if !shelf.stocks.is_empty() {
                shelves.push((worker, shelf));
            }
        }
        desk.random.shuffle(&mut shelves);
        self.grant_wishes(desk, &mut shelves);

        let open = self.peers.values().filter(|peer| peer.may_offer(now)).count();
        let chosen = desk.random.usize(..open.max(1));
        let peer = self.peers.values_mut().filter(|peer| peer.may_offer(now)).nth(chosen);
        if let Some(peer) = peer.filter(|_| !shelves.is_empty()) {
            peer.dialer.send(&ToBank::Shelves(shelves), now);
        }
    }

    /// Has tasks passed to the owners of `shelves`, and adds them to those.
    pub fn grant_wishes(&mut self, desk: &mut Desk, shelves: &mut [(WorkerId, Shelf)]) {
        if shelves.is_empty() {
            return;
        }
        let mut jobs: Vec<_> = offers(&desk.bank).into_values().collect();
        desk.random.shuffle(&mut jobs);
        for offers in jobs.into_iter().take(JOBS_PER_LOOK) {
            for (from, pass) in mixing::grant(offers, shelves) {
                match from.map(|from| self.workers.get(&from).and_then(|from| from.link())) {
                    Some(Some(link)) => _ = desk.links.send(link, &FromBank::Pass(pass)),
                    Some(None) => {}
                    None => self.proposals.push(&Command::Pass(pass)),
                }
            }
        }
    }
}

/// What could be passed on, job by job.
fn offers(bank: &Bank) -> BTreeMap<JobId, Vec<Offer>> {
    let mut offers = BTreeMap::<_, Vec<Offer>>::new();
    for stock in bank
        .queues
        .runnable()
        .flat_map(|queue| stocks_of_surplus(queue.in_memory()))
        .filter(|stock| !bank.throttle.holds(stock.job))
    {
        offers.entry(stock.job).or_default().push(Offer { from: None, stock });
    }
    // A shelf does not say of which types its tasks are.
    let are_alike = !bank.queues.is_mixed(&bank.directory);
    for (&worker, identity) in bank.identities.live.iter().filter(|_| are_alike) {
        for stock in identity.shelf.1.stocks.iter().filter(|stock| stock.tasks > 1) {
            offers.entry(stock.job).or_default().push(Offer { from: Some(worker), stock: *stock });
        }
    }
    offers
}

/// A worker soon runs its own few good tasks. The surplus does not, so it is judged by its best.
fn stocks_of_surplus(
    surplus: &Queue<impl Serialize + DeserializeOwned>,
) -> impl Iterator<Item = Stock> {
    let tasks = |job| surplus.count(job, None, 1 << 12).min(1 << 30) as u32;
    surplus.shelf(1).stocks.into_iter().map(move |stock| Stock { tasks: tasks(stock.job), ..stock })
}

#[test]
fn one_good_task_among_poor_ones_in_the_surplus_is_wished_for() {
    use allback_protocol::BankId;
    use allback_protocol::task::{Kind, Label};

    let queue = |priorities: &[i32]| {
        let (mut queue, job) = (Queue::default(), JobId::new(BankId::FIRST, 0));
        for &priority in priorities {
            queue.push(&Label { job, scope: None, kind: Kind(0), depth: 0, priority }, ());
        }
        queue
    };
    let (busy, owner) = (queue(&[-1; 99]).shelf(3), WorkerId { bank: BankId::FIRST, serial: 0 });
    let stock = stocks_of_surplus(&queue(&[-1, -1, 0, -1, -1])).next().unwrap();
    let grants = mixing::grant(vec![Offer { from: None, stock }], &mut [(owner, busy)]);
    assert!(grants.iter().map(|(_, pass)| pass.above).eq([Some(-1)]));
}
