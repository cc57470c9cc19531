//! How runs have gone on a worker, and what its bank makes of that.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::kind::{Kind, SHIPPED};
use crate::{JobId, TaskId};

/// One commit sums up the runs of at most so many jobs and types.
pub const MAX_SUCCESSES: usize = 16;
/// What doubling a time adds to its logarithm.
pub const DOUBLING: i64 = 16;
/// The [weight](Successes::weight) of a run that was long enough to be timed. Any other has 1.
pub const WHOLE_RUN: i64 = 8;
/// The time whose logarithm is 0. Shorter ones count as this, since they say more of a busy core than of its speed.
const SHORTEST: Duration = Duration::from_millis(2);
/// That of 25 days.
const LONGEST_LOG: u64 = 30 * DOUBLING as u64;

/// The tasks that run the same code: those of one type.
///
/// All shipped programs have one type between them, so there each job is a sort of its own. Otherwise a
/// worker that lacks one job's package would be kept from all the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sort {
    /// Their type.
    pub kind: Kind,
    /// Their job, if they are of a shipped program.
    pub job: Option<JobId>,
}

impl Sort {
    /// That of a task.
    pub fn of(job: JobId, kind: Kind) -> Sort {
        let is_shipped = kind.has_same_name(const { Kind::of(SHIPPED) });
        Sort { kind: kind.without_results(), job: is_shipped.then_some(job) }
    }
}

/// The tasks of one job and type that have finished on a worker since its last commit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Successes {
    /// Their job.
    pub job: JobId,
    /// Their type.
    pub kind: Kind,
    /// How many they are.
    pub tasks: u32,
    /// The sum of the logarithms of their times, and that of the squares of those.
    logs: u64,
    squares: u64,
    /// How many took longer than the shortest time that is told apart.
    timed: u32,
    /// How many were sticky. Those say nothing of their worker's speed, since no other has the tasks of its keys.
    sticky: u32,
}

impl Successes {
    /// So many `tasks`, which have taken this `time` between them.
    #[inline]
    pub fn new(job: JobId, kind: Kind, tasks: u32, time: Duration) -> Successes {
        let shortest = SHORTEST * tasks.max(1);
        let log = || (time.div_duration_f32(shortest).log2() * DOUBLING as f32) as u64;
        let log = if time > shortest { log().min(LONGEST_LOG) } else { 0 };
        let logs = u64::from(tasks) * log;
        Successes {
            job,
            kind,
            tasks,
            logs,
            squares: logs * log,
            timed: if time > shortest { tasks } else { 0 },
            sticky: 0,
        }
    }

    /// So many `tasks` that a sticky one's run has finished.
    pub fn sticky(job: JobId, kind: Kind, tasks: u32) -> Successes {
        Successes { sticky: tasks, ..Successes::new(job, kind, tasks, Duration::ZERO) }
    }

    /// Adds `more` of the same job and type.
    #[inline]
    pub fn merge(&mut self, more: Successes) {
        self.tasks = self.tasks.saturating_add(more.tasks);
        self.timed = self.timed.saturating_add(more.timed);
        self.sticky = self.sticky.saturating_add(more.sticky);
        (self.logs, self.squares) = (self.logs + more.logs, self.squares + more.squares);
    }

    /// How much they say about speed, where one run is [`WHOLE_RUN`]. The inner nodes of a tree are tiny on any
    /// machine, and would clear a slow one if they weighed as much as its leaves.
    pub fn weight(&self) -> i64 {
        i64::from(self.tasks.saturating_sub(self.sticky))
            + (WHOLE_RUN - 1) * i64::from(self.timed.min(self.tasks))
    }

    /// The same without the runs that were too short to be timed.
    pub fn timed_weight(&self) -> i64 {
        WHOLE_RUN * i64::from(self.timed.min(self.tasks))
    }

    /// The weighted mean of the logarithms of their times, and that of the squares. Both are small, whatever was sent.
    pub fn mean_log_and_square(&self) -> (i64, i64) {
        let mean = |sum: u64, most: u64| {
            (sum.saturating_mul(WHOLE_RUN as u64) / self.weight().max(1) as u64).min(most) as i64
        };
        (mean(self.logs, LONGEST_LOG), mean(self.squares, LONGEST_LOG.pow(2)))
    }
}

/// The time that has this logarithm.
pub fn time_of_log(log: i64) -> Duration {
    SHORTEST.mul_f64((log as f64 / DOUBLING as f64).exp2())
}

/// Which runs on a slow worker are late.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Late {
    /// Their job.
    pub job: JobId,
    /// Their type.
    pub kind: Kind,
    /// How long they have run, at least.
    pub after_ms: u32,
}

/// A run that has ended without finishing its task.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailedRun {
    /// Its task.
    pub task: TaskId,
    /// Whose fault that is, as far as its worker can tell.
    pub blame: Blame,
    /// Names the task, and says what went wrong.
    pub error: String,
    /// How long it ran.
    pub ran_ms: u32,
}

/// Whom a failed run counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Blame {
    /// The task erred. Only its runs elsewhere can show whether its worker was at fault instead.
    Task,
    /// The task was hindered, or has excused itself. That never counts toward failing it.
    Worker,
    /// The worker stopped the run, so that it goes elsewhere.
    Nobody,
    /// The task can run nowhere, and another try would not help.
    Final,
    /// The worker stopped the run because it was [late](Late).
    Slowness,
    /// The run lacked memory, which earlier runs may have left behind. The worker restarts, and the task should be
    /// the first that a new process gets.
    Leftovers,
    /// The task has made more of something than any run may.
    Limit,
    /// The task is [rechecked](crate::recheck), and no other host has had the effects of this run yet.
    Witness(crate::recheck::Testimony),
    /// The worker's host has been outvoted in the task's job, and has not run it.
    Barred,
}

/// A sort of task that a worker is kept from, but for a trial now and then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bar {
    /// The name of the type.
    pub task_type: String,
    /// The job, if the type is that of shipped programs.
    pub job: Option<JobId>,
    /// What is wrong.
    pub flaw: Flaw,
    /// The evidence, for people.
    pub reason: String,
}

/// What can be wrong with a worker that is alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    /// Tasks fail there that succeed elsewhere.
    Sick,
    /// Tasks take many times as long there.
    Slow,
}

impl Flaw {
    /// Its name, for people and scripts.
    pub fn word(self) -> &'static str {
        match self {
            Flaw::Sick => "sick",
            Flaw::Slow => "slow",
        }
    }
}
