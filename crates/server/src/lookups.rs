//! Keeps an entry short when the seen keys of goals have outgrown memory, and a lookup waits for the
//! disk.
//!
//! Every replica must look up the same goals in an entry, and none can tell beforehand what that costs.
//! So the leader goes by its last turn, and puts a limit in the log.

use std::time::Duration;

/// How long the lookups of one entry should take.
const AIM: Duration = Duration::from_millis(30);
const FEWEST: u32 = 32;

#[derive(Default)]
pub(crate) struct Lookups {
    /// How many the bank had made at the end of the last turn.
    made: Option<u64>,
}

impl Lookups {
    /// The bank has `made` so many lookups, at most `limit` in an entry. Gives a better limit.
    pub fn review(&mut self, made: u64, limit: u32, took: Duration, has_read: bool) -> Option<u32> {
        let lookups = made.saturating_sub(self.made.replace(made)?);
        if lookups > 0 && has_read && took > 2 * AIM {
            let fitting = (lookups as f64 * AIM.div_duration_f64(took)) as u32;
            Some(fitting.max(FEWEST)).filter(|&fitting| fitting < limit)
        } else if lookups >= limit.into() && (took < AIM || !has_read) {
            Some(limit.saturating_add(limit / 2))
        } else {
            None
        }
    }
}

#[test]
fn the_limit_follows_the_disk_and_not_a_busy_machine() {
    let (mut lookups, mut made, mut limit) = (Lookups::default(), 0, 32_000);
    let mut run = |microseconds_each: u32, has_read| {
        for _ in 0..30 {
            made += u64::from(limit);
            let took = Duration::from_micros((limit * microseconds_each).into());
            limit = lookups.review(made, limit, took, has_read).unwrap_or(limit).min(32_000);
        }
        limit
    };
    assert_eq!(run(100, false), 32_000);
    assert!((250..=600).contains(&run(100, true)));
    assert_eq!(run(0, true), 32_000);
}
