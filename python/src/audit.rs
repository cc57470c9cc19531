//! An audit hook for a few events. One from `sys.addaudithook` is called at each `id`, which doubles a `deepcopy`'s time.

use std::ffi::{CStr, c_char, c_int, c_void};

use pyo3::ffi::{PyInterpreterState, PyInterpreterState_Get, PyObject};
use pyo3::prelude::*;

type Callback = unsafe extern "C" fn(*const c_char, *mut PyObject, *mut c_void) -> c_int;

unsafe extern "C" {
    /// Every CPython has it, though the stable ABI does not list it.
    fn PySys_AddAuditHook(callback: Callback, data: *mut c_void) -> c_int;
}

struct Hook {
    events: Vec<String>,
    function: Py<PyAny>,
    /// No other may touch the function.
    interpreter: *mut PyInterpreterState,
}

/// As `sys.addaudithook`, but the `function` hears only of these `events`.
#[pyfunction]
pub(crate) fn audit(py: Python, events: Vec<String>, function: Py<PyAny>) -> PyResult<()> {
    // SAFETY: this thread is attached, and the hook is never freed.
    let status = unsafe {
        let hook = Box::new(Hook { events, function, interpreter: PyInterpreterState_Get() });
        PySys_AddAuditHook(pass_on, Box::into_raw(hook).cast())
    };
    if status == 0 { Ok(()) } else { Err(PyErr::fetch(py)) }
}

unsafe extern "C" fn pass_on(
    event: *const c_char,
    args: *mut PyObject,
    hook: *mut c_void,
) -> c_int {
    // SAFETY: Python passes the event's name, and the pointer that `audit` gave it.
    let (event, hook) = unsafe { (CStr::from_ptr(event).to_bytes(), &*hook.cast::<Hook>()) };
    let Some(event) = hook.events.iter().find(|it| it.as_bytes() == event) else { return 0 };
    // SAFETY: Python calls a hook on an attached thread.
    if unsafe { PyInterpreterState_Get() } != hook.interpreter {
        return 0;
    }
    let call = |py: Python| {
        // SAFETY: the tuple lives until this returns.
        let args = unsafe { Bound::from_borrowed_ptr(py, args) };
        let called = hook.function.call1(py, (event, args));
        called.map(drop).map_err(|error| error.restore(py))
    };
    if matches!(Python::try_attach(call), Some(Err(()))) { -1 } else { 0 }
}
