//! A process that runs a worker's tasks, one at a time and on its main thread.

use std::time::{Duration, Instant};

use allback_prover::python::wire::{Request, Task};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::context::Context;
use crate::link::{Link, Work};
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
/// `run(context, name, arguments, tables)` runs one, and returns its traceback if it fails. It is called for each task of a
/// batch in turn, until one fails.
#[pyfunction]
pub(crate) fn serve(types: Vec<(String, String)>, run: &Bound<PyAny>) -> PyResult<()> {
    let (py, link) = (run.py(), Link::get()?);
    link.announce(py, &Request::Ready(types))?;
    let mut collect_at = Instant::now() + COLLECT_EVERY;
    loop {
        if let Some((mut turn, work)) = link.next_task(py)? {
            let mut call = |Task { name, arguments, tables, depth, slots }, batch_size| {
                let cx = Context { turn, depth, slots, batch_size };
                turn.member += 1;
                run.call1((cx, name, PyBytes::new(py, &arguments), table::wrap(tables)))?.extract()
            };
            let traceback = match work {
                Work::Task(task) => call(task, 0)?,
                Work::Batch(tasks) => {
                    let (size, mut tasks) = (tasks.len() as u32, tasks.into_iter());
                    let traceback = tasks.find_map(|task| call(task, size).transpose());
                    // The worker keeps their tables until these are dropped.
                    tasks.for_each(|unread| drop(table::wrap(unread.tables)));
                    traceback.transpose()?
                }
            };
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
