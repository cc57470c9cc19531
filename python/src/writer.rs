//! The bytes of a table that is being made.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use allback::{Bytes, Error, TableBytes, TableWriter};
use allback_prover::python::wire::{self, Fault, Method, Request};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use serde::de::DeserializeOwned;

use crate::context::Context;
use crate::error::raise;
use crate::exit;
use crate::link::{Held, Link};

/// More than this goes to the worker in pieces, so that neither side needs a copy of it all.
const PIECE_BYTES: usize = 64 << 10;

/// Takes a table's bytes a piece at a time.
#[pyclass(frozen, module = "allback._native")]
pub(crate) struct Writer(Sink);

enum Sink {
    /// It is empty once it has been put.
    Client(Box<Mutex<Option<TableWriter>>>),
    Worker {
        held: Held,
        is_put: AtomicBool,
    },
}

#[pymethods]
impl Writer {
    fn write(&self, py: Python, bytes: PyBackedBytes) -> PyResult<()> {
        match &self.0 {
            Sink::Client(own) => exit::detach(py, || {
                Ok(own.lock().as_mut().ok_or_else(was_put)?.write_all(&bytes)?)
            }),
            Sink::Worker { is_put, .. } if is_put.load(Relaxed) => Err(was_put()),
            Sink::Worker { held, .. } => bytes.chunks(PIECE_BYTES).try_for_each(|piece| {
                Link::get()?.announce(py, &Request::Write(held.0, piece.to_vec().into()))
            }),
        }
    }
}

impl Writer {
    pub fn new(writer: TableWriter) -> Writer {
        Writer(Sink::Client(Box::new(Mutex::new(Some(writer)))))
    }

    pub fn in_worker(held: Held) -> Writer {
        Writer(Sink::Worker { held, is_put: false.into() })
    }

    fn put<T>(&self, put: impl FnOnce(wire::Given) -> PyResult<T>) -> PyResult<T> {
        let Sink::Worker { held, is_put } = &self.0 else { return Err(raise(Error::ForeignTable)) };
        put(wire::Given::Written(held.0)).inspect(|_| is_put.store(true, Relaxed))
    }
}

/// A table that is being saved. Dropping it gives the table up.
#[pyclass(frozen, module = "allback")]
pub(crate) struct PendingTable(pub Held);

/// What `put` takes.
#[derive(FromPyObject)]
pub(crate) enum Given {
    Bytes(PyBackedBytes),
    Written(Py<Writer>),
    File(PathBuf),
}

impl Given {
    /// For a client's put.
    pub fn into_bytes(self, py: Python) -> PyResult<TableBytes> {
        match self {
            Given::Bytes(bytes) => Ok(Bytes::from_owner(bytes).into()),
            Given::Written(writer) => match &writer.get().0 {
                Sink::Client(own) => {
                    exit::detach(py, || Ok(own.lock().take().ok_or_else(was_put)?.into()))
                }
                Sink::Worker { .. } => Err(raise(Error::ForeignTable)),
            },
            Given::File(path) => Ok(exit::detach(py, || TableBytes::file(path))?),
        }
    }

    /// Has a task's worker call some `method` with these bytes.
    pub fn put<T: DeserializeOwned>(
        self,
        py: Python,
        cx: &Context,
        method: impl FnOnce(wire::Given) -> Method,
    ) -> PyResult<T> {
        let put = |given| cx.ask(py, method(given));
        match self {
            Given::Bytes(bytes) if bytes.len() <= PIECE_BYTES => {
                put(wire::Given::Bytes(bytes.to_vec().into()))
            }
            Given::Bytes(bytes) => {
                let writer = cx.writer(py)?;
                writer.write(py, bytes)?;
                writer.put(put)
            }
            Given::Written(writer) => writer.get().put(put),
            Given::File(path) => {
                // To the worker, a relative path or one in `/dev/fd` would mean another file.
                let file = py.detach(|| TableBytes::file(&path).and_then(|_| File::open(&path)))?;
                let path = format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
                put(wire::Given::File(path.into()))
            }
        }
    }
}

fn was_put() -> PyErr {
    raise(Fault::was_put())
}
