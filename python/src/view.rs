//! Tables as read-only buffers.

use std::ffi::c_int;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use allback::TableId;
use allback_prover::python::wire::{Method, Source};
use memmap2::Mmap;
use parking_lot::Mutex;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyMemoryView;

use crate::context::Context;
use crate::link::Held;
use crate::table::TableRef;

/// Small tasks map the same tables again and again, and a new mapping would have to fault its pages in anew. But one
/// without a view counts toward no budget, so few stay, and not for long.
const MOST_RECENT: usize = 8;
const RECENT_FOR: Duration = Duration::from_millis(100);

/// What this process's tasks have mapped lately, the latest last.
static RECENT: Mutex<Vec<(TableId, Arc<Content>, Instant)>> = Mutex::new(Vec::new());

enum Content {
    Copy(Vec<u8>),
    /// With the file's device and inode.
    File(Mmap, (u64, u64)),
}

enum Owner {
    Client(allback::Mapped),
    /// The worker keeps the table in its cache, and within its budget, while it is held.
    Worker {
        content: Arc<Content>,
        _held: Held,
    },
}

/// It stays mapped until the last view of it is gone.
#[pyclass(frozen, module = "allback")]
struct Mapped(Owner);

/// A view of a client's copy.
pub(crate) fn of_own(py: Python, mapped: allback::Mapped) -> PyResult<Bound<PyMemoryView>> {
    view(py, Owner::Client(mapped))
}

/// A view of the pages that the worker has.
pub(crate) fn of_workers<'py>(
    py: Python<'py>,
    cx: &Context,
    table: &TableRef,
) -> PyResult<Bound<'py, PyMemoryView>> {
    let id = table.account;
    let known = RECENT.lock().extract_if(.., |it| it.0 == id).next().map(|it| it.1);
    forget_unused(Instant::now());
    let has_copy = matches!(known.as_deref(), Some(Content::Copy(_)));
    let (number, source) = cx.ask(py, Method::Map { table: table.number()?, has_copy })?;
    let _held = Held(number);
    let content = match source {
        None => known.expect("it has said that it has a copy"),
        Some(Source::Bytes(bytes)) => Arc::new(Content::Copy(bytes.into_vec())),
        Some(Source::File(path)) => {
            // If the worker has fetched the table anew, it no longer vouches for the old file.
            let inode = fs::metadata(&path).map(|it| (it.dev(), it.ino()))?;
            match known.filter(|it| matches!(**it, Content::File(_, known) if known == inode)) {
                Some(known) => known,
                // SAFETY: nobody writes to a file of the cache once it can be mapped.
                None => Arc::new(Content::File(unsafe { Mmap::map(&File::open(path)?)? }, inode)),
            }
        }
    };
    RECENT.lock().push((id, content.clone(), Instant::now()));
    view(py, Owner::Worker { content, _held })
}

/// Unmaps what has no view, and has not been asked for lately.
pub(crate) fn forget_unused(now: Instant) {
    let mut recent = RECENT.lock();
    recent.retain(|(_, content, at)| Arc::strong_count(content) > 1 || now < *at + RECENT_FOR);
    let surplus = recent.len().saturating_sub(MOST_RECENT);
    recent.drain(..surplus);
}

fn view(py: Python, owner: Owner) -> PyResult<Bound<PyMemoryView>> {
    PyMemoryView::from(Bound::new(py, Mapped(owner))?.as_any())
}

#[pymethods]
impl Mapped {
    /// # Safety
    /// `view` must point to a buffer that may be written, as it does when Python calls this.
    unsafe fn __getbuffer__(
        this: Bound<Self>,
        view: *mut ffi::Py_buffer,
        flags: c_int,
    ) -> PyResult<()> {
        let bytes: &[u8] = match &this.get().0 {
            Owner::Client(mapped) => mapped,
            Owner::Worker { content, .. } => match &**content {
                Content::Copy(bytes) => bytes,
                Content::File(mapped, _) => mapped,
            },
        };
        let (start, len, read_only) = (bytes.as_ptr().cast_mut().cast(), bytes.len() as isize, 1);
        // SAFETY: Python passes a view to fill. It then owns `this`, and so the bytes, which never
        // change. A request for a writable view is refused.
        match unsafe { ffi::PyBuffer_FillInfo(view, this.as_ptr(), start, len, read_only, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }
}
