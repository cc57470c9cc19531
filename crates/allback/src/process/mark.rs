//! A process's mark: a limit that nothing uses, and that its descendants inherit.

use std::io;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

/// It is 0 for a process that is gone, or another user's.
pub(super) fn mark_of(pid: Pid) -> u64 {
    let (pid, mut limit) = (pid.as_raw_pid(), libc::rlimit { rlim_cur: 0, rlim_max: 0 });
    // SAFETY: prlimit writes only to that local.
    unsafe { libc::prlimit(pid, libc::RLIMIT_LOCKS, std::ptr::null(), &mut limit) };
    limit.rlim_cur
}

/// Without `pid`, of this process. Says whether it could.
pub(super) fn unmark(pid: Option<Pid>) -> bool {
    set_mark(pid, None).is_ok()
}

pub(super) fn set_mark(pid: Option<Pid>, mark: Option<u64>) -> io::Result<()> {
    prlimit(pid, Resource::Locks, Rlimit { current: mark, maximum: None })?;
    Ok(())
}
