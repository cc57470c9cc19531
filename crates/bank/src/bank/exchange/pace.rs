//! What a channel has lately carried.
//!
//! What it has on its way, and the limit of [its pile](crate::bank::workers::windows), follow that. Fixed amounts would be many seconds' worth on
//! a slow link.

use serde::{Deserialize, Serialize};

/// A channel that has carried less is taken to have carried this. Its link may be slow, or merely idle.
const MIN_BYTES: usize = 256 << 10;
const MIN_PERIOD_MS: u64 = 500;

/// Counts by periods. Those last a round trip at least, or slow disks would pass for a slow link, and a window that
/// had shrunk for them would never grow.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pace {
    /// How many bytes the other bank has taken in this period, and in the one before.
    carried: [usize; 2],
    period_began_ms: u64,
    /// The number of the batch of credit that is being timed, and when it was sealed. Credit overtakes work, so it
    /// does not measure the window itself.
    timed: Option<(u64, u64)>,
    /// The last two. One alone may have been an outage.
    round_trips_ms: [u64; 2],
}

impl Pace {
    /// About a second's worth.
    pub fn bytes(&self) -> usize {
        (self.carried[0] + self.carried[1]).max(MIN_BYTES)
    }

    /// The other bank has taken so many more `bytes`, and has all `credit` up to that batch.
    pub fn note_trim(&mut self, bytes: usize, credit: u64, now_ms: u64) {
        self.carried[0] += bytes;
        if let Some((_, since)) = self.timed.take_if(|(seq, _)| *seq <= credit) {
            self.round_trips_ms = [now_ms.saturating_sub(since), self.round_trips_ms[0]];
        }
    }

    /// Batch `seq` of credit is on its way.
    pub fn note_credit(&mut self, seq: u64, now_ms: u64) {
        self.timed.get_or_insert((seq, now_ms));
    }

    /// A clock that jumps only makes a link look slow for a moment.
    pub fn age(&mut self, now_ms: u64) {
        let period = MIN_PERIOD_MS.max(self.round_trips_ms[0].min(self.round_trips_ms[1]));
        match now_ms.checked_sub(self.period_began_ms).map(|ms| ms / period) {
            Some(0) => {}
            Some(1) => {
                self.carried = [0, self.carried[0]];
                self.period_began_ms += period;
            }
            _ => (self.carried, self.period_began_ms) = ([0; 2], now_ms),
        }
    }
}

#[test]
fn a_long_round_trip_is_not_taken_for_a_slow_link_nor_an_outage_for_a_round_trip() {
    let (mut pace, mut now) = (Pace::default(), 0);
    let mut trip = |pace: &mut Pace, ms, bytes| {
        pace.note_credit(1, now);
        now += ms;
        pace.age(now);
        pace.note_trim(bytes, 1, now);
    };
    for _ in 0..10 {
        let window = pace.bytes();
        trip(&mut pace, 3000, window);
    }
    assert!(pace.bytes() > 4 << 20, "{pace:?}");

    (0..20).for_each(|_| trip(&mut pace, 100, 50_000));
    trip(&mut pace, 60_000, 50_000);
    for _ in 0..100 {
        now += 100;
        pace.age(now);
        pace.note_trim(50_000, 1, now);
    }
    assert!(pace.bytes() <= 500_000, "{pace:?}");
}
