//! Times the runs that have a limit, and those that were abandoned and have not returned.
//!
//! It counts only while the process is awake. Otherwise a worker that was paused for a second would
//! wake to find all of its runs over their limits, though none of them had its time.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;

use crate::Call;

/// How often it looks at the clock while it times anything.
const TICK: Duration = Duration::from_millis(25);
/// A longer gap between two looks is taken for a pause of the process, and counts only this much.
const LONGEST_GAP: Duration = Duration::from_millis(100);
/// An abandoned run that has not returned after this long is shown in the status.
const SHOWN_AFTER: Duration = Duration::from_millis(500);
/// A restart interrupts every other run, so a busy worker puts up with a stuck one for longer. But
/// never for more than this many times its patience.
const MOST_PATIENCE: u32 = 15;

/// Runs are named by their place in `Tasks::held`.
#[derive(Default)]
pub(crate) struct Stopwatch {
    runs: BTreeMap<usize, Timed>,
    /// The time that it has counted, and when it last looked.
    awake: Duration,
    looked_at: Time,
    due_at: Time,
    /// How many runs were stuck at the last tick.
    stuck_runs: u32,
}

enum Timed {
    /// Its limit is over when the stopwatch shows `until`.
    Limited { until: Duration, instead: Call },
    /// It waits for the runtime, which does not count toward its limit.
    Held { left: Duration, instead: Call, by: Holds },
    /// It has been of no use since the stopwatch showed this.
    Abandoned(Duration),
}

/// Why a run's clock stands still.
#[derive(Clone, Copy)]
pub(crate) enum Hold {
    /// It waits in a call. Such waits nest, and each ends once.
    Wait,
    /// Memory is short. Each reading says so again, and one release ends that.
    Memory,
}

/// All that holds a run. Its clock goes on only when none is left.
#[derive(Default, PartialEq)]
struct Holds {
    waits: u32,
    is_for_memory: bool,
}

impl Stopwatch {
    /// Gives a run `time` from now on, in place of any earlier limit.
    pub fn limit(&mut self, at: usize, time: Duration, instead: Call, now: Time) {
        self.look(now);
        self.due_at = self.poll_timeout().min(now + time.min(TICK));
        self.runs.insert(at, Timed::Limited { until: self.awake.saturating_add(time), instead });
    }

    /// Stops counting toward a run's limit, until [`Stopwatch::resume`].
    pub fn hold(&mut self, at: usize, hold: Hold, now: Time) {
        self.look(now);
        if let Some(Timed::Limited { until, instead }) = self.runs.get(&at) {
            let (left, instead) = (until.saturating_sub(self.awake), instead.clone());
            self.runs.insert(at, Timed::Held { left, instead, by: Holds::default() });
        }
        if let Some(Timed::Held { by, .. }) = self.runs.get_mut(&at) {
            match hold {
                Hold::Wait => by.waits += 1,
                Hold::Memory => by.is_for_memory = true,
            }
        }
    }

    pub fn resume(&mut self, at: usize, hold: Hold, now: Time) {
        let Some(Timed::Held { left, instead, by }) = self.runs.get_mut(&at) else { return };
        match hold {
            Hold::Wait => by.waits = by.waits.saturating_sub(1),
            Hold::Memory => by.is_for_memory = false,
        }
        if *by == Holds::default() {
            let (left, instead) = (*left, instead.clone());
            self.limit(at, left, instead, now);
        }
    }

    /// The task that is to take a run's place, if it has a limit.
    pub fn instead(&self, at: usize) -> Option<&Call> {
        match self.runs.get(&at)? {
            Timed::Limited { instead, .. } | Timed::Held { instead, .. } => Some(instead),
            Timed::Abandoned(_) => None,
        }
    }

    /// A run will not count. It has no limit any more, and should return soon.
    pub fn abandon(&mut self, at: usize) {
        self.abandon_with_grace(at, Duration::ZERO);
    }

    /// The same, but it has so much longer before it is taken to be stuck.
    pub fn abandon_with_grace(&mut self, at: usize, grace: Duration) {
        self.runs.insert(at, Timed::Abandoned(self.awake + grace));
    }

    /// An abandoned run is waited for on purpose, so the time until now does not make it stuck.
    pub fn linger(&mut self, at: usize) {
        if let Some(Timed::Abandoned(since)) = self.runs.get_mut(&at) {
            *since = self.awake.max(*since);
        }
    }

    /// Some run is over.
    #[inline]
    pub fn stop(&mut self, at: usize) {
        if !self.runs.is_empty() {
            self.runs.remove(&at);
        }
    }

