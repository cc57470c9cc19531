//! Turns errors into the exceptions of `allback/errors.py`.

use allback_protocol::text::indented;
use allback_prover::python::wire::{Exception, Fault};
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

pub(crate) fn raise(error: impl Into<Fault>) -> PyErr {
    let Fault(exception, text) = error.into();
    let text = indented(&text);
    match exception {
        Exception::AllbackError => AllbackError::new_err(text),
        Exception::Cancelled => Cancelled::new_err(text),
        Exception::Fenced => Fenced::new_err(text),
        Exception::NameTaken => NameTaken::new_err(text),
        Exception::NotFound => NotFound::new_err(text),
        Exception::Refused => Refused::new_err(text),
        Exception::TablesFull => TablesFull::new_err(text),
        Exception::Unreachable => Unreachable::new_err(text),
        Exception::ValueError => PyValueError::new_err(text),
    }
}
