//! Where the time of each chain goes. The chains release most of the work, so slots idle when they are late.
//!
//! A chain's tasks add up what they spend in counters. The rest of the time until its end was spent between runs that
//! counted: in a queue, on a link, or in a run that was lost. That part is only as exact as the machines' clocks agree.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use allback::Context;
use allback::status::JobStatus;
use serde_json::{Map, Value};

use crate::answer::counter;

/// What one run has spent.
#[derive(Default)]
pub struct Spent {
    pub working: Duration,
    pub making: Duration,
    pub saving: Duration,
    pub reading: Duration,
}

const PARTS: [&str; 4] = ["working", "making", "saving", "reading"];
const BEGAN: &str = "chains_began";

impl Spent {
    /// Counts it for the `chain` with this number.
    pub fn count(&self, cx: &mut Context, chain: u64) {
        for (part, time) in PARTS.iter().zip(self.parts()) {
            if !time.is_zero() {
                cx.add(&format!("{part}.{chain}"), time.as_micros() as u64);
            }
        }
    }

    /// Logs a run that is a step of a `chain`, or has made or read a table. `bench/fleet/where.py` reads these lines.
    pub fn log(&self, chain: Option<u64>, depth: u32) {
        let [working, making, saving, reading] = self.parts().map(|it| it.as_secs_f32());
        if chain.is_some() || making + reading > 0.0 {
            tracing::debug!(chain, depth, working, making, saving, reading, "step");
        }
    }

    fn parts(&self) -> [Duration; 4] {
        [self.working, self.making, self.saving, self.reading]
    }
}

/// The root is about to spawn the chains.
pub fn note_beginning(cx: &mut Context) {
    cx.max(BEGAN, unix_us());
}

pub fn note_end(cx: &mut Context, chain: u64) {
    cx.max(&format!("ended.{chain}"), unix_us());
}

/// The seconds of each chain, the slowest first.
pub fn report(job: &JobStatus) -> Vec<Value> {
    let ends =
        job.counters.iter().filter_map(|(name, &at)| Some((name.strip_prefix("ended.")?, at)));
    let mut ends = Vec::from_iter(ends);
    ends.sort_by_key(|&(_, at)| std::cmp::Reverse(at));
    let seconds = |(chain, at): (&str, u64)| {
        let total = at.saturating_sub(counter(job, BEGAN));
        let mut parts =
            BTreeMap::from(PARTS.map(|it| (it, counter(job, &format!("{it}.{chain}")))));
        parts.extend([("queueing", total.saturating_sub(parts.values().sum())), ("total", total)]);
        let seconds = |(name, us): (&str, u64)| (name.into(), ((us / 1000) as f64 / 1e3).into());
        Map::from_iter(parts.into_iter().map(seconds)).into()
    };
    ends.into_iter().map(seconds).collect()
}

fn unix_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
