//! What clients have set for their jobs, and whether the cluster keeps to that.

use std::rc::{Rc, Weak};
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::settings::{JobOptions, JobSettings};
use allback_protocol::{BankId, JobId, WorkerId};
use rustc_hash::FxHashMap;

use super::Checker;
use crate::TaskNo;

/// Without faults, every worker has heard of an update after this long.
const UPDATE_LIMIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Settings {
    /// By first task, since a job may run before its client knows its id.
    wishes: FxHashMap<TaskNo, Vec<Wish>>,
    roots: FxHashMap<JobId, TaskNo>,
    runs: FxHashMap<JobId, Vec<Weak<(WorkerId, u32)>>>,
}

/// Settings that a job may have had since a client asked for them.
struct Wish {
    settings: JobSettings,
    /// If not, it may still be on its way, and come after a later one.
    is_confirmed: bool,
    replaced_at: Option<Time>,
}

/// A run counts against its job's most slots until this is dropped, or its worker is fenced.
pub(crate) type Seat = Rc<(WorkerId, u32)>;

impl Checker {
    /// A client asks for these options, which say all that is checked. Gives the number of that wish.
    pub fn wishing(&mut self, root: TaskNo, options: &JobOptions) -> usize {
        let settings = JobSettings::new(options, self.clock.now().as_millis() as u64);
        let wishes = self.settings.wishes.entry(root).or_default();
        let settings = settings.expect("no owner's name is long");
        wishes.push(Wish { settings, is_confirmed: false, replaced_at: None });
        wishes.len() - 1
    }

    /// The job's home has confirmed a wish. A submission `replaces` nothing, since it may be a repeat.
    pub fn granted(&mut self, root: TaskNo, wish: usize, replaces: bool) {
        let wishes = self.settings.wishes.entry(root).or_default();
        for earlier in wishes[..wish].iter_mut().filter(|it| it.is_confirmed && replaces) {
            earlier.replaced_at.get_or_insert(self.clock.now());
        }
        wishes[wish].is_confirmed = true;
        self.report.updates += u64::from(replaces);
        self.busy_until = self.busy_until.max(self.clock.now());
    }

    /// A run of `job` takes so many slots.
    pub fn seat(&mut self, worker: WorkerId, job: JobId, slots: u32) -> Option<Seat> {
        let root = self.root_of(job)?;
        let seat = Rc::new((worker, slots));
        let runs = self.settings.runs.entry(job).or_default();
        runs.retain(|run| run.strong_count() > 0);
        runs.push(Rc::downgrade(&seat));
        // Banks forget the settings of a job that has ended, and of one whose home is lost.
        let is_over = self.is_lost(job.home()) || self.has_verdict(job);
        if let Some(most) = self.most_slots(root).filter(|_| !is_over) {
            let taken = self.slots_taken(job);
            self.report.runs_at_cap += u64::from(taken == most);
            self.demand(taken <= most, format_args!("cap: job {job} has {taken} slots of {most}"));
        }
        Some(seat)
    }

    /// How many slots the runs of `job` have on live workers.
    pub fn slots_taken(&self, job: JobId) -> u32 {
        let runs = self.settings.runs.get(&job).into_iter().flatten().filter_map(Weak::upgrade);
        runs.filter(|run| self.is_live(Some(run.0))).map(|run| run.1).sum()
    }

    /// Whether a deadline that was set for the job can have passed.
    pub(super) fn may_be_late(&self, root: TaskNo) -> bool {
        let wishes = self.settings.wishes.get(&root).into_iter().flatten();
        let mut deadlines = wishes.filter_map(|it| it.settings.deadline_unix_ms);
        deadlines.any(|at| Time::from_millis(at) <= self.clock.now())
    }

    /// The highest limit that may still hold anywhere, unless that is none.
    fn most_slots(&self, root: TaskNo) -> Option<u32> {
        let calm_since = |time: Time| match self.report.faults + self.report.crashes {
            0 => self.clock.now() - time,
            _ => self.since(time).saturating_sub(super::VERDICT_LIMIT),
        };
        let wishes = self.settings.wishes.get(&root)?.iter();
        let mut standing =
            wishes.filter(|it| it.replaced_at.is_none_or(|at| calm_since(at) < UPDATE_LIMIT));
        standing.try_fold(0, |most, wish| Some(wish.settings.max_slots?.max(most)))
    }

    fn root_of(&mut self, job: JobId) -> Option<TaskNo> {
        if self.is_strict() && !self.settings.roots.contains_key(&job) {
            let status = |home| self.state.bank(home).job_status(job, false);
            let name = status(job.home()).or_else(|| status(BankId::FIRST))?.name;
            self.settings.roots.insert(job, name.parse().ok()?);
        }
        self.settings.roots.get(&job).copied()
    }
}
