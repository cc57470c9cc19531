//! A worker whose tasks are Python functions.

use std::cell::Cell;
use std::env;
use std::ffi::OsString;
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::thread;

use allback::{DynamicTask, TaskError, Worker, WorkerFlags};
use clap::Parser;
use pyo3::ffi;
use pyo3::prelude::*;

use crate::context::Context;
use crate::error::raise;
use crate::table;

/// Works until SIGTERM or SIGINT, with options from the environment. `types` are names and shapes.
///
/// `run(context, name, arguments, tables)` runs a task, and returns its traceback if it fails.
/// `restart` is the command, folder and variables with which to start anew.
#[pyfunction]
pub(crate) fn work(
    py: Python,
    types: Vec<(String, String)>,
    run: Py<PyAny>,
    restart: (Vec<OsString>, PathBuf, Vec<(OsString, OsString)>),
) -> PyResult<()> {
    let WorkerFlags { mut options, logging } = WorkerFlags::parse_from(["allback"]);
    // Only one thread runs Python at a time, so more slots help only tasks that wait.
    (options.cores, options.slots) = (Some(1), options.slots.or(Some(1)));
    logging.start("info");

    // Arguments may be pickles.
    allback_prover::ensure_callers_are_known()
        .map_err(|error| raise(allback::Error::from(error)))?;
    let run = Arc::new(run);
    // A thread that ended would take every `threading.local` with it.
    let mut worker = types.iter().fold(Worker::new().keep_threads(), |worker, (name, shape)| {
        let run = run.clone();
        worker.dynamic_task_shaped(name, shape, move |task, cx| run_task(&run, task, cx))
    });
    if env::var_os("ALLBACK_ALLOW_PROGRAMS").is_some_and(|allows| allows == "true") {
        let memory = env::var("ALLBACK_PROVER_MEMORY").ok().and_then(|bytes| bytes.parse().ok());
        // Its own tasks wait on threads, and need no process for that.
        let waiting_tasks = options.waiting_tasks;
        worker = allback_prover::allow_programs(worker, memory, &mut options).map_err(raise)?;
        options.waiting_tasks = waiting_tasks;
    }
    let (words, folder, variables) = restart;
    let mut restart = Command::new(&words[0]);
    restart.args(&words[1..]).current_dir(folder).env_clear().envs(variables);
    py.detach(|| worker.restart_with(restart).run(options)).map_err(raise)
}

/// Has the exit that follows count as a crash of the calling task.
#[pyfunction]
pub(crate) fn report_exit() {
    allback::report_exit();
}

/// In a child that a task has forked: ends this process once the pipe at `descriptor` does.
///
/// A thread of Python's could not, while a solver holds the interpreter's lock.
#[pyfunction]
pub(crate) fn end_with_worker(descriptor: RawFd) -> PyResult<()> {
    let watch = move || {
        let mut pipe = libc::pollfd { fd: descriptor, events: libc::POLLIN, revents: 0 };
        // SAFETY: `poll` writes only to this local, and the other calls touch no memory.
        unsafe {
            while libc::poll(&mut pipe, 1, -1) < 0 {}
            // Otherwise the child has closed the descriptor.
            if pipe.revents == libc::POLLHUP {
                libc::kill(libc::getpid(), libc::SIGKILL);
            }
        }
    };
    Ok(thread::Builder::new().stack_size(256 << 10).spawn(watch).map(drop)?)
}

fn run_task(
    run: &Py<PyAny>,
    task: DynamicTask,
    cx: &mut allback::Context,
) -> Result<(), TaskError> {
    THREAD_STATE.with(|_| ());
    let DynamicTask { name, arguments, tables, .. } = task;
    IS_IN_TASK.set(true);
    let traceback = Python::attach(|py| {
        Context::lend(py, cx, |cx| {
            run.call1(py, (cx, name, arguments, table::wrap(tables)))?.extract::<Option<String>>(py)
        })
        .unwrap_or_else(|error| Some(error.to_string()))
    });
    IS_IN_TASK.set(false);
    traceback.map_or(Ok(()), |traceback| Err(traceback.into()))
}

thread_local! {
    static THREAD_STATE: ThreadState = ThreadState::new();
    static IS_IN_TASK: Cell<bool> = const { Cell::new(false) };
}

/// Python's record of a task thread. Unless it is kept, each task makes and destroys one, which
/// costs more than a small task does and empties every `threading.local`.
struct ThreadState(ffi::PyGILState_STATE, *mut ffi::PyThreadState);

impl ThreadState {
    fn new() -> Self {
        // SAFETY: the interpreter is running, and this thread is detached before and after.
        unsafe { ThreadState(ffi::PyGILState_Ensure(), ffi::PyEval_SaveThread()) }
    }
}

impl Drop for ThreadState {
    fn drop(&mut self) {
        // SAFETY: this undoes `new` on the same thread. A worker exits without finalizing the
        // interpreter, so that is still running.
        unsafe {
            // An extension has called `exit` in the middle of a task, and this would wait for itself.
            if IS_IN_TASK.get() {
                return;
            }
            ffi::PyEval_RestoreThread(self.1);
            ffi::PyGILState_Release(self.0);
        }
    }
}
