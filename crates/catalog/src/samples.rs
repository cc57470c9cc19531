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
}

const REPEAT: Time = Time::from_millis(500);

impl Samples {
    pub fn new(asker: u64) -> Samples {
        Samples { asker, workers: BTreeMap::new(), wanted: BTreeMap::new(), has_news: false }
    }

    /// Whether the disk of `worker` has worked `since` then. If that is not known, it is asked to read `table`.
    pub fn has_worked(&mut self, worker: WorkerId, table: TableId, since: Time, now: Time) -> bool {
        let Sampled { asked, answered } = *self.workers.entry(worker).or_default();
        let has_worked = answered >= Some(since);
        if !has_worked && asked.is_none_or(|asked| asked < since || now >= asked + REPEAT) {
            self.wanted.insert(worker, table);
        }
        has_worked
    }

    pub fn handle_answer(&mut self, from: WorkerId, sample: Sample) {
        if let Some(sampled) = self.workers.get_mut(&from).filter(|_| sample.asker == self.asker) {
            sampled.answered = sampled.answered.max(Some(sample.asked));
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
