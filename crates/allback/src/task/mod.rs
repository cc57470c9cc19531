//! What users implement.

mod dynamic;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::dynamic::{DynamicTask, Prioritized};
use crate::{Context, Error, TaskError};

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

    /// How many of its worker's slots it takes, for a task that keeps several cores busy: 1 to 65,536.
    ///
    /// It runs only on a worker that has as many. While there is none it waits, and the status says so.
    /// A task with more than one goes wherever there is room, whatever [`Place`](crate::Place) it wishes for.
    #[inline(always)]
    fn slots(&self) -> u32 {
        1
    }

    /// The [pool](crate::WorkerOptions::pool) of workers that must run it, if not `default`. Children do not inherit it.
    ///
    /// While that has no worker the task waits, and the status says so.
    #[inline(always)]
    fn pool(&self) -> Option<&str> {
        None
    }

    /// Makes it **sticky**: tasks with equal keys run on the same worker, however many wait there and whoever is idle.
    /// Use it for state that is slow to load, and that tasks [keep](Context::kept) between them.
    ///
    /// A key moves only if its worker is gone, leaving or sick, or to give a new worker its share. So a task must still
    /// load what it does not find. The key overrides any wish for a [`Place`](crate::Place). Unique tasks, shared goals and tasks for another host cannot have one.
    #[inline(always)]
    fn sticky_key(&self) -> Option<u64> {
        None
    }

    #[doc(hidden)]
    #[inline(always)]
    fn as_dynamic(&self) -> Option<&DynamicTask> {
        None
    }
}

/// How many slots a task takes besides the first.
#[inline(always)] // Part of every tiny task.
pub(crate) fn extra_slots(task: &impl Task) -> Result<u16, Error> {
    let slots = task.slots();
    slots.wrapping_sub(1).try_into().map_err(|_| Error::BadSlots(slots))
}
