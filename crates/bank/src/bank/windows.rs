//! Decides when the bytes that a job has made return to its workers' windows.
//!
//! A commit is never refused, so the only way to have less under way is to make less. A job's bytes wait in two kinds
//! of **pile**: in the channel to another bank, and where they have arrived, for their lookup or for their graph of waits.
//! One rule holds for each. While a pile is over its limit, the window of every job that has more than an equal part of
//! that is **shut**: no bytes return to it, so its runs wait, and its other tasks stay in the ready queue.
//!
//! This cannot deadlock, since every pile shrinks without any task running. `journal/window.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::window::WindowNews;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use super::channel::{Channels, Item};
use super::deferred::BYTES_PER_UNIT;
use super::directory::Directory;
use super::job_part::Has;
use super::queues::workers;
use super::{Bank, escrows};

/// A channel may always have this much, since nobody knows what a link carries after a rest or an outage.
/// The slowest that is no fault needs half a second for it.
const LEAST_CHANNEL_BYTES: usize = 1 << 20;
/// The goals and waits that have arrived may be the work of so many entries.
const ARRIVED_ENTRIES: usize = 16;
/// All that waits on a worker comes back in the entry that fences it.
const MOST_WAITING_BYTES: usize = 32 << 20;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Windows {
    /// What this bank's workers are told.
    news: WindowNews,
    /// What each bank has last said of the bytes that have arrived there, if anything. This one is among them.
    said: BTreeMap<BankId, WindowNews>,
}

impl Windows {
    pub fn news(&self) -> &WindowNews {
        &self.news
    }

    /// Whether that is so, or the job is paused. Either way its tasks are not handed out.
    pub fn is_shut(&self, job: JobId) -> bool {
        self.news.holds_back(job)
    }

    pub(super) fn set_crowded(&mut self, jobs: Vec<JobId>) {
        self.news.crowded = jobs;
    }

    pub(super) fn note_rewind(&mut self) {
        self.news.rewinds += 1;
    }

    pub(super) fn said_by(&self, bank: BankId) -> Option<&WindowNews> {
        self.said.get(&bank)
    }

    /// Takes what `bank` now says, and tells whether that is new.
    pub(super) fn hear(&mut self, bank: BankId, news: WindowNews) -> bool {
        let is_new = self.said.remove(&bank).unwrap_or_default() != news;
        self.said.extend((news != WindowNews::default()).then_some((bank, news)));
        is_new
    }

    pub(super) fn remembered(&self) -> usize {
        self.news.shut.len() + self.news.full.len() + self.said.len()
    }

    /// Works out the news for the workers of bank `own`, at which some windows are `shut` in any case.
    fn conclude(
        &mut self,
        own: BankId,
        mut shut: BTreeSet<JobId>,
        channels: &Channels,
        directory: &Directory,
    ) {
        let is_in_reach = |bank| bank == own || directory.get(bank).is_some_and(|it| it.reachable);
        for (bank, outbox) in channels.work() {
            // To hand a few megabytes of tasks to an idle bank must not stop their job. Nor must any
            // number that wait for a bank which is down: the next ones go elsewhere.
            let free_tasks = if is_in_reach(bank) { channels.window_bytes() } else { usize::MAX };
            // The limit is also the most that is on the link. A window that opened only at half would leave that half empty.
            // A fixed limit would be many seconds' worth on a slow link.
            let limit =
                channels.carried(bank).max(LEAST_CHANNEL_BYTES).min(channels.window_bytes());
            shut.extend(too_much(outbox.pile(free_tasks), |_| limit));
        }
        let mut full = BTreeSet::new();
        for (&bank, news) in &self.said {
            // A bank that is down cannot take back its word. What is made for it meanwhile piles up in its channel.
            shut.extend(news.shut.iter().filter(|_| is_in_reach(bank)));
            full.extend(news.full.iter().filter(|job| directory.successor(job.home()) == bank));
        }
        (self.news.shut, self.news.full) = (Vec::from_iter(shut), Vec::from_iter(full));
        self.news.paused.clear();
    }
}

/// Tells all workers that a job has gone back, before any of its tasks starts again.
pub(super) fn announce_rewind(bank: &mut Bank) {
    bank.broadcast(&Item::Rewound);
    bank.windows.note_rewind();
}

/// The jobs that have too much in a pile.
fn too_much(
    pile: BTreeMap<JobId, usize>,
    limit: impl Fn(JobId) -> usize,
) -> impl Iterator<Item = JobId> {
    let (total, jobs) = (pile.values().sum::<usize>(), pile.len());
    let is_over =
        move |&(job, bytes): &(JobId, usize)| total > limit(job) && bytes > limit(job) / jobs;
    pile.into_iter().filter(is_over).map(|(job, _)| job)
}

/// Looks at every pile, at the end of an entry.
pub(super) fn review(bank: &mut Bank) {
    let arrived = bank.parts.with(Has::Pile).map(|(job, part)| (job, part.pile())).collect();
    let limit = ARRIVED_ENTRIES * BYTES_PER_UNIT * bank.rules.work_per_entry as usize;
    // These windows open only at half, since every bank must hear of each change.
    let limit = |job| if bank.windows.news.is_shut(job) { limit / 2 } else { limit };
    let news = WindowNews {
        shut: too_much(arrived, limit).collect(),
        full: bank.parts.full_jobs(&bank.rules),
        paused: Vec::new(),
        crowded: Vec::new(),
        waiting_bytes: None,
        puts_wait: false,
        rewinds: 0,
    };
    if bank.windows.hear(bank.id, news.clone()) {
        bank.broadcast(&Item::Windows(news));
    }
    let shut = bank.pauses.jobs().chain(bank.loads.embargoes.jobs()).collect();
    bank.windows.conclude(bank.id, shut, &bank.channels, &bank.directory);
    bank.windows.news.paused = bank.suspensions.paused(bank.clock.now_ms());
    bank.windows.news.puts_wait = escrows::are_too_large(bank, bank.windows.news.puts_wait);
    bank.windows.news.waiting_bytes = bank.queues.frontier_limit.map(|limit| {
        // Every worker is told of each change, so it changes only when their number doubles or halves.
        let workers = workers(&bank.identities).count().next_power_of_two();
        (limit / 4 / workers).min(MOST_WAITING_BYTES)
    });
}
