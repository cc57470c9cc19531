//! Gets a bank's state out of a log whose next entry panics, so that a release without that bug can go on.
//!
//! A barrier takes that entry's place. This loses nothing if most seats cannot apply the entry: a leader says
//! nothing until a majority has its state, so nothing from there on was ever confirmed, and senders repeat it.
//! One replica's panic proves no such thing, since its memory may be bad. So each seat first gives a *proof*
//! that names the entry, and the state is saved only with the proofs of a majority.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;

use allback_consensus::{Barrier, Saved};
use allback_protocol::{BankId, codec};

use crate::error::At;
use crate::folder::{Folder, reading_blobs, save_portable};
use crate::replay::replay;
use crate::restart_token::TokenFile;
use crate::{Error, SalvageOptions};

/// Gives this seat's proof. With the proofs of most seats, it also saves the state and sets the log aside.
pub fn salvage(SalvageOptions { dir, address, proofs }: &SalvageOptions) -> Result<String, Error> {
    let (_lock, bank, saved) = Folder::inspect(dir)?;
    let barrier = barrier_at_panic(dir, bank, &saved)?;
    if !barrier.seats().any(|seat| seat == address) {
        return Err(Error::NoSeat(address.clone()));
    }
    // The barrier has the bank's lineage and the entry's position, which together name the entry.
    let proof_of = |seat: &String| {
        format!("{seat}={:08x}", crc32fast::hash(&codec::encode(&(barrier.name(), seat))))
    };
    if !proofs.is_empty() {
        if !barrier.has_quorum(|seat| proofs.contains(&proof_of(seat))) {
            return Err(Error::NotSalvaged("these are not the proofs of most seats for its entry"));
        }
        let before = saved.commands().take_while(|it| it.position != barrier.position);
        let server = reading_blobs(dir, || replay(bank, &saved, before))?;
        // It would vouch for entries that are now given up.
        TokenFile::open(dir, address).map_or(Ok(()), TokenFile::remove).at(dir)?;
        save_portable(dir, bank, barrier.clone(), server.bank())?;
        Folder::set_log_aside(dir)?;
    }
    Ok(proof_of(address))
}

fn barrier_at_panic(dir: &Path, bank: BankId, saved: &Saved) -> Result<Barrier, Error> {
    let last = Cell::new(None);
    let entries = saved.commands().inspect(|entry| last.set(Some(entry.position)));
    let replay_all = || reading_blobs(dir, || replay(bank, saved, entries));
    if let Ok(outcome) = panic::catch_unwind(AssertUnwindSafe(replay_all)) {
        return outcome.and(Err(Error::NotSalvaged("no entry of its log panics")));
    }
    let position = last.get().ok_or(Error::NotSalvaged("its snapshot panics"))?;
    saved
        .barrier_at(position)
        .ok_or(Error::NotSalvaged("a seat has moved since the entry that panics"))
}
