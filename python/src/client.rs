//! The client. Its calls block in Rust for as long as the cluster is away, so each runs on a thread
//! of its own while the caller's looks out for Ctrl-C.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use allback::{Backups, ClientOptions, Error, JobId, ResumeOptions, Unread};
use allback_prover::python::wire::Output;
use parking_lot::Mutex;
use pyo3::exceptions::{PyStopIteration, PyTimeoutError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyMemoryView};
use serde::Serialize;

use crate::error::{AllbackError, raise};
use crate::exit;
use crate::output::{Score, decode_own};
use crate::program::{Program, refuse};
use crate::settings::{BackupPlan, JobOptions, backups};
use crate::table::{self, TableRef};
use crate::task::Call;
use crate::writer::{Given, Writer};

/// Empty once it is closed. Statuses reach Python as JSON.
#[pyclass(frozen, module = "allback._native")]
#[derive(Clone)]
pub(crate) struct Client {
    slot: Arc<Slot>,
    /// The process that made it. A forked child has none of its threads.
    pid: u32,
    options: Arc<allback::JobOptions>,
    backups: Option<Backups>,
}

/// A job's id, which Python only hands back.
#[pyclass(frozen, from_py_object, module = "allback._native")]
#[derive(Clone, Copy)]
pub(crate) struct Job(pub JobId);

/// A job's results. One that arrives during an interrupted wait is kept for the next.
#[pyclass(frozen, module = "allback._native")]
pub(crate) struct Results {
    client: Client,
    outputs: Mutex<Receiver<Result<Unread, Error>>>,
    /// Those that were only waited for, or whose reading raised, as it does at Ctrl-C. They come next.
    undecoded: Mutex<Vec<Unread>>,
    /// The thread that fetches them ends when this has gone.
    _wanted: Arc<()>,
}

/// Every client, with the process that made it: a forked child must leave its parent's alone.
static OPEN: Mutex<Vec<(u32, Weak<Slot>)>> = Mutex::new(Vec::new());

type Slot = Mutex<Option<allback::Client>>;

/// Closes the clients that a program has left open. Python need not drop them as it exits.
#[pyfunction]
pub(crate) fn close_clients(py: Python) {
    exit::begin();
    let open = std::mem::take(&mut *OPEN.lock());
    let own = open.into_iter().filter(|(pid, _)| *pid == std::process::id());
    for client in own.filter_map(|(pid, slot)| {
        Some(Client { slot: slot.upgrade()?, pid, options: Arc::default(), backups: None })
    }) {
        client.close(py);
    }
    exit::await_calls(py);
}

const POLL: Duration = Duration::from_millis(50);
/// Even `wait(0)` should tell of a verdict that a busy bank has.
const PATIENCE: Duration = Duration::from_secs(2);
/// How often a wait looks whether its job has only parked tasks left.
const STALL_POLL: Duration = Duration::from_secs(1);
const RESULTS_AHEAD: usize = 256;

#[pymethods]
impl Client {
    #[new]
    fn new(
        py: Python,
        join: Vec<String>,
        credentials: Option<PathBuf>,
        connect_timeout: Duration,
    ) -> PyResult<Self> {
        let options = ClientOptions { credentials, connect_timeout, ..ClientOptions::new(join) };
        // A later handler of `atexit` may still connect. Any other thread could be in a call too late.
        let check = || match exit::has_begun_elsewhere() {
            true => Err(AllbackError::new_err("the program is ending")),
            false => Ok(()),
        };
        check()?;
        let client = interruptibly(py, check, move || allback::Client::connect(options))?;
        check()?;
        let client = Arc::new(Mutex::new(Some(client)));
        let mut open = OPEN.lock();
        open.retain(|(_, client)| client.strong_count() > 0);
        open.push((std::process::id(), Arc::downgrade(&client)));
        Ok(Client { slot: client, pid: std::process::id(), options: Arc::default(), backups: None })
    }

    fn close(&self, py: Python) {
        let Some(client) = self.slot.lock().take() else { return };
        // A call that was interrupted still has a clone, so dropping this one is not enough.
        exit::detach(py, move || client.leave());
    }

