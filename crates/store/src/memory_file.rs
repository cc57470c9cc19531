//! Memory that other processes can map by a path, but not change.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use allback_protocol::TableId;
use memmap2::MmapRaw;

pub(crate) struct MemoryFile(File);

impl MemoryFile {
    /// A file of `len` bytes, and the only mapping through which it can ever be written.
    #[cfg(target_os = "linux")]
    pub fn create(table: TableId, len: u64) -> io::Result<(MmapRaw, MemoryFile)> {
        use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(memfd_create(format!("table-{table}"), flags)?);
        file.set_len(len)?;
        let memory = MmapRaw::map_raw(&file)?;
        fcntl_add_seals(&file, SealFlags::FUTURE_WRITE | SealFlags::SHRINK | SealFlags::GROW)?;
        Ok((memory, MemoryFile(file)))
    }

    #[cfg(not(target_os = "linux"))]
    pub fn create(_: TableId, _: u64) -> io::Result<(MmapRaw, MemoryFile)> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }
}
