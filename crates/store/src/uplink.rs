//! Which of a node's transfers may use its link.
//!
//! TCP does not share a narrow link fairly: a stream that keeps the queue full can leave a newer one
//! a few percent for as long as it lasts. So a long transfer rests while one that goes before it
//! takes long too. It keeps a share of the time, since the other may be slow for reasons of its own,
//! and may be followed by more without end.
//!
//! It also knows whether the link has lately been slow, whatever the cause.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The transfers that this node is sending.
#[derive(Default)]
pub(crate) struct Uplink {
    under_way: Mutex<BTreeSet<Key>>,
    count: AtomicU64,
    /// When the latest rest began.
    rest_began: Mutex<Option<Instant>>,
    /// When a transfer of few bytes last ended that had taken long.
    slow_at: Mutex<Option<Instant>>,
}

/// Each goes before those below it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// Only leaving disks have the table.
    Rescue,
    /// Runs that have ended may be held for this save, and their job may have nothing else to do.
    Held,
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
/// For how long a link counts as slow afterwards. Longer than the lulls between the bursts of a busy one.
const SLOW_FOR: Duration = Duration::from_secs(10);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

impl Rank {
    /// The rank of a save or a read of so many `bytes`.
    pub fn of(bytes: u64) -> Rank {
        if bytes <= SMALL_BYTES { Rank::Small } else { Rank::Large }
    }
}

impl Uplink {
    pub fn begin(&self, rank: Rank) -> Sending<'_> {
        let key = (rank, Instant::now(), self.count.fetch_add(1, Relaxed));
        self.under_way.lock().insert(key);
        Sending { among: self, key }
    }

    /// Whether a transfer of few bytes is taking long, or has lately.
    pub fn is_slow(&self, now: Instant) -> bool {
        self.slow_at.lock().is_some_and(|it| now < it + SLOW_FOR)
            || self.under_way.lock().iter().any(|key| shows_slowness(key, now))
    }

    /// Begins a cycle if the last is over. On a fixed clock the first rest could be too short for the
    /// sockets to drain, and the transfer that goes first would gain nothing by it.
    fn is_time_to_rest(&self, now: Instant) -> bool {
        let mut latest = self.rest_began.lock();
        let began = latest.filter(|&it| now < it + CYCLE).unwrap_or(now);
        *latest = Some(began);
        now < began + (CYCLE - OPEN)
    }
}

fn is_long(&(_, began, _): &Key, now: Instant) -> bool {
    now >= began + LONG
}

fn shows_slowness(key: &Key, now: Instant) -> bool {
    matches!(key.0, Rank::Held | Rank::Small) && is_long(key, now)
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
        let is_long = |key: &Key| is_long(key, now);
        let Sending { among, key } = self;
        is_long(key)
            && among.under_way.lock().iter().take_while(|it| it.0 < key.0).any(is_long)
            && among.is_time_to_rest(now)
    }
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        self.among.under_way.lock().remove(&self.key);
        let now = Instant::now();
        if shows_slowness(&self.key, now) {
            *self.among.slow_at.lock() = Some(now);
        }
    }
}

#[test]
fn a_transfer_rests_only_for_a_long_one_that_goes_before_it_and_never_for_good() {
    let all = Uplink::default();
    let [repair, large, _peer] = [Rank::Repair, Rank::Large, Rank::Large].map(|it| all.begin(it));
    let rests = |it: &Sending| {
        all.rest_began.lock().take();
        let tenths = (400..800).map(|n| it.key.1 + n * Duration::from_millis(100));
        tenths.filter(|&now| it.must_rest(now)).count()
    };
    assert_eq!([&repair, &large].map(rests), [300, 0]);
    let small = all.begin(Rank::Small);
    assert!(!large.must_rest(small.key.1 + LONG / 2));
    assert_eq!([&repair, &large, &small].map(rests), [300, 300, 0]);
    drop(small);
    assert_eq!(rests(&large), 0);
}

#[test]
fn a_rest_that_begins_after_a_calm_is_a_whole_one() {
    let all = Uplink::default();
    let [large, _small] = [Rank::Large, Rank::Small].map(|it| all.begin(it));
    for began in [10_000, 23_500, 31_900].map(|ms| large.key.1 + Duration::from_millis(ms)) {
        let rests = [Duration::ZERO, CYCLE - OPEN - LOOK_INTERVAL, CYCLE - OPEN];
        assert_eq!(rests.map(|it| large.must_rest(began + it)), [true, true, false]);
    }
}