    /// The same client, whose jobs get these settings.
    fn with_job_options(&self, options: JobOptions) -> Client {
        Client { options: options.0.into(), ..self.clone() }
    }

    /// The same client, which protects the jobs that it starts.
    fn with_backups(&self, plan: BackupPlan) -> Client {
        Client { backups: Some(backups(plan)), ..self.clone() }
    }

    fn protect(&self, py: Python, job: Job, plan: BackupPlan) -> PyResult<()> {
        self.call(py, move |client| client.job_with_id(job.0)?.protect(backups(plan)))
    }

    fn update(&self, py: Python, job: Job, options: JobOptions) -> PyResult<()> {
        self.call(py, move |client| client.job_with_id(job.0)?.update(options.0))
    }

    fn submit(
        &self,
        py: Python,
        name: String,
        call: Call,
        manner: (bool, bool, bool),
        number: u64,
    ) -> PyResult<Job> {
        let task = call.into_task()?;
        let (keeps_lemmas, parks, is_run) = manner;
        self.call(py, move |it| {
            let it = &if is_run { it.for_run()? } else { it.clone() };
            Ok(Job(submitter(it, parks).submit_in_call(&name, &task, keeps_lemmas, number)?.id()))
        })
    }

    fn submit_json(
        &self,
        py: Python,
        name: String,
        task: String,
        json: String,
        parks: bool,
    ) -> PyResult<Job> {
        self.call(py, move |client| {
            Ok(Job(submitter(client, parks).submit_json(&name, &task, &json)?.id()))
        })
    }

    fn can_run_only(&self, py: Python, other: Call, call: Call) -> PyResult<bool> {
        let (other, task) = (other.into_task()?, call.into_task()?);
        self.call(py, move |client| client.can_run_only(&other, &task))
    }

    /// Puts a program, and gives the type and the tables with which a task of it is submitted.
    fn ship(
        &self,
        py: Python,
        program: Program,
        digest: [u8; 32],
        kind: (String, String),
        tables: Vec<TableRef>,
    ) -> PyResult<((String, String), Vec<TableRef>)> {
        let put =
            move |client: &allback::Client| Ok(program.0.lock().put_as(client, digest.into()));
        let shipped = self.call(py, put)?.map_err(refuse)?;
        let task = shipped.first_task_shaped(&kind.0, &kind.1, table::unwrap(&tables)?);
        Ok(((task.name, task.shape), table::wrap(task.tables)))
    }

    fn logs(&self, py: Python, job: Job) -> PyResult<Vec<String>> {
        self.call(py, move |client| {
            client.job_with_id(job.0)?.logs(false).map(|line| Ok(line?.to_string())).collect()
        })
    }

    fn job(&self, py: Python, name: String) -> PyResult<Job> {
        self.call(py, move |client| Ok(Job(client.job(&name)?.id())))
    }

    fn suspend(
        &self,
        py: Python,
        name: String,
        to: OsString,
        grace: Option<Duration>,
    ) -> PyResult<u64> {
        let grace = grace.unwrap_or(allback::Client::SUSPEND_GRACE);
        self.copy_job(py, name, to, Some(grace))
    }

    fn back_up(&self, py: Python, name: String, to: OsString) -> PyResult<u64> {
        self.copy_job(py, name, to, None)
    }

    fn resume(
        &self,
        py: Python,
        place: OsString,
        name: Option<String>,
        program: Option<TableRef>,
        digest: Option<[u8; 32]>,
    ) -> PyResult<(Job, String)> {
        self.call(py, move |client| {
            let program = program.map(|it| it.own().cloned()).transpose()?;
            let job = client.resume_as(place.into(), ResumeOptions { name, program }, digest)?;
            Ok((Job(job.id()), job.name().into()))
        })
    }

    fn fresh_name(&self, py: Python, prefix: String) -> PyResult<String> {
        self.call(py, move |client| client.fresh_name(&prefix))
    }

    fn jobs(&self, py: Python) -> PyResult<String> {
        self.call(py, |client| client.jobs().map(json))
    }

    fn status(&self, py: Python) -> PyResult<String> {
        self.call(py, |client| client.status().map(json))
    }

