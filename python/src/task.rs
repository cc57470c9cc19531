//! A task as `allback/_task.py` encodes it.

use allback::{DynamicTask, Place};
use pyo3::prelude::*;

use crate::table::{self, TableRef};

/// Its type's name, its arguments, the tables in them, its priority and its key.
#[derive(FromPyObject)]
pub(crate) struct Call<'py>(
    String,
    Bound<'py, pyo3::types::PyBytes>,
    Vec<TableRef>,
    i32,
    Option<u64>,
);

impl Call<'_> {
    pub fn place(&self) -> Place {
        self.4.map_or(Place::Anywhere, Place::Key)
    }

    pub fn into_task(self) -> DynamicTask {
        let Call(name, arguments, tables, priority, _) = self;
        let (arguments, tables) = (arguments.as_bytes().into(), table::unwrap(tables));
        DynamicTask { name, arguments, tables, priority }
    }
}
