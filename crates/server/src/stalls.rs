//! Remembers the longest that the leader lately went without turning to its callers.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::status::Stall;

/// A stall is shown for at least this long, so that whoever samples the status cannot miss it.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Stalls {
    /// The longest since `since`, and the longest in the period before that.
    longest: [Stall; 2],
    since: Time,
}

impl Stalls {
    pub fn record(&mut self, stall: Stall, now: Time) {
        if now >= self.since + MEMORY {
            (self.longest, self.since) = ([Stall::default(), self.longest[0]], now);
        }
        self.longest[0] = longer(self.longest[0], stall);
    }

    pub fn longest(&self) -> Stall {
        longer(self.longest[0], self.longest[1])
    }
}

fn longer(a: Stall, b: Stall) -> Stall {
    Stall { ms: a.ms.max(b.ms), cpu_ms: a.cpu_ms.max(b.cpu_ms) }
}

#[test]
fn a_stall_is_shown_for_one_to_two_minutes() {
    let mut stalls = Stalls::default();
    stalls.record(Stall { ms: 300, cpu_ms: 9 }, Time::from_secs(59));
    stalls.record(Stall::default(), Time::from_secs(60));
    stalls.record(Stall::default(), Time::from_secs(119));
    assert_eq!(stalls.longest().ms, 300);
    stalls.record(Stall::default(), Time::from_secs(120));
    assert_eq!(stalls.longest().ms, 0);
}
