//! Vandalism in a machine's table cache, by the ways in that `docs/tables.md` names.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use fastrand::Rng;

use crate::record::files_below;

/// Writes noise into each cached copy of this process that the kernel lets it open.
pub fn spoil_copies(pid: u32, rng: &mut Rng) {
    for fd in fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten() {
        // The descriptor's number may be used again at any moment, so first hold on to the file.
        let file = File::options().read(true).custom_flags(libc::O_PATH).open(fd.path());
        let Ok(file) = file else { continue };
        let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
        let name = fs::read_link(&path).unwrap_or_default().display().to_string();
        if name.contains("/memfd:table-") || name.contains("-cache/") && name.contains("/#") {
            scribble(Path::new(&path), rng);
        }
    }
}

/// Writes noise into every index, or deletes it.
pub fn spoil_indexes(rng: &mut Rng) {
    for path in files_below(Path::new("/dev/shm/allback-0")) {
        if rng.u8(..4) == 0 {
            fs::remove_file(path).ok();
        } else {
            (0..20).for_each(|_| _ = scribble(&path, rng));
        }
    }
}

fn scribble(path: &Path, rng: &mut Rng) -> Option<()> {
    let file = File::options().write(true).custom_flags(libc::O_NONBLOCK).open(path).ok()?;
    let len = file.metadata().ok()?.len();
    let mut noise = vec![0; len.min(4096) as usize];
    rng.fill(&mut noise);
    file.write_all_at(&noise, rng.u64(..=len - noise.len() as u64)).ok()
}
