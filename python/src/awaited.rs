//! The calls that `allback/_asyncio.py` awaits.
//!
//! They end on the thread that keeps the client's lease. If that took the GIL to wake a loop, a busy interpreter
//! could get the client fenced. So it only writes to a file descriptor, which the loop watches.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;

use allback::{Awaited, Error, JobId};
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};

use crate::client::{Client, Job, closed, json, submitter};
use crate::error::raise;
use crate::task::Call;

/// Tells one event loop which of its calls have ended.
#[pyclass(frozen, module = "allback._native")]
pub(crate) struct Bell(Arc<(OwnedFd, Mutex<Vec<u64>>)>);

/// A call that has yet to start, or to end.
#[pyclass(frozen, module = "allback._native")]
pub(crate) struct Pending {
    client: Client,
    unstarted: Mutex<Option<Work>>,
    running: Mutex<Option<Awaited>>,
    outcome: Arc<Mutex<Option<Result<Outcome, Error>>>>,
}

/// A result that has not been decoded.
#[pyclass(frozen, module = "allback._native")]
pub(crate) struct Unread(Client, allback::Unread);

type Work = Pin<Box<dyn Future<Output = Result<Outcome, Error>> + Send>>;

enum Outcome {
    Job(JobId),
    Status(String),
    Results(Vec<allback::Unread>),
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> std::io::Result<Bell> {
        let file = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Bell(Arc::new((file, Mutex::default()))))
    }

    fn fileno(&self) -> RawFd {
        self.0.0.as_raw_fd()
    }

    /// The numbers of the calls that have ended since the last time.
    fn take(&self) -> Vec<u64> {
        let (file, ended) = &*self.0;
        // The other way round, this could silence the ring of a call that ends in between.
        _ = rustix::io::read(file, &mut [0; 8]);
        std::mem::take(&mut *ended.lock())
    }
}

#[pymethods]
impl Pending {
    /// This blocks until the task's tables are compared. Nothing is submitted before the start.
    #[staticmethod]
    fn submit(
        py: Python,
        client: &Client,
        name: String,
        call: Call,
        parks: bool,
        number: u64,
    ) -> PyResult<Pending> {
        let task = call.into_task()?;
        let submission = client.call(py, move |client| {
            submitter(client, parks).prepare_submission(&name, &task, false, number)
        })?;
        Ok(Pending::of(client, Box::pin(async { Ok(Outcome::Job(submission.await?.id())) })))
    }

    #[staticmethod]
    fn status(client: &Client, job: Job, wait: bool) -> PyResult<Pending> {
        let status = Awaited::status(client.open()?, job.0, wait);
        Ok(Pending::of(client, Box::pin(async { Ok(Outcome::Status(json(status.await?))) })))
    }

    #[staticmethod]
    fn results(client: &Client, job: Job, start: u64) -> PyResult<Pending> {
        let page = Awaited::results(client.open()?, job.0, start);
        Ok(Pending::of(client, Box::pin(async { page.await.map(Outcome::Results) })))
    }

    /// When it ends, `bell` gets its `number`.
    fn start(&self, bell: &Bell, number: u64) -> PyResult<()> {
        let (client, bell, slot) = (self.client.open()?, bell.0.clone(), self.outcome.clone());
        let ring = move |outcome| {
            let (file, ended) = &*bell;
            *slot.lock() = outcome;
            ended.lock().push(number);
            _ = rustix::io::write(file, &1_u64.to_ne_bytes());
        };
        let work = self.unstarted.lock().take();
        *self.running.lock() = work.map(|work| Awaited::start(&client, work, ring));
        Ok(())
    }

    fn cancel(&self) {
        *self.running.lock() = None;
    }

    fn result(&self, py: Python) -> PyResult<Py<PyAny>> {
        let outcome = self.outcome.lock().take();
        match outcome.ok_or_else(closed)?.map_err(raise)? {
            Outcome::Job(id) => Job(id).into_py_any(py),
            Outcome::Status(status) => status.into_py_any(py),
            Outcome::Results(page) => {
                let page = page.into_iter().map(|result| Unread(self.client.clone(), result));
                Vec::from_iter(page).into_py_any(py)
            }
        }
    }
}

impl Pending {
    fn of(client: &Client, work: Work) -> Pending {
        let (unstarted, (running, outcome)) = (Mutex::new(Some(work)), Default::default());
        Pending { client: client.clone(), unstarted, running, outcome }
    }
}

#[pymethods]
impl Unread {
    /// Whether reading it blocks.
    fn has_tables(&self) -> bool {
        self.1.has_tables()
    }

    fn read<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.0.read_result(py, self.1.clone())
    }
}
