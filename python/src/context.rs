//! Lends a task's `Context` to Python, which may hold on to the loan for ever.

use std::ptr::NonNull;
use std::sync::OnceLock;
use std::time::Duration;

use allback::Error;
use allback::limits::MAX_NAME_BYTES;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::sync::OnceLockExt;
use pyo3::types::{PyBytes, PyDict, PyMemoryView};

use crate::error::{AllbackError, raise};
use crate::output::{Output, Score};
use crate::table::{self, Given, PendingTable, TableRef, Writer};
use crate::task::{Call, Child};

#[pyclass(frozen, module = "allback._native")]
pub(crate) struct Context(Mutex<Option<Loan>>);

struct Loan(NonNull<allback::Context>);

// SAFETY: it stands for a `&mut allback::Context`, which is `Send`.
unsafe impl Send for Loan where allback::Context: Send {}

impl Context {
    /// Lends `cx` for the time of `work`.
    pub fn lend<'py, R>(
        py: Python<'py>,
        cx: &mut allback::Context,
        work: impl FnOnce(&Bound<'py, Context>) -> PyResult<R>,
    ) -> PyResult<R> {
        struct Recall<'py>(Bound<'py, Context>);
        impl Drop for Recall<'_> {
            fn drop(&mut self) {
                self.0.get().with_loan(self.0.py(), |loan| *loan = None);
            }
        }
        let lent = Recall(Bound::new(py, Context(Mutex::new(Some(Loan(cx.into())))))?);
        work(&lent.0)
    }

    /// No thread waits for the lock while it is attached, and none attaches while it has the lock.
    fn with_loan<R: Send>(
        &self,
        py: Python,
        work: impl FnOnce(&mut Option<Loan>) -> R + Send,
    ) -> R {
        match self.0.try_lock() {
            Some(mut loan) => work(&mut loan),
            None => py.detach(|| work(&mut self.0.lock())),
        }
    }

    /// For calls that return at once.
    fn with<R: Send>(
        &self,
        py: Python,
        work: impl FnOnce(&mut allback::Context) -> Result<R, Error> + Send,
    ) -> PyResult<R> {
        self.with_loan(py, |loan| draw_on(loan, work))
    }

    /// For calls that add children of up to so many `bytes`. They seldom wait, and letting other threads run each time would be slow.
    fn spawning(
        &self,
        py: Python,
        bytes: usize,
        work: impl FnOnce(&mut allback::Context) -> Result<(), Error> + Send,
    ) -> PyResult<()> {
        match self.with(py, |cx| Ok(cx.spawn_may_wait(bytes)))? {
            true => self.wait(py, work),
            false => self.with(py, work),
        }
    }

    /// For calls that wait, during which other Python threads run.
    fn wait<R: Send>(
        &self,
        py: Python,
        work: impl FnOnce(&mut allback::Context) -> Result<R, Error> + Send,
    ) -> PyResult<R> {
        py.detach(|| draw_on(&mut self.0.lock(), work))
    }
}

fn draw_on<R>(
    loan: &mut Option<Loan>,
    work: impl FnOnce(&mut allback::Context) -> Result<R, Error>,
) -> PyResult<R> {
    let loan =
        loan.as_mut().ok_or_else(|| AllbackError::new_err("this context's task has ended"))?;
    // SAFETY: `lend` has the context borrowed until it has emptied the loan, under the same lock
    // that makes this use exclusive.
    work(unsafe { loan.0.as_mut() }).map_err(raise)
}

#[pymethods]
impl Context {
    fn spawn(&self, child: &Bound<PyAny>) -> PyResult<()> {
        let (py, child) = (child.py(), Child::extract(child, 0)?);
        self.spawning(py, child.most_bytes, |cx| child.spawn(cx))
    }

    fn limit(&self, py: Python, seconds: f64, instead: Call) -> PyResult<()> {
        let time = Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
        let (place, instead) = (instead.place(), instead.into_task());
        self.spawning(py, 0, |cx| cx.limit_at(time, place, &instead))
    }

    fn cancel_scope(&self, py: Python) -> PyResult<()> {
        self.with(py, |cx| cx.cancel_scope())
    }

