//! `allback restore`: puts data folders back from a backup, as a cluster of their own.

use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use allback_net::make_private;
use allback_protocol::Restoration;
use allback_replica::Error;
use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;

use crate::exit::Exit;
use crate::local::{is_link_to_keys, note_origin, replica_folders};
use crate::output::{Output, note};

/// Where in the new folder the copy is made. Nothing in it can be mistaken for a finished restore.
const STAGING: &str = "restoring";

#[derive(clap::Args)]
pub struct Args {
    /// A copy of a replica's or worker's data folder, or of a folder of such. It is only read
    backup: PathBuf,
    /// The folder to make. If it exists, it must be empty
    #[arg(long)]
    dir: PathBuf,
    /// Names this restore. Give the same on every machine, and a new one each time
    #[arg(long)]
    name: String,
}

/// How many data folders were restored.
#[derive(Default, Serialize)]
struct Restored {
    replicas: usize,
    workers: usize,
    /// The links that were left out, and may have stood for the cluster's data.
    #[serde(skip)]
    missing: Vec<PathBuf>,
    /// The copies of replicas' folders, with those that need another release and were only copied.
    #[serde(skip)]
    replica_dirs: Vec<PathBuf>,
}

pub fn run(Args { backup, dir, name }: Args, out: Output) -> Result<Exit> {
    ensure!(!name.trim().is_empty(), "--name is empty: give one that you have never used before");
    let cannot_use = |path: &Path| format!("cannot use {}", path.display());
    let backup = backup.canonicalize().with_context(|| cannot_use(&backup))?;
    let existing = std::path::absolute(&dir)?.ancestors().find_map(|it| it.canonicalize().ok());
    let is_inside = existing.is_some_and(|it| it.starts_with(&backup));
    ensure!(!is_inside, "--dir must not be inside the backup");
    let present = fs::create_dir_all(&dir).and_then(|()| fs::read_dir(&dir));
    let mut present = present.with_context(|| cannot_use(&dir))?.flatten();
    ensure!(
        present.all(|entry| entry.file_name() == "lost+found"),
        "{} is not empty: stop what uses it, and move it away",
        dir.display()
    );
    make_private(&dir).with_context(|| cannot_use(&dir))?;

    let (staging, mut restored) = (dir.join(STAGING), Restored::default());
    let copied = copy(&backup, &staging, Restoration::named(&name), &mut restored).and_then(|()| {
        check_banks(&restored.replica_dirs, &staging, &backup)?;
        ensure!(restored.replicas + restored.workers > 0, "it holds no data of any cluster");
        Ok(note_origin(&staging, &backup)?)
    });
    if let Err(error) = copied {
        let _ = fs::remove_dir_all(&staging);
        return Err(error.context(format!("cannot restore {}", backup.display())));
    }
    rustix::fs::syncfs(File::open(&dir)?)?;
    for entry in fs::read_dir(&staging)?.collect::<Result<Vec<_>, _>>()? {
        fs::rename(entry.path(), dir.join(entry.file_name()))?;
    }
    fs::remove_dir(staging)?;
    File::open(&dir)?.sync_all()?;

    let Restored { replicas, workers, ref missing, .. } = restored;
    // The rest is restored all the same, or a task could prevent that by leaving a link.
    if let Some(link) = missing.first() {
        bail!(
            "restored all but links, such as {link:?}. If any stood for the cluster's data, put a \
             copy of that in its place, empty {} and restore again. If none did, nothing is missing",
            dir.display()
        );
    }
    let text = format!("Restored {replicas} replicas' and {workers} workers' data as `{name}`.");
    out.print(restored, text)?;
    Ok(Exit::Success)
}

/// Fails if a bank was not stopped. Its words name the folders of the backup, and not their `copies`.
fn check_banks(copies: &[PathBuf], staging: &Path, backup: &Path) -> Result<()> {
    let original = |copy: &Path| backup.join(copy.strip_prefix(staging).unwrap_or(copy));
    let local = replica_folders(staging).unwrap_or_default();
    let copies = Vec::from_iter(copies.iter().map(|it| (it.clone(), local.get(it).copied())));
    let missed = allback_replica::check_banks(&copies).map_err(|mut error| {
        if let Error::OtherVersion { dir, .. } = &mut error {
            *dir = original(dir);
        }
        error
    })?;
    for copy in missed {
        note(format_args!(
            "Another release has written {}. Its bank starts only if most of its seats were stopped.",
            original(&copy).display()
        ));
    }
    Ok(())
}

fn copy(from: &Path, to: &Path, restoration: Restoration, restored: &mut Restored) -> Result<()> {
    make_private(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        let kind = entry.file_type()?;
        if is_link_to_keys(&from) {
            // If it leads nowhere, `up` says what to do.
            std::os::unix::fs::symlink(fs::read_link(&from)?, to)?;
        } else if kind.is_symlink() {
            // A task may have made it, so as to get a copy of a file that it cannot read.
            note(format!("Left out {from:?}, which is a link."));
            restored.missing.push(from);
        } else if kind.is_file() {
            if entry.file_name() == "lock" {
                ensure_unused(&from)?;
            }
            fs::copy(&from, &to).with_context(|| format!("cannot copy {}", from.display()))?;
            // A backup may well be read-only.
            let mode = fs::metadata(&to)?.permissions().mode();
            fs::set_permissions(&to, fs::Permissions::from_mode(mode | 0o200))?;
        } else if kind.is_dir() && !is_scratch(&entry.file_name()) {
            copy(&from, &to, restoration, restored)?;
        }
    }
    match allback_replica::restore_folder(to, restoration) {
        Ok(false) => {}
        Ok(true) => {
            restored.replicas += 1;
            restored.replica_dirs.push(to.into());
        }
        Err(Error::OtherVersion { .. }) => restored.replica_dirs.push(to.into()),
        Err(error) => return Err(error.into()),
    }
    if allback_store::restore_folder(to, restoration)? {
        restored.workers += 1;
        // Tasks work here, and their links are no loss. But any folder may be that of another node.
        restored.missing.retain(|link| {
            !link.starts_with(from) || link.is_dir() || allback_store::is_part_of_folder(from, link)
        });
    }
    Ok(())
}

/// Fails if a node holds this lock. One that has just been killed gets a moment to end.
fn ensure_unused(lock: &Path) -> Result<()> {
    let (file, began) = (File::open(lock)?, Instant::now());
    while let Err(TryLockError::WouldBlock) = file.try_lock_shared() {
        ensure!(
            began.elapsed() < Duration::from_secs(5),
            "a running node holds {}, so this is no backup: stop the whole cluster first",
            lock.display()
        );
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// A program's folder is unpacked anew. Its tasks may have left anything there, such as a link to a whole file system.
fn is_scratch(name: &OsStr) -> bool {
    let program = allback_prover::FOLDER_PREFIX.as_bytes();
    name == "lost+found" || name.as_encoded_bytes().starts_with(program)
}
