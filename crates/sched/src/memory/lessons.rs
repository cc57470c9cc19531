//! How much memory the runs of each type have lately taken.

use std::collections::VecDeque;

use allback_protocol::JobId;
use allback_protocol::task::Kind;
use serde::{Deserialize, Serialize};

/// So many types are remembered, and so many runs of each.
const TYPES: usize = 32;
const RUNS: usize = 64;

/// A type of task in one job. The same type may be tiny in the next.
pub type Work = (JobId, Kind);

/// What a worker has learnt. It hands this on when it restarts, or it would make the same mistake again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lessons {
    types: VecDeque<(Work, Lesson, VecDeque<u64>)>,
    /// The most that the other processes on its machine have ever left for its tasks.
    pub(super) roomiest: Option<u64>,
}

/// The peaks of one type's runs, in bytes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Lesson {
    pub median: u64,
    /// Few runs take more.
    pub high: u64,
    pub most: u64,
    /// How many runs this is of.
    pub runs: usize,
}

impl Lessons {
    #[inline]
    pub(super) fn of(&self, work: Work) -> Lesson {
        self.types.iter().find(|it| it.0 == work).map_or_else(Lesson::default, |it| it.1)
    }

    /// A type whose last runs have all taken less than `notable` is forgotten, and then costs nothing.
    #[inline]
    pub(super) fn record(&mut self, work: Work, peak: u64, notable: u64) {
        let known =
            self.types.iter().position(|it| it.0 == work).and_then(|at| self.types.remove(at));
        if known.is_none() && peak < notable {
            return;
        }
        let mut peaks = known.map(|it| it.2).unwrap_or_default();
        peaks.truncate(RUNS - 1);
        peaks.push_front(peak);
        let mut sorted = Vec::from(peaks.clone());
        sorted.sort_unstable();
        let runs = sorted.len();
        let (median, high, most) = (sorted[runs / 2], sorted[runs * 3 / 4], sorted[runs - 1]);
        if most >= notable {
            self.types.truncate(TYPES - 1);
            self.types.push_front((work, Lesson { median, high, most, runs }, peaks));
        }
    }
}
