//! Tells whether a prover is at rest: whether it can say nothing more until it is given a task.
//!
//! That is so if every thread of every process that has the line sleeps without a time limit, and can be woken
//! only by the worker or by others of which the same is true. Whatever `/proc` does not show to be so is not.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use libc::c_long;

use crate::family;
use crate::files::{Channel, Line, OpenFile, open_files};
use crate::orphans::{Orphan, Orphans};

/// The calls that wait for input from their first argument.
const READS: &[c_long] =
    &[libc::SYS_read, libc::SYS_readv, libc::SYS_recvfrom, libc::SYS_recvmsg, libc::SYS_splice];
/// The calls in which a shell or a wrapper waits for its children.
const WAITS: &[c_long] = &[libc::SYS_wait4, libc::SYS_waitid, libc::SYS_rt_sigsuspend];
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

/// What a prover does between two tasks.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum State {
    AtRest,
    /// It has yet to come back for its next task.
    Busy,
    /// It waits, but a timer or an outsider may wake it, or it cannot be looked at.
    Restless,
    /// It has left an orphan that can speak for it.
    HasLeft(Orphan),
}

/// Looks at the prover whose standard input and output are `line`.
pub(crate) fn state(prover: u32, line: &Line, orphans: &mut Orphans) -> State {
    let first = look(prover, line);
    // Between the two looks, so that an orphan cannot wake a filter and end unseen.
    if let Some(orphan) = orphans.speaker(prover, line) {
        return State::HasLeft(orphan);
    }
    confirm(first, prover, line)
}

/// Whether a stage of the prover's pipeline has ended, and the others only wait for the worker.
///
/// A filter before that stage learns of its end only when it next writes, and the shell waits for the filter.
pub(crate) fn has_lost_a_stage(prover: u32, line: &Line) -> bool {
    let family: Vec<_> = family::of(prover).into_iter().flat_map(open_files).collect();
    let is_read =
        |pipe: &Channel| family.iter().flatten().any(|it| !it.is_written && it.channel == *pipe);
    let writes_in_vain = |files: &Vec<OpenFile>| {
        let pipe = |number| {
            files.iter().find(|it| it.number == number && it.is_written).map(|it| &it.channel)
        };
        // It is the worker that reads standard error.
        pipe(1).is_some_and(|output| !is_read(output) && pipe(2) != Some(output))
    };
    family.iter().any(writes_in_vain) && confirm(look(prover, line), prover, line) == State::AtRest
}

fn confirm(first: io::Result<(State, Vec<Thread>)>, prover: u32, line: &Line) -> State {
    match first {
        // Threads are looked at in turn, so that shows one moment only if none has run since.
        Ok((state, seen)) if look(prover, line).is_ok_and(|again| again.1 == seen) => state,
        Err(error) if error.kind() == ErrorKind::PermissionDenied => State::Restless,
        _ => State::Busy,
    }
}

#[derive(PartialEq)]
struct Thread {
    folder: PathBuf,
    sleep: Sleep,
    /// How often it has fallen asleep.
    sleeps: String,
    /// Whether its process has a handler for a timer's signal. Nothing shows whether such a timer is set.
    has_alarm: bool,
}

/// What can wake a thread.
#[derive(PartialEq)]
enum Sleep {
    /// It runs, or waits for a disk.
    Awake,
    Read(Channel),
    /// Another thread of its process.
    Lock,
    /// Another of the prover's processes.
    Family,
    Poll,
    Other,
}

fn look(prover: u32, line: &Line) -> io::Result<(State, Vec<Thread>)> {
    let (mut others, mut threads, mut inputs) = (Vec::new(), Vec::new(), Vec::new());
    for pid in family::of(prover) {
        others.push((pid, open_files(pid)?));
    }
    let written: Vec<_> = others.iter().flat_map(|it| &it.1).filter(|it| it.is_written).collect();
    let written: Vec<_> = written.into_iter().map(|it| it.channel.clone()).collect();
    // A solver that the prover talks to by pipes matters only while that waits for it.
    let can_wake = |files: &[OpenFile], thread: &Thread| match &thread.sleep {
        Sleep::Read(from) => files.iter().any(|it| it.is_written && it.channel == *from),
        sleep => *sleep == Sleep::Family,
    };
    while let Some(at) = others.iter().position(|(_, files)| {
        files.iter().any(|it| line.has(it)) || threads.iter().any(|it| can_wake(files, it))
    }) {
        let (pid, files) = others.remove(at);
        for folder in family::threads(pid) {
            threads.extend(thread(folder, &files)?);
        }
        inputs.extend(files.into_iter().filter(|it| it.number == 0 && it.channel.is_pipe()));
    }
    let any = |sleep: Sleep| threads.iter().any(|it| it.sleep == sleep);
    let is_unread = |input: &OpenFile| !any(Sleep::Read(input.channel.clone()));
    let rests = |thread: &Thread| match &thread.sleep {
        // Not so a wrapper such as `timeout`, which only waits for its child.
        Sleep::Read(_) if thread.has_alarm => false,
        Sleep::Read(from) => *from == line.input || (from.is_pipe() && written.contains(from)),
        sleep => matches!(sleep, Sleep::Lock | Sleep::Family),
    };
    let state = if any(Sleep::Read(line.input.clone())) && threads.iter().all(rests) {
        State::AtRest
    } else if any(Sleep::Awake) || (inputs.iter().any(is_unread) && !any(Sleep::Poll)) {
        State::Busy
    } else {
        State::Restless
    };
    Ok((state, threads))
}

/// None if it has ended.
fn thread(folder: PathBuf, files: &[OpenFile]) -> io::Result<Option<Thread>> {
    let status = String::from_utf8_lossy(&fs::read(folder.join("status"))?).into_owned();
    let field = |name| status.lines().find_map(|it| it.strip_prefix(name)).unwrap_or("").trim();
    let sleep = match field("State:").as_bytes().first() {
        Some(b'Z') => return Ok(None),
        Some(b'S') => sleep(&folder, files),
        _ => Sleep::Awake,
    };
    let caught = u64::from_str_radix(field("SigCgt:"), 16).unwrap_or(0);
    let catches = |signal: libc::c_int| caught >> (signal - 1) & 1 != 0;
    // A shell with a trap for its exit catches every signal that would end it.
    let has_alarm = (catches(libc::SIGALRM) || catches(libc::SIGVTALRM)) && !catches(libc::SIGSYS);
    Ok(Some(Thread { folder, sleep, sleeps: field("voluntary_ctxt_switches:").into(), has_alarm }))
}

fn sleep(thread: &Path, files: &[OpenFile]) -> Sleep {
    let Ok(text) = fs::read_to_string(thread.join("syscall")) else { return Sleep::Other };
    let mut words = text.split_whitespace();
    let Some(Ok(call)) = words.next().map(str::parse::<c_long>) else { return Sleep::Awake };
    let arguments: Vec<_> =
        words.map_while(|word| u64::from_str_radix(word.get(2..)?, 16).ok()).collect();
    match arguments[..] {
        [from, ..] if READS.contains(&call) => {
            let file = files.iter().find(|it| it.number == from);
            file.map_or(Sleep::Other, |it| Sleep::Read(it.channel.clone()))
        }
        // The fourth argument is its time limit.
        [_, how, _, 0, ..] if call == libc::SYS_futex => {
            if how as i32 & libc::FUTEX_PRIVATE_FLAG != 0 { Sleep::Lock } else { Sleep::Family }
        }
        _ if WAITS.contains(&call) => Sleep::Family,
        _ if POLLS.contains(&call) => Sleep::Poll,
        _ => Sleep::Other,
    }
}
