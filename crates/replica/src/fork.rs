//! Reads the state in a child process, which sees it as it was at the fork.
//!
//! Encoding or searching gigabytes takes seconds, in which a leader would serve nobody. A fork only
//! copies page tables, whatever is in the pages (journal/stalls.md).

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::process::ExitStatusExt;
use std::panic::{self, AssertUnwindSafe};
use std::process::ExitStatus;
use std::thread;

use bytes::Bytes;
use memmap2::Mmap;
use procfs::process::{MMPermissions, MMapPath, Process};
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::task::JoinHandle;

/// Where a child writes.
pub type Sink<'a> = BufWriter<&'a File>;

/// Forks a child that runs `write`, and gives what it wrote.
///
/// Only the calling thread exists in the child. So `write` must take no lock but the allocator's,
/// and in particular must not log.
pub fn fork(
    write: impl FnOnce(&mut Sink) -> io::Result<()>,
) -> io::Result<JoinHandle<io::Result<Bytes>>> {
    let file = File::from(memfd_create("state", MemfdFlags::CLOEXEC)?);
    let parent = std::process::id();
    // Whoever started us may have ignored this signal, and then no child can be waited for.
    // SAFETY: it touches no memory, and a replica has no handler for it.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
    // SAFETY: the child takes no lock that another thread may have held (allocators reset theirs at
    // a fork), and ends without returning or running a destructor of the parent's.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        0 => {
            detach(parent, file.as_raw_fd());
            let mut sink = BufWriter::with_capacity(1 << 20, &file);
            let work = AssertUnwindSafe(|| write(&mut sink).and_then(|()| sink.flush()));
            let has_failed = !matches!(panic::catch_unwind(work), Ok(Ok(())));
            // SAFETY: it touches no memory.
            unsafe { libc::_exit(has_failed.into()) }
        }
        child => Ok(tokio::task::spawn_blocking(move || collect(child, &file))),
    }
}

/// Asks for huge pages in the large parts of the heap, which leaves a fork fewer pages to copy.
///
/// It is only advice, and covers only what the allocator has mapped so far.
pub fn prefer_huge_pages() {
    const LARGE_BYTES: usize = 16 << 20;
    let Ok(maps) = Process::myself().and_then(|it| it.maps()) else { return };
    let private = MMPermissions::READ | MMPermissions::WRITE | MMPermissions::PRIVATE;
    let private_and_nameless = maps
        .iter()
        .filter(|it| it.perms == private && it.pathname == MMapPath::Anonymous)
        .map(|it| it.address.0 as usize..it.address.1 as usize);
    for range in private_and_nameless.filter(|range| range.len() >= LARGE_BYTES) {
        // SAFETY: this advice changes no contents, even if the range has been unmapped since.
        unsafe { libc::madvise(range.start as *mut _, range.len(), libc::MADV_HUGEPAGE) };
    }
}

/// Makes sure that the child never outlives its parent, nor keeps its sockets or its folder's lock.
fn detach(parent: u32, kept: RawFd) {
    // SAFETY: these calls touch no memory, and nothing in the child uses what they close.
    unsafe {
        libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
        if libc::getppid() as u32 != parent {
            libc::_exit(1);
        }
        libc::signal(libc::SIGINT, libc::SIG_DFL);
        libc::signal(libc::SIGTERM, libc::SIG_DFL);
        let highest = libc::sysconf(libc::_SC_OPEN_MAX).clamp(1024, RawFd::MAX.into()) as RawFd;
        for (first, last) in [(3, kept - 1), (kept + 1, highest)] {
            // Kernels before 5.9 cannot close a range.
            if libc::syscall(libc::SYS_close_range, first, last, 0) != 0 {
                (first..=last).for_each(|fd| _ = libc::close(fd));
            }
        }
    }
    // If memory runs out, the kernel is to end the child and not the replica.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
}

fn collect(child: libc::pid_t, file: &File) -> io::Result<Bytes> {
    let mut status = 0;
    // SAFETY: it writes only to `status`.
    while unsafe { libc::waitpid(child, &mut status, 0) } != child {
        let error = io::Error::last_os_error();
        if error.kind() != io::ErrorKind::Interrupted {
            return Err(error);
        }
    }
    let status = ExitStatus::from_raw(status);
    if !status.success() {
        return Err(io::Error::other(format!("the child process ended with {status}")));
    }
    // SAFETY: the file has no name, and its only writer has ended.
    let memory = unsafe { Mmap::map(file)? };
    Ok(Bytes::from_owner(Written(Some(memory))))
}

/// What a child wrote.
struct Written(Option<Mmap>);

impl AsRef<[u8]> for Written {
    fn as_ref(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl Drop for Written {
    /// Freeing gigabytes takes long, and the last owner may be the thread that sends heartbeats.
    fn drop(&mut self) {
        let memory = self.0.take();
        let _ = thread::Builder::new().name("unmap".into()).spawn(move || drop(memory));
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::net::UnixStream;
    use std::time::{Duration, Instant};

    use super::*;

    #[tokio::test]
    async fn a_child_sees_the_past_and_keeps_no_socket_open() {
        let (near, mut far) = UnixStream::pair().unwrap();
        let mut state = b"before".to_vec();
        let child = fork(|sink| {
            thread::sleep(Duration::from_secs(2));
            sink.write_all(&state)
        });
        let began = Instant::now();
        state.fill(0);
        drop(near);
        assert_eq!(far.read(&mut [0]).unwrap(), 0);
        assert!(began.elapsed() < Duration::from_secs(1));
        assert_eq!(child.unwrap().await.unwrap().unwrap(), &b"before"[..]);
    }

    #[tokio::test]
    async fn half_of_what_a_killed_child_wrote_is_not_taken_for_all() {
        let child = fork(|sink| {
            sink.write_all(b"half").and_then(|()| sink.flush())?;
            // SAFETY: it touches no memory.
            unsafe { libc::raise(libc::SIGKILL) };
            Ok(())
        });
        assert!(child.unwrap().await.unwrap().is_err());
    }
}
