//! How runs have gone on a worker, and what its bank makes of that.

use serde::{Deserialize, Serialize};

use crate::kind::{Kind, SHIPPED};
use crate::{JobId, TaskId};

/// One commit sums up the runs of at most so many jobs and types.
pub const MAX_SUCCESSES: usize = 16;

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
}

impl Flaw {
    /// Its name, for people and scripts.
    pub fn word(self) -> &'static str {
        match self {
            Flaw::Sick => "sick",
        }
    }
}
