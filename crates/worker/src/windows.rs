//! Holds back a job that makes more than its banks can take.
//!
//! A verdict waits for all that a job has made, so little may be under way when its last run ends. Each job has a
//! **window** of bytes here. Its results, offers, unique tasks and waits take from that, and the bytes return with the
//! commit's receipt, unless the bank has **shut** the window because too much has yet to arrive. Then they
//! return when it opens again. A window is half of what has returned in the last second, so it suits any link.
//!
//! - A run keeps what it makes only while that fits. Otherwise it sends it ahead, and waits until it has returned.
//! - While the window is used up, none of the job's tasks start.
//!
//! Other children need only reach the worker's own bank. All jobs share that way, and so one window for it.
//!
//! This cannot deadlock, since bytes return without any task running, and nobody waits for those that a run keeps.
//! `models/src/window.rs` checks that, and `journal/window.md` has the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::link::Time;
use allback_protocol::window::{self, WindowNews};

/// A run asks whether it may keep what it has made only after each so many bytes, since that takes the worker's lock.
pub const WINDOW_STEP_BYTES: usize = 4 << 10;
/// No run keeps as much as this of children, or of results. They would go to the bank in parts in any case.
const MOST_KEPT_BYTES: usize = 512 << 10;
/// No window is smaller, however many workers and jobs there are, or each result would need a commit of its own.
const LEAST_BYTES: usize = 32 << 10;
/// A job's window grows to at most so many times its first size, since a link may slow down at any moment.
const MOST_GROWTH: usize = 8;
/// What has returned counts half after this long.
const HALF_LIFE: Duration = Duration::from_millis(500);

/// What a run has made and not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Made {
    /// Children, of which none is a unique task or a wait.
    Children,
    /// Children, of which some are.
    Goals,
    /// Results for its job.
    Results,
}

/// Whose window it is. That of the way to the worker's own bank is no job's.
type Owner = Option<JobId>;

#[derive(Default)]
struct Window {
    /// What runs keep.
    kept: usize,
    /// What has been committed, and has not returned.
    owed: usize,
    /// How much of that is in the commit that has no receipt yet.
    unconfirmed: usize,
    /// What has lately returned: about a second's worth.
    returned: usize,
}

pub(crate) struct Windows {
    windows: BTreeMap<Owner, Window>,
    /// What each run keeps, by where its task is held and by whether that is results.
    kept: BTreeMap<(usize, bool), (Owner, usize)>,
    news: WindowNews,
    /// The jobs that have made anything here since their windows were shut.
    prolific: Vec<JobId>,
    first_bytes: usize,
    halved_at: Time,
}

impl Default for Windows {
    fn default() -> Self {
        let (windows, kept, news, prolific, halved_at) = Default::default();
        let first_bytes = window::first_bytes(1) as usize;
        Windows { windows, kept, news, prolific, first_bytes, halved_at }
    }
}

impl Windows {
    #[inline]
    pub fn news(&self) -> &WindowNews {
        &self.news
    }

    /// Whether the run in `held[at]` may keep all the `bytes` that it has `made`, beside those `in_next_commit`.
    pub fn keep(
        &mut self,
        (at, job): (usize, JobId),
        made: Made,
        bytes: usize,
        in_next_commit: usize,
    ) -> bool {
        self.release(at, made);
        // The run cannot wait for room at a bank: the runs that fill it may be waiting for this one.
        let without_room = if made == Made::Results { &self.news.full } else { &self.news.crowded };
        if without_room.binary_search(&job).is_ok() {
            return true;
        }
        let owner = (made != Made::Children).then_some(job);
        let kept = self.windows.get(&owner).map_or(0, |window| window.kept);
        let fits = bytes < MOST_KEPT_BYTES && in_next_commit + kept + bytes <= self.room(owner);
        if fits {
            self.windows.entry(owner).or_default().kept += bytes;
            self.kept.insert((at, made == Made::Results), (owner, bytes));
        }
        fits
    }

    /// The run in `held[at]` no longer keeps what it has `made`.
    pub fn release(&mut self, at: usize, made: Made) {
        if let Some((owner, bytes)) = self.kept.remove(&(at, made == Made::Results)) {
            self.windows.entry(owner).and_modify(|window| window.kept -= bytes);
        }
    }

    #[inline]
    pub fn end_run(&mut self, at: usize) {
        if !self.kept.is_empty() {
            self.release(at, Made::Children);
            self.release(at, Made::Results);
        }
    }

    /// How much more of a job may be committed. What runs keep does not count: they may keep it for any time.
    pub fn room_of(&self, job: JobId) -> usize {
        self.room(Some(job))
    }

    /// The jobs that have committed bytes which have not returned.
    #[inline]
    pub fn debtors(&self) -> impl Iterator<Item = JobId> {
        self.windows.iter().filter(|(_, window)| window.owed > 0).filter_map(|(&owner, _)| owner)
    }

    /// A commit of so many `bytes` sets out, of which some must go `onward`.
    pub fn note_commit(&mut self, bytes: usize, onward: BTreeMap<JobId, usize>) {
        let onward = onward.into_iter().map(|(job, bytes)| (Some(job), bytes));
        for (owner, bytes) in onward.chain([(None, bytes)]) {
            let window = self.windows.entry(owner).or_default();
            (window.owed, window.unconfirmed) = (window.owed + bytes, bytes);
        }
    }

    /// A bank sends its news before the receipt of the commit that has changed it.
    pub fn handle_receipt(&mut self, first_bytes: u32) {
        self.first_bytes = first_bytes as usize;
        for (owner, window) in &mut self.windows {
            window.unconfirmed = 0;
            if owner.is_none_or(|job| !self.news.is_shut(job)) {
                window.take_back();
            }
        }
    }

    pub fn handle_news(&mut self, news: WindowNews) {
        for &job in self.news.shut.iter().filter(|&&job| !news.is_shut(job)) {
            self.windows.entry(Some(job)).and_modify(Window::take_back);
        }
        self.prolific.retain(|&job| news.is_shut(job));
        self.news = news;
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if now < self.halved_at + HALF_LIFE {
            return;
        }
        let times = ((now - self.halved_at).as_millis() / HALF_LIFE.as_millis()) as u32;
        self.halved_at += HALF_LIFE * times;
        self.windows.retain(|_, window| {
            window.returned = window.returned.unbounded_shr(times);
            window.kept + window.owed > 0 || window.returned > WINDOW_STEP_BYTES
        });
    }

    /// A task of `job` has made children or results.
    #[inline]
    pub fn note_prolific(&mut self, job: JobId) {
        if self.news.is_shut(job) && !self.is_prolific(job) {
            self.prolific.push(job);
        }
    }

    pub fn is_prolific(&self, job: JobId) -> bool {
        self.prolific.contains(&job)
    }

    fn room(&self, owner: Owner) -> usize {
        // Half, since some of what has returned is still in a pile at the bank.
        let (owed, returned) =
            self.windows.get(&owner).map_or((0, 0), |it| (it.owed, it.returned / 2));
        let first = self.first_bytes.max(LEAST_BYTES);
        let size = match owner {
            None => returned.max(first),
            Some(_) => {
                // Jobs may share a link, so many must not begin with more than one would.
                let jobs = self.windows.len() - usize::from(self.windows.contains_key(&None));
                returned.clamp((first / jobs.max(1)).max(LEAST_BYTES), first * MOST_GROWTH)
            }
        };
        size.saturating_sub(owed)
    }
}

impl Window {
    fn take_back(&mut self) {
        self.returned += self.owed - self.unconfirmed;
        self.owed = self.unconfirmed;
    }
}
