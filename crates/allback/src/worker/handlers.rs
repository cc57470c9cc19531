//! The task types that a worker knows.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use allback_protocol::activity::{MAX_ARGUMENTS_BYTES, cut};
use allback_protocol::kind::TaskTypes;
use allback_protocol::limits::MAX_NAME_BYTES;
use allback_protocol::scope::Continuation;
use allback_protocol::task::Kind;
use allback_protocol::text::json_on_one_line;
use allback_protocol::{codec, pool};
use allback_worker::Handles;
use rustc_hash::FxHashMap;

use super::failure::{self, Failure};
use crate::DynamicTask;
use crate::payload::decode_json;
use crate::run_state::{Gathered, Then};
use crate::table::{OpenPassage, with_tables};
use crate::{Context, Task, TaskError, payload, shape};

#[derive(Default)]
pub(super) struct Handlers {
    by_kind: FxHashMap<Kind, Handler>,
    /// Of those with one name, the last reads tasks in JSON.
    types: Vec<Type>,
    listed: TaskTypes,
}

struct Type {
    kind: Kind,
    shape: String,
    handler: Handler,
    json_handler: Handler,
}

#[derive(Clone)]
pub(super) struct Handler {
    name: &'static str,
    run: Arc<RunFn>,
    form: Form,
}

/// How people are shown a payload.
#[derive(Clone, Copy)]
enum Form {
    /// A Rust type's, which this turns into JSON.
    Typed(fn(&[u8], &mut Handles) -> Option<String>),
    Dynamic,
    Json,
}

type RunFn = dyn Fn(&[u8], &mut Handles, &mut Context) -> Result<(), TaskError> + Send + Sync;

impl Handlers {
    pub fn add<T: Task>(&mut self) {
        self.add_shaped::<T>(shape::describe::<T>().unwrap_or_else(|error| panic!("{error}")));
    }

    pub fn add_with_stored_aliases<T: Task>(&mut self) {
        if let Ok(Some(shape)) = shape::describe_without_aliases::<T>() {
            self.add_shaped::<T>(shape);
        }
        self.add::<T>();
    }

    fn add_shaped<T: Task>(&mut self, shape: String) {
        self.insert(
            T::NAME,
            shape,
            Form::Typed(to_json::<T>),
            Arc::new(|payload, tables, cx| decode_and(payload, tables, |task: T| task.run(cx))),
            Arc::new(|json, tables, cx| decode_json::<T>(json, tables)?.run(cx)),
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
            Form::Dynamic,
            Arc::new(move |payload, tables, cx| decode_and(payload, tables, |task| run(task, cx))),
            Arc::new(move |json, tables, cx| {
                if !tables.is_empty() {
                    return Err(
                        "only a task that is written in Rust can be given tables in JSON".into()
                    );
                }
                let task = DynamicTask {
                    name: name.into(),
                    arguments: json_on_one_line(json),
                    ..Default::default()
                };
                run_json(task, cx)
            }),
        );
    }

    /// Makes all types known in each of `pools`, and in no other. No task can run before this.
    pub fn enter(&mut self, pools: &[&str]) {
        let mut listed = Vec::new();
        for (at, Type { kind, handler, json_handler, .. }) in self.types.iter().enumerate() {
            // A bank finds the type that has read a task in JSON by its name, so no other may have that.
            let is_last = self.types[at + 1..].iter().all(|it| it.handler.name != handler.name);
            let name = if is_last { handler.name.to_string() } else { earlier(handler.name) };
            for pool in pools {
                let [own, json] = [*kind, Kind::of_json(handler.name)].map(|it| it.in_pool(pool));
                self.by_kind.insert(own, handler.clone());
                self.by_kind.extend([json, own.in_json()].map(|it| (it, json_handler.clone())));
                listed.extend([own, json].map(|it| (it, pool::join(&name, pool).into_owned())));
            }
        }
        self.listed = listed.into_iter().collect();
    }

    pub fn types(&self) -> TaskTypes {
        self.listed.clone()
    }

    /// The name of the type of this kind.
    pub fn name(&self, kind: Kind) -> Option<&str> {
        self.by_kind.get(&kind.without_results()).map(|handler| handler.name)
    }

