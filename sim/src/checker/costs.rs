//! What each job's runs have really taken of the slots, to hold against what it is charged.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::link::Time;
use allback_protocol::status::{JobStatus, Verdict};

use super::Checker;
use crate::clock::Clock;
use crate::{Step, TaskNo};

/// Workers round each cost that they tell down to a microsecond.
const ROUNDING: f64 = 0.01;

/// One job's use of slots, on all workers together.
#[derive(Default)]
pub(super) struct Usage {
    slots: u32,
    changed_at: Time,
    until_then: Duration,
}

/// A run has its slots until this is dropped, as it also is when its process dies.
pub(crate) struct Occupancy {
    usage: Rc<RefCell<Usage>>,
    slots: u32,
    clock: Rc<Clock>,
}

impl Usage {
    fn advance_to(&mut self, now: Time) -> &mut Usage {
        self.until_then += (now - self.changed_at) * self.slots;
        self.changed_at = now;
        self
    }
}

impl Drop for Occupancy {
    fn drop(&mut self) {
        self.usage.borrow_mut().advance_to(self.clock.now()).slots -= self.slots;
    }
}

impl Checker {
    pub fn occupy(&mut self, job: JobId, slots: u32) -> Occupancy {
        let (usage, clock) = (self.job(job).usage.clone(), self.clock.clone());
        usage.borrow_mut().advance_to(clock.now()).slots += slots;
        Occupancy { usage, slots, clock }
    }

    /// No fault may have time counted twice. Without one, a verdict comes with the time of every run that counted.
    pub(super) fn check_cost(&mut self, root: TaskNo, status: &JobStatus) {
        let (id, charged, now) = (status.id, status.slot_seconds, self.clock.now());
        self.job(id).last_read = Some(status.clone());
        let job = &self.jobs[&id];
        // A job that has gone back is still charged for what it lost.
        let accounts = self.jobs.iter().filter(|(other, _)| self.shared_first_id(**other, id));
        let resumed = &self.jobs[&self.first_id(id)].earlier_usage;
        let lives = resumed.iter().chain(accounts.map(|(_, it)| &it.usage));
        let used: Duration = lives.map(|it| it.borrow_mut().advance_to(now).until_then).sum();
        let why = format_args!("cost: job {id} is charged {charged} s for {used:?}");
        self.demand(charged <= used.as_secs_f64() + 1e-6, why);
        self.demand(status.unfinished == 0, format_args!("cost: job {id} has ended, with tasks"));

        let is_calm = !self.may_have_lost_a_loan() && !self.has_removals();
        // Only one run of a batch is charged.
        let is_calm = is_calm && self.report.riders == 0;
        if is_calm && job.earlier_usage.is_empty() && status.verdict == Some(Verdict::Done) {
            let counted = self.program.tree(root).into_iter();
            let counted =
                counted.filter(|it| !job.optional.contains(it) && !self.program.is_limited(*it));
            let time =
                |step: &Step| if let Step::Work(time) = *step { time } else { Duration::ZERO };
            let least: Duration = counted
                .map(|it| {
                    self.program.steps(it).unwrap_or_default().iter().map(time).sum::<Duration>()
                })
                .sum();
            let why = format_args!("cost: job {id} is charged only {charged} s for {least:?}");
            self.demand(charged + ROUNDING >= least.as_secs_f64(), why);
        }
    }

    /// As the home of the job that began with `root` has it, or else as its client last read it.
    pub fn status(&self, root: TaskNo) -> Option<JobStatus> {
        let id = self.job_of(root)?;
        let at_home = self.state.ids().find_map(|bank| self.state.bank(bank).job_status(id, false));
        at_home.or_else(|| self.jobs.get(&id)?.last_read.clone())
    }
}
