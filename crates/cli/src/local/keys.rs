//! Makes a local cluster's credentials, and keeps those of a shared cluster out of its backups.
//!
//! Tasks run as the cluster's owner, and nothing tells a backup from that user's other files. So the
//! keys have a folder of their own, which the [shield](super::shield) covers, and the cluster's has only a link.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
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
        let beside = cluster.canonicalize()?.with_file_name(target.file_name().unwrap_or_default());
        if !dir.exists() && beside.join("operator").is_dir() {
            // The folder that has both was moved.
            _ = fs::remove_file(cluster.join(NEW_LINK));
            symlink(beside, cluster.join(NEW_LINK))?;
            fs::rename(cluster.join(NEW_LINK), &dir)?;
        }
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
    let parent = parent.map_or_else(|| lasting_parent(&cluster), Ok)?;
    let mut prefix = cluster.file_name().unwrap_or_default().to_owned();
    prefix.push(".keys-");
    let copy = || -> io::Result<PathBuf> {
        // The link comes first, so that a start which is cut short leaves no keys that the next does not know of.
        if !link.is_dir() {
            fs::create_dir_all(parent)?;
            let keys = TempDir::with_prefix_in(&prefix, parent.canonicalize()?)?.keep();
            File::open(parent)?.sync_all()?;
            _ = fs::remove_file(&link);
            symlink(keys, &link)?;
            File::open(&cluster)?.sync_all()?;
        }
        let keys = fs::read_link(&link)?;
        // A rule that has Git ignore the cluster's folder does not match this one.
        fs::write(keys.join(".gitignore"), "*\n")?;
        copy_durably(&dir, &keys).map(|()| keys)
    };
    let keys = copy().with_context(|| {
        format!(
            "cannot keep the cluster's keys in {}: name a folder with --keys-in",
            parent.display()
        )
    })?;
    fs::rename(&dir, cluster.join(UNFINISHED))?;
    fs::rename(link, dir)?;
    File::open(&cluster)?.sync_all()?;
    fs::remove_dir_all(cluster.join(UNFINISHED))?;
    Ok(Some(keys))
}

/// The folder above a volume may be a container's own, and the only keys would go with that.
fn lasting_parent(cluster: &Path) -> Result<&Path> {
    let parent = cluster.parent().unwrap_or(cluster);
    ensure!(
        fs::metadata(parent)?.dev() == fs::metadata(cluster)?.dev(),
        "{} is a volume of its own, and its keys must be kept outside it: name a folder that lasts with --keys-in",
        cluster.display()
    );
    Ok(parent)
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
            _ = fs::remove_file(&to);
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

#[test]
fn a_copy_that_was_interrupted_leaves_no_second_folder_with_keys() {
    let top = tempfile::tempdir().unwrap();
    let cluster = top.path().join("cluster");
    fs::create_dir(&cluster).unwrap();
    provide(&cluster, true).unwrap();
    let keys = move_out(&cluster, None).unwrap().unwrap();
    fs::rename(cluster.join(CREDENTIALS), cluster.join(NEW_LINK)).unwrap();
    copy_durably(&keys, &cluster.join(CREDENTIALS)).unwrap();
    fs::remove_dir_all(keys.join("worker")).unwrap();

    provide(&cluster, true).unwrap();
    assert_eq!(move_out(&cluster, None).unwrap(), Some(keys));
    assert!(cluster.join("credentials/worker").is_dir());
}

#[test]
fn keys_that_were_moved_together_with_their_cluster_are_found() {
    let top = tempfile::tempdir().unwrap();
    let [before, after] = ["before", "after"].map(|it| top.path().join(it));
    let key = |parent: &Path| fs::read(parent.join("cluster/credentials/ca.key")).unwrap();
    fs::create_dir_all(before.join("cluster")).unwrap();
    provide(&before.join("cluster"), true).unwrap();
    move_out(&before.join("cluster"), None).unwrap();
    let old = key(&before);

    fs::rename(&before, &after).unwrap();
    provide(&after.join("cluster"), true).unwrap();
    assert_eq!(key(&after), old);
}

#[test]
fn keys_are_not_moved_off_a_volume_unasked() {
    let error = move_out(Path::new("/proc"), None).unwrap_err().to_string();
    assert!(error.contains("is a volume"), "{error}");
}
