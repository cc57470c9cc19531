//! Each process has a `$TMPDIR` of its own, which goes with it: one that is killed cannot clean up.
//! See journal/temporary-files.md.

use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs};

use crate::copy;
use crate::scratch::{self, Scratch};

/// The path of a socket has 107 bytes, of which Python's `multiprocessing` takes 32. So a name is short.
const MOST_PATH_BYTES: usize = 75;
const PREFIX: &str = "ab~";
const LETTERS: usize = 7;

/// Dropping it removes the files.
pub(crate) struct Temporary {
    path: PathBuf,
    /// Has a link by which `path` leads to the folder, if the folder's own leaves no room for a socket.
    _shortcut: Option<Scratch>,
    _folder: Scratch,
}

impl Temporary {
    /// There is none if no place can be written to. Most provers need none, so they start all the same.
    pub fn new() -> Option<Temporary> {
        let folder = places().iter().find_map(|it| folder_in(it))?;
        let (path, _shortcut) = shortcut_to(folder.path()).unzip();
        Some(Temporary {
            path: path.unwrap_or_else(|| folder.path().into()),
            _shortcut,
            _folder: folder,
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

fn folder_in(place: &Path) -> Option<Scratch> {
    let path = std::iter::repeat_with(|| place.join(name())).find(|it| !it.exists())?;
    place.is_dir().then(|| Scratch::shared(&path).ok())?
}

/// The files stay on the disk that the operator has chosen. The link leads to the place above the `folder`, since
/// tools such as `find` do not follow one at the end of a path.
fn shortcut_to(folder: &Path) -> Option<(PathBuf, Scratch)> {
    let fits = |path: &Path| path.as_os_str().len() <= MOST_PATH_BYTES;
    if fits(folder) {
        return None;
    }
    let holder = folder_in(&copy::place())?;
    let link = holder.path().join("t");
    std::os::unix::fs::symlink(folder.parent()?, &link).ok()?;
    Some((link.join(folder.file_name()?), holder)).filter(|(path, _)| fits(path))
}

/// Removes those of workers that were killed, or have restarted.
pub(crate) fn remove_left_over() {
    for place in places().iter().filter(|it| is_local(it)) {
        for entry in fs::read_dir(place).into_iter().flatten().flatten() {
            if entry.file_name().to_str().is_some_and(is_name) {
                _ = scratch::remove_if_left_over(&entry.path(), Duration::ZERO);
            }
        }
    }
}

fn places() -> [PathBuf; 2] {
    [std::path::absolute(env::temp_dir()).unwrap_or("/tmp".into()), copy::place()]
}

fn name() -> String {
    let random = RandomState::new().hash_one(());
    let digit = |at| char::from_digit((random >> (5 * at)) as u32 % 32, 32);
    PREFIX.chars().chain((0..LETTERS).filter_map(digit)).collect()
}

/// One whose removal was interrupted has a number after a dot.
fn is_name(name: &str) -> bool {
    let letters = name.strip_prefix(PREFIX).and_then(|it| it.split('.').next());
    letters.is_some_and(|it| it.len() == LETTERS && it.chars().all(|it| it.is_digit(32)))
}

/// On a network's file system, another machine's lock on a folder may not show.
fn is_local(place: &Path) -> bool {
    // They are ext4, XFS, Btrfs, ZFS, F2FS, tmpfs and overlayfs.
    const KINDS: [u32; 7] =
        [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0xf2f5_2010, 0x0102_1994, 0x794c_7630];
    rustix::fs::statfs(place).is_ok_and(|it| KINDS.contains(&(it.f_type as u32)))
}

#[test]
fn only_its_own_names_are_swept() {
    assert!(is_name(&name()) && is_name(&format!("{}.123", name())));
    assert!(!["ab~", "ab~notes", "ab~My file", "abcdefghij"].into_iter().any(is_name));
}
