//! How many bytes the disks have lately been seen to save in a moment.
//!
//! A verdict may have to wait for all that puts have left unsaved, so no more than that is left.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

pub(crate) struct SavePace {
    /// It has no bound until a save has been slow.
    bytes: AtomicU64,
    /// The most that any save has shown.
    shown: AtomicU64,
}

/// Each disk may have three copies of that much to take, and a verdict has five seconds.
const MOMENT: Duration = Duration::from_millis(1200);
/// What disks are trusted with before they have shown anything. Three copies take 4 s at 0.25 MB/s.
const TRUSTED_BYTES: u64 = 320 << 10;
/// A save that takes less may have spent it all on round trips and syncs, so it shows only that the disks are no slower.
const TELLING: Duration = Duration::from_millis(250);

impl SavePace {
    pub fn new() -> SavePace {
        SavePace { bytes: u64::MAX.into(), shown: TRUSTED_BYTES.into() }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn shown_bytes(&self) -> u64 {
        self.shown.load(Relaxed)
    }

    pub fn note(&self, len: u64, took: Duration) {
        let seen = (len as f64 * MOMENT.div_duration_f64(took)) as u64;
        self.shown.fetch_max(seen, Relaxed);
        if took < TELLING {
            self.bytes.fetch_max(seen, Relaxed);
        } else {
            self.bytes.store(seen, Relaxed);
        }
    }
}

#[test]
fn a_slow_save_lowers_the_pace_and_only_a_quicker_one_raises_it() {
    let (pace, ms) = (SavePace::new(), Duration::from_millis);
    pace.note(100, ms(10));
    assert_eq!((pace.bytes(), pace.shown_bytes()), (u64::MAX, TRUSTED_BYTES));
    pace.note(2_000_000, ms(9600));
    pace.note(100, ms(10));
    assert_eq!(pace.bytes(), 250_000);
    pace.note(1_000_000, ms(75));
    assert_eq!((pace.bytes(), pace.shown_bytes()), (16_000_000, 16_000_000));
}
