//! Remembers who is revoked, beside the log.
//!
//! A replica listens before it has applied its log, and may find that log damaged. Without this note,
//! the thief of a revoked credential could be the leader that gives it another.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use allback_protocol::codec;
use allback_protocol::credential::Credential;

const FILE: &str = "revoked";

/// Those that the replica in `dir` knew of when it last ran.
pub(crate) fn recall(dir: &Path) -> BTreeSet<Credential> {
    // The log has them too, so a damaged note stops no start.
    fs::read(dir.join(FILE)).ok().and_then(|it| codec::decode(&it).ok()).unwrap_or_default()
}

/// Adds to those. The state has fewer while the log is applied again.
pub(crate) fn remember(dir: &Path, revoked: &BTreeSet<Credential>) -> io::Result<()> {
    let known = recall(dir);
    if revoked.is_subset(&known) {
        return Ok(());
    }
    let new = dir.join(FILE).with_extension("new");
    let mut file = File::create(&new)?;
    file.write_all(&codec::encode(&(&known | revoked)))?;
    file.sync_all()?;
    fs::rename(new, dir.join(FILE))?;
    File::open(dir)?.sync_all()
}
