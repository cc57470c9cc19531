//! A process that runs a worker's tasks, one at a time and on its main thread.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use allback_prover::python::wire::{Request, Task};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::context::Context;
use crate::link::Link;
use crate::{table, view};

/// Dead cycles are looked for this often, or so much less often that it takes a hundredth of the time.
const COLLECT_EVERY: Duration = Duration::from_secs(5);

/// Joins the worker that has started this process, through its standard input and output.
#[pyfunction]
pub(crate) fn connect() -> PyResult<()> {
    Ok(Link::connect()?)
}

/// Runs tasks until the worker kills this process. `types` are their names and shapes.
///
/// `run(context, name, arguments, tables)` runs one, and returns its traceback if it fails.
#[pyfunction]
pub(crate) fn serve(types: Vec<(String, String)>, run: &Bound<PyAny>) -> PyResult<()> {
    let (py, link) = (run.py(), Link::get()?);
    link.announce(py, &Request::Ready(types))?;
    let mut collect_at = Instant::now() + COLLECT_EVERY;
    loop {
        if let Some((turn, Task { name, arguments, tables, depth, slots, is_in_escrow })) =
            link.next_task(py)?
        {
            let familiar = BTreeSet::from_iter(tables.iter().map(|it| it.number)).into();
            let cx = Context { turn, depth, slots, may_meet_saves: is_in_escrow.into(), familiar };
            let arguments = PyBytes::new(py, &arguments);
            let traceback = run.call1((cx, name, arguments, table::wrap(tables)))?.extract()?;
            link.end_task(traceback);
        }
        let now = Instant::now();
        view::forget_unused(now);
        if now >= collect_at {
            // An idle process allocates nothing, so Python would never free a reference in a dead cycle.
            py.import("gc")?.call_method0("collect")?;
            collect_at = now + COLLECT_EVERY.max(100 * now.elapsed());
        }
    }
}
