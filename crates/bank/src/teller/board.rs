//! The bounds of running jobs, as a leader passes them on: from the first bank to the others, and from
//! each to its workers.
//!
//! None of this is replicated. A bound only ever improves, so news may be lost or repeated, and whoever
//! has a new link is told everything again.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::bound::{Bound, BoundNews};
use allback_protocol::limits::PAGE_BYTES;
use allback_protocol::link::Time;

use crate::Bank;

/// Improvements that follow each other faster than this are told together.
const INTERVAL: Duration = Duration::from_millis(20);
/// The same for jobs that end. Each time takes a list of all the others.
const ENDINGS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Board {
    /// With the number of the change that last touched each.
    by_job: BTreeMap<JobId, (u64, Vec<Bound>)>,
    by_change: BTreeMap<u64, JobId>,
    changes: u64,
    /// Rises when listeners are to hear which jobs are left. It is 0 while this board does not know.
    listing: u64,
    has_endings: bool,
    listed_at: Time,
    is_stale: bool,
    told_at: Time,
}

/// How far a worker or another bank has been told.
#[derive(Default)]
pub(super) struct Listener {
    change: u64,
    listing: u64,
}

impl Board {
    /// A new leader's. Only the first bank's starts with anything.
    pub fn new(bank: &Bank) -> Board {
        let has_endings = bank.id == allback_protocol::BankId::FIRST;
        let mut board = Board { has_endings, ..Board::default() };
        bank.jobs.by_id.keys().for_each(|&job| board.copy(bank, job));
        board
    }

    /// Takes what the books now say of a job.
    pub fn copy(&mut self, bank: &Bank, job: JobId) {
        if bank.jobs.by_id.get(&job).is_none_or(|job| job.verdict().is_some()) {
            self.remove(job);
        } else if bank.bounds(job).next().is_some() {
            self.post(job, bank.bounds(job).cloned().collect());
        }
    }

    /// Takes the first bank's word.
    pub fn handle_news(&mut self, BoundNews { improved, running }: BoundNews) {
        improved.into_iter().for_each(|(job, bounds)| self.post(job, bounds));
        let Some(running) = running else { return };
        let ended = self.by_job.keys().filter(|job| running.binary_search(job).is_err());
        ended.copied().collect::<Vec<_>>().into_iter().for_each(|job| self.remove(job));
        self.has_endings |= self.listing == 0;
    }

    /// When the listeners should be told, if there is something new.
    pub fn poll_timeout(&self) -> Time {
        if self.is_stale { self.told_at + INTERVAL } else { Time::MAX }
    }

    /// Every listener is about to be asked for.
    pub fn begin_round(&mut self, now: Time) {
        if std::mem::take(&mut self.is_stale) {
            self.told_at = now;
        }
        if self.has_endings && now >= self.listed_at + ENDINGS_INTERVAL {
            (self.listing, self.has_endings, self.listed_at) = (self.listing + 1, false, now);
        }
    }

    /// What a listener has yet to hear, if anything. More than a page of it takes several rounds.
    pub fn news_for(&self, listener: &mut Listener) -> Option<BoundNews> {
        let (mut news, mut bytes) = (BoundNews::default(), 0);
        for (&change, job) in self.by_change.range(listener.change + 1..) {
            if bytes >= PAGE_BYTES {
                return Some(news);
            }
            let (_, bounds) = &self.by_job[job];
            bytes += bounds.iter().map(|bound| 32 + bound.name.len()).sum::<usize>();
            news.improved.push((*job, bounds.clone()));
            listener.change = change;
        }
        if std::mem::replace(&mut listener.listing, self.listing) != self.listing {
            news.running = Some(self.by_job.keys().copied().collect());
        }
        (news.running.is_some() || !news.improved.is_empty()).then_some(news)
    }

    pub fn remembered(&self) -> usize {
        self.by_job.len() + self.by_change.len()
    }

    fn post(&mut self, job: JobId, bounds: Vec<Bound>) {
        (self.changes, self.is_stale) = (self.changes + 1, true);
        let (change, known) = self.by_job.entry(job).or_default();
        Bound::merge(known, bounds);
        self.by_change.remove(&std::mem::replace(change, self.changes));
        self.by_change.insert(self.changes, job);
    }

    fn remove(&mut self, job: JobId) {
        if let Some((change, _)) = self.by_job.remove(&job) {
            self.by_change.remove(&change);
            self.has_endings = true;
        }
    }
}

#[test]
fn the_most_bounds_that_there_can_be_go_in_pages_and_the_list_comes_last() {
    use allback_protocol::bound::{Score, Sense};
    use allback_protocol::limits::{MAX_BOUNDS, MAX_NAME_BYTES};

    let name = |n| format!("{n:0MAX_NAME_BYTES$}");
    let bound = |n| Bound { name: name(n), sense: Sense::Min, score: Score::Int(i64::MIN) };
    let jobs: Vec<_> = (0..500).map(|n| JobId::new(allback_protocol::BankId::FIRST, n)).collect();
    let improved = jobs.iter().map(|&job| (job, (0..MAX_BOUNDS).map(bound).collect())).collect();
    let (mut board, mut listener) = (Board::default(), Listener::default());
    board.handle_news(BoundNews { improved, running: Some(jobs.clone()) });
    board.begin_round(ENDINGS_INTERVAL);
    let pages: Vec<_> = std::iter::from_fn(|| board.news_for(&mut listener)).collect();
    assert!(pages.iter().all(|it| allback_protocol::codec::encode(it).len() < 2 * PAGE_BYTES));
    assert!(pages.iter().flat_map(|page| &page.improved).map(|(job, _)| job).eq(&jobs));
    assert_eq!(pages.iter().position(|page| page.running.is_some()), Some(pages.len() - 1));
}
