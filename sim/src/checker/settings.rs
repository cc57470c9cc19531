//! The deadlines that clients have set for their jobs, and the slots that jobs have.

use std::rc::{Rc, Weak};

use allback_protocol::link::Time;
use allback_protocol::settings::{JobOptions, JobSettings};
use allback_protocol::{JobId, WorkerId};
use rustc_hash::FxHashMap;

use super::Checker;
use crate::TaskNo;

#[derive(Default)]
pub(super) struct Settings {
    /// The earliest that was asked for. It goes by first task, since a job may fail before its client knows its id.
    deadlines: FxHashMap<TaskNo, Time>,
    runs: FxHashMap<JobId, Vec<Weak<(WorkerId, u32)>>>,
}

/// A run counts among its job's slots until this is dropped, or its worker is fenced.
pub(crate) type Seat = Rc<(WorkerId, u32)>;

impl Checker {
    /// A client asks for these options.
    pub fn wishing(&mut self, root: TaskNo, options: &JobOptions) {
        let settings = JobSettings::new(options, self.clock.now().as_millis() as u64);
        if let Some(at) = settings.expect("no owner's name is long").deadline_unix_ms {
            let earliest = self.settings.deadlines.entry(root).or_insert(Time::MAX);
            *earliest = Time::from_millis(at).min(*earliest);
        }
    }

    /// A job's home has confirmed an update.
    pub fn updated(&mut self) {
        self.report.updates += 1;
        self.busy_until = self.busy_until.max(self.clock.now());
    }

    /// A run of `job` takes so many slots.
    pub fn seat(&mut self, worker: WorkerId, job: JobId, slots: u32) -> Seat {
        let (seat, runs) = (Rc::new((worker, slots)), self.settings.runs.entry(job).or_default());
        runs.retain(|run| run.strong_count() > 0);
        runs.push(Rc::downgrade(&seat));
        seat
    }

    /// How many slots the runs of `job` have on live workers.
    pub fn slots_taken(&self, job: JobId) -> u32 {
        let runs = self.settings.runs.get(&job).into_iter().flatten().filter_map(Weak::upgrade);
        runs.filter(|run| self.is_live(Some(run.0))).map(|run| run.1).sum()
    }

    pub(super) fn has_runs(&self, worker: WorkerId) -> bool {
        self.settings.runs.values().flatten().filter_map(Weak::upgrade).any(|run| run.0 == worker)
    }

    /// Whether a deadline that was set for the job can have passed.
    pub(super) fn may_be_late(&self, root: TaskNo) -> bool {
        self.settings.deadlines.get(&root).is_some_and(|&at| at <= self.clock.now())
    }
}
