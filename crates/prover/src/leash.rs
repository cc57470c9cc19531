//! Ends a prover's process groups when this process ends, even by SIGKILL.
//!
//! The signal that a child gets at its parent's death does not reach the child's own children. But when one end of
//! a pipe is closed, Linux signals the owner of the other, and that owner may be a group.

use std::collections::HashMap;
use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::AsRawFd;

use crate::family;

/// Chooses that signal. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

/// The other groups that a prover's descendants have made, as `timeout` and `setsid` do. Dropping this kills them.
#[derive(Default)]
pub(crate) struct Groups(HashMap<u32, Leash>);

impl Groups {
    /// Ties those that there are now, and forgets those that have ended.
    pub fn follow(&mut self, prover: u32) {
        // SAFETY: killpg touches no memory, and this signal is none.
        self.0.retain(|&group, _| unsafe { libc::killpg(group as i32, 0) } == 0);
        for pid in family::of(prover).into_iter().skip(1) {
            // SAFETY: getpgid touches no memory.
            let is_leader = unsafe { libc::getpgid(pid as i32) } == pid as i32;
            if is_leader
                && !self.0.contains_key(&pid)
                && let Ok(leash) = Leash::new()
            {
                leash.tie(pid);
                self.0.insert(pid, leash);
            }
        }
    }
}

/// A pipe that nothing is written to. Only this process has it.
pub(crate) struct Leash(PipeReader, PipeWriter);

impl Leash {
    pub fn new() -> io::Result<Leash> {
        io::pipe().map(|(reader, writer)| Leash(reader, writer))
    }

    /// From now on, `group` is killed when this is closed.
    pub fn tie(&self, group: u32) {
        // Either end may be closed first.
        for end in [self.0.as_raw_fd(), self.1.as_raw_fd()] {
            // SAFETY: these requests take integers, and touch no memory.
            unsafe {
                libc::fcntl(end, libc::F_SETOWN, -(group as libc::c_int));
                libc::fcntl(end, F_SETSIG, libc::SIGKILL);
                libc::fcntl(end, libc::F_SETFL, libc::O_ASYNC);
            }
        }
    }
}
