//! Task types that are known only at run time, which is what other languages build on.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::task::Kind;
use serde::{Deserialize, Serialize};

use crate::{Context, TableRef, Task, TaskError, payload};

/// A task of a type that was added with [`Worker::dynamic_task`](crate::Worker::dynamic_task).
///
/// It is spawned and submitted like any other task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DynamicTask {
    /// The name of its type.
    pub name: String,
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

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let types = cx.kept::<DynamicTypes>();
        match types.by_name.get(&self.name) {
            Some(run) => run(self, cx),
            None => Err(unknown_type(types.by_name.keys().map(String::as_str)).into()),
        }
    }

    fn priority(&self) -> i32 {
        self.priority
    }
}

/// The dynamic task types that a worker knows. Tasks find them among what is [kept](Context::kept).
#[derive(Default)]
pub(super) struct DynamicTypes {
    pub by_name: BTreeMap<String, Box<Run>>,
}

pub(super) type Run = dyn Fn(DynamicTask, &mut Context) -> Result<(), TaskError> + Send + Sync;

impl DynamicTypes {
    /// The first task that was submitted in JSON as this kind, if it is of one of these types.
    pub fn task_from_json(&self, kind: Kind, json: &[u8]) -> Option<DynamicTask> {
        let name = self.by_name.keys().find(|name| payload::json_kind(name) == kind)?.clone();
        Some(DynamicTask { name, arguments: json.into(), ..DynamicTask::default() })
    }
}

/// The name in an encoded dynamic task, of which it is the first field.
pub(super) fn name_in(payload: &[u8]) -> Option<&str> {
    postcard::take_from_bytes(payload).ok().map(|(name, _)| name)
}

/// The error of a task whose type is none of `known`.
#[cold]
pub(super) fn unknown_type<'a>(known: impl Iterator<Item = &'a str>) -> String {
    let names: BTreeSet<_> = known.filter(|&name| name != DynamicTask::NAME).collect();
    format!("unknown task type; the worker knows only {}", Vec::from_iter(names).join(", "))
}
