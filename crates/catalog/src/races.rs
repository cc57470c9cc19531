//! Finds out whether a slow rescue would be quicker between other disks.
//!
//! One slow successor looks like a slow link that all of them share. So a second copy **races** the first for a
//! moment, and is called off unless it is well ahead. Races that are lost take from that link, and so get rarer.

use std::collections::BTreeSet;

use allback_protocol::link::Time;
use allback_protocol::tables::DiskId;

#[derive(Default)]
pub(crate) struct Races {
    next_at: Time,
    /// After the next that is lost.
    pause: Time,
    losers: BTreeSet<DiskId>,
}

/// A copy that will end sooner than this is left alone.
const WORTH_A_RACE: Time = Time::from_secs(3);
const LEAST_PAUSE: Time = Time::from_secs(4);
const LONGEST_PAUSE: Time = Time::from_secs(60);

impl Races {
    /// Whether a copy that has so much time `left` is to be raced now.
    pub fn is_due(&self, left: Time, now: Time) -> bool {
        left > WORTH_A_RACE && now >= self.next_at
    }

    pub fn has_lost(&self, to: DiskId) -> bool {
        self.losers.contains(&to)
    }

    /// Says whether a challenger that goes `to` that disk has lost, given the times that it and its rival have left.
    pub fn judge(&mut self, to: DiskId, challenger: Time, rival: Time, now: Time) -> bool {
        let has_lost = challenger > rival / 2;
        if has_lost {
            self.losers.insert(to);
            self.next_at = now + self.pause;
            self.pause = (4 * self.pause).clamp(LEAST_PAUSE, LONGEST_PAUSE);
        }
        has_lost
    }
}

/// How long the rest of so many `bytes` takes, if `sent` of them `took` so long.
pub(crate) fn time_left(bytes: u64, sent: u64, took: Time) -> Time {
    let rest = bytes.saturating_sub(sent) as f64 / sent as f64;
    Time::try_from_secs_f64(took.as_secs_f64() * rest).unwrap_or(Time::MAX)
}
