//! Table references, and tables as buffers.

use std::ffi::c_int;
use std::io::Write;
use std::path::PathBuf;

use allback::{Bytes, TableBytes, TableWriter};
use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyMemoryView;

use crate::error::{UncountedReference, raise};
use crate::exit;

/// A reference to a table: immutable bytes, saved in the cluster.
///
/// It may be anywhere inside a task's arguments or a result. The table is freed when no task,
/// result, pin or live process holds a reference any more. Pickling it elsewhere is an error.
#[pyclass(frozen, eq, hash, from_py_object, module = "allback")]
#[derive(Clone)]
pub(crate) struct TableRef(pub allback::TableRef);

#[pymethods]
impl TableRef {
    /// The table's id, as events give it. An id keeps nothing alive.
    #[getter]
    fn id(&self) -> String {
        self.0.id().to_string()
    }

    /// The table's size.
    #[getter]
    fn nbytes(&self) -> u64 {
        self.0.len()
    }

    fn __repr__(&self) -> String {
        format!("{:?}", self.0)
    }

    fn __reduce__(&self) -> PyResult<()> {
        Err(UncountedReference::new_err(
            "a table reference can only travel in a task's arguments or a result; \
             to keep a table for later, pin it",
        ))
    }

    fn __copy__(&self) -> Self {
        self.clone()
    }

    fn __deepcopy__(&self, _memo: &Bound<PyAny>) -> Self {
        self.clone()
    }
}

impl PartialEq for TableRef {
    fn eq(&self, other: &Self) -> bool {
        self.0.id() == other.0.id()
    }
}

impl std::hash::Hash for TableRef {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.id().hash(state);
    }
}

pub(crate) fn wrap(tables: Vec<allback::TableRef>) -> Vec<TableRef> {
    tables.into_iter().map(TableRef).collect()
}

pub(crate) fn unwrap(tables: Vec<TableRef>) -> Vec<allback::TableRef> {
    tables.into_iter().map(|table| table.0).collect()
}

/// Takes a table's bytes a piece at a time. It is empty once it has been put.
#[pyclass(frozen, module = "allback._native")]
pub(crate) struct Writer(Mutex<Option<TableWriter>>);

#[pymethods]
impl Writer {
    fn write(&self, py: Python, bytes: PyBackedBytes) -> PyResult<()> {
        exit::detach(py, || Ok(self.0.lock().as_mut().ok_or_else(was_put)?.write_all(&bytes)?))
    }
}

impl Writer {
    pub fn new(writer: TableWriter) -> Writer {
        Writer(Mutex::new(Some(writer)))
    }
}

/// A table that is being saved. Dropping it gives the table up.
#[pyclass(frozen, module = "allback")]
pub(crate) struct PendingTable(Mutex<Option<allback::PendingTable>>);

impl PendingTable {
    pub fn new(pending: allback::PendingTable) -> PendingTable {
        PendingTable(Mutex::new(Some(pending)))
    }

    pub fn take(&self) -> PyResult<allback::PendingTable> {
        self.0.lock().take().ok_or_else(was_put)
    }
}

/// What `put` takes.
#[derive(FromPyObject)]
pub(crate) enum Given {
    Bytes(PyBackedBytes),
    Written(Py<Writer>),
    File(PathBuf),
}

impl Given {
    /// With the references that the table is to keep. If those are refused, a writer is not used up.
    pub fn with(
        self,
        py: Python,
        inner: Vec<TableRef>,
    ) -> PyResult<(TableBytes, Vec<allback::TableRef>)> {
        let inner = unwrap(inner);
        allback::TableRef::check_count(&inner).map_err(raise)?;
        Ok((self.into_bytes(py)?, inner))
    }

    pub fn into_bytes(self, py: Python) -> PyResult<TableBytes> {
        match self {
            Given::Bytes(bytes) => Ok(Bytes::from_owner(bytes).into()),
            Given::Written(writer) => {
                let writer = writer.get();
                exit::detach(py, || Ok(writer.0.lock().take().ok_or_else(was_put)?.into()))
            }
            Given::File(path) => Ok(exit::detach(py, || TableBytes::file(path))?),
        }
    }
}

fn was_put() -> PyErr {
    PyValueError::new_err("this table has been put")
}

/// A read-only view of the node's one copy. It stays mapped until the last view of it is gone.
pub(crate) fn view(py: Python, mapped: allback::Mapped) -> PyResult<Bound<PyMemoryView>> {
    PyMemoryView::from(Bound::new(py, Mapped(mapped))?.as_any())
}

#[pyclass(frozen, module = "allback")]
struct Mapped(allback::Mapped);

#[pymethods]
impl Mapped {
    /// # Safety
    /// `view` must point to a buffer that may be written, as it does when Python calls this.
    unsafe fn __getbuffer__(
        this: Bound<Self>,
        view: *mut ffi::Py_buffer,
        flags: c_int,
    ) -> PyResult<()> {
        let bytes: &[u8] = &this.get().0;
        let (start, len, read_only) = (bytes.as_ptr().cast_mut().cast(), bytes.len() as isize, 1);
        // SAFETY: Python passes a view to fill. It then owns `this`, and so the bytes, which never
        // change. A request for a writable view is refused.
        match unsafe { ffi::PyBuffer_FillInfo(view, this.as_ptr(), start, len, read_only, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }
}
