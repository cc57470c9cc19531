//! Finds the backups of a local cluster's folder, which have its banks' logs, and its keys if they
//! are from before those had [a folder of their own](super::keys), or if links were followed.
//!
//! It looks beside the folder, and at and beside every backup that the folder was restored from.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::replica_folders;

/// Has the path of each of those backups, and a zero after it.
const ORIGINS: &str = "credentials/restored-from";
const AUTHORITY: &str = "credentials/operator/ca.pem";

/// Notes where `dir` comes from, if it is the folder of a cluster with credentials.
pub fn note_origin(dir: &Path, backup: &Path) -> io::Result<()> {
    if !dir.join(AUTHORITY).exists() {
        return Ok(());
    }
    let mut note = File::options().create(true).append(true).open(dir.join(ORIGINS))?;
    note.write_all(&[backup.as_os_str().as_bytes(), b"\0"].concat())
}

/// The credentials and the banks' folders in each copy of `dir` that can be found.
pub fn secrets_in_copies(dir: &Path) -> Vec<PathBuf> {
    let (Ok(dir), Some(ours)) = (dir.canonicalize(), authority(dir)) else { return Vec::new() };
    let origins = fs::read(dir.join(ORIGINS)).unwrap_or_default();
    let origins = origins.split(|&byte| byte == 0).map(|it| Path::new(OsStr::from_bytes(it)));
    let parents = BTreeSet::from_iter(origins.chain([&*dir]).filter_map(Path::parent));
    let neighbours = parents.into_iter().flat_map(fs::read_dir).flatten().flatten();
    let neighbours = BTreeSet::from_iter(neighbours.flat_map(|it| it.path().canonicalize()));
    let is_copy = |it: &PathBuf| *it != dir && authority(it).as_ref() == Some(&ours);
    let secrets = |copy: PathBuf| {
        replica_folders(&copy).unwrap_or_default().into_keys().chain([copy.join("credentials")])
    };
    let is_in_the_copy = |it: &PathBuf| it.is_dir() && !super::is_link_to_keys(it);
    neighbours.into_iter().filter(is_copy).flat_map(secrets).filter(is_in_the_copy).collect()
}

/// With its owner, or another user could have a say in what is hidden.
fn authority(dir: &Path) -> Option<(u32, Vec<u8>)> {
    let path = dir.join(AUTHORITY);
    let about = path.metadata().ok().filter(|it| it.is_file() && it.len() < 64 << 10)?;
    Some((about.uid(), fs::read(path).ok()?))
}

#[test]
fn copies_are_found_beside_the_folder_and_beside_its_backup() {
    let top = tempfile::tempdir().unwrap();
    let path = |name: &str| top.path().canonicalize().unwrap().join(name);
    let copies = ["backups/monday", "backups/sunday", "lib/live.old"];
    for name in copies.into_iter().chain(["lib/live", "lib/other"]) {
        fs::create_dir_all(path(name).join(AUTHORITY).parent().unwrap()).unwrap();
        fs::write(path(name).join(AUTHORITY), [u8::from(name == "lib/other")]).unwrap();
    }
    let keys = copies.map(|it| path(it).join("credentials"));
    assert_eq!(secrets_in_copies(&path("lib/live")), keys[2..]);
    note_origin(&path("lib/live"), &path("backups/monday")).unwrap();
    assert_eq!(secrets_in_copies(&path("lib/live")), keys);
}
