//! What users implement.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Context;

/// A piece of work. Its fields are its arguments, and may include [`TableRef`](crate::TableRef)s.
pub trait Task: Serialize + DeserializeOwned + 'static {
    /// Names this type across the cluster.
    const NAME: &'static str;

    /// Does the work, on a thread of its own. It may block, and may take hours.
    ///
    /// **It may run more than once**, even on two workers at the same time. Exactly one run counts:
    /// only that one's children, results and counts take effect.
    ///
    /// After an error or a panic the task runs again. The third ends its job as failed.
    fn run(self, cx: &mut Context) -> Result<(), TaskError>;

    /// Among a job's tasks that wait in one place, higher runs first.
    fn priority(&self) -> i32 {
        0
    }
}

/// Any error that a task may end in.
pub type TaskError = Box<dyn std::error::Error + Send + Sync>;
