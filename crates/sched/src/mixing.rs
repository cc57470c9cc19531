//! Mixes the queues of busy workers, for a bank's leader, so that each has some tasks of every job,
//! and good ones.
//!
//! Workers report their [`QueueSummary`] now and then. Each new report is held against the best offers,
//! and whatever it wishes for is passed to it. With one job and one priority that is never anything.

use std::cmp::Reverse;

use allback_protocol::WorkerId;
use allback_protocol::summary::{JobSummary, MAX_JOBS, Pass, QueueSummary};

use crate::tuning::BEST_OFFERS;

/// Tasks of one job that could be passed on.
#[derive(Clone, Copy)]
pub struct Offer {
    /// The worker on which they wait, unless they wait at the bank.
    pub from: Option<WorkerId>,
    /// How many and how good they are.
    pub stock: JobSummary,
}

/// Says who should pass what of one job's `offers` to the owners of `summaries`, and adds it to those.
pub fn grant(
    mut offers: Vec<Offer>,
    summaries: &mut [(WorkerId, QueueSummary)],
) -> Vec<(Option<WorkerId>, Pass)> {
    let rank = |offer: &Offer| (offer.stock.floor, offer.stock.tasks);
    offers.sort_by_key(|offer| Reverse(rank(offer)));
    offers.truncate(BEST_OFFERS);
    let grants = summaries.iter_mut().filter_map(|(owner, summary)| {
        let others = offers.iter_mut().filter(|offer| offer.from != Some(*owner));
        let wishes = others.filter_map(|offer| Some((wish(summary, *owner, offer)?, offer)));
        let (pass, offer) = wishes.max_by_key(|(_, offer)| rank(offer))?;
        offer.stock.tasks -= pass.tasks;
        expect(summary, &pass, offer.stock.floor);
        Some((offer.from, pass))
    });
    grants.collect()
}

/// What the `owner` of a summary should be passed of an offer, if anything.
fn wish(summary: &QueueSummary, owner: WorkerId, &Offer { from, stock }: &Offer) -> Option<Pass> {
    // A worker keeps half for itself. A bank runs nothing, so it gives even its last task.
    let spare = if from.is_some() { stock.tasks / 2 } else { stock.tasks };
    let own = summary.stocks.iter().find(|own| own.job == stock.job);
    let has = own.map_or(0, |own| own.tasks);
    let has_rival = summary.stocks.len() > usize::from(own.is_some());
    let (above, tasks) = match own {
        // Its owner may have this job too, and takes its jobs in turn. But one that waits at a bank would never start.
        None if summary.stocks.len() >= MAX_JOBS && from.is_none() => (None, 1),
        _ if summary.stocks.len() >= MAX_JOBS => return None,
        Some(own) if stock.floor > own.floor => (Some(own.floor), summary.depth),
        _ if has_rival && spare > has => (None, summary.depth.saturating_sub(has)),
        _ => return None,
    };
    let tasks = tasks.min(spare);
    (tasks > 0).then_some(Pass { job: stock.job, above, tasks, to: owner })
}

/// Counts tasks of about this `priority` that are on their way, so as not to wish twice.
fn expect(summary: &mut QueueSummary, &Pass { job, tasks, .. }: &Pass, priority: i32) {
    match summary.stocks.iter_mut().find(|stock| stock.job == job) {
        Some(own) => {
            (own.tasks, own.floor) = (own.tasks.saturating_add(tasks), own.floor.max(priority))
        }
        None => summary.stocks.push(JobSummary { job, tasks, floor: priority }),
    }
}

#[test]
fn a_summary_wishes_only_for_better_tasks_or_another_job() {
    use allback_protocol::{BankId, JobId};

    let owner = WorkerId { bank: BankId::FIRST, serial: 0 };
    let stock =
        |(job, tasks, floor)| JobSummary { job: JobId::new(BankId::FIRST, job), tasks, floor };
    let wish = |own: &[_], offer| {
        let summary = QueueSummary { depth: 2, stocks: own.iter().copied().map(stock).collect() };
        let pass = wish(&summary, owner, &Offer { from: None, stock: stock(offer) });
        pass.map(|pass| (pass.above, pass.tasks))
    };
    assert_eq!(wish(&[(0, 1, 0)], (0, 99, 0)), None);
    assert_eq!(wish(&[], (0, 99, 0)), None);
    assert_eq!(wish(&[(0, 1, 3)], (0, 9, 4)), Some((Some(3), 2)));
    assert_eq!(wish(&[(0, 1, 3), (1, 1, 0)], (1, 9, 0)), Some((None, 1)));
}
