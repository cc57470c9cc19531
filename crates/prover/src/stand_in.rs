//! A file that stands in for a table which the worker's cache does not keep as one.
//!
//! It may lie on a disk, which could give other bytes each time that a page is read in. So it is locked in memory
//! first, and then compared. That takes no descriptor.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use memmap2::Mmap;

/// Keeps the file's pages in memory until it is dropped.
pub(crate) struct StandIn {
    pub inode: u64,
    _locked: Mmap,
}

impl StandIn {
    pub fn write(path: &Path, bytes: &[u8]) -> io::Result<StandIn> {
        let mut file = File::create_new(path)?;
        file.write_all(bytes)?;
        // SAFETY: nobody else knows of the file yet, and the mapping is never read after this call.
        let memory = unsafe { Mmap::map(&file)? };
        if !bytes.is_empty() {
            memory.lock().map_err(|cause| {
                let cure = "raise `ulimit -n` or `ulimit -l`";
                io::Error::other(format!("a table cannot be locked in memory, so {cure}: {cause}"))
            })?;
        }
        if *memory != *bytes {
            return Err(io::Error::other("the disk has changed a table"));
        }
        Ok(StandIn { inode: file.metadata()?.ino(), _locked: memory })
    }
}

#[test]
fn its_pages_are_locked() {
    let folder = tempfile::tempdir().unwrap();
    let _empty = StandIn::write(&folder.path().join("empty"), &[]).unwrap();
    let path = folder.path().join("table");
    let _stand_in = StandIn::write(&path, &[7; 64 << 10]).unwrap();
    assert_eq!(std::fs::read(&path).unwrap(), [7; 64 << 10]);
    let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();
    let mut own = maps.lines().skip_while(|line| !line.ends_with(path.to_str().unwrap()));
    assert_eq!(own.find_map(|line| line.strip_prefix("Locked:")).map(str::trim), Some("64 kB"));
}
