//! Stops a job for a moment, so that a cancellation can catch up with a branch that forks.
//!
//! A cancellation goes down one level for each message. It is quicker than the branch on average, but on
//! busy banks some messages are slow. A branch that forks needs only a few of its lines to be lucky, and
//! then it keeps the banks busy for ever. So a bank that has long been dropping a job's nested scopes has
//! every bank shut that job's [window](crate::bank::workers::windows), until its cancellations have died down.
//!
//! Each bank ends the **pause** by its own clock, so one that is down cannot prolong it.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use allback_protocol::message::Lane;
use serde::{Deserialize, Serialize};

use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;

/// A chase is over once no scope has been dropped for this long.
const BREAK_MS: u64 = 1000;
/// One that has dropped fewer scopes here does not keep this bank busy.
const FEWEST_DROPPED: u64 = 1000;
/// How long a chase may last if its job does little else.
const PATIENCE_MS: u64 = 2000;
/// How long otherwise. A sound search may cancel small branches all the time, and should seldom be stopped.
const LONG_PATIENCE_MS: u64 = 20_000;
/// A job does little else if more than so many continuations are dropped for each that runs.
const DROPPED_PER_RUN: u64 = 16;
/// A pause ends once no bank has dropped a scope of its job for this long,
const QUIET_MS: u64 = 200;
/// or else after this long.
const LONGEST_MS: u64 = 2000;
/// A cancellation does not say whose scope it is. So a bank tells the others this often that it still drops some.
const TELL_MS: u64 = 40;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Pauses {
    chases: BTreeMap<JobId, Chase>,
    paused: BTreeMap<JobId, Pause>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Pause {
    began_ms: u64,
    /// When this bank last dropped a scope of the job, or heard that another had.
    dropped_ms: u64,
    told_ms: u64,
    /// Whether it has dropped one since it told the others.
    has_news: bool,
}

/// A time in which this bank has kept dropping continuations of one job.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Chase {
    began_ms: u64,
    dropped_ms: u64,
    dropped: u64,
    run: u64,
}

impl Chase {
    fn is_too_long(&self, now_ms: u64) -> bool {
        let does_little_else = self.dropped > DROPPED_PER_RUN * self.run;
        let patience = if does_little_else { PATIENCE_MS } else { LONG_PATIENCE_MS };
        self.dropped >= FEWEST_DROPPED
            && self.dropped_ms == now_ms
            && now_ms.saturating_sub(self.began_ms) >= patience
    }
}

impl Pauses {
    /// Whether no job is paused. Otherwise the bank needs entries, which tell it the time.
    pub fn is_empty(&self) -> bool {
        self.paused.is_empty()
    }

    pub(crate) fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.paused.keys().copied()
    }

    /// Another bank still drops scopes of `job`.
    pub(crate) fn prolong(&mut self, job: JobId, now_ms: u64) {
        self.paused.entry(job).and_modify(|pause| pause.dropped_ms = now_ms);
    }

    /// A continuation of `job` was dropped, since the scope around it is cancelled.
    pub(crate) fn note_dropped(&mut self, job: JobId, now_ms: u64) {
        if let Some(pause) = self.paused.get_mut(&job) {
            (pause.dropped_ms, pause.has_news) = (now_ms, true);
        } else {
            let chase =
                self.chases.entry(job).or_insert(Chase { began_ms: now_ms, ..Chase::default() });
            chase.dropped += 1;
            chase.dropped_ms = now_ms;
        }
    }

    /// A continuation of `job` is going to run.
    pub(crate) fn note_run(&mut self, job: JobId) {
        self.chases.entry(job).and_modify(|chase| chase.run += 1);
    }

    /// A pause that has begun still ends within [`LONGEST_MS`] of that.
    pub(crate) fn begin(&mut self, job: JobId, now_ms: u64) {
        self.chases.remove(&job);
        let pause =
            Pause { began_ms: now_ms, dropped_ms: now_ms, told_ms: now_ms, has_news: false };
        self.paused.entry(job).or_insert(pause).dropped_ms = now_ms;
    }

    /// Pauses the jobs whose chase has lasted too long. A bank that is out of reach would hear of it too late.
    pub(crate) fn review(&mut self, now_ms: u64, directory: &Directory, channels: &mut Channels) {
        self.note_time(now_ms);
        let due = self.due(now_ms);
        due.iter().for_each(|&job| self.begin(job, now_ms));
        let dropping = self.take_news(now_ms).into_iter().map(Item::Dropping);
        for item in due.into_iter().map(Item::Pause).chain(dropping) {
            directory.reachable().for_each(|bank| channels.with(bank).push(Lane::Credit, &item));
            channels.is_credit_urgent = true;
        }
    }

    /// Ends what is over by now. A clock that jumps, either way, only ends it early.
    fn note_time(&mut self, now_ms: u64) {
        let is_within = |ms, then: u64| now_ms.checked_sub(then).is_some_and(|age| age < ms);
        self.chases.retain(|_, chase| is_within(BREAK_MS, chase.dropped_ms));
        self.paused.retain(|_, pause| {
            is_within(LONGEST_MS, pause.began_ms) && is_within(QUIET_MS, pause.dropped_ms)
        });
    }

    /// The paused jobs of which the other banks are now told that this one still drops scopes.
    fn take_news(&mut self, now_ms: u64) -> Vec<JobId> {
        let mut jobs = Vec::new();
        for (&job, pause) in &mut self.paused {
            if pause.has_news && now_ms.abs_diff(pause.told_ms) >= TELL_MS {
                (pause.told_ms, pause.has_news) = (now_ms, false);
                jobs.push(job);
            }
        }
        jobs
    }

    fn due(&self, now_ms: u64) -> Vec<JobId> {
        self.chases.iter().filter(|(_, it)| it.is_too_long(now_ms)).map(|(&job, _)| job).collect()
    }
}

#[cfg(test)]
mod tests {
    use allback_protocol::BankId;

    use super::*;

    /// For how many milliseconds of a minute a job is paused, if in each it drops a scope and runs so many
    /// continuations. Unless the cancellations `go_on`, they stop while it is paused.
    fn paused_ms(runs: usize, go_on: bool) -> usize {
        let (mut pauses, job) = (Pauses::default(), JobId::new(BankId::FIRST, 0));
        let is_paused = |&now: &u64| {
            if pauses.is_empty() || go_on {
                pauses.note_dropped(job, now);
                (0..runs).for_each(|_| pauses.note_run(job));
            }
            pauses.note_time(now);
            pauses.due(now).into_iter().for_each(|job| pauses.begin(job, now));
            !pauses.is_empty()
        };
        (0..60_000).filter(is_paused).count()
    }

    #[test]
    fn a_sound_search_is_seldom_paused_and_no_job_for_more_than_half_of_the_time() {
        assert_eq!(paused_ms(1, false), 400);
        assert!((29_000..=30_000).contains(&paused_ms(0, true)));
    }

    #[test]
    fn a_clock_that_goes_back_ends_a_pause() {
        let mut pauses = Pauses::default();
        let job = JobId::new(BankId::FIRST, 0);
        pauses.begin(job, 60_000);
        pauses.prolong(job, 0);
        pauses.note_time(0);
        assert!(pauses.is_empty());
    }
}
