//! A prover's process and its descendants, as `/proc` shows them.

use procfs::process::{MemoryMaps, Process};
use procfs::{FromBufRead, ProcError};

/// The process, and then its descendants.
pub(crate) fn of(pid: u32) -> Vec<u32> {
    let (mut family, mut unread) = (Vec::new(), vec![pid]);
    while let Some(pid) = unread.pop() {
        family.push(pid);
        let Ok(threads) = Process::new(pid as i32).and_then(|it| it.tasks()) else { continue };
        unread.extend(threads.flatten().flat_map(|it| it.children().unwrap_or_default()));
    }
    family
}

/// The files that a process and its descendants have mapped.
pub(crate) fn mapped_inodes(pid: u32) -> Vec<u64> {
    let maps = |pid| {
        // `Process::maps` would give nothing at all if one file's name were not UTF-8.
        let bytes = std::fs::read(format!("/proc/{pid}/maps")).ok()?;
        MemoryMaps::from_buf_read(String::from_utf8_lossy(&bytes).as_bytes()).ok()
    };
    of(pid).into_iter().filter_map(maps).flatten().map(|it| it.inode).collect()
}

/// Only a process's own parent can ask the kernel that. A worker that is out of descriptors takes it to live.
pub(crate) fn has_exited(pid: u32) -> bool {
    match Process::new(pid as i32).and_then(|it| it.stat()) {
        Ok(stat) => stat.state == 'Z',
        Err(error) => matches!(error, ProcError::NotFound(_)),
    }
}

#[test]
fn a_mapped_file_is_found_whatever_its_name() {
    use std::os::unix::{ffi::OsStrExt, fs::MetadataExt};

    let name = std::ffi::OsStr::from_bytes(b"caf\xe9 \n");
    let file = tempfile::NamedTempFile::with_prefix(name).unwrap();
    file.as_file().set_len(1).unwrap();
    let _mapping = memmap2::MmapRaw::map_raw(file.as_file()).unwrap();
    assert!(mapped_inodes(std::process::id()).contains(&file.as_file().metadata().unwrap().ino()));
}

#[test]
fn a_child_of_any_thread_is_found_and_has_exited_before_it_is_reaped() {
    use std::process::{Command, Stdio};

    let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    assert!(of(std::process::id()).contains(&child.id()) && !has_exited(child.id()));
    child.kill().unwrap();
    let (mut info, flags) = (std::mem::MaybeUninit::uninit(), libc::WEXITED | libc::WNOWAIT);
    // SAFETY: it writes only to `info`.
    assert_eq!(unsafe { libc::waitid(libc::P_PID, child.id(), info.as_mut_ptr(), flags) }, 0);
    assert!(has_exited(child.id()));
    child.wait().unwrap();
    assert!(has_exited(child.id()));
}
