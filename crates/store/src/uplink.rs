//! Which of a node's transfers may use its link.
//!
//! TCP does not share a narrow link fairly: a stream that keeps the queue full can leave a newer one
//! a few percent for as long as it lasts. So a long transfer rests while one that goes before it
//! takes long too. It keeps a share of the time, since the other may be slow for reasons of its own,
//! and may be followed by more without end.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The transfers that this node is sending.
pub(crate) struct Uplink {
    under_way: Mutex<BTreeSet<Key>>,
    count: AtomicU64,
    started: Instant,
}

/// Each goes before those below it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// One more disk that goes may take the table's last copy along.
    Rescue,
    /// A worker waits to leave.
    HandOver,
    Small,
    Large,
    /// Nobody waits for it.
    Repair,
}

/// One transfer, until this is dropped.
pub(crate) struct Sending<'a> {
    among: &'a Uplink,
    key: Key,
}

/// A transfer's rank, when it began, and a number of its own.
type Key = (Rank, Instant, u64);

const SMALL_BYTES: u64 = 8 << 20;
/// A transfer that is over sooner neither rests nor makes others rest.
const LONG: Duration = Duration::from_millis(500);
/// Nobody rests in the last `OPEN` of each `CYCLE`. The rest is long enough for what the sockets
/// hold to drain, and well within a receiver's patience.
const CYCLE: Duration = Duration::from_secs(4);
const OPEN: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

impl Rank {
    /// The rank of a save or a read of so many `bytes`.
    pub fn of(bytes: u64) -> Rank {
        if bytes <= SMALL_BYTES { Rank::Small } else { Rank::Large }
    }
}

impl Default for Uplink {
    fn default() -> Uplink {
        let (under_way, count) = Default::default();
        Uplink { under_way, count, started: Instant::now() }
    }
}

impl Uplink {
    pub fn begin(&self, rank: Rank) -> Sending<'_> {
        let key = (rank, Instant::now(), self.count.fetch_add(1, Relaxed));
        self.under_way.lock().insert(key);
        Sending { among: self, key }
    }
}

impl Sending<'_> {
    /// Waits until the next chunk may be sent, and calls `on_rest` now and then meanwhile.
    pub async fn make_way(&self, on_rest: impl Fn()) {
        while self.must_rest(Instant::now()) {
            on_rest();
            sleep(LOOK_INTERVAL).await;
        }
    }

    fn must_rest(&self, now: Instant) -> bool {
        let is_long = |&(_, began, _): &Key| now >= began + LONG;
        let phase = (now - self.among.started).as_millis() % CYCLE.as_millis();
        is_long(&self.key)
            && phase < (CYCLE - OPEN).as_millis()
            && self.among.under_way.lock().iter().take_while(|it| it.0 < self.key.0).any(is_long)
    }
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        self.among.under_way.lock().remove(&self.key);
    }
}

#[test]
fn a_transfer_rests_only_for_a_long_one_that_goes_before_it_and_never_for_good() {
    let all = Uplink::default();
    let [repair, large, _peer] = [Rank::Repair, Rank::Large, Rank::Large].map(|it| all.begin(it));
    let rests = |it: &Sending| {
        let tenths = (400..800).map(|n| all.started + n * Duration::from_millis(100));
        tenths.filter(|&now| it.must_rest(now)).count()
    };
    assert_eq!([&repair, &large].map(rests), [300, 0]);
    let small = all.begin(Rank::Small);
    assert!(!large.must_rest(small.key.1 + LONG / 2));
    assert_eq!([&repair, &large, &small].map(rests), [300, 300, 0]);
    drop(small);
    assert_eq!(rests(&large), 0);
}
