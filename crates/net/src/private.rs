//! Keeps the other users of a machine out of a node's folders.
//!
//! TLS is of no use without this: a bank's log has the secrets of the workers' datagrams, and with
//! one of those anybody can lend a worker a task.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;

const OF_OTHERS: u32 = 0o077;
const STICKY: u32 = 0o1000;

/// Makes a folder that only its owner can enter, or closes an existing one to all others.
pub fn make_private(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let mode = fs::metadata(dir)?.mode();
    if mode & OF_OTHERS == 0 {
        return Ok(());
    }
    // Root could close /tmp, and the machine would stop working.
    if mode & STICKY != 0 {
        return Err(io::Error::other("it is there for all users: name a folder inside it"));
    }
    fs::set_permissions(dir, Permissions::from_mode(mode & !OF_OTHERS)).map_err(|cause| {
        let why = format!("others can enter it, and only its owner can change that: {cause}");
        io::Error::new(cause.kind(), why)
    })
}

#[test]
fn a_folder_that_is_there_for_all_users_is_refused_and_left_as_it_is() {
    let dir = tempfile::tempdir().unwrap();
    fs::set_permissions(&dir, Permissions::from_mode(0o1777)).unwrap();
    assert!(make_private(dir.path()).is_err());
    assert_eq!(fs::metadata(&dir).unwrap().mode() & 0o7777, 0o1777);
}
