//! The way from one process to S3, which all of its requests share.
//!
//! The library does not tell how far an upload has come, so a request that is slow looks like one that is lost. But one of
//! eight takes eight times as long as it would alone. So each is charged only for its part of the **line's time**.

use std::pin::pin;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, timeout};

const TICK: Duration = Duration::from_millis(250);
/// The time for a request of at most this size hardly depends on its part of the line.
const SMALL_BYTES: u64 = 64 << 10;

pub(crate) struct Line {
    /// How many requests are moving more than a few bytes.
    transfers: AtomicU32,
}

/// Counts as one of those until it is dropped.
struct Transfer<'a>(&'a Line);

impl Line {
    pub const fn new() -> Line {
        Line { transfers: AtomicU32::new(0) }
    }

    /// What came of a request for so many `bytes`, and how much time it was charged, unless that was over `patience`.
    pub async fn carry<T>(
        &self,
        bytes: u64,
        patience: Duration,
        request: impl Future<Output = T>,
    ) -> Option<(T, Duration)> {
        let transfer = (bytes > SMALL_BYTES).then(|| Transfer::on(self));
        let (mut request, mut charged) = (pin!(request), Duration::ZERO);
        while charged < patience {
            let began = Instant::now();
            let outcome = timeout(TICK, &mut request).await;
            let sharers = transfer.as_ref().map_or(1, |_| self.transfers.load(Relaxed));
            charged += began.elapsed() / sharers;
            if let Ok(outcome) = outcome {
                return Some((outcome, charged));
            }
        }
        None
    }
}

impl Transfer<'_> {
    fn on(line: &Line) -> Transfer<'_> {
        line.transfers.fetch_add(1, Relaxed);
        Transfer(line)
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.0.transfers.fetch_sub(1, Relaxed);
    }
}

#[tokio::test]
async fn each_of_several_transfers_has_as_many_times_longer() {
    let line = Line::new();
    let carry = |bytes| line.carry(bytes, 2 * TICK, tokio::time::sleep(4 * TICK));
    let all =
        futures_util::future::join_all([1, 1, 1, 1, 1, 1, 0].map(|it| carry(SMALL_BYTES + it)))
            .await;
    assert!(all[..6].iter().all(Option::is_some) && all[6].is_none(), "{all:?}");
    assert!(carry(SMALL_BYTES + 1).await.is_none());
}
