//! Makes a bank's state of a log, without running a replica.

use allback_consensus::{Entry, Saved};
use allback_protocol::BankId;
use allback_protocol::link::Time;
use allback_server::{Server, ServerConfig, Settings};

use crate::Error;

/// The state of a follower that has the snapshot of `saved`, and has applied these `entries` to it.
pub(crate) fn replay<'a>(
    bank: BankId,
    saved: &Saved,
    entries: impl Iterator<Item = &'a Entry>,
) -> Result<Server, Error> {
    let settings = Settings::default();
    let mut server = Server::new(ServerConfig { bank, first_bank: Vec::new(), seed: 0, settings });
    if let Some(snapshot) = &saved.snapshot {
        server.restore(&snapshot.data, snapshot.blobs.clone())?;
    }
    for entry in entries {
        server.bank().verify(&entry.data)?;
        server.apply(&entry.data, Time::ZERO);
    }
    Ok(server)
}