    fn put(&self, py: Python, given: Given, inner: Vec<TableRef>) -> PyResult<TableRef> {
        let inner = table::unwrap(&inner)?;
        // First, so that a writer is not used up if they are too many.
        allback::TableRef::check_count(&inner).map_err(raise)?;
        let bytes = given.into_bytes(py)?;
        let put = move |client: &allback::Client| {
            if inner.is_empty() { client.put(bytes) } else { client.put_with(bytes, &inner) }
        };
        self.call(py, put).map(TableRef::from)
    }

    fn writer(&self, py: Python) -> PyResult<Writer> {
        self.call(py, |client| client.writer()).map(Writer::new)
    }

    fn put_object(&self, py: Python, location: String, cleanup: Call) -> PyResult<TableRef> {
        let cleanup = cleanup.into_task()?;
        self.call(py, move |client| client.put_object(location, &cleanup)).map(TableRef::from)
    }

    fn references(&self, py: Python, table: TableRef) -> PyResult<Vec<TableRef>> {
        self.call(py, move |client| client.references(table.own()?)).map(table::wrap)
    }

    fn takings(&self, py: Python) -> PyResult<u64> {
        self.call(py, |client| Ok(client.takings()))
    }

    fn fences(&self, py: Python) -> PyResult<u64> {
        self.call(py, |client| Ok(client.fences()))
    }

    fn likeness(&self, py: Python, table: TableRef) -> PyResult<Option<[u8; 16]>> {
        self.call(py, move |client| client.likeness(table.own()?))
    }

