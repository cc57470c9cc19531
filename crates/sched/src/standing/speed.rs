//! Tells a slow machine from a long task.
//!
//! The times of tasks are heavy-tailed, so no single run says much, and neither does a mean. Their logarithms are
//! nearly normal, though, and a slow machine shifts them all alike. This is Page's cumulative sum for such a shift.
//!
//! The sum treats a doubted worker's runs like any other's, so it falls for every worker that is well. What it proves is
//! a [`Finding`], which lapses unless new runs prove it again.

use std::time::Duration;

use allback_protocol::standing::{DOUBLING, Successes, WHOLE_RUN, time_of_log};
use serde::{Deserialize, Serialize};

use crate::tuning::*;

/// Evidence is the logarithm of a likelihood ratio, in such parts.
const NAT: i64 = 16;
const PROOF: i64 = NAT * SLOW_EVIDENCE;
/// The weight of the runs after which the usual time is known.
const KNOWN: i64 = USUAL_RUNS * WHOLE_RUN;
/// After this weight it is known well enough for a trial. A line of tasks would otherwise lose seconds to a worker that
/// has been proven slow, before any of that counted.
const ROUGHLY_KNOWN: i64 = KNOWN / 4;

/// How long the tasks of one job and type have lately taken on the workers that are not slow.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Usual {
    /// The weight of some runs, and the weighted sums of their logarithms and of the squares of those.
    runs: i64,
    logs: i64,
    squares: i64,
    pub heard_ms: u64,
}

/// The evidence that one worker is slow.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Slowness {
    evidence: i64,
    /// How many slow runs there have been since there was none.
    runs: u32,
    /// By how much their logarithms were over the usual, on average.
    excess: i64,
    /// Whether its latest runs have left no evidence at all.
    pub keeps_up: bool,
}

/// That a worker has lately been proven slow.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Finding {
    proven_ms: u64,
    /// How long the runs that proved it would usually have taken.
    pub usual_ms: u64,
    /// The weight of the runs of the usual length that would end it early.
    to_refute: i64,
}

impl Usual {
    pub fn add(&mut self, successes: Successes, now_ms: u64) {
        // One worker with thousands of tiny tasks must not stand for all.
        let weight = successes.weight().min(KNOWN / 8);
        let (log, square) = successes.mean_log_and_square();
        self.runs += weight;
        (self.logs, self.squares) = (self.logs + weight * log, self.squares + weight * square);
        if self.runs > 2 * KNOWN {
            let fade = |sum: i64| sum * 2 * KNOWN / self.runs;
            (self.logs, self.squares) = (fade(self.logs), fade(self.squares));
            self.runs = 2 * KNOWN;
        }
        self.heard_ms = now_ms;
    }

    /// After this long, a run on a slow worker is late.
    pub fn late_ms(&self) -> Option<u32> {
        // Its worker is known to be slow, so a rough mean will do.
        let mean = self.logs.checked_div(self.runs)?;
        let time = time_of_log(mean + SLOW_DOUBLINGS * DOUBLING / 2);
        time.as_millis().try_into().ok()
    }

    pub fn mean_ms(&self) -> u64 {
        self.mean().map_or(Duration::ZERO, time_of_log).as_millis() as u64
    }

    fn mean(&self) -> Option<i64> {
        (self.runs >= KNOWN).then(|| self.logs / self.runs)
    }

    fn rough_mean_and_variance(&self) -> Option<(i64, i64)> {
        let mean = (self.runs >= ROUGHLY_KNOWN).then(|| self.logs / self.runs)?;
        // Tasks that have all taken the same time so far may not go on doing so.
        Some((mean, (self.squares / self.runs - mean * mean).max((3 * DOUBLING / 2).pow(2))))
    }
}

