//! A task's calls, each of which its worker makes on the real `Context`.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback::Error;
use allback::limits::MAX_NAME_BYTES;
use allback_prover::python::wire::{self, Body, Closing, Method, Number, Table};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyMemoryView};
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;

use crate::error::raise;
use crate::link::{Held, Link, Turn};
use crate::output::{self, Score};
use crate::table::{self, TableRef};
use crate::task::{self, Call};
use crate::view;
use crate::writer::{Given, PendingTable, Writer};

/// A child or a result of more may be refused for its size. That call waits, so that the task can catch the error.
const SURELY_FITS_BYTES: usize = allback::MAX_PAYLOAD_BYTES / 2;

#[pyclass(frozen, module = "allback._native")]
pub(crate) struct Context {
    pub turn: Turn,
    #[pyo3(get)]
    pub depth: u32,
    #[pyo3(get)]
    pub slots: u32,
    /// Whether it is in an escrow, or has put a table.
    pub may_meet_saves: AtomicBool,
    /// The tables that it came with, and those that it has passed to a child. A spawn waits for the save of no such table.
    pub familiar: Mutex<BTreeSet<Number>>,
}

impl Context {
    pub fn ask<T: DeserializeOwned>(&self, py: Python, method: Method) -> PyResult<T> {
        Link::get()?.ask(py, self.turn, method)
    }

    fn tell(&self, py: Python, method: Method) -> PyResult<()> {
        Link::get()?.tell(py, self.turn, method)
    }

    fn hand_in(&self, py: Python, method: Method, most_bytes: usize) -> PyResult<()> {
        let is_quick = most_bytes <= SURELY_FITS_BYTES && !self.may_wait_for_a_save(&method);
        if is_quick { self.tell(py, method) } else { self.ask(py, method) }
    }

    /// Such a wait must be inside the call, or the task would end long before anything came of it.
    fn may_wait_for_a_save(&self, method: &Method) -> bool {
        match method {
            Method::Emit(_, tables) => !tables.is_empty(),
            Method::Spawn(child) => {
                self.meet_tables_of(child) || self.may_meet_saves.load(Relaxed) && has_goal(child)
            }
            _ => false,
        }
    }

    /// Says whether any was not familiar. It may have been kept by another run, or put before a flush.
    fn meet_tables_of(&self, child: &wire::Child) -> bool {
        use wire::Child::{Once, Plain, Scope, Wait};
        let (call, members) = match child {
            Plain(call) | Once(_, call) | Wait(_, _, call) => (call, &[][..]),
            Scope(call, members) => (call, &members[..]),
        };
        let own = call.tables.iter().filter(|&&it| self.familiar.lock().insert(it)).count();
        own + members.iter().filter(|it| self.meet_tables_of(it)).count() > 0
    }
}

fn has_goal(child: &wire::Child) -> bool {
    match child {
        wire::Child::Plain(_) => false,
        wire::Child::Once(..) | wire::Child::Wait(..) => true,
        wire::Child::Scope(_, members) => members.iter().any(has_goal),
    }
}

#[pymethods]
impl Context {
    fn spawn(&self, child: &Bound<PyAny>) -> PyResult<()> {
        let mut most_bytes = 0;
        let method = Method::Spawn(task::child(child, 0, &mut most_bytes)?);
        self.hand_in(child.py(), method, most_bytes)
    }

    /// The same for a child that is in no `with` block and has no tables, with less to take apart.
    fn spawn_plain(
        &self,
        kind: (String, String),
        arguments: &Bound<PyBytes>,
        options: wire::Options,
    ) -> PyResult<()> {
        let (py, (name, shape), tables) = (arguments.py(), kind, Vec::new());
        let arguments = ByteBuf::from(arguments.as_bytes());
        let most_bytes = 256 + name.len() + arguments.len();
        let call = wire::Call { name, shape, arguments, tables, options };
        self.hand_in(py, Method::Spawn(wire::Child::Plain(call)), most_bytes)
    }

    fn limit(&self, py: Python, seconds: f64, instead: Call) -> PyResult<()> {
        let time = Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
        self.ask(py, Method::Limit(time, instead.for_worker()?))
    }

    fn on_failure(&self, py: Python, instead: Call) -> PyResult<()> {
        self.ask(py, Method::OnFailure(instead.for_worker()?))
    }

    fn checkpoint(&self, py: Python, rest: Call) -> PyResult<()> {
        self.ask(py, Method::Checkpoint(rest.for_worker()?))
    }

    fn excuse(&self, py: Python) -> PyResult<()> {
        self.tell(py, Method::Excuse)
    }

    /// `cx.kept` also works after its task, and in a forked child.
    fn note_keeping(&self, py: Python) {
        _ = self.tell(py, Method::Keeping);
    }