    fn read_nested<'py>(
        &self,
        py: Python<'py>,
        table: TableRef,
    ) -> PyResult<Vec<(Bound<'py, PyBytes>, Vec<usize>)>> {
        let tables = self.call(py, move |client| client.read_nested(table.own()?))?;
        Ok(tables.into_iter().map(|it| (PyBytes::new(py, &it.bytes), it.references)).collect())
    }

    fn read<'py>(
        &self,
        py: Python<'py>,
        table: TableRef,
        start: u64,
        stop: u64,
    ) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(py, &self.fetch(py, move |client| client.read(table.own()?, start..stop))?))
    }

    fn map<'py>(&self, py: Python<'py>, table: TableRef) -> PyResult<Bound<'py, PyMemoryView>> {
        crate::view::of_own(py, self.fetch(py, move |client| client.map(table.own()?))?)
    }

    fn pin(&self, py: Python, name: String, table: TableRef) -> PyResult<()> {
        self.call(py, move |client| client.pin(&name, table.own()?))
    }

    fn unpin(&self, py: Python, name: String) -> PyResult<()> {
        self.call(py, move |client| client.unpin(&name))
    }

    fn pinned(&self, py: Python, name: String) -> PyResult<TableRef> {
        self.call(py, move |client| client.pinned(&name)).map(TableRef::from)
    }

    fn job_status(&self, py: Python, job: Job) -> PyResult<String> {
        self.call(py, move |client| client.job_with_id(job.0)?.status().map(json))
    }

    /// Raises `TimeoutError` if the job's home has not answered soon after the `timeout`.
    /// Gives the status, and whether the wait has ended because only parked tasks are left.
    fn wait(&self, py: Python, job: Job, timeout: Option<Duration>) -> PyResult<(String, bool)> {
        let (client, began) = (self.open()?, Instant::now());
        let check = || match timeout {
            Some(timeout) if began.elapsed() > timeout.saturating_add(PATIENCE) => {
                Err(PyTimeoutError::new_err("the job's bank does not answer"))
            }
            _ => self.open().map(drop),
        };
        interruptibly(py, check, move || {
            let job = client.job_with_id(job.0)?;
            loop {
                let left = timeout.unwrap_or(Duration::MAX).saturating_sub(began.elapsed());
                let status = job.wait_timeout(left.min(STALL_POLL))?;
                let has_ended = status.verdict.is_some();
                let is_stalled = !has_ended && status.parked.tasks > 0 && job.is_stalled()?;
                if has_ended || is_stalled || left <= STALL_POLL {
                    return Ok((json(status), is_stalled));
                }
            }
        })
    }

    fn explain(&self, py: Python, job: Job) -> PyResult<String> {
        self.call(py, move |client| {
            // A job that has gone back to a backup has another id. One that was deleted can still be explained.
            let id = client.job_with_id(job.0).map_or(job.0, |it| it.id());
            Ok(client.explain(id)?.to_string())
        })
    }

    fn retry(&self, py: Python, job: Job, program: Option<TableRef>) -> PyResult<()> {
        self.call(py, move |client| match (client.job_with_id(job.0)?, program) {
            (job, Some(program)) => job.retry_with(program.own()?),
            (job, None) => job.retry(),
        })
    }

    fn is_stalled(&self, py: Python, job: Job) -> PyResult<bool> {
        self.call(py, move |client| client.job_with_id(job.0)?.is_stalled())
    }

    fn cancel(&self, py: Python, job: Job) -> PyResult<()> {
        self.call(py, move |client| client.job_with_id(job.0)?.cancel())
    }

    fn delete(&self, py: Python, job: Job) -> PyResult<()> {
        self.call(py, move |client| client.job_with_id(job.0)?.delete())
    }

    fn delete_unless_fenced(&self, py: Python, job: Job, fences: u64) -> PyResult<()> {
        self.call(py, move |client| client.job_with_id(job.0)?.delete_unless_fenced(fences))
    }

    fn best<'py>(
        &self,
        py: Python<'py>,
        job: Job,
        name: String,
    ) -> PyResult<Option<(Score, Bound<'py, PyAny>)>> {
        let best = self.call(py, move |client| client.job_with_id(job.0)?.best::<Output>(&name))?;
        best.map(|best| Ok((Score(best.value), decode_own(py, best.result)?))).transpose()
    }

    /// The lemma of `key` if there is one, or else all that the job has once it has ended.
    fn lemmas<'py>(
        &self,
        py: Python<'py>,
        job: Job,
        key: Option<Vec<u8>>,
    ) -> PyResult<Vec<(Vec<Bound<'py, PyAny>>, bool)>> {
        let lemmas: Vec<allback::Lemma<Output>> = self.call(py, move |client| {
            let job = client.job_with_id(job.0)?;
            key.map_or_else(|| job.lemmas().collect(), |key| job.lemma(key).map(Vec::from_iter))
        })?;
        let decode = |results: Vec<Output>| {
            results.into_iter().map(|it| decode_own(py, it)).collect::<PyResult<_>>()
        };
        lemmas.into_iter().map(|it| Ok((decode(it.results)?, it.is_provisional))).collect()
    }

    fn results(&self, py: Python, job: Job) -> PyResult<Results> {
        let job = self.call(py, move |client| client.job_with_id(job.0))?;
        let (sender, outputs) = mpsc::sync_channel(RESULTS_AHEAD);
        let _wanted = Arc::new(());
        let reader = Arc::downgrade(&_wanted);
        let is_wanted = move || reader.strong_count() > 0;
        let read = move || job.unread_results(is_wanted).all(|output| sender.send(output).is_ok());
        thread::Builder::new().name("results".into()).spawn(read)?;
        Ok(Results {
            client: self.clone(),
            outputs: Mutex::new(outputs),
            undecoded: Mutex::default(),
            _wanted,
        })
    }
}

#[pymethods]
impl Results {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// Waits for a moment, and says whether there is still neither a result nor the end of them.
    fn is_silent(&self, py: Python) -> PyResult<bool> {
        if !self.undecoded.lock().is_empty() {
            return Ok(false);
        }
        match exit::detach(py, || self.outputs.lock().recv_timeout(POLL)) {
            Ok(output) => self.undecoded.lock().push(output.map_err(raise)?),
            Err(RecvTimeoutError::Disconnected) => {}
            Err(RecvTimeoutError::Timeout) => return self.client.open().map(|_| true),
        }
        Ok(false)
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let undecoded = self.undecoded.lock().pop();
        let output = match undecoded {
            Some(output) => output,
            None => receive(py, || self.client.open().map(drop), &self.outputs)?
                .ok_or_else(|| PyStopIteration::new_err(()))?
                .map_err(raise)?,
        };
        self.client
            .read_result(py, output.clone())
            .inspect_err(|_| self.undecoded.lock().push(output))
    }
}