    fn results<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let outputs = self.with(py, |cx| cx.results::<Output>())?;
        outputs.into_iter().map(|output| output.decode(py)).collect()
    }

    fn scope_was_cancelled(&self, py: Python) -> PyResult<bool> {
        self.with(py, |cx| Ok(cx.scope_was_cancelled()))
    }

    fn unresolved(&self, py: Python) -> PyResult<u32> {
        self.with(py, |cx| Ok(cx.unresolved()))
    }

    fn is_provisional(&self, py: Python) -> PyResult<bool> {
        self.with(py, |cx| Ok(cx.is_provisional()))
    }

    fn flush(&self, py: Python, name: u64) -> PyResult<()> {
        self.wait(py, |cx| cx.flush(name))
    }

    fn put(&self, py: Python, given: Given, inner: Vec<TableRef>) -> PyResult<TableRef> {
        let (bytes, inner) = given.with(py, inner)?;
        self.wait(
            py,
            |cx| if inner.is_empty() { cx.put(bytes) } else { cx.put_with(bytes, &inner) },
        )
        .map(TableRef)
    }

    fn start_put(&self, py: Python, given: Given) -> PyResult<PendingTable> {
        let bytes = given.into_bytes(py)?;
        self.wait(py, |cx| cx.start_put(bytes)).map(PendingTable::new)
    }

    fn finish_put(&self, py: Python, pending: &PendingTable) -> PyResult<TableRef> {
        let pending = pending.take()?;
        self.wait(py, |cx| cx.finish_put(pending)).map(TableRef)
    }

    fn writer(&self, py: Python) -> PyResult<Writer> {
        self.with(py, |cx| Ok(cx.writer())).map(Writer::new)
    }

    fn put_object(&self, py: Python, location: String, cleanup: Call) -> PyResult<TableRef> {
        let cleanup = cleanup.into_task();
        self.wait(py, |cx| cx.put_object(location, &cleanup)).map(TableRef)
    }

    fn references(&self, py: Python, table: TableRef) -> PyResult<Vec<TableRef>> {
        self.wait(py, |cx| cx.references(&table.0)).map(table::wrap)
    }

    fn read<'py>(
        &self,
        py: Python<'py>,
        table: TableRef,
        start: u64,
        stop: u64,
    ) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(py, &self.wait(py, |cx| cx.read(&table.0, start..stop))?))
    }

    fn map<'py>(&self, py: Python<'py>, table: TableRef) -> PyResult<Bound<'py, PyMemoryView>> {
        table::view(py, self.wait(py, |cx| cx.map(&table.0))?)
    }

    fn emit(&self, value: &Bound<PyAny>) -> PyResult<()> {
        let output = Output::encode(value)?;
        self.wait(value.py(), |cx| cx.emit(&output))
    }

    fn offer(&self, is_max: bool, name: &str, value: Score, result: &Bound<PyAny>) -> PyResult<()> {
        let offer = if is_max { allback::Context::offer_max } else { allback::Context::offer_min };
        let output = Output::encode(result)?;
        self.wait(result.py(), |cx| offer(cx, name, value.0, &output))
    }

    fn best(&self, py: Python, name: &str) -> PyResult<Option<Score>> {
        self.with(py, |cx| Ok(cx.best(name).map(Score)))
    }

    fn add(&self, py: Python, name: &str, amount: u64) -> PyResult<()> {
        self.with(py, |cx| check_name(name).map(|()| cx.add(name, amount)))
    }

    fn max(&self, py: Python, name: &str, value: u64) -> PyResult<()> {
        self.with(py, |cx| check_name(name).map(|()| cx.max(name, value)))
    }

    fn kept(&self, py: Python) -> PyResult<Py<PyDict>> {
        let kept = self.with(py, |cx| Ok(cx.kept::<OnceLock<Py<PyDict>>>()))?;
        Ok(kept.get_or_init_py_attached(py, || PyDict::new(py).unbind()).clone_ref(py))
    }

    fn log(&self, py: Python, text: &str) -> PyResult<()> {
        self.with(py, |cx| {
            cx.log(text);
            Ok(())
        })
    }

    fn is_cancelled(&self, py: Python) -> PyResult<bool> {
        self.with(py, |cx| Ok(cx.is_cancelled()))
    }

    fn depth(&self, py: Python) -> PyResult<u32> {
        self.with(py, |cx| Ok(cx.depth()))
    }

    fn worker(&self, py: Python) -> PyResult<String> {
        self.with(py, |cx| Ok(cx.worker().to_string()))
    }
}

/// An exception, where Rust has a panic.
fn check_name(name: &str) -> Result<(), Error> {
    if (1..=MAX_NAME_BYTES).contains(&name.len()) {
        Ok(())
    } else {
        Err(Error::BadName(name.len()))
    }
}
