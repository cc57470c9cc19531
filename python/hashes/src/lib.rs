//! A library that is preloaded into a job's Python, so that it hashes texts as its client does.
//!
//! Python draws the secret behind those hashes from the kernel before it runs any code, and breaks if
//! that is changed later. No `PYTHONHASHSEED` stands for a secret that was drawn. So this answers that one
//! request, with the bytes that `ALLBACK_HASH_SECRET` has in hexadecimal. `allback/_job.py` checks the
//! outcome, and removes the variable.

use std::ffi::{CStr, c_long, c_uint, c_void};
use std::ptr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr};

const SECRET_BYTES: usize = 24;

/// Takes the place of the C library's function.
///
/// # Safety
/// As for that one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn getrandom(to: *mut c_void, bytes: usize, flags: c_uint) -> isize {
    // SAFETY: the caller has room for so many bytes.
    unsafe { syscall(libc::SYS_getrandom, to as _, bytes as _, flags as _, 0, 0, 0) as isize }
}

/// Takes the place of the C library's function, which a Python calls if it was built for an old one.
///
/// # Safety
/// As for that one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn syscall(
    number: c_long,
    a: c_long,
    b: c_long,
    c: c_long,
    d: c_long,
    e: c_long,
    f: c_long,
) -> c_long {
    // No `OnceLock`, since a wait for that would come back here.
    static USUAL: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
    static WAS_ASKED: AtomicBool = AtomicBool::new(false);
    let asks_for_secret = number == libc::SYS_getrandom && b as usize == SECRET_BYTES;
    if asks_for_secret
        && !WAS_ASKED.swap(true, Relaxed)
        && let Some(secret) = secret()
    {
        // SAFETY: the caller has room for so many bytes.
        unsafe { (a as *mut [u8; SECRET_BYTES]).write(secret) };
        return b;
    }
    // SAFETY: the next function of this name is the C library's, which has this type.
    unsafe {
        if USUAL.load(Relaxed).is_null() {
            USUAL.store(libc::dlsym(libc::RTLD_NEXT, c"syscall".as_ptr()), Relaxed);
        }
        let usual: unsafe extern "C" fn(c_long, ...) -> c_long =
            std::mem::transmute(USUAL.load(Relaxed));
        usual(number, a, b, c, d, e, f)
    }
}

fn secret() -> Option<[u8; SECRET_BYTES]> {
    // SAFETY: Python has no second thread yet that could change the variable.
    let text = unsafe {
        let text = libc::getenv(c"ALLBACK_HASH_SECRET".as_ptr());
        (!text.is_null()).then(|| CStr::from_ptr(text))?.to_str().ok()?
    };
    let mut secret = [0; SECRET_BYTES];
    for (at, byte) in secret.iter_mut().enumerate() {
        *byte = u8::from_str_radix(text.get(2 * at..2 * at + 2)?, 16).ok()?;
    }
    Some(secret)
}
