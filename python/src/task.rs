//! A task as `allback/_task.py` encodes it.

use allback::limits::MAX_OPEN_SCOPES;
use allback::{DynamicTask, Error, Limit, Prioritized, Role};
use allback_prover::python::wire::{self, Child};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::error::raise;
use crate::table::{self, TableRef};

/// Its type's name and shape, its arguments, the tables in them, and its options.
#[derive(FromPyObject)]
pub(crate) struct Call<'py>(
    (String, String),
    Bound<'py, pyo3::types::PyBytes>,
    Vec<TableRef>,
    wire::Options,
);

impl Call<'_> {
    /// More than the task takes once it is encoded.
    fn most_bytes(&self) -> usize {
        let Call((name, _), arguments, tables, ..) = self;
        256 + name.len() + arguments.as_bytes().len() + 128 * tables.len()
    }

    /// For a client's call.
    pub fn into_task(self) -> PyResult<Prioritized> {
        let Call((name, shape), arguments, tables, options) = self;
        let (arguments, tables) = (arguments.as_bytes().into(), table::unwrap(&tables)?);
        let task = DynamicTask { name, shape, arguments, tables, priority: 0 };
        wire::complete(task, options).map_err(crate::error::raise)
    }

    /// For a task's call.
    pub fn for_worker(&self) -> PyResult<wire::Call> {
        let Call(kind, arguments, tables, options) = self;
        let ((name, shape), arguments) = (kind.clone(), arguments.as_bytes().to_vec().into());
        let tables = table::numbers(tables)?;
        Ok(wire::Call { name, shape, arguments, tables, options: options.clone() })
    }
}

/// From `(call, members, goal)`, inside so many scopes. It adds their size to `most_bytes`.
pub(crate) fn child(it: &Bound<PyAny>, scopes: usize, most_bytes: &mut usize) -> PyResult<Child> {
    let (call, members, goal): (Call, Option<Vec<Bound<PyAny>>>, _) = it.extract()?;
    // Spawning would refuse it too, but by then this could have overflowed the stack.
    if scopes == MAX_OPEN_SCOPES && members.is_some() {
        return Err(raise(Error::OverLimit(Limit::OpenScopes)));
    }
    *most_bytes += call.most_bytes();
    let call = call.for_worker()?;
    Ok(match (members, goal) {
        (None, None) => Child::Plain(call),
        (None, Some((None, tag))) => Child::Once(tag, call),
        (None, Some((Some(name), key))) => Child::Wait(role(name)?, key, call),
        (Some(members), _) => {
            let members = members.iter().map(|it| child(it, scopes + 1, most_bytes));
            Child::Scope(call, members.collect::<PyResult<_>>()?)
        }
    })
}

fn role(name: String) -> PyResult<Role> {
    match &*name {
        "plain" => Ok(Role::Plain),
        "alternative" => Ok(Role::Alternative),
        "premise" => Ok(Role::Premise),
        _ => Err(PyValueError::new_err(format!("there is no role {name:?}"))),
    }
}
