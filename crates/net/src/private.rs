//! Keeps the other users of a machine out of a node's folders.
//!
//! TLS is of no use without this: a bank's log has the secrets of the workers' datagrams, and with
//! one of those anybody can lend a worker a task.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;

const OF_OTHERS: u32 = 0o077;
const ALL_WRITE: u32 = 0o002;
const STICKY: u32 = 0o1000;

/// Makes a folder that only its owner can enter, or closes an existing one to all others.
pub fn make_private(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let found = fs::metadata(dir)?;
    let (mode, owner) = (found.mode(), found.uid());
    // Root can close anybody's folder, but not to its owner, who may have made it in /tmp to lie in wait.
    let anybody_could_make_it =
        fs::metadata(dir.join("..")).is_ok_and(|it| it.mode() & ALL_WRITE != 0);
    if anybody_could_make_it && owner != rustix::process::geteuid().as_raw() && owner != 0 {
        return Err(io::Error::other(
            "it is another user's, in a place where anybody can make one",
        ));
    }
    if mode & OF_OTHERS == 0 {
        return Ok(());
    }
    // Root could close /tmp, and the machine would stop working.
    if mode & STICKY != 0 && is_shared(dir)? {
        return Err(io::Error::other("it is there for all users: name a folder inside it"));
    }
    fs::set_permissions(dir, Permissions::from_mode(mode & !OF_OTHERS)).map_err(|cause| {
        let why = format!("others can enter it, and only its owner can change that: {cause}");
        io::Error::new(cause.kind(), why)
    })
}

/// Whether others rely on a folder that is open to all. Its mode does not tell, since a `tmpfs` that
/// was mounted for one node alone has the same.
fn is_shared(dir: &Path) -> io::Result<bool> {
    let found = fs::metadata(dir)?;
    let is_it = |place| {
        fs::metadata(place).is_ok_and(|it| (it.dev(), it.ino()) == (found.dev(), found.ino()))
    };
    let mut entries = fs::read_dir(dir)?.flatten().flat_map(|entry| entry.metadata());
    let me = rustix::process::geteuid().as_raw();
    Ok(["/tmp", "/var/tmp", "/dev/shm", "/run/lock"].into_iter().any(is_it)
        || entries.any(|entry| entry.uid() != me))
}

#[test]
fn a_disk_that_was_mounted_for_a_node_is_closed_though_it_began_open_to_all() {
    let dir = tempfile::tempdir().unwrap();
    fs::set_permissions(&dir, Permissions::from_mode(0o1777)).unwrap();
    make_private(dir.path()).unwrap();
    assert_eq!(fs::metadata(&dir).unwrap().mode() & 0o777, 0o700);
}

#[test]
fn a_folder_that_is_there_for_all_users_is_refused_and_left_as_it_is() {
    assert!(is_shared(Path::new("/tmp")).unwrap());
    let dir = tempfile::tempdir().unwrap();
    fs::set_permissions(&dir, Permissions::from_mode(0o1777)).unwrap();
    fs::write(dir.path().join("theirs"), "").unwrap();
    // Only root can give a file away, and only root could close a folder of all users.
    if std::os::unix::fs::chown(dir.path().join("theirs"), Some(54321), None).is_err() {
        // `eprintln!` would be captured.
        return std::io::Write::write_all(
            &mut std::io::stderr(),
            b"SKIPPED: a file of another user needs root\n",
        )
        .unwrap();
    }
    assert!(make_private(dir.path()).is_err());
    assert_eq!(fs::metadata(&dir).unwrap().mode() & 0o7777, 0o1777);
}

#[test]
fn a_folder_that_another_user_has_made_in_a_shared_place_is_refused() {
    let shared = tempfile::tempdir().unwrap();
    let dir = shared.path().join("cluster");
    make_private(&dir).unwrap();
    // Only root can give a folder away, and only root could enter it afterwards.
    let is_given = std::os::unix::fs::chown(&dir, Some(54321), None).is_ok();
    assert!(make_private(&dir).is_ok(), "as a volume is that a container is given");
    fs::set_permissions(&shared, Permissions::from_mode(0o1777)).unwrap();
    assert_eq!(make_private(&dir).is_err(), is_given);
}
