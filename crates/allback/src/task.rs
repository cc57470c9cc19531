//! What users implement.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Context, DynamicTask};

/// A piece of work. Its fields are its arguments, and may include [`TableRef`](crate::TableRef)s.
pub trait Task: Serialize + DeserializeOwned + 'static {
    /// Names this type across the cluster.
    const NAME: &'static str;

    /// A task runs only on workers that have its type in the same shape and the same version.
    ///
    /// The shape is found by itself: the names, order and types of fields and variants, at every
    /// depth. Raise the version for a change that this does not show, such as a new unit for a number.
    const VERSION: u32 = 0;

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

    /// The same as a float: implement either. Priorities are compared to 24 significant bits, and NaN is 0.
    #[inline(always)]
    fn float_priority(&self) -> f64 {
        self.priority().into()
    }

    #[doc(hidden)]
    #[inline(always)]
    fn as_dynamic(&self) -> Option<&DynamicTask> {
        None
    }
}

/// Any error that a task may end in.
pub type TaskError = Box<dyn std::error::Error + Send + Sync>;
