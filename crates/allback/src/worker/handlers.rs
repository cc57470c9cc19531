//! The task types that a worker knows.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use allback_protocol::codec;
use allback_protocol::scope::Continuation;
use allback_protocol::task::Kind;
use allback_worker::Handles;
use rustc_hash::FxHashMap;

use super::context::{Gathered, Kept, Then};
use super::dynamic::{self, DynamicTask, DynamicTypes};
use crate::table::OpenPassage;
use crate::{Context, Task, TaskError, payload};

#[derive(Default)]
pub(super) struct Handlers {
    by_kind: FxHashMap<Kind, Handler>,
    dynamic: Arc<DynamicTypes>,
}

struct Handler {
    name: &'static str,
    run: fn(&[u8], &mut Handles, &mut Context) -> Result<(), TaskError>,
}

impl Handlers {
    pub fn add<T: Task>(&mut self) {
        let run_json = |payload: &[u8], _: &mut Handles, cx: &mut Context| {
            serde_json::from_slice::<T>(payload)?.run(cx)
        };
        self.insert(Kind::of(T::NAME), Handler { name: T::NAME, run: run_task::<T> });
        self.insert(payload::json_kind(T::NAME), Handler { name: T::NAME, run: run_json });
    }

    pub fn add_dynamic(&mut self, name: &str, run: Box<dynamic::Run>) {
        if self.dynamic.by_name.is_empty() {
            self.add::<DynamicTask>();
        }
        let types = Arc::get_mut(&mut self.dynamic).expect("types are added before a worker runs");
        types.by_name.insert(name.into(), run);
        let run_json = |json: &[u8], _: &mut Handles, cx: &mut Context| {
            let task = cx.kept::<DynamicTypes>().task_from_json(cx.label.kind, json);
            task.expect("its kind led here").run(cx)
        };
        // A worker has its types for as long as the process runs.
        let name = String::from(name).leak();
        self.insert(payload::json_kind(name), Handler { name, run: run_json });
    }

    /// What the tasks of a new identity start with.
    pub fn new_kept(&self) -> Kept {
        let kept = Kept::default();
        kept.get_or(|| self.dynamic.clone());
        kept
    }

    fn insert(&mut self, kind: Kind, handler: Handler) {
        let name = handler.name;
        if let Some(other) = self.by_kind.insert(kind, handler) {
            panic!("the task types `{name}` and `{}` cannot be told apart: rename one", other.name);
        }
    }

    /// Runs a task. An error names it, and says what went wrong.
    #[inline(always)] // Part of every tiny task.
    pub fn run(
        &self,
        kind: Kind,
        payload: &[u8],
        tables: &mut Handles,
        cx: &mut Context,
    ) -> Result<(), String> {
        let Some(Handler { name, run }) = self.by_kind.get(&kind) else {
            return match kind {
                Continuation::KIND => self.run_continuation(payload, tables, cx),
                _ => Err(dynamic::unknown_type(self.by_kind.values().map(|handler| handler.name))),
            };
        };
        cx.name = name;
        let name = || match *name {
            DynamicTask::NAME => dynamic::name_in(payload).unwrap_or(name),
            name => name,
        };
        blame(cx, |_| name(), |cx| run(payload, tables, cx))
    }

    /// Runs a continuation, with its scope's results at hand.
    #[inline(never)]
    fn run_continuation(
        &self,
        payload: &[u8],
        tables: &mut Handles,
        cx: &mut Context,
    ) -> Result<(), String> {
        let continuation: Continuation =
            codec::decode(payload).map_err(|error| error.to_string())?;
        let of_results = tables.drain(continuation.task.tables.min(tables.len())..);
        cx.gathered = Some(Gathered::new(&continuation, of_results));
        let result = self.run(continuation.kind, continuation.task.payload, tables, cx);
        cx.gathered = None;
        result
    }
}

/// Decodes a task and runs it. They are one step so that the task is not moved in between, which
/// costs a tiny task more than decoding does.
#[inline]
fn run_task<T: Task>(
    payload: &[u8],
    tables: &mut Handles,
    cx: &mut Context,
) -> Result<(), TaskError> {
    let passage = OpenPassage::new(tables);
    match T::deserialize(&mut postcard::Deserializer::from_bytes(payload)) {
        Ok(task) => {
            drop(passage);
            task.run(cx)
        }
        Err(error) => Err(payload::encoding(error).into()),
    }
}

/// Runs the rest of a task that paused.
pub(super) fn run_rest(then: Then, cx: &mut Context) -> Result<(), String> {
    let result = blame(cx, |cx| cx.name, then);
    cx.gathered = None;
    result
}

/// Runs the user's code, and puts the task's name on whatever goes wrong.
#[inline]
fn blame<'a>(
    cx: &mut Context,
    name: impl FnOnce(&Context) -> &'a str,
    code: impl FnOnce(&mut Context) -> Result<(), TaskError>,
) -> Result<(), String> {
    match catch_unwind(AssertUnwindSafe(|| code(cx))) {
        Ok(Ok(())) => Ok(()),
        Ok(Err(error)) => Err(describe_error(name(cx), cx.depth(), error)),
        Err(panic) => Err(describe_panic(name(cx), cx.depth(), panic)),
    }
}

#[cold]
fn describe_error(name: &str, depth: u32, error: TaskError) -> String {
    format!("task `{name}` at depth {depth}: {error}")
}

#[cold]
fn describe_panic(name: &str, depth: u32, panic: Box<dyn Any + Send>) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("(no message)");
    format!("task `{name}` at depth {depth} panicked: {text}")
}
