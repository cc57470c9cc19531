//! Makes a copy of a replica's folder belong to a restored cluster.

use std::fs;
use std::path::Path;

use allback_consensus::{Append, Write};
use allback_protocol::Restoration;

use super::files::{END, LOG, PORTABLE, RESUMING, ReadError, SET_ASIDE, SNAPSHOT, file, numbers};
use super::{Folder, portable, recovery};
use crate::error::{At, Error};
use crate::first_start::Right;
use crate::random;
use crate::stragglers::restore_note;

/// Rewrites `dir`, which must be a copy that nobody uses. Says whether it holds a replica's log.
pub fn restore_folder(dir: &Path, restoration: Restoration) -> Result<bool, Error> {
    let is_set_aside =
        dir.file_name().is_some_and(|it| it.to_string_lossy().starts_with(SET_ASIDE));
    let has = |name| dir.join(name).exists();
    let is_empty = numbers(dir, LOG)?.is_empty() && !has(END) && !has(PORTABLE);
    if is_set_aside || dir.ends_with(RESUMING) || is_empty {
        return Ok(false);
    }
    let found = portable::resume(dir).and_then(|()| recovery::read(dir, u64::MAX));
    let found = found.map_err(|error| match error {
        ReadError::Damaged(file) => Error::DamagedBackup(file),
        ReadError::Failed(error) => error,
    })?;
    portable::discard(dir)?;
    let Some(bank) = found.bank else { return Ok(false) };
    restore_note(dir, restoration).at(dir)?;
    fs::remove_file(dir.join(END)).at(dir)?;
    for prefix in [LOG, SNAPSHOT] {
        for path in numbers(dir, prefix)?.into_iter().map(|number| file(dir, prefix, number)) {
            fs::remove_file(&path).at(&path)?;
        }
    }
    let saved = found.saved.restored(restoration, random());
    if !saved.is_blank() {
        Right::grant(dir)?;
    }
    let append = |commit, entries| Write::Append(Append { term: saved.term, commit, entries });
    let snapshot = saved.snapshot.into_iter().map(Write::Install);
    let entries = saved.entries.into_iter().map(|entry| append(0, vec![entry]));
    let writes = snapshot.chain(entries).chain([append(saved.commit, Vec::new())]);
    Folder::open(dir, bank)?.0.write(writes).map(|()| true)
}