    fn cancel_scope(&self, py: Python) -> PyResult<()> {
        self.ask(py, Method::CancelScope)
    }

    fn results<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let results: Vec<(Body, Vec<Table>)> = self.ask(py, Method::Results)?;
        // All tables are taken first, or those after a result that cannot be read would never be released.
        let results = Vec::from_iter(results.into_iter().map(|it| (it.0, table::wrap(it.1))));
        results.into_iter().map(|(body, tables)| output::decode(py, body, tables)).collect()
    }

    fn scope_was_cancelled(&self, py: Python) -> PyResult<bool> {
        Ok(self.ask::<Closing>(py, Method::Closing)?.was_cancelled)
    }

    fn unresolved(&self, py: Python) -> PyResult<u32> {
        Ok(self.ask::<Closing>(py, Method::Closing)?.unresolved)
    }

    fn is_provisional(&self, py: Python) -> PyResult<bool> {
        Ok(self.ask::<Closing>(py, Method::Closing)?.is_provisional)
    }

    fn flush(&self, py: Python, name: u64) -> PyResult<()> {
        self.ask(py, Method::Flush(name))
    }

    fn put(&self, py: Python, given: Given, inner: Vec<TableRef>) -> PyResult<TableRef> {
        let numbers = table::numbers(&inner)?;
        self.may_meet_saves.store(true, Relaxed);
        given.put::<Table>(py, self, |given| Method::Put(given, numbers)).map(TableRef::from)
    }

    fn start_put(&self, py: Python, given: Given) -> PyResult<PendingTable> {
        self.may_meet_saves.store(true, Relaxed);
        given.put(py, self, Method::StartPut).map(Held).map(PendingTable)
    }

    fn finish_put(&self, py: Python, pending: &PendingTable) -> PyResult<TableRef> {
        self.ask::<Table>(py, Method::FinishPut(pending.0.0)).map(TableRef::from)
    }

    pub fn writer(&self, py: Python) -> PyResult<Writer> {
        self.ask(py, Method::Writer).map(Held).map(Writer::in_worker)
    }

    fn put_object(&self, py: Python, location: String, cleanup: Call) -> PyResult<TableRef> {
        let method = Method::PutObject(location, cleanup.for_worker()?);
        self.ask::<Table>(py, method).map(TableRef::from)
    }

    fn references(&self, py: Python, table: TableRef) -> PyResult<Vec<TableRef>> {
        self.ask::<Vec<Table>>(py, Method::References(table.number()?)).map(table::wrap)
    }

    fn read<'py>(
        &self,
        py: Python<'py>,
        table: TableRef,
        start: u64,
        stop: u64,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let bytes: ByteBuf = self.ask(py, Method::Read(table.number()?, start..stop))?;
        Ok(PyBytes::new(py, &bytes))
    }

    fn map<'py>(&self, py: Python<'py>, table: TableRef) -> PyResult<Bound<'py, PyMemoryView>> {
        view::of_workers(py, self, &table)
    }

    fn emit(&self, value: &Bound<PyAny>) -> PyResult<()> {
        let (body, tables, most_bytes) = output::encode(value)?;
        self.hand_in(value.py(), Method::Emit(body, table::numbers(&tables)?), most_bytes)
    }

    fn offer(
        &self,
        is_max: bool,
        name: String,
        value: Score,
        result: &Bound<PyAny>,
    ) -> PyResult<()> {
        let (body, kept, _) = output::encode(result)?;
        let (score, tables) = (value.0, table::numbers(&kept)?);
        self.ask(result.py(), Method::Offer { is_max, name, score, body, tables })
    }

    fn best(&self, py: Python, name: String) -> PyResult<Option<Score>> {
        Ok(self.ask::<Option<_>>(py, Method::Best(name))?.map(Score))
    }

    fn add(&self, py: Python, name: String, amount: u64) -> PyResult<()> {
        self.tell(py, Method::Add(checked(name)?, amount))
    }

    fn max(&self, py: Python, name: String, value: u64) -> PyResult<()> {
        self.tell(py, Method::Max(checked(name)?, value))
    }

    fn is_cancelled(&self) -> PyResult<bool> {
        Ok(Link::get()?.heard(self.turn)?.is_cancelled)
    }

    fn is_draining(&self) -> PyResult<bool> {
        Ok(Link::get()?.heard(self.turn)?.is_draining)
    }

    fn worker(&self, py: Python) -> PyResult<String> {
        self.ask(py, Method::Worker)
    }
}

/// An exception, where Rust has a panic.
fn checked(name: String) -> PyResult<String> {
    match name.len() {
        1..=MAX_NAME_BYTES => Ok(name),
        len => Err(raise(Error::BadName(len))),
    }
}
