//! How long it would take a worker to save all of its unsaved tables.
//!
//! That is how long a job may have to wait for its verdict once its last task has returned. So a put
//! waits while that time is over [`MAX_BACKLOG`].
//!
//! No speed of the disks is assumed. Each save measures it, as TCP's BBR does for a link: all that was
//! saved while it lasted, over its time. Among thousands of workers most large puts are their worker's
//! first, so one that has not measured it yet goes by what the others of its bank have.

use std::time::Duration;

use allback_protocol::link::Time;

const MAX_BACKLOG: Duration = Duration::from_secs(3);
/// What a save counts for besides its bytes: it takes a while, however small the table.
const SAVE_BYTES: u64 = 128 << 10;
/// In bytes a second. Disks that are slower than this count as failing.
const LEAST_RATE: f64 = 2e6;
/// A save that is over sooner may only have had little to do. It can raise the rate, but not lower it.
const TELLING: Duration = Duration::from_secs(1);
/// Small saves end in batches, so one that began just before a batch ended would show an absurd rate.
const SHORTEST: Duration = Duration::from_millis(100);
/// The save of a smaller table says more about round trips and syncs than about the rate.
const TELLING_BYTES: usize = 16 << 20;
/// Saves are overdue once none has got on for this much more than twice what they should all take.
const SLACK: Duration = Duration::from_secs(1);

pub(crate) struct Backlog {
    /// What is still to be saved, and what ever was.
    bytes: u64,
    saved_bytes: u64,
    rate: f64,
    /// What others have measured, until a save here has been large or long enough to tell.
    heard_rate: Option<f64>,
    /// What such a save has shown, until the bank is told.
    news: Option<f64>,
}

/// One unsaved table's part of a backlog.
pub(crate) struct Load {
    bytes: u64,
    is_large: bool,
    /// When its save began, and how much had been saved by then.
    began: Option<(Time, u64)>,
    /// When it began or last got on.
    advanced_at: Time,
}

impl Default for Backlog {
    fn default() -> Backlog {
        Backlog { bytes: 0, saved_bytes: 0, rate: LEAST_RATE, heard_rate: Some(0.0), news: None }
    }
}

impl Backlog {
    pub fn add(&mut self, table_bytes: usize) -> Load {
        let bytes = SAVE_BYTES + table_bytes as u64;
        self.bytes += bytes;
        Load { bytes, is_large: table_bytes >= TELLING_BYTES, began: None, advanced_at: Time::ZERO }
    }

    /// What is left of `load` need not be saved.
    pub fn remove(&mut self, load: &mut Load) {
        self.bytes -= std::mem::take(&mut load.bytes);
    }

    pub fn begin(&self, load: &mut Load, now: Time) {
        (load.began, load.advanced_at) = (Some((now, self.saved_bytes)), now);
    }

    /// No more than so many bytes of its table are `unsaved` now, or with none, its save is over.
    pub fn advance(&mut self, load: &mut Load, unsaved: Option<u64>, now: Time) {
        let saved = load.bytes.saturating_sub(unsaved.map_or(0, |bytes| SAVE_BYTES + bytes));
        if saved > 0 {
            (load.bytes, load.advanced_at) = (load.bytes - saved, now);
            (self.bytes, self.saved_bytes) = (self.bytes - saved, self.saved_bytes + saved);
        }
        let rate = self.measure(load, now);
        if load.is_large && unsaved.is_none() {
            (self.heard_rate, self.news) = (None, rate);
        }
    }

    /// Takes what others have measured, in MB a second.
    pub fn hear_rate(&mut self, rate: u32) {
        self.heard_rate = self.heard_rate.map(|_| f64::from(rate) * 1e6);
    }

    /// What to tell them, likewise.
    pub fn take_news(&mut self) -> Option<u32> {
        self.news.take().map(|rate| (rate / 1e6).ceil() as u32)
    }

    /// Takes the rate from what has been saved since the save of `load` began.
    pub fn measure(&mut self, load: &Load, now: Time) -> Option<f64> {
        let (began_at, saved_before) = load.began?;
        let took = now.saturating_sub(began_at);
        let rate = (self.saved_bytes - saved_before) as f64 / took.max(SHORTEST).as_secs_f64();
        if rate > self.rate || took >= TELLING {
            self.rate = rate.max(LEAST_RATE);
        }
        self.heard_rate.take_if(|_| took >= TELLING);
        Some(rate)
    }

    pub fn is_full(&self) -> bool {
        self.time() > MAX_BACKLOG
    }

    /// Whether something is probably wrong with the save of `load`.
    pub fn is_overdue(&self, load: &Load, now: Time) -> bool {
        load.began.is_some() && now >= load.advanced_at + SLACK + 2 * self.time().min(MAX_BACKLOG)
    }

    fn time(&self) -> Duration {
        let rate = self.heard_rate.map_or(self.rate, |heard| heard.max(self.rate));
        Duration::from_secs_f64(self.bytes as f64 / rate)
    }
}

#[test]
fn a_put_waits_until_its_save_has_shown_that_the_rest_takes_a_few_seconds() {
    let (mut backlog, second) = (Backlog::default(), Duration::from_secs(1));
    let mut load = backlog.add(500_000_000);
    backlog.begin(&mut load, Time::ZERO);
    assert!(backlog.is_full(), "nothing is known of the disks");
    backlog.hear_rate(200);
    assert!(!backlog.is_full(), "others have found them fast enough");
    backlog.advance(&mut load, Some(400_000_000), second);
    assert!(backlog.is_full());
    backlog.advance(&mut load, Some(280_000_000), 2 * second);
    assert!(!backlog.is_full());
    backlog.measure(&load, 4 * second);
    assert!(backlog.is_full(), "they have slowed down");
}

#[test]
fn a_batch_that_ends_just_after_a_save_began_is_no_sign_of_fast_disks() {
    let (mut backlog, ms) = (Backlog::default(), Duration::from_millis);
    let mut loads = Vec::from_iter((0..2000).map(|_| backlog.add(0)));
    for (n, load) in loads.iter_mut().take(32).enumerate() {
        backlog.begin(load, ms(if n < 31 { 0 } else { 99 }));
    }
    loads.iter_mut().take(32).for_each(|load| backlog.advance(load, None, ms(100)));
    assert!(backlog.is_full(), "the rest needs 6 s");
}
