//! A file that stands in for a table which the worker's cache does not keep as one.
//!
//! It lies in memory if it can. A disk could give other bytes each time that a page is read in, so there it is locked
//! first, and then compared. That takes no descriptor.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use memmap2::Mmap;

use crate::copy::Name;
use crate::scratch::Scratch;
use crate::wire::{WIRES, is_in_memory};

/// A new folder whose files need no lock.
pub(crate) fn folder_in_memory() -> Option<Scratch> {
    is_in_memory(WIRES).then(|| Scratch::shared(&Path::new(WIRES).join(Name::random())).ok())?
}

/// Writes one in that folder, unless it is full.
pub(crate) fn write_in_memory(path: &Path, bytes: &[u8]) -> io::Result<()> {
    fs::write(path, bytes).inspect_err(|_| _ = fs::remove_file(path))
}

/// Keeps the pages of one on disk in memory until it is dropped.
pub(crate) struct StandIn {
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
        Ok(StandIn { _locked: memory })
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
