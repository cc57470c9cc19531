//! Tells whether this release can start every bank of some folders.
//!
//! A stop may have reached some banks and not others. A bank that has run under this release cannot go back,
//! so whoever has the folders of several asks here before it starts any.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use allback_bank::Bank;
use allback_protocol::BankId;
use allback_protocol::membership::Removal;

use super::{Folder, portable, reading_blobs, recovery};
use crate::replay::replay;
use crate::{Error, LOGIC};

/// The folders of one bank.
#[derive(Default)]
struct Folders<'a> {
    are_all: bool,
    usable: Vec<&'a Path>,
    /// Each with the logic that it needs.
    outdated: Vec<(&'a Path, u64)>,
    /// How many replicas the bank has, if a state was found that says so.
    replicas: usize,
}

/// Fails if a bank needs another release, unless it has been removed. It changes nothing.
///
/// A folder comes with its bank if all folders of that are here. The seats that any other bank lacks may be
/// elsewhere. This gives the folders that have missed the stop, and depend on those.
pub fn check_banks(dirs: &[(PathBuf, Option<BankId>)]) -> Result<Vec<PathBuf>, Error> {
    let mut banks = BTreeMap::<BankId, Folders>::new();
    for (dir, whole_bank) in dirs {
        let stopped = portable::peek(dir).map(|(bank, _)| (bank, LOGIC));
        let Some((bank, logic)) = stopped.or_else(|| recovery::peek(dir)) else { continue };
        let folders = banks.entry(whole_bank.unwrap_or(bank)).or_default();
        folders.are_all |= whole_bank.is_some();
        match logic {
            LOGIC => folders.usable.push(dir),
            _ => folders.outdated.push((dir, logic)),
        }
    }
    let usable = Vec::from_iter(banks.values().flat_map(|it| &it.usable).copied());
    banks.retain(|_, it| !it.outdated.is_empty() && !has_majority(&it.usable));
    for dir in usable {
        if banks.is_empty() {
            break;
        }
        with_state(dir, |state| {
            // Nothing stops a bank that has been removed, and its folders may have been left behind.
            banks.retain(|&bank, _| !state.removal(bank).is_some_and(Removal::is_out));
            for (bank, folders) in &mut banks {
                folders.replicas = folders.replicas.max(state.count_replicas(*bank));
            }
        });
    }
    match banks.values().find(|it| it.are_all || 2 * it.outdated.len() > it.replicas) {
        Some(Folders { outdated, .. }) => {
            let (dir, found) = outdated[0];
            Err(Error::OtherVersion { dir: dir.into(), found, wanted: LOGIC })
        }
        None => Ok(banks.values().flat_map(|it| &it.outdated).map(|it| it.0.into()).collect()),
    }
}

/// Whether these folders of one bank have its data for most of its seats.
fn has_majority(dirs: &[&Path]) -> bool {
    let count_seats = |dir: &&Path| match portable::peek(dir) {
        Some((_, barrier)) => Some(BTreeSet::from_iter(barrier.seats()).len()),
        None => Some(BTreeSet::from_iter(Folder::inspect(dir).ok()?.2.seats()).len()),
    };
    let seats = Vec::from_iter(dirs.iter().filter_map(count_seats));
    seats.iter().any(|&it| 2 * seats.len() > it)
}

/// Shows `look` the state in `dir`, if that can be read.
fn with_state(dir: &Path, look: impl FnOnce(&Bank)) {
    if let Some(state) = portable::read_bank(dir) {
        look(state.bank());
    } else if let Ok((_lock, bank, saved)) = Folder::inspect(dir)
        && let Ok(server) = reading_blobs(dir, || replay(bank, &saved, saved.commands()))
    {
        look(server.bank());
    }
}
