//! A store waits out most trouble, but not in silence.

use std::time::Duration;

use tokio::time::Instant;

/// Warns, now and then, that something is taking long.
pub(crate) struct Patience {
    next_warning: Instant,
}

impl Patience {
    pub fn new() -> Patience {
        Patience { next_warning: Instant::now() + Duration::from_secs(4) }
    }

    /// Whether it is time for a warning.
    pub fn wears_thin(&mut self) -> bool {
        let due = Instant::now() >= self.next_warning;
        if due {
            self.next_warning = Instant::now() + Duration::from_secs(30);
        }
        due
    }
}
