//! A job's settings, as Python's keywords give them.

use std::ffi::OsString;
use std::time::Duration;

use allback::{Backups, Deadline, Fraction, Weight};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// A place, the time between two backups, and how long a job waits before it goes back.
pub(crate) type BackupPlan = (OsString, Duration, Option<Duration>);

pub(crate) fn backups((to, every, rewind_after): BackupPlan) -> Backups {
    Backups::new(to, every).rewind_after(rewind_after.unwrap_or(Backups::REWIND_AFTER))
}

/// Each method gives the same with one more thing set.
#[pyclass(frozen, from_py_object, module = "allback._native")]
#[derive(Clone)]
pub(crate) struct JobOptions(pub allback::JobOptions);

#[pymethods]
impl JobOptions {
    #[new]
    fn new() -> Self {
        JobOptions(allback::JobOptions::new())
    }

    fn owner(&self, name: String) -> Self {
        JobOptions(self.0.clone().owner(name))
    }

    fn weight(&self, weight: f64) -> PyResult<Self> {
        let weight = Weight::new(weight).map_err(|it| PyValueError::new_err(it.to_string()))?;
        Ok(JobOptions(self.0.clone().weight(weight)))
    }

    fn recheck(&self, fraction: f64) -> PyResult<Self> {
        let fraction =
            Fraction::new(fraction).map_err(|it| PyValueError::new_err(it.to_string()))?;
        Ok(JobOptions(self.0.clone().recheck(fraction)))
    }

    fn deadline_in(&self, time: Option<Duration>) -> Self {
        JobOptions(self.0.clone().deadline(time.map_or(Deadline::Never, Deadline::In)))
    }

    fn deadline_at(&self, unix_ms: u64) -> Self {
        JobOptions(self.0.clone().deadline(Deadline::AtUnixMs(unix_ms)))
    }
}