impl Client {
    pub fn read_result<'py>(&self, py: Python<'py>, result: Unread) -> PyResult<Bound<'py, PyAny>> {
        let output: Output = match result.has_tables() {
            true => self.call(py, move |_| result.read())?,
            false => result.read().map_err(raise)?,
        };
        decode_own(py, output)
    }

    pub fn open(&self) -> PyResult<allback::Client> {
        if self.pid != std::process::id() {
            return Err(AllbackError::new_err("a forked child needs a client of its own"));
        }
        self.open_or_inherited()
    }

    fn open_or_inherited(&self) -> PyResult<allback::Client> {
        let client =
            self.slot.lock().as_ref().map(|it| it.with_job_options((*self.options).clone()));
        let client = client.ok_or_else(closed)?;
        Ok(self.backups.clone().map(|it| client.with_backups(it)).unwrap_or(client))
    }

    pub fn call<T: Send + 'static>(
        &self,
        py: Python,
        work: impl FnOnce(&allback::Client) -> Result<T, Error> + Send + 'static,
    ) -> PyResult<T> {
        let client = self.open()?;
        interruptibly(py, || self.open().map(drop), move || work(&client))
    }

    /// Unlike other calls, this one must not carry on once it is interrupted: it keeps the job paused, and would end it.
    fn copy_job(
        &self,
        py: Python,
        name: String,
        to: OsString,
        grace: Option<Duration>,
    ) -> PyResult<u64> {
        let caller = std::sync::Arc::new(());
        let waits = std::sync::Arc::downgrade(&caller);
        self.call(py, move |client| {
            Ok(client.copy_job_while(&name, to.into(), grace, &|| waits.strong_count() > 0)?.bytes)
        })
    }

    /// Bytes that are cached need none of the client's threads, so a forked child may try for them.
    fn fetch<T: Send + 'static>(
        &self,
        py: Python,
        work: impl FnOnce(&allback::Client) -> Result<T, Error> + Send + 'static,
    ) -> PyResult<T> {
        let (client, began) = (self.open_or_inherited()?, Instant::now());
        let check = || match began.elapsed() < PATIENCE {
            true => self.open_or_inherited().map(drop),
            false => self.open().map(drop),
        };
        interruptibly(py, check, move || work(&client))
    }
}

/// If it is interrupted, `work` carries on by itself and may still take effect, but no longer waits for room.
fn interruptibly<T: Send + 'static>(
    py: Python,
    check: impl Fn() -> PyResult<()>,
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> PyResult<T> {
    let ((sender, outcome), caller) = (mpsc::channel(), allback::Caller::default());
    let work = caller.delegate(work);
    thread::Builder::new().name("call".into()).spawn(move || _ = sender.send(work()))?;
    let outcome = receive(py, check, &Mutex::new(outcome))?;
    outcome.ok_or_else(|| AllbackError::new_err("the client panicked"))?.map_err(raise)
}

pub(crate) fn closed() -> PyErr {
    AllbackError::new_err("the client is closed")
}

pub(crate) fn submitter(client: &allback::Client, parks: bool) -> allback::Client {
    if parks { client.parking_failures() } else { client.clone() }
}

/// Waits for the next message, or the end of them, unless a signal's handler or `check` raises.
fn receive<T: Send>(
    py: Python,
    check: impl Fn() -> PyResult<()>,
    messages: &Mutex<Receiver<T>>,
) -> PyResult<Option<T>> {
    loop {
        py.check_signals()?;
        match exit::detach(py, || messages.lock().recv_timeout(POLL)) {
            Ok(message) => return Ok(Some(message)),
            Err(RecvTimeoutError::Disconnected) => return Ok(None),
            Err(RecvTimeoutError::Timeout) => check()?,
        }
    }
}

pub(crate) fn json(status: impl Serialize) -> String {
    serde_json::to_string(&status).expect("a status is plain data")
}