impl Slowness {
    /// Weighs the runs of a worker with so many `slots`, and says whether they were slow.
    pub fn weigh(&mut self, successes: Successes, usual: &Usual, slots: u32) -> bool {
        let Some((mean, variance)) = usual.rough_mean_and_variance() else { return false };
        let (excess, shift) = (successes.mean_log_and_square().0 - mean, SLOW_DOUBLINGS * DOUBLING);
        let each = NAT * shift * (excess - shift / 2) / variance;
        let each = each.clamp(-NAT * RUN_EVIDENCE, NAT * RUN_EVIDENCE);
        // Against a rough mean, a run that ends can only speak for its worker.
        if usual.mean().is_none() {
            self.evidence = (self.evidence + each.min(0) * successes.weight() / WHOLE_RUN).max(0);
            return false;
        }
        // Every slot has one slow run when its process is paused, its prover starts or its cache is cold.
        let most = if self.runs < slots { self.evidence.max(PROOF / 2) } else { PROOF };
        self.evidence = (self.evidence + each * successes.weight() / WHOLE_RUN).clamp(0, most);
        self.keeps_up = self.evidence == 0;
        if self.keeps_up {
            self.runs = 0;
        } else if each > 0 {
            self.runs = self.runs.saturating_add(successes.tasks);
            self.excess +=
                (excess - self.excess) * i64::from(successes.tasks) / i64::from(self.runs);
        }
        each > 0
    }

    /// A run was stopped for being late. Without this, only a slow worker's shortest runs would be weighed.
    ///
    /// It counts only where a run that ends in time would count too, and for less the more the job's times vary.
    /// Otherwise a healthy worker's long tasks would speak against it, and nothing would speak for it.
    pub fn note_late(&mut self, usual: &Usual) {
        // Nearly the logarithm of how much likelier a slow machine's run is to get that far.
        let weigh = |variance: i64| 4 * NAT * SLOW_DOUBLINGS * DOUBLING / (5 * variance.isqrt());
        let more = usual.rough_mean_and_variance().map_or(0, |(_, variance)| weigh(variance));
        self.evidence = (self.evidence + more).min(PROOF);
    }

    /// A spell uses evidence up. Otherwise old runs would begin the next one, with the help of any long task.
    pub fn spend(&mut self) {
        self.evidence = self.evidence.min(PROOF - NAT * FRESH_EVIDENCE);
    }

    /// Whether a proof means anything while the median worker has this evidence against it. If most workers seem
    /// slow, it is the tasks that have changed.
    pub fn can_stand_out(usual_evidence: u64) -> bool {
        STANDS_OUT * usual_evidence <= PROOF as u64
    }

    pub fn evidence(&self) -> u64 {
        self.evidence.unsigned_abs()
    }

    pub fn is_proven(&self) -> bool {
        self.evidence >= PROOF
    }

    pub fn in_words(&self) -> String {
        let times =
            (self.excess.max(SLOW_DOUBLINGS * DOUBLING / 2) as f64 / DOUBLING as f64).exp2();
        format!("its runs take about {times:.0} times as long as those of other workers")
    }
}

impl Finding {
    pub fn new(usual_ms: u64, now_ms: u64) -> Finding {
        Finding { proven_ms: now_ms, usual_ms, to_refute: RUNS_TO_REFUTE * WHOLE_RUN }
    }

    /// Counts runs that were not slow.
    pub fn note_usual(&mut self, successes: Successes, usual: &Usual) {
        // The inner nodes of a tree are tiny on any machine. They would clear one that never finishes a leaf.
        self.to_refute -= match usual.mean() {
            Some(mean) if mean >= DOUBLING / 2 => successes.timed_weight(),
            Some(_) => successes.weight(),
            None => 0,
        };
    }

    /// Whether it has neither lapsed nor been refuted.
    pub fn holds(&self, slowness: &Slowness, now_ms: u64) -> bool {
        let lapses_ms = self.proven_ms + FINDING_LASTS.0 + FINDING_LASTS.1 * self.usual_ms;
        now_ms < lapses_ms && (self.to_refute > 0 || !slowness.keeps_up)
    }
}
