//! Notices that a prover has ended behind a filter, as in `tee log | prover`.
//!
//! The filter would learn of that only when it next wrote. So it waits for the worker, the shell waits for the
//! filter and keeps the output open, and the worker would wait for ever. No answer rests on this.

use std::fs;
use std::os::unix::fs::FileTypeExt;

use crate::family;

/// The processes that a prover had when it said its first line. Pipelines that its tasks run are no part of it.
pub(crate) struct Pipeline {
    processes: Vec<u32>,
    /// The stage that writes to the worker. It ends if any stage before it does.
    last: u32,
}

impl Pipeline {
    /// None if the prover is no pipeline.
    pub fn of(prover: u32) -> Option<Pipeline> {
        let processes = family::of(prover);
        let last = processes.iter().copied().find(|&pid| is_pipe(pid, 0) && is_socket(pid, 1))?;
        Some(Pipeline { processes, last })
    }

    /// Whether its last stage has ended, and its first still listens to the worker.
    pub fn is_broken(&self) -> bool {
        // A process that has ended has no program, even before it is reaped.
        let program = fs::read_link(format!("/proc/{}/exe", self.last));
        program.is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound)
            && self.processes.iter().any(|&pid| is_socket(pid, 0) && is_pipe(pid, 1))
    }
}

fn is_pipe(pid: u32, descriptor: u32) -> bool {
    file_type(pid, descriptor).is_some_and(|it| it.is_fifo())
}

fn is_socket(pid: u32, descriptor: u32) -> bool {
    file_type(pid, descriptor).is_some_and(|it| it.is_socket())
}

fn file_type(pid: u32, descriptor: u32) -> Option<fs::FileType> {
    fs::metadata(format!("/proc/{pid}/fd/{descriptor}")).ok().map(|it| it.file_type())
}
