//! Tells whether the state machine keeps up, by how long a mark takes through its queue.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

const MARK_EVERY: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_millis(2500);
/// A longer gap between two looks means that the whole process was held up.
const MAX_STEP: Duration = Duration::from_millis(200);

/// It is queued behind the outputs, and has passed when it is dropped.
pub type Mark = Arc<()>;

pub struct Pace {
    mark: Weak<()>,
    /// How long ago the last mark was queued, and when that was worked out.
    age: Duration,
    looked_at: Instant,
    is_behind: bool,
}

impl Pace {
    /// A replica that starts is behind until it has replayed its log.
    pub fn new(now: Instant) -> Pace {
        Pace { mark: Weak::new(), age: Duration::MAX, looked_at: now, is_behind: true }
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// The next mark to queue, if one is due.
    pub fn poll(&mut self, now: Instant) -> Option<Mark> {
        let step = (now - std::mem::replace(&mut self.looked_at, now)).min(MAX_STEP);
        self.age = self.age.saturating_add(step);
        if self.mark.strong_count() > 0 {
            self.is_behind |= self.age >= PATIENCE;
            return None;
        }
        // Much may have queued up behind a mark that was slow, so only a quick one clears the name.
        self.is_behind &= self.age >= PATIENCE;
        (self.is_behind || self.age >= MARK_EVERY).then(|| {
            let mark = Mark::default();
            (self.mark, self.age) = (Arc::downgrade(&mark), Duration::ZERO);
            mark
        })
    }
}

#[test]
fn a_state_machine_is_behind_while_it_replays_or_is_stuck_but_not_after_a_pause_of_the_process() {
    let mut now = Instant::now();
    let mut pace = Pace::new(now);
    let mut run = |steps: u32, step_ms: u64, queue: &mut Vec<Mark>, is_taken: bool| {
        for _ in 0..steps {
            queue.retain(|_| !is_taken);
            now += Duration::from_millis(step_ms);
            queue.extend(pace.poll(now));
        }
        pace.is_behind()
    };
    let queue = &mut Vec::new();
    assert!(run(3, 100, queue, false));
    assert!(!run(1, 100, queue, true));
    assert!(!run(2, 60_000, queue, false));
    assert!(run(30, 100, queue, false));
    assert!(run(1, 100, queue, true));
    assert!(!run(1, 100, queue, true));
}
