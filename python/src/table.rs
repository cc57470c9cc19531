//! Table references.

use std::sync::Arc;

use allback::{Error, TableId};
use allback_prover::python::wire::{Number, Table};
use pyo3::prelude::*;

use crate::error::{UncountedReference, raise};
use crate::link::Held;

/// A reference to a table: immutable bytes, saved in the cluster.
///
/// It may be anywhere inside a task's arguments or a result. The table is freed when no task,
/// result, pin or live process holds a reference any more. Pickling it elsewhere is an error.
#[pyclass(frozen, eq, hash, from_py_object, module = "allback")]
#[derive(Clone)]
pub(crate) struct TableRef {
    id: TableId,
    pub account: TableId,
    len: u64,
    holder: Holder,
}

#[derive(Clone)]
enum Holder {
    /// A client in this process.
    Client(allback::TableRef),
    /// The worker whose tasks this process runs.
    Worker(Arc<Held>),
}

#[pymethods]
impl TableRef {
    /// The table's id. It is no other table's in any cluster, and a resume keeps it. An id keeps nothing alive.
    #[getter]
    fn id(&self) -> String {
        self.id.to_string()
    }

    /// The account that keeps the table in this cluster, which `explain` and `write-off` take. It is the id, unless the table was resumed.
    #[getter]
    fn account(&self) -> String {
        self.account.to_string()
    }

    /// The table's size.
    #[getter]
    fn nbytes(&self) -> u64 {
        self.len
    }

    fn __repr__(&self) -> String {
        format!("TableRef({}, {} bytes)", self.id, self.len)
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
        self.account == other.account || self.id == other.id && self.id.is_unique()
    }
}

impl std::hash::Hash for TableRef {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

impl From<allback::TableRef> for TableRef {
    fn from(table: allback::TableRef) -> TableRef {
        let (id, account, len) = (table.id(), table.account(), table.len());
        TableRef { id, account, len, holder: Holder::Client(table) }
    }
}

impl From<Table> for TableRef {
    fn from(Table { number, id, account, len }: Table) -> TableRef {
        TableRef { id, account, len, holder: Holder::Worker(Arc::new(Held(number))) }
    }
}

impl TableRef {
    /// For a client's call.
    pub fn own(&self) -> Result<&allback::TableRef, Error> {
        match &self.holder {
            Holder::Client(table) => Ok(table),
            Holder::Worker(_) => Err(Error::ForeignTable),
        }
    }

    /// For a task's call. The reference must live until that has been sent.
    pub fn number(&self) -> PyResult<Number> {
        match &self.holder {
            Holder::Client(_) => Err(raise(Error::ForeignTable)),
            Holder::Worker(held) => Ok(held.0),
        }
    }
}

pub(crate) fn wrap(tables: Vec<impl Into<TableRef>>) -> Vec<TableRef> {
    tables.into_iter().map(Into::into).collect()
}

pub(crate) fn unwrap(tables: &[TableRef]) -> PyResult<Vec<allback::TableRef>> {
    tables.iter().map(|table| table.own().cloned().map_err(raise)).collect()
}

pub(crate) fn numbers(tables: &[TableRef]) -> PyResult<Vec<Number>> {
    tables.iter().map(TableRef::number).collect()
}
