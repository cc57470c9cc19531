//! Keeps a worker's output from stopping it, if that goes to a pipe, a socket or a terminal that nobody reads.
//!
//! The worker and its tasks write to a pipe instead. Another process passes on what comes, or drops it if the
//! reader is too slow. A thread could do that too, but would lose the last words of a worker that crashes.

use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use rustix::stdio::{dup2_stderr, dup2_stdout, stderr, stdout};

use super::companion;

/// The longest that writers are held up at a time.
const PATIENCE: Duration = Duration::from_secs(1);
/// A reader earns that patience back by reading, so one that takes 250 KB a second misses nothing.
const TIME_PER_BYTE: Duration = Duration::from_micros(4);

/// Call it once, and not again after a restart: the pipes outlast that.
pub(crate) fn relay_output() -> io::Result<()> {
    let (out, err) = (blocking_file(stdout()), blocking_file(stderr()));
    if out.is_some() {
        dup2_stdout(start(stdout())?)?;
    }
    match err {
        // One pipe for both keeps their lines in order.
        Some(_) if err == out => dup2_stderr(stdout())?,
        Some(_) => dup2_stderr(start(stderr())?)?,
        None => {}
    }
    // SAFETY: that function may run at any time.
    unsafe { libc::atexit(wait_until_taken) };
    Ok(())
}

/// What tells the file from others, if a write to it can wait for a reader.
fn blocking_file(output: BorrowedFd) -> Option<(u64, u64)> {
    let stat = fstat(output).ok()?;
    let has_reader =
        matches!(FileType::from_raw_mode(stat.st_mode), FileType::Fifo | FileType::Socket);
    (has_reader || io::IsTerminal::is_terminal(&output)).then_some((stat.st_dev, stat.st_ino))
}

/// In a container, the relay is killed as soon as the worker has ended.
extern "C" fn wait_until_taken() {
    let began = Instant::now();
    let has_more = |pipe| {
        blocking_file(pipe).is_some() && rustix::io::ioctl_fionread(pipe).is_ok_and(|len| len > 0)
    };
    while (has_more(stdout()) || has_more(stderr())) && began.elapsed() < PATIENCE {
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn start(output: BorrowedFd) -> io::Result<io::PipeWriter> {
    let (reader, writer) = io::pipe()?;
    let keep = [reader.as_raw_fd(), output.as_raw_fd()];
    // SAFETY: `relay` makes only system calls.
    unsafe { companion::start(c"output-relay", &keep, || relay(reader.as_fd(), output))? };
    Ok(writer)
}

fn relay(input: BorrowedFd, output: BorrowedFd) {
    let (mut buffer, mut patience, mut dropped) = ([0; 64 << 10], PATIENCE, 0);
    while let Ok(len @ 1..) = rustix::io::read(input, &mut buffer) {
        if dropped > 0 {
            // In JSON, which would be the only form that a collector of such a log can read.
            let mut note = io::Cursor::new([0; 128]);
            let cause = "bytes of output were dropped, since nobody read them";
            _ = writeln!(note, "\n{{\"level\":\"WARN\",\"message\":\"{dropped} {cause}\"}}");
            let note = &note.get_ref()[..note.position() as usize];
            if pass_on(note, output, &mut patience) > 0 {
                dropped += len;
                continue;
            }
        }
        dropped = pass_on(&buffer[..len], output, &mut patience);
    }
}

/// Returns how many bytes are left when the patience is used up.
fn pass_on(mut bytes: &[u8], output: BorrowedFd, patience: &mut Duration) -> usize {
    while !bytes.is_empty() {
        let (began, timeout) = (Instant::now(), Timespec::try_from(*patience).ok());
        let has_room = poll(&mut [PollFd::new(&output, PollFlags::OUT)], timeout.as_ref()) == Ok(1);
        *patience = patience.saturating_sub(began.elapsed());
        // So much fits at once. Whole lines do not mix with those of another worker on the same pipe.
        let piece = &bytes[..bytes.len().min(libc::PIPE_BUF)];
        let end = piece.iter().rposition(|&byte| byte == b'\n').map_or(piece.len(), |at| at + 1);
        let Some(Ok(len)) = has_room.then(|| rustix::io::write(output, &piece[..end])) else {
            break;
        };
        *patience = PATIENCE.min(*patience + TIME_PER_BYTE * len as u32);
        bytes = &bytes[len..];
    }
    bytes.len()
}