    /// The runs that are over their limits, if it is time to look.
    pub fn overdue(&mut self, now: Time) -> Vec<usize> {
        if now < self.poll_timeout() {
            return Vec::new();
        }
        self.look(now);
        let (mut overdue, mut next) = (Vec::new(), TICK);
        self.stuck_runs = 0;
        for (&at, run) in &self.runs {
            match *run {
                Timed::Limited { until, .. } if until <= self.awake => overdue.push(at),
                Timed::Limited { until, .. } => next = next.min(until - self.awake),
                Timed::Abandoned(since) => {
                    self.stuck_runs += u32::from(self.awake.saturating_sub(since) >= SHOWN_AFTER)
                }
                Timed::Held { .. } => {}
            }
        }
        self.due_at = now + next;
        overdue
    }

    /// How many runs were abandoned a while ago, and have not returned.
    pub fn stuck_runs(&self) -> u32 {
        self.stuck_runs.min(self.runs.len() as u32)
    }

    /// An abandoned run, if those that have outlasted `patience` have by now wasted that much time
    /// for each of the `running` ones, or one has lasted too long by itself. Among hundreds of runs that are
    /// abandoned together, some always take a few seconds to return, and that is not worth a restart.
    pub fn stuck(&self, patience: Duration, running: u32) -> Option<usize> {
        let ages = self.runs.iter().filter_map(|(&at, run)| match *run {
            Timed::Abandoned(since) => Some((self.awake.checked_sub(since)?, at)),
            Timed::Limited { .. } | Timed::Held { .. } => None,
        });
        let late = ages.filter(|&(age, _)| age >= patience);
        let wasted: Duration = late.clone().map(|(age, _)| age).sum();
        let (age, oldest) = late.max()?;
        let is_worth_it = wasted >= patience.saturating_mul(running);
        (is_worth_it || age >= patience.saturating_mul(MOST_PATIENCE)).then_some(oldest)
    }

    #[inline]
    pub fn poll_timeout(&self) -> Time {
        if self.runs.is_empty() { Time::MAX } else { self.due_at }
    }

    fn look(&mut self, now: Time) {
        self.awake += now.saturating_sub(self.looked_at).min(LONGEST_GAP);
        self.looked_at = now;
    }
}

#[cfg(test)]
mod tests {
    use allback_protocol::kind::Kind;
    use allback_protocol::task::{Label, Place};
    use allback_protocol::{BankId, JobId};

    use super::*;

    #[test]
    fn a_limit_stands_still_until_the_last_of_its_holds_has_ended() {
        use Hold::{Memory, Wait};
        for [first, last] in [[Memory, Wait], [Wait, Memory], [Wait, Wait]] {
            let (label, place) =
                (Label::first(JobId::new(BankId::FIRST, 0), Kind(0)), Place::Anywhere);
            let (mark, tables, payload) = Default::default();
            let mut stopwatch = Stopwatch::default();
            let is_overdue_in_2_s =
                |it: &mut Stopwatch| (0..80).any(|_| !it.overdue(it.poll_timeout()).is_empty());
            let instead = Call { label, mark, place, tables, payload };
            stopwatch.limit(0, Duration::from_secs(1), instead, Time::ZERO);
            stopwatch.hold(0, first, Time::ZERO);
            stopwatch.hold(0, last, Time::ZERO);
            stopwatch.resume(0, first, Time::ZERO);
            assert!(!is_overdue_in_2_s(&mut stopwatch));
            stopwatch.resume(0, last, stopwatch.looked_at);
            assert!(is_overdue_in_2_s(&mut stopwatch));
        }
    }

    #[test]
    fn a_busy_worker_is_more_patient_with_a_stuck_run_but_not_without_end() {
        let (mut stopwatch, patience) = (Stopwatch::default(), Duration::from_secs(2));
        stopwatch.abandon(7);
        let mut seconds_until_stuck_among = |running| {
            while stopwatch.stuck(patience, running).is_none() {
                stopwatch.overdue(stopwatch.poll_timeout());
            }
            stopwatch.looked_at.as_secs()
        };
        assert_eq!([1, 4, 1000].map(&mut seconds_until_stuck_among), [2, 8, 30]);
    }

    #[test]
    fn a_wide_worker_does_not_restart_because_a_tenth_of_its_runs_are_slow_to_stop() {
        let (mut stopwatch, patience) = (Stopwatch::default(), Duration::from_secs(2));
        (0..25).for_each(|at| stopwatch.abandon(at));
        while stopwatch.looked_at < 5 * patience {
            stopwatch.overdue(stopwatch.poll_timeout());
        }
        assert!(
            stopwatch.stuck(patience, 256).is_none() && stopwatch.stuck(patience, 50).is_some()
        );
    }
}
