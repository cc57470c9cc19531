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
    /// Means whatever its type says. A task [in JSON](DynamicTask::JSON) has that text here.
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

    /// A first task's name ends in its program's digest. This and that of the files beside the code may follow.
    #[doc(hidden)]
    pub const OTHER_FILES: &str = "/";

    /// A task that has this as its `shape` has JSON as its `arguments`. Any type of its name reads that, or else fails.
    /// A zero byte in it stands for the next of its `tables`, which only a Rust type can be given.
    pub const JSON: &str = allback_protocol::kind::JSON;

    /// A task of a type that this program knows only by name, in any language.
    pub fn json(name: &str, json: &str) -> DynamicTask {
        let (name, shape) = (name.into(), DynamicTask::JSON.into());
        DynamicTask { name, shape, arguments: json.into(), ..DynamicTask::default() }
    }

    /// The same task, in this [pool](Task::pool) or in none.
    pub fn with_pool(self, pool: Option<String>) -> Prioritized {
        let priority = self.priority.into();
        self.with_priority(priority).with_pool(pool)
    }

    pub(crate) fn is_json(&self) -> bool {
        self.shape == DynamicTask::JSON
    }

    /// Splits the digest of the files beside the code off the name of a shipped first task.
    pub(crate) fn split_other_files(name: &str) -> (&str, Option<&str>) {
        match name.rsplit_once(DynamicTask::OTHER_FILES) {
            Some((rest, digest)) if blake3::Hash::from_hex(digest).is_ok() => (rest, Some(digest)),
            _ => (name, None),
        }
    }

    /// The name and arguments in an encoded one.
    pub(crate) fn peek(payload: &[u8]) -> Option<(&str, &[u8])> {
        postcard::from_bytes(payload).ok()
    }

    /// The same task, with a [float](Task::float_priority) in place of its priority.
    pub fn with_priority(self, priority: f64) -> Prioritized {
        Prioritized { task: self, priority, slots: 1, sticky_key: None, pool: None }
    }
}

/// A [`DynamicTask`] whose priority is a float, and which may have the other options of a [`Task`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Prioritized {
    task: DynamicTask,
    #[serde(skip)]
    priority: f64,
    #[serde(skip)]
    slots: u32,
    #[serde(skip)]
    sticky_key: Option<u64>,
    #[serde(skip)]
    pool: Option<String>,
}

impl Prioritized {
    /// The same task, which takes so many [slots](Task::slots).
    pub fn with_slots(self, slots: u32) -> Prioritized {
        Prioritized { slots, ..self }
    }

    /// The same task, with this [sticky key](Task::sticky_key) or none.
    pub fn with_sticky_key(self, sticky_key: Option<u64>) -> Prioritized {
        Prioritized { sticky_key, ..self }
    }

    /// The same task, in this [pool](Task::pool) or in none.
    pub fn with_pool(self, pool: Option<String>) -> Prioritized {
        Prioritized { pool, ..self }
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

    fn sticky_key(&self) -> Option<u64> {
        self.sticky_key
    }

    fn pool(&self) -> Option<&str> {
        self.pool.as_deref()
    }

    fn float_priority(&self) -> f64 {
        self.priority
    }

    fn as_dynamic(&self) -> Option<&DynamicTask> {
        Some(&self.task)
    }
}
