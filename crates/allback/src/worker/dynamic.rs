//! Task types that are known only at run time, which is what other languages build on.

use serde::{Deserialize, Serialize};

use crate::{Context, TableRef, Task, TaskError};

/// A task of a type that was added with [`Worker::dynamic_task`](crate::Worker::dynamic_task).
///
/// It is spawned and submitted like any other task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DynamicTask {
    /// The name of its type.
    pub name: String,
    /// Only a worker that has that type [in this shape](crate::Worker::dynamic_task_shaped) runs it.
    /// It is empty in a task that is running.
    #[serde(skip)]
    pub shape: String,
    /// Means whatever its type says. A first task that was submitted in JSON has that text here.
    #[serde(with = "serde_bytes")]
    pub arguments: Vec<u8>,
    /// The tables that it refers to.
    pub tables: Vec<TableRef>,
    /// See [`Task::priority`].
    pub priority: i32,
}

impl Task for DynamicTask {
    const NAME: &'static str = "dynamic";

    fn run(self, _: &mut Context) -> Result<(), TaskError> {
        Err("a dynamic task has no code of its own: spawn it".into())
    }

    fn priority(&self) -> i32 {
        self.priority
    }

    fn as_dynamic(&self) -> Option<&DynamicTask> {
        Some(self)
    }
}

impl DynamicTask {
    /// A task that has this as its `shape` brings its own code. Whatever its `name`, it goes to a
    /// worker that has added a type of this name, as `allback_prover::allow_programs` does.
    pub const SHIPPED: &str = allback_protocol::kind::SHIPPED;

    /// Such a task's last table is its program. Its name ends in one of these for each earlier program before that.
    #[doc(hidden)]
    pub const EARLIER_PROGRAM: &str = " +";

    /// The name and arguments in an encoded one.
    pub(super) fn peek(payload: &[u8]) -> Option<(&str, &[u8])> {
        postcard::from_bytes(payload).ok()
    }

    /// The same task, with a [float](Task::float_priority) in place of its priority.
    pub fn with_priority(self, priority: f64) -> Prioritized {
        Prioritized { task: self, priority, slots: 1 }
    }
}

/// A [`DynamicTask`] whose priority is a float, and which may take several slots.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Prioritized {
    task: DynamicTask,
    #[serde(skip)]
    priority: f64,
    #[serde(skip)]
    slots: u32,
}

impl Prioritized {
    /// The same task, which takes so many [slots](Task::slots).
    pub fn with_slots(self, slots: u32) -> Prioritized {
        Prioritized { slots, ..self }
    }
}

impl Task for Prioritized {
    const NAME: &'static str = DynamicTask::NAME;

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        self.task.run(cx)
    }

    fn slots(&self) -> u32 {
        self.slots
    }

    fn float_priority(&self) -> f64 {
        self.priority
    }

    fn as_dynamic(&self) -> Option<&DynamicTask> {
        Some(&self.task)
    }
}
