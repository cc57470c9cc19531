//! What a task that has failed carries with it to its [next try](crate::bank::lifecycle::retries).

use serde::{Deserialize, Serialize};

/// What is next for a task that has failed, once it is out of the queue or channel that it is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Next {
    /// A try, at whichever bank is best.
    Try,
    /// A try at this bank. If it could be sent on, it might go round for ever.
    TryHere,
    /// It is given up, unless its job has run for so long that it deserves more tries.
    Judgement,
    /// It is given up.
    End,
    /// It was parked, and begins anew.
    Pardon,
}

/// Of a task that names another to take its place if it fails.
///
/// The bank never has that other task, whose tables may be lost with the run that crashed. It has the first run
/// once more, and its worker replaces it as soon as it has named the other again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replacement {
    Named,
    Due,
}

/// What was lost with a run that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cost {
    Run,
    Process,
}
