//! Which servers have lately answered this process. A busy one cannot be told from one out of reach in any other way.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// Longer than a worker waits between two errands of one copy. It is less than a guest takes to give up a silent
/// server, so the next errand is refused quickly.
const MEMORY: Duration = Duration::from_secs(25);

pub(crate) struct Answers(Mutex<BTreeMap<u64, Instant>>);

impl Answers {
    pub const fn new() -> Answers {
        Answers(Mutex::new(BTreeMap::new()))
    }

    pub fn note(&self, server: u64, now: Instant) {
        let mut last = self.0.lock().expect("nothing panics under this lock");
        last.retain(|_, at| now < *at + MEMORY);
        last.insert(server, now);
    }

    pub fn is_recent(&self, server: u64, now: Instant) -> bool {
        let last = self.0.lock().expect("nothing panics under this lock");
        last.get(&server).is_some_and(|&at| now < at + MEMORY)
    }
}
