//! Which disks have shown that they work, and when.
//!
//! That nothing bad is known of a disk does not let another go: it may hang, or the news may be on its way.
//! So its worker is asked to read a **sample** of one of its copies.

use std::collections::BTreeMap;

use allback_protocol::link::Time;
use allback_protocol::tables::Sample;
use allback_protocol::{TableId, WorkerId};

pub(crate) struct Samples {
    /// Tells this leader's questions from those of others, whose clocks differ.
    asker: u64,
    workers: BTreeMap<WorkerId, Sampled>,
    /// The questions that leave at the next timeout.
    wanted: BTreeMap<WorkerId, TableId>,
    has_news: bool,
}

#[derive(Default)]
struct Sampled {
    asked: Option<Time>,
    /// When the last question that it has answered was asked.
    answered: Option<Time>,
    /// When the last answer came that took no longer than [`SLOWEST`].
    heard: Option<Time>,
}

/// How recent a sample must be.
#[derive(Clone, Copy)]
pub(crate) enum Recency {
    /// It was asked for no sooner than this, when a leaving worker's round began.
    Since(Time),
    /// Its answer has just come. An operator's question has no rounds, and is repeated.
    Lately,
}

const REPEAT: Time = Time::from_millis(500);
const LATELY: Time = Time::from_secs(2);
/// An answer that has taken longer says too little of the present.
const SLOWEST: Time = Time::from_secs(30);

impl Samples {
    pub fn new(asker: u64) -> Samples {
        Samples { asker, workers: BTreeMap::new(), wanted: BTreeMap::new(), has_news: false }
    }

    /// Whether the disk of `worker` has worked recently enough. If need be, it is asked to read `table`.
    pub fn has_worked(
        &mut self,
        worker: WorkerId,
        table: TableId,
        when: Recency,
        now: Time,
    ) -> bool {
        let Sampled { asked, answered, heard } = *self.workers.entry(worker).or_default();
        let is_due = asked.is_none_or(|asked| now >= asked + REPEAT);
        let (has_worked, must_ask) = match when {
            Recency::Since(since) if answered >= Some(since) => (true, false),
            Recency::Since(since) => (false, is_due || asked < Some(since)),
            // It is asked again even if it has, or two slow disks might never both have.
            Recency::Lately => (heard.is_some_and(|heard| now <= heard + LATELY), is_due),
        };
        if must_ask {
            self.wanted.insert(worker, table);
        }
        has_worked
    }

    pub fn handle_answer(&mut self, from: WorkerId, sample: Sample, now: Time) {
        if let Some(sampled) = self.workers.get_mut(&from).filter(|_| sample.asker == self.asker) {
            sampled.answered = sampled.answered.max(Some(sample.asked));
            if now <= sample.asked.saturating_add(SLOWEST) {
                sampled.heard = Some(now);
            }
            self.has_news = true;
        }
    }

    /// Whether any has answered since the last call.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// The next question to send.
    pub fn poll(&mut self, now: Time) -> Option<(WorkerId, Sample)> {
        let (worker, table) = self.wanted.pop_first()?;
        self.workers.entry(worker).or_default().asked = Some(now);
        Some((worker, Sample { table, asker: self.asker, asked: now }))
    }

    pub fn retain(&mut self, is_live: impl Fn(WorkerId) -> bool) {
        self.workers.retain(|&worker, _| is_live(worker));
    }
}
