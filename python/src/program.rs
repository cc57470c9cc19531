//! The files of a job, while a client gathers them.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;

use allback_prover::{Error, Start, name_of};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::error::{AllbackError, raise};
use crate::exit;

/// Its methods are those of [`allback_prover::Program`]. It has each file under its whole path.
#[pyclass(frozen, from_py_object, module = "allback._native")]
#[derive(Clone)]
pub(crate) struct Program(pub Arc<Mutex<allback_prover::Program>>);

#[pymethods]
impl Program {
    #[new]
    fn new() -> Self {
        let mut program = allback_prover::Program::new(Start::Python(Vec::new()));
        program.defer_links();
        Program(Arc::new(program.into()))
    }

    #[staticmethod]
    fn at(py: Python, path: PathBuf, data: Vec<PathBuf>, arguments: &[u8]) -> PyResult<Self> {
        let program = exit::detach(py, || allback_prover::Program::at_with(&path, &data));
        let mut program = program.map_err(refuse)?;
        program.set_arguments(arguments);
        Ok(Program(Arc::new(program.into())))
    }

    fn add_file(&self, name: PathBuf, bytes: &[u8]) {
        self.0.lock().add_file(name, bytes.into());
    }

    fn add(&self, py: Python, path: PathBuf) -> PyResult<()> {
        exit::detach(py, || self.0.lock().add_in_place(&path)).map_err(refuse)
    }

    fn add_surroundings(&self, py: Python, folder: PathBuf) -> PyResult<()> {
        exit::detach(py, || self.0.lock().add_surroundings(&folder, name_of(&folder)))
            .map_err(refuse)
    }

    fn settle_links(&self, py: Python) -> PyResult<()> {
        exit::detach(py, || self.0.lock().settle_links()).map_err(refuse)
    }

    fn lay_over(&self, py: Python, folder: PathBuf, start: PathBuf) -> PyResult<()> {
        exit::detach(py, || self.0.lock().lay_over(&folder, name_of(&start))).map_err(refuse)
    }

    fn blank(&self, path: PathBuf, ranges: Vec<(usize, usize)>) {
        ranges.into_iter().for_each(|(start, end)| self.0.lock().blank(name_of(&path), start..end));
    }

    fn outline_around(&self, py: Python, start: PathBuf) -> PyResult<()> {
        exit::detach(py, || self.0.lock().outline_around(&start)).map_err(refuse)
    }

    /// Calls `work` with the folder of a copy that is like a worker's, if the job runs in `start`.
    fn in_trial<'py>(
        &self,
        start: PathBuf,
        work: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let unpack = || {
            let mut program = self.0.lock().clone();
            program.outline_around(&start).map(|()| program.trial())
        };
        let trial = exit::detach(work.py(), unpack).map_err(refuse)??;
        let outcome = work.call1((trial.top.as_os_str(),));
        // An import that was misled may fail in any way, or not at all.
        let Err(cause) = exit::detach(work.py(), || trial.ensure_unmisled()) else {
            return outcome;
        };
        let error = AllbackError::new_err(format!("while your modules were imported: {cause}"));
        error.set_cause(work.py(), outcome.err());
        Err(error)
    }

    fn surroundings(&self) -> Vec<(OsString, String)> {
        let program = self.0.lock();
        program.surroundings().map(|(name, it)| (name.into(), it.to_string())).collect()
    }

    fn digest(&self, with_surroundings: bool) -> String {
        self.0.lock().digest(with_surroundings).to_string()
    }
}

#[pyfunction]
pub(crate) fn is_private_key(data: &[u8]) -> bool {
    allback_prover::is_private_key(data)
}

pub(crate) fn refuse(error: Error) -> PyErr {
    match error {
        Error::Worker(error) => raise(error),
        error => AllbackError::new_err(error.to_string()),
    }
}
