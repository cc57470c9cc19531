//! Makes a local cluster's credentials, and keeps those of a shared cluster out of its backups.
//!
//! Tasks run as the cluster's owner, and nothing tells a backup from that user's other files. So the
//! keys have a folder of their own, which the [shield](super::shield) covers, and the cluster's has only a link.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use allback_net::make_private;
use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

/// Their name in the cluster's folder.
pub const CREDENTIALS: &str = "credentials";
const UNFINISHED: &str = "credentials.new";
const NEW_LINK: &str = "credentials.link";
const UNSHARED: &str = "for-the-owner-alone";

/// Makes the credentials of a `cluster`, unless it has some that will do.
///
/// Until they are asked for, tasks can read them all. So there is then none that lets another send tasks without
/// the owner's powers, and no key to make one. Those that are shared later have a new authority.
pub fn provide(cluster: &Path, are_shared: bool) -> Result<()> {
    let (dir, unfinished) = (cluster.join(CREDENTIALS), cluster.join(UNFINISHED));
    if !dir.exists() && !dir.is_symlink() && cluster.join(NEW_LINK).is_symlink() {
        // The last start ended in the midst of moving them out.
        fs::rename(cluster.join(NEW_LINK), &dir)?;
    }
    if let Ok(target) = fs::read_link(&dir) {
        ensure!(
            dir.exists(),
            "this cluster's keys are not in {}. Put them back there, or delete the link {} to get new \
             ones, which every client then needs",
            target.display(),
            dir.display(),
        );
    }
    _ = fs::remove_dir_all(&unfinished);
    // The note names its authority, since the owner may have put others in their place.
    let note = |dir: &Path| {
        let why =
            "Tasks can read these. For credentials to give to others, run `allback up --tls`.";
        fs::read_to_string(dir.join("operator/ca.pem")).map(|it| format!("{why}\n{it}"))
    };
    let has_note = |note| fs::read_to_string(dir.join(UNSHARED)).is_ok_and(|it| it == note);
    if are_shared && note(&dir).is_ok_and(has_note) {
        fs::rename(&dir, &unfinished)?;
        fs::remove_dir_all(&unfinished)?;
    }
    if !dir.exists() {
        // They appear whole or not at all, since the next start takes what it finds.
        allback_net::make_credentials(&unfinished)?;
        if !are_shared {
            fs::remove_file(unfinished.join("ca.key"))?;
            fs::remove_dir_all(unfinished.join("client"))?;
            fs::write(unfinished.join(UNSHARED), note(&unfinished)?)?;
        }
        fs::rename(unfinished, dir)?;
    }
    Ok(())
}

/// Moves the credentials of a `cluster` to a new folder, which is beside the cluster's or else in `parent`.
/// Gives that folder, unless they were elsewhere already.
pub fn move_out(cluster: &Path, parent: Option<&Path>) -> Result<Option<PathBuf>> {
    let (dir, link) = (cluster.join(CREDENTIALS), cluster.join(NEW_LINK));
    if dir.is_symlink() {
        return Ok(None);
    }
    let cluster = cluster.canonicalize()?;
    let parent = parent.or(cluster.parent()).unwrap_or(&cluster);
    let mut prefix = cluster.file_name().unwrap_or_default().to_owned();
    prefix.push(".keys-");
    let copy = || -> io::Result<PathBuf> {
        fs::create_dir_all(parent)?;
        let keys = TempDir::with_prefix_in(&prefix, parent.canonicalize()?)?;
        copy_durably(&dir, keys.path())?;
        // A rule that has Git ignore the cluster's folder does not match this one.
        fs::write(keys.path().join(".gitignore"), "*\n")?;
        File::open(parent)?.sync_all().map(|()| keys.keep())
    };
    let keys = copy().with_context(|| {
        format!(
            "cannot keep the cluster's keys in {}: name a folder with --keys-in",
            parent.display()
        )
    })?;
    _ = fs::remove_file(&link);
    symlink(&keys, &link)?;
    fs::rename(&dir, cluster.join(UNFINISHED))?;
    fs::rename(link, dir)?;
    File::open(&cluster)?.sync_all()?;
    fs::remove_dir_all(cluster.join(UNFINISHED))?;
    Ok(Some(keys))
}

/// Whether this is the link that leads from a cluster's folder to its keys.
pub fn is_link_to_keys(link: &Path) -> bool {
    link.is_symlink()
        && link.ends_with(CREDENTIALS)
        && link.with_file_name(super::layout::FILE).is_file()
}

fn copy_durably(from: &Path, to: &Path) -> io::Result<()> {
    make_private(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to, kind) = (entry.path(), to.join(entry.file_name()), entry.file_type()?);
        if kind.is_dir() {
            copy_durably(&from, &to)?;
        } else if kind.is_symlink() {
            symlink(fs::read_link(from)?, to)?;
        } else {
            fs::copy(from, &to)?;
            File::open(to)?.sync_all()?;
        }
    }
    File::open(to)?.sync_all()
}

#[test]
fn a_move_that_was_interrupted_is_finished_and_keys_that_are_gone_are_not_replaced() {
    let top = tempfile::tempdir().unwrap();
    let cluster = top.path().join("cluster");
    let key = || fs::read(cluster.join("credentials/ca.key")).unwrap();
    fs::create_dir(&cluster).unwrap();
    provide(&cluster, true).unwrap();
    let (before, keys) = (key(), move_out(&cluster, None).unwrap().unwrap());

    fs::rename(cluster.join(CREDENTIALS), cluster.join(NEW_LINK)).unwrap();
    copy_durably(&keys, &cluster.join(UNFINISHED)).unwrap();
    provide(&cluster, true).unwrap();
    assert!(move_out(&cluster, None).unwrap().is_none() && key() == before);
    assert_eq!(fs::read_dir(&cluster).unwrap().count(), 1);

    fs::remove_dir_all(&keys).unwrap();
    let error = provide(&cluster, true).unwrap_err().to_string();
    assert!(error.contains(keys.to_str().unwrap()), "{error}");
}
