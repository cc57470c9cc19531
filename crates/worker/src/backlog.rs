//! How long it would take a worker to save all of its unsaved tables.
//!
//! That is how far its work runs ahead of the disks, and how long a job may have to wait for its verdict
//! once its last task has returned. So a put waits for whatever it adds beyond [`MAX_BACKLOG`].

use std::time::Duration;

const MAX_BACKLOG: Duration = Duration::from_secs(3);
/// What a save counts for besides its bytes: it takes a while, however small the table.
const SAVE_BYTES: usize = 256 << 10;
/// In bytes a second, until a save has shown better.
const FIRST_RATE: f64 = 200e6;
/// The time of a smaller save says more about round trips and syncs than about the rate.
const TELLING_BYTES: usize = 16 << 20;
/// A save is overdue once it has taken this much more than twice what was expected.
const SLACK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Backlog {
    bytes: usize,
    rate: Option<f64>,
}

impl Backlog {
    pub fn add(&mut self, bytes: usize) {
        self.bytes += SAVE_BYTES + bytes;
    }

    pub fn remove(&mut self, bytes: usize) {
        self.bytes -= SAVE_BYTES + bytes;
    }

    pub fn record_save(&mut self, bytes: usize, took: Duration) {
        if bytes >= TELLING_BYTES {
            let rate = bytes as f64 / took.as_secs_f64().max(1e-3);
            self.rate = Some(self.rate.map_or(rate, |last| (last * rate).sqrt()));
        }
    }

    /// How long a put must wait, unless its table is saved sooner.
    pub fn excess(&self) -> Duration {
        self.time().saturating_sub(MAX_BACKLOG)
    }

    /// How long a save may take before something is probably wrong.
    pub fn patience(&self) -> Duration {
        SLACK + 2 * self.time()
    }

    fn time(&self) -> Duration {
        Duration::from_secs_f64(self.bytes as f64 / self.rate.unwrap_or(FIRST_RATE))
    }
}

#[test]
fn a_put_waits_only_for_what_the_disks_cannot_take_in_a_few_seconds() {
    let mut backlog = Backlog::default();
    backlog.add(500_000_000);
    assert_eq!(backlog.excess(), Duration::ZERO);
    backlog.record_save(100_000_000, Duration::from_secs(2));
    assert_eq!(backlog.excess().as_secs(), 7);
}
