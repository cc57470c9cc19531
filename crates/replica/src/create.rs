//! Creates a bank. Nothing else ever does: a replica with an empty folder waits to be given the log.

use std::path::{Path, PathBuf};

use allback_consensus::{Append, Saved, Write};
use allback_protocol::BankId;
use allback_protocol::link::Address;

use crate::first_start::Right;
use crate::{CreateOptions, Error, Folder, random};

/// Creates a bank in the folder of **one** of its replicas. The others start on empty folders.
pub fn create(CreateOptions { dir, bank, peers }: &CreateOptions) -> Result<(), Error> {
    let new = Saved::new_bank(random(), peers)?;
    let (folder, found) = open(dir, BankId(*bank))?;
    if !found.is_blank() {
        return Err(Error::Exists(dir.clone()));
    }
    Right::grant(dir)?;
    write(folder, new)
}

/// Creates a bank in the folders of all its replicas, so that it starts on any machine and after any reboot.
///
/// It finishes a call that was interrupted.
pub fn create_everywhere(bank: BankId, dirs: &[PathBuf], peers: &[Address]) -> Result<(), Error> {
    let mut new = Saved::new_bank(random(), peers)?;
    let mut empty = Vec::new();
    for dir in dirs {
        match open(dir, bank)? {
            (_, found) if found.term > 1 => return Err(Error::Exists(dir.clone())),
            (folder, found) if found.is_blank() => empty.push(folder),
            (_, found) => new = found,
        }
    }
    empty.into_iter().try_for_each(|folder| write(folder, new.clone()))
}

fn open(dir: &Path, bank: BankId) -> Result<(Folder, Saved), Error> {
    let (folder, found) = Folder::open(dir, bank)?;
    if folder.has_set_aside()? { Err(Error::Exists(dir.into())) } else { Ok((folder, found)) }
}

fn write(mut folder: Folder, Saved { term, commit, entries, .. }: Saved) -> Result<(), Error> {
    folder.write([Write::Append(Append { term, commit, entries })])
}
