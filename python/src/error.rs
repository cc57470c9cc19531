//! Turns errors into the exceptions of `allback/errors.py`.

use allback::{Error, Refusal, StoreError};
use allback_protocol::text::indented;
use pyo3::exceptions::PyValueError;
use pyo3::{PyErr, import_exception};

import_exception!(allback.errors, AllbackError);
import_exception!(allback.errors, Cancelled);
import_exception!(allback.errors, Fenced);
import_exception!(allback.errors, NameTaken);
import_exception!(allback.errors, NotFound);
import_exception!(allback.errors, Refused);
import_exception!(allback.errors, TablesFull);
import_exception!(allback.errors, UncountedReference);
import_exception!(allback.errors, Unreachable);

pub(crate) fn raise(error: Error) -> PyErr {
    let text = indented(&error);
    match error {
        Error::Fenced => Fenced::new_err(text),
        Error::Cancelled => Cancelled::new_err(text),
        Error::Table(
            StoreError::TablesFull { .. } | StoreError::NoCache { .. } | StoreError::NoSpool(_),
        ) => TablesFull::new_err(text),
        Error::Refused(Refusal::NoSuchJob | Refusal::NoSuchTable) => NotFound::new_err(text),
        Error::Refused(Refusal::NameTaken) => NameTaken::new_err(text),
        Error::Refused(_) => Refused::new_err(text),
        Error::Table(StoreError::Stalled { .. })
        | Error::Unreachable { .. }
        | Error::TurnedAway(_)
        | Error::Net(_) => Unreachable::new_err(text),
        Error::Oversized(_)
        | Error::BadName(_)
        | Error::NotANumber
        | Error::OverLimit(_)
        | Error::Table(
            StoreError::OverBudget { .. } | StoreError::OutOfRange { .. } | StoreError::TooLarge(_),
        ) => PyValueError::new_err(text),
        _ => AllbackError::new_err(text),
    }
}
