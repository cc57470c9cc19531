//! The task types that a worker knows.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use allback_protocol::codec;
use allback_protocol::kind::TaskTypes;
use allback_protocol::scope::Continuation;
use allback_protocol::task::Kind;
use allback_worker::Handles;
use rustc_hash::FxHashMap;

use super::context::{Gathered, Then};
use super::dynamic::DynamicTask;
use crate::payload::Strict;
use crate::table::OpenPassage;
use crate::{Context, Task, TaskError, payload, shape};

#[derive(Default)]
pub(super) struct Handlers {
    by_kind: FxHashMap<Kind, Handler>,
    /// Each type's name and shape.
    shapes: Vec<(&'static str, String)>,
}

pub(super) struct Handler {
    name: &'static str,
    run: Box<Run>,
}

type Run = dyn Fn(&[u8], &mut Handles, &mut Context) -> Result<(), TaskError> + Send + Sync;

impl Handlers {
    pub fn add<T: Task>(&mut self) {
        let shape = shape::describe::<T>().unwrap_or_else(|error| panic!("{error}"));
        self.insert(
            T::NAME,
            shape,
            Box::new(|payload, tables, cx| decode_and(payload, tables, |task: T| task.run(cx))),
            Box::new(|json, _, cx| serde_json::from_slice::<Strict<T>>(json)?.0.run(cx)),
        );
    }

    pub fn add_dynamic(
        &mut self,
        name: &str,
        shape: &str,
        run: impl Fn(DynamicTask, &mut Context) -> Result<(), TaskError> + Send + Sync + 'static,
    ) {
        // A worker has its types for as long as the process runs.
        let (name, run) = (&*String::from(name).leak(), Arc::new(run));
        let run_json = run.clone();
        self.insert(
            name,
            shape.into(),
            Box::new(move |payload, tables, cx| decode_and(payload, tables, |task| run(task, cx))),
            Box::new(move |json, _, cx| {
                let task =
                    DynamicTask { name: name.into(), arguments: json.into(), ..Default::default() };
                run_json(task, cx)
            }),
        );
    }

    pub fn types(&self) -> TaskTypes {
        self.by_kind.iter().map(|(&kind, handler)| (kind, handler.name)).collect()
    }

    /// The name of the type of this kind.
    pub fn name(&self, kind: Kind) -> Option<&str> {
        self.by_kind.get(&kind.without_results()).map(|handler| handler.name)
    }

    /// Lets people see how two fingerprints in a status differ.
    pub fn log(&self) {
        for (name, shape) in &self.shapes {
            tracing::info!(name, fingerprint = %Kind::new(name, shape), shape, "knows a task type");
        }
    }

    fn insert(&mut self, name: &'static str, shape: String, run: Box<Run>, run_json: Box<Run>) {
        for (kind, run) in [(Kind::new(name, &shape), run), (Kind::of_json(name), run_json)] {
            if let Some(other) = self.by_kind.insert(kind, Handler { name, run }) {
                panic!(
                    "the task types `{name}` and `{}` cannot be told apart: rename one",
                    other.name
                );
            }
        }
        self.shapes.push((name, shape));
    }

    /// Runs a task. An error names it, and says what went wrong.
    ///
    /// A task is mostly of the same type as the `last` one, which saves looking that up.
    #[inline(always)] // Part of every tiny task.
    pub fn run<'a>(
        &'a self,
        kind: Kind,
        last: &mut Option<(Kind, &'a Handler)>,
        payload: &[u8],
        tables: &mut Handles,
        cx: &mut Context,
    ) -> Result<(), String> {
        let Handler { name, run } = match *last {
            Some((same, handler)) if same == kind => handler,
            _ => match self.by_kind.get(&kind) {
                Some(handler) => last.insert((kind, handler)).1,
                None => return self.run_continuation(kind, payload, tables, cx),
            },
        };
        cx.name = name;
        blame(cx, |cx| run(payload, tables, cx))
    }

    /// Runs a continuation, with its scope's results at hand.
    #[inline(never)]
    fn run_continuation(
        &self,
        kind: Kind,
        payload: &[u8],
        tables: &mut Handles,
        cx: &mut Context,
    ) -> Result<(), String> {
        if !kind.has_results() {
            cx.excuse();
            return Err(format!("a task of the unknown type {kind} came to this worker"));
        }
        let continuation: Continuation =
            codec::decode(payload).map_err(|error| error.to_string())?;
        let of_results = tables.drain(continuation.task.tables.min(tables.len())..);
        cx.gathered = Some(Gathered::new(&continuation, of_results));
        let result =
            self.run(kind.without_results(), &mut None, continuation.task.payload, tables, cx);
        cx.gathered = None;
        result
    }
}

/// Decodes a task and runs it. They are one step so that the task is not moved in between, which
/// costs a tiny task more than decoding does.
#[inline(always)]
fn decode_and<T: Task>(
    payload: &[u8],
    tables: &mut Handles,
    run: impl FnOnce(T) -> Result<(), TaskError>,
) -> Result<(), TaskError> {
    let passage = OpenPassage::new(tables);
    match T::deserialize(&mut postcard::Deserializer::from_bytes(payload)) {
        Ok(task) => {
            drop(passage);
            run(task)
        }
        Err(error) => Err(payload::encoding(error).into()),
    }
}

/// Runs the rest of a task that paused.
pub(super) fn run_rest(then: Then, cx: &mut Context) -> Result<(), String> {
    let result = blame(cx, then);
    cx.gathered = None;
    result
}

/// Runs the user's code, and puts the task's name on whatever goes wrong.
#[inline]
fn blame(
    cx: &mut Context,
    code: impl FnOnce(&mut Context) -> Result<(), TaskError>,
) -> Result<(), String> {
    match catch_unwind(AssertUnwindSafe(|| code(cx))) {
        Ok(Ok(())) => Ok(()),
        Ok(Err(error)) => Err(describe_error(cx.name, cx.depth(), error)),
        Err(panic) => Err(describe_panic(cx.name, cx.depth(), panic)),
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
