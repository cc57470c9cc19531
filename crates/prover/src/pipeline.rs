//! Tells whether a prover that is part of a pipeline, as in `tee log | prover | tee log`, has said all that it will.
//!
//! That the first stage has read its input shows nothing of the others. But each flushes before it reads. So if
//! they are seen asleep in a read, one after the other in the order of the pipeline, nothing is under way.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::net::UnixStream;
use std::path::Path;

use libc::c_long;

use crate::family;

/// The calls that wait for input from their first argument.
const READS: &[c_long] =
    &[libc::SYS_read, libc::SYS_readv, libc::SYS_recvfrom, libc::SYS_recvmsg, libc::SYS_splice];
/// The calls that wait for any of several things.
const POLLS: &[c_long] = &[
    libc::SYS_ppoll,
    libc::SYS_pselect6,
    libc::SYS_epoll_pwait,
    libc::SYS_epoll_pwait2,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_poll,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_select,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_epoll_wait,
];

/// A pipe or a socket, by its device and inode.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Channel(u64, u64);

impl Channel {
    pub fn of_own(end: &UnixStream) -> io::Result<Channel> {
        let file = File::from(OwnedFd::from(end.try_clone()?)).metadata()?;
        Ok(Channel(file.dev(), file.ino()))
    }

    fn of(pid: u32, descriptor: i32) -> Option<Channel> {
        let file = fs::metadata(format!("/proc/{pid}/fd/{descriptor}")).ok()?;
        let kind = file.file_type();
        (kind.is_fifo() || kind.is_socket()).then(|| Channel(file.dev(), file.ino()))
    }
}

/// What the stages after the first are doing.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stages {
    /// There are none.
    Absent,
    /// Each waits for input.
    Reading,
    /// One does something else.
    Busy,
    /// One is in an event loop, or cannot be looked at. It may be waiting for input, or about to speak.
    Unclear,
}

/// Looks at the prover whose standard input and output are `line`.
pub(crate) fn stages(prover: u32, line: Channel) -> Stages {
    let ends = |pid| (pid, Channel::of(pid, 0), Channel::of(pid, 1));
    let family: Vec<_> = family::of(prover).into_iter().map(ends).collect();
    let readers = |channel| family.iter().filter(move |it| it.1 == Some(channel));
    let (mut channels, mut at) = (vec![line], 0);
    while let Some(&channel) = channels.get(at) {
        for next in readers(channel).filter_map(|it| it.2) {
            if !channels.contains(&next) && readers(next).next().is_some() {
                channels.push(next);
            }
        }
        at += 1;
    }
    let stage = |&pipe: &Channel| stage(readers(pipe).map(|it| it.0), pipe);
    match &channels[1..] {
        [] => Stages::Absent,
        pipes => {
            pipes.iter().map(stage).find(|&it| it != Stages::Reading).unwrap_or(Stages::Reading)
        }
    }
}

/// One stage may be several processes, such as a script and the program that it has started.
fn stage(processes: impl Iterator<Item = u32>, input: Channel) -> Stages {
    let (mut is_running, mut is_unclear) = (false, false);
    for (pid, thread) in processes.flat_map(|pid| family::threads(pid).map(move |it| (pid, it))) {
        match call_of(&thread) {
            Ok(Some((call, from)))
                if READS.contains(&call) && Channel::of(pid, from) == Some(input) =>
            {
                return Stages::Reading;
            }
            Ok(Some((call, _))) => is_unclear |= POLLS.contains(&call),
            Ok(None) => is_running = true,
            Err(_) => is_unclear |= thread.exists(),
        }
    }
    if is_unclear && !is_running { Stages::Unclear } else { Stages::Busy }
}

/// The system call in which a thread sleeps, if it does, and its first argument.
fn call_of(thread: &Path) -> io::Result<Option<(c_long, i32)>> {
    let text = fs::read_to_string(thread.join("syscall"))?;
    let mut words = text.split_whitespace();
    let call = words.next().and_then(|word| word.parse().ok());
    let first = words.next().and_then(|word| u64::from_str_radix(word.get(2..)?, 16).ok());
    Ok(call.zip(first.map(|it| it as i32)))
}
