//! Notices that this thread waits long for a core.
//!
//! Its bank cannot tell that from a pause, and would fence a healthy worker. Its tasks would then run again
//! on machines that are as busy. The kernel can: it does not count a pause as a wait.

use std::time::Duration;

/// With waits of this length, several in a row may add up to a lease.
const LONG_WAIT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Starvation {
    /// As of the last look: how long the thread has waited in all, and how many turns it has had.
    waited: Duration,
    turns: u64,
}

impl Starvation {
    /// Whether its waits since the last call were long, on average.
    pub fn look(&mut self) -> bool {
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        self.read(&text).unwrap_or(false)
    }

    fn read(&mut self, schedstat: &str) -> Option<bool> {
        let mut numbers = schedstat.split_whitespace().skip(1).map(|it| it.parse().ok());
        let (waited, turns): (_, u64) = (Duration::from_nanos(numbers.next()??), numbers.next()??);
        let more = waited.checked_sub(std::mem::replace(&mut self.waited, waited));
        let turns = turns.checked_sub(std::mem::replace(&mut self.turns, turns));
        Some(more?.checked_div(turns?.try_into().ok()?)? >= LONG_WAIT)
    }
}

#[test]
fn only_long_waits_count_and_not_many_short_ones() {
    let mut starvation = Starvation::default();
    assert_eq!(starvation.read("7 900000000 300\n"), Some(false));
    assert_eq!(starvation.read("8 1500000000 303\n"), Some(true));
    assert_eq!(starvation.read("9 1500100000 305\n"), Some(false));
    assert_eq!(starvation.read(""), None);
}
