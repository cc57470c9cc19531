//! Exit codes, which tell the verdicts apart.

use allback::status::Verdict;

/// How a command ended. Bad flags end with 2, as clap has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Success = 0,
    Error = 1,
    Failed = 3,
    Cancelled = 4,
    StillRunning = 5,
    WrongAnswer = 6,
    /// A replica or a drained worker has stopped for good, and must not be started again.
    Removed = 7,
    /// A replica's cluster was stopped. To start it again would start the cluster.
    Stopped = 8,
    Suspended = 9,
    /// A replica has ended at a signal, and may still have its seat.
    FolderNeeded = 10,
    Interrupted = 130,
}

pub const HELP: &str = "\
Exit codes:
  0 success, or the job is done    3 the job failed       5 the job is still running
  1 an error   2 bad flags         4 it was cancelled     6 a benchmark's answer is wrong
  7 a replica was drained, or its bank removed           8 its cluster was stopped
  9 the job was suspended         10 a replica has ended, and its folder is still needed";

impl From<Option<&Verdict>> for Exit {
    fn from(verdict: Option<&Verdict>) -> Exit {
        match verdict {
            Some(Verdict::Done) => Exit::Success,
            Some(Verdict::Failed { .. }) => Exit::Failed,
            Some(Verdict::Cancelled) => Exit::Cancelled,
            Some(Verdict::Suspended { .. }) => Exit::Suspended,
            None => Exit::StillRunning,
        }
    }
}
