//! What a job must come to, and the counters through which its tasks say what it came to.

use allback::Context;
use allback::status::JobStatus;

use crate::meter;

/// Counts every task.
pub const TASKS: &str = "tasks";
/// A wrapping sum, so the order of the tasks does not matter.
pub const CHECKSUM: &str = "checksum";
/// Counts the tables that tasks put.
pub const TABLES_CREATED: &str = "tables_created";
/// Counts the tables that tasks read and found intact.
pub const TABLES_READ: &str = "tables_read";

/// What a job comes to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    pub tasks: u64,
    pub checksum: u64,
    pub max_depth: u64,
    pub tables_created: u64,
    pub tables_read: u64,
    pub results: u64,
}

impl Answer {
    /// That of `tasks` numbered tasks down to `max_depth`, which have no tables and no results.
    pub fn numbered(seed: u64, tasks: u64, max_depth: u64) -> Answer {
        let checksum = numbered_checksum(seed, tasks);
        Answer { tasks, checksum, max_depth, tables_created: 0, tables_read: 0, results: 0 }
    }

    /// The cluster's answer.
    pub fn of(job: &JobStatus) -> Answer {
        Answer {
            tasks: counter(job, TASKS),
            checksum: counter(job, CHECKSUM),
            max_depth: job.tally.max_depth.into(),
            tables_created: counter(job, TABLES_CREATED),
            tables_read: counter(job, TABLES_READ),
            results: job.results,
        }
    }

    /// The answer of two parts of a job together.
    pub fn merge(self, other: Answer) -> Answer {
        Answer {
            tasks: self.tasks + other.tasks,
            checksum: self.checksum.wrapping_add(other.checksum),
            max_depth: self.max_depth.max(other.max_depth),
            tables_created: self.tables_created + other.tables_created,
            tables_read: self.tables_read + other.tables_read,
            results: self.results + other.results,
        }
    }

    /// Names each way in which this answer is not the expected one.
    pub fn mistakes(&self, expected: &Answer) -> impl Iterator<Item = String> {
        let pairs = self.fields().into_iter().zip(expected.fields());
        pairs
            .filter(|(got, expected)| got != expected)
            .map(|((name, got), (_, expected))| format!("{name} is {got}, expected {expected}"))
    }

    fn fields(&self) -> [(&'static str, u64); 6] {
        [
            (TASKS, self.tasks),
            (CHECKSUM, self.checksum),
            ("max_depth", self.max_depth),
            (TABLES_CREATED, self.tables_created),
            (TABLES_READ, self.tables_read),
            ("results", self.results),
        ]
    }
}

/// Every task begins with this. The runtime counts a task once, and the meter every time it runs.
#[inline]
pub fn count_task(cx: &mut Context) {
    meter::count_run();
    cx.add(TASKS, 1);
}

/// A counter that no task has touched is zero.
pub fn counter(job: &JobStatus, name: &str) -> u64 {
    job.counters.get(name).copied().unwrap_or(0)
}

/// Hashes `n` under `seed`, with SplitMix64. For one seed, no two `n` collide.
#[inline]
pub fn mix(seed: u64, n: u64) -> u64 {
    let scramble = |z: u64| {
        let z = (z ^ z >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ z >> 31
    };
    scramble(scramble(seed).wrapping_add(n.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
}

/// The checksum of tasks numbered from 0, each of which adds its number's [`mix`].
pub fn numbered_checksum(seed: u64, tasks: u64) -> u64 {
    (0..tasks).fold(0, |sum, n| sum.wrapping_add(mix(seed, n)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_difference_is_named() {
        let expected = Answer { tasks: 10, checksum: 7, ..Answer::default() };
        assert_eq!(expected.mistakes(&expected).count(), 0);
        let got = Answer { tasks: 9, results: 1, ..expected };
        let mistakes: Vec<_> = got.mistakes(&expected).collect();
        assert_eq!(mistakes, ["tasks is 9, expected 10", "results is 1, expected 0"]);
    }
}