    /// The name by which people know a task. A dynamic one has its own.
    pub fn name_of<'a>(&self, kind: Kind, payload: &'a [u8]) -> &'a str {
        let Some((handler, payload)) = self.open(kind, payload) else { return "?" };
        let own = matches!(handler.form, Form::Dynamic).then(|| DynamicTask::peek(payload));
        own.flatten().map_or(handler.name, |(name, _)| match handler.name {
            // A first task has its program's digest there.
            DynamicTask::SHIPPED => name.split('@').next().unwrap_or(name),
            _ => name,
        })
    }

    /// The start of a task's arguments, if they can be shown as text. This runs the user's code, which may
    /// be slow or recurse deeply.
    pub fn arguments(&self, kind: Kind, payload: &[u8], tables: &mut Handles) -> Option<String> {
        let (handler, payload) = self.open(kind, payload)?;
        let mut text = match handler.form {
            // The user's own decoding may be what panicked.
            Form::Typed(to_json) => {
                catch_unwind(AssertUnwindSafe(|| to_json(payload, tables))).ok()??
            }
            Form::Dynamic => str::from_utf8(DynamicTask::peek(payload)?.1).ok()?.into(),
            Form::Json => str::from_utf8(payload).ok()?.into(),
        };
        cut(&mut text, MAX_ARGUMENTS_BYTES);
        (!text.is_empty()).then_some(text)
    }

    /// A task's handler, and its payload without any results of its scope.
    fn open<'a>(&self, kind: Kind, mut payload: &'a [u8]) -> Option<(&Handler, &'a [u8])> {
        if kind.has_results() {
            payload = codec::decode::<Continuation>(payload).ok()?.task.payload;
        }
        Some((self.by_kind.get(&kind.without_results())?, payload))
    }

    /// Lets people see how two fingerprints in a status differ.
    pub fn log(&self) {
        for Type { kind, shape, handler: Handler { name, .. }, .. } in &self.types {
            tracing::info!(name, fingerprint = %kind, shape, "knows a task type");
        }
    }

    fn insert(
        &mut self,
        name: &'static str,
        shape: String,
        form: Form,
        run: Arc<RunFn>,
        run_json: Arc<RunFn>,
    ) {
        let kind = Kind::new(name, &shape);
        if let Some(other) = self.types.iter().find(|other| other.kind == kind) {
            panic!(
                "the task types `{name}` and `{}` cannot be told apart: give one another name or version",
                other.handler.name
            );
        }
        let json_handler = Handler { name, run: run_json, form: Form::Json };
        self.types.push(Type { kind, shape, handler: Handler { name, run, form }, json_handler });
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
        let Handler { name, run, .. } = match *last {
            Some((same, handler)) if same == kind => handler,
            _ => match self.by_kind.get(&kind) {
                Some(handler) => last.insert((kind, handler)).1,
                None => return self.run_continuation(kind, payload, tables, cx),
            },
        };
        cx.name = name;
        attempt(cx, |cx| run(payload, tables, cx))
            .map_err(|failure| self.explain(failure, kind, payload, tables, cx))
    }

    #[cold]
    #[inline(never)]
    fn explain(
        &self,
        failure: Failure,
        kind: Kind,
        payload: &[u8],
        tables: &mut Handles,
        cx: &mut Context,
    ) -> String {
        failure.explain(self.name_of(kind, payload), self.arguments(kind, payload, tables), cx)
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

/// What a bank calls a type that has the `name` of a later one.
fn earlier(name: &str) -> String {
    const SUFFIX: &str = " (earlier)";
    format!("{}{SUFFIX}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - SUFFIX.len())])
}

/// Decodes a task and runs it. They are one step so that the task is not moved in between, which
/// costs a tiny task more than decoding does.
#[inline(always)]
fn decode_and<T: Task>(
    payload: &[u8],
    tables: &mut Handles,
    run: impl FnOnce(T) -> Result<(), TaskError>,
) -> Result<(), TaskError> {
    let payload = payload::take_origins(payload, tables);
    let (passage, mut decoder) =
        (OpenPassage::new(tables), postcard::Deserializer::from_bytes(payload));
    match (T::deserialize(&mut decoder), decoder.finalize()) {
        (Ok(task), Ok([])) => {
            drop(passage);
            run(task)
        }
        (Ok(_), _) => Err(payload::misread::<T>().into()),
        (Err(error), _) => Err(payload::encoding(error).into()),
    }
}

/// Runs the rest of a task that paused.
pub(super) fn run_rest(then: Then, cx: &mut Context) -> Result<(), String> {
    let result = attempt(cx, then).map_err(|failure| failure.explain(cx.name, None, cx));
    cx.gathered = None;
    result
}

/// Runs the user's code.
#[inline]
fn attempt(
    cx: &mut Context,
    code: impl FnOnce(&mut Context) -> Result<(), TaskError>,
) -> Result<(), Failure> {
    let failure = match catch_unwind(AssertUnwindSafe(|| code(cx))) {
        // A task that stops because a call told it to has not done its work, so that run must not count.
        Ok(Ok(())) if cx.was_told_to_stop && !cx.is_cancelled() => {
            Failure::Error("it returned after a call had given `Cancelled` or `Fenced`".into())
        }
        Ok(Ok(())) => return Ok(()),
        Ok(Err(error)) => Failure::Error(error),
        Err(panic) => Failure::Panic(panic),
    };
    cx.was_hindered = cx.was_hindered || failure::may_be_due_to_a_signal(cx);
    Err(failure)
}

fn to_json<T: Task>(payload: &[u8], tables: &mut Handles) -> Option<String> {
    let task: T = with_tables(tables, || postcard::from_bytes(payload)).ok()?;
    // Writing fails once this is full, so it never recurses deeply.
    let mut start = vec![0; MAX_ARGUMENTS_BYTES + 8];
    let mut room = &mut start[..];
    let written = with_tables(&mut Handles::new(), || serde_json::to_writer(&mut room, &task));
    let len = MAX_ARGUMENTS_BYTES + 8 - room.len();
    written
        .map_or_else(|error| error.is_io(), |()| true)
        .then(|| String::from_utf8_lossy(&start[..len]).into())
}

#[test]
fn a_worker_reads_the_kind_that_6b514bc1_gave_an_enum_with_aliases_only_if_it_is_asked_to() {
    #[derive(serde::Serialize, serde::Deserialize)]
    enum Rule {
        #[serde(alias = "Blast")]
        Auto,
        Cases,
    }
    impl Task for Rule {
        const NAME: &'static str = "rule";

        fn run(self, _: &mut Context) -> Result<(), TaskError> {
            Ok(())
        }
    }
    let stored = Kind::new("rule", "version 0 of [Auto: () | Blast: () | Cases: ()]");
    let kinds = [stored, shape::kind_of::<Rule>().unwrap()];
    let (mut plain, mut asked) = (Handlers::default(), Handlers::default());
    plain.add::<Rule>();
    asked.add_with_stored_aliases::<Rule>();
    [&mut plain, &mut asked].into_iter().for_each(|it| it.enter(&[pool::DEFAULT]));
    assert_eq!(kinds.map(|it| plain.name(it)), [None, Some("rule")]);
    assert_eq!(kinds.map(|it| asked.name(it)), [Some("rule"); 2]);
}
