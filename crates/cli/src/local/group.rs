//! A process group that does not outlive this process.
//!
//! It has a **guard**: a shell that waits on a pipe from this process, and kills the group when the pipe
//! closes. That happens even after a SIGKILL, and it reaches whatever a user's worker program started too.

use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};

use super::os::{self, Pid};

pub struct Group {
    pub id: Pid,
    guard: Option<Child>,
}

impl Group {
    pub fn new() -> Result<Group> {
        let mut group = Group { id: 0, guard: None };
        group.replace_guard().map(|()| group)
    }

    /// Collects a child in it that has ended, with the CPU time that it used.
    pub fn reap(&mut self) -> Option<(Pid, ExitStatus, Duration)> {
        os::reap(self.id).inspect(|(pid, ..)| _ = self.guard.take_if(|guard| guard.id() == *pid))
    }

    /// Replaces a guard that has ended. If that fails, the next call tries again.
    pub fn keep_guarded(&mut self) {
        if self.guard.is_none() {
            _ = self.replace_guard();
        }
    }

    /// A group that has no member left cannot be joined, so then this founds another.
    pub fn replace_guard(&mut self) -> Result<()> {
        let guard = start_guard(self.id).or_else(|error| match error.kind() {
            ErrorKind::PermissionDenied => start_guard(0),
            _ => Err(error),
        });
        let guard = guard.context("cannot start sh")?;
        self.id = os::group_of(guard.id()).unwrap_or(guard.id());
        if let Some(old) = self.guard.replace(guard) {
            // Before its pipe closes, which would have it kill the group.
            os::signal(old.id(), libc::SIGKILL);
        }
        Ok(())
    }
}

fn start_guard(group: Pid) -> io::Result<Child> {
    let mut guard = Command::new("sh");
    guard.args(["-c", "trap '' TERM INT HUP; read -r _; kill -s KILL 0", "allback-guard"]);
    guard.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    guard.process_group(group as i32).spawn()
}
