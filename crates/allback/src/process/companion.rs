//! Starts small processes that outlive this one, to finish what it cannot once it is killed.
//!
//! They are forked, since a user's worker program has no other program of ours at hand. Another thread
//! may hold any lock at that moment, so they make system calls only, and never allocate.

use std::ffi::CStr;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, RawFd};

use rustix::fs::{Mode, OFlags, RawDir};
use rustix::process::{Pid, WaitOptions};

/// Runs `work` in a process that has only the descriptors in `keep`, and that is neither this one's child
/// nor in its group. `name` replaces its command line, so that it is not killed along with this one by name.
///
/// # Safety
///
/// `work` must be async-signal-safe.
pub(super) unsafe fn start(name: &CStr, keep: &[RawFd], work: impl FnOnce()) -> io::Result<()> {
    let stat = procfs::process::Process::myself().and_then(|it| it.stat());
    let stat = stat.map_err(io::Error::other)?;
    let (line, end) = (stat.arg_start.unwrap_or(0) as usize, stat.arg_end.unwrap_or(0) as usize);
    // SAFETY: the children make only system calls, and run `work`. The command line is in their own
    // copy of the stack, and nothing in them refers to it.
    let child = unsafe {
        let child = libc::fork();
        if child == 0 {
            let mut signals = MaybeUninit::uninit();
            libc::sigfillset(signals.as_mut_ptr());
            libc::sigprocmask(libc::SIG_SETMASK, signals.as_ptr(), std::ptr::null_mut());
            libc::setsid();
            libc::chdir(c"/".as_ptr());
            libc::prctl(libc::PR_SET_NAME, name.as_ptr());
            libc::strncpy(line as *mut _, name.as_ptr(), end.saturating_sub(line + 1));
            super::mark::unmark(None);
            for_each_number(c"/proc/self/fd", |descriptor, folder| {
                if descriptor != folder && !keep.contains(&descriptor) {
                    libc::close(descriptor);
                }
            });
            let grandchild = libc::fork();
            if grandchild == 0 {
                work();
            }
            libc::_exit((grandchild < 0).into());
        }
        child
    };
    let child = Pid::from_raw(child.max(0)).ok_or_else(io::Error::last_os_error)?;
    let wait = || rustix::process::waitpid(Some(child), WaitOptions::empty());
    match rustix::io::retry_on_intr(wait) {
        Ok(Some((_, status))) if status.exit_status() != Some(0) => {
            Err(io::Error::other("cannot fork: too many processes, or too little memory"))
        }
        // A program that ignores SIGCHLD is not told.
        _ => Ok(()),
    }
}

/// Visits the entries of a folder in `/proc` that are numbers, each with the folder's own descriptor.
pub(crate) fn for_each_number(folder: &CStr, mut visit: impl FnMut(i32, RawFd)) {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let Ok(folder) = rustix::fs::open(folder, flags, Mode::empty()) else { return };
    let mut buffer = [MaybeUninit::uninit(); 8192];
    let mut entries = RawDir::new(&folder, &mut buffer);
    while let Some(Ok(entry)) = entries.next() {
        if let Ok(Ok(number)) = entry.file_name().to_str().map(str::parse) {
            visit(number, folder.as_raw_fd());
        }
    }
}
