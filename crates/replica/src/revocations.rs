//! How a replica knows who is revoked before it listens: from a note beside the log, and from its peers.
//!
//! A replica listens before it has applied its log, and may find that log damaged. Without these,
//! the thief of a revoked credential could be the leader that gives it another.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use allback_net::{Security, Service};
use allback_protocol::codec;
use allback_protocol::credential::Credential;
use allback_protocol::link::Address;
use tokio::task::JoinSet;

const FILE: &str = "revoked";
/// How long a start waits for peers that are silent. They may be down for good, and it may be needed.
const PATIENCE: Duration = Duration::from_secs(1);

/// Learns which replicas were revoked while this one was down. A majority of the seats has each
/// revocation, so half of the others are enough.
pub(crate) async fn ask(peers: BTreeSet<Address>, security: &Security) {
    if !security.has_credentials() {
        return;
    }
    let (mut wanted, mut answers) = (peers.len().div_ceil(2), JoinSet::new());
    for address in peers {
        let security = security.clone();
        answers.spawn(async move {
            let mut peer =
                allback_net::connect(&address, Service::Revocations, &security).await.ok()?;
            codec::decode::<Vec<Credential>>(&peer.recv().await.ok()?).ok()
        });
    }
    let listen = async {
        while wanted > 0
            && let Some(answer) = answers.join_next().await
        {
            if let Ok(Some(revoked)) = answer {
                security.revoke(revoked);
                wanted -= 1;
            }
        }
    };
    _ = tokio::time::timeout(PATIENCE, listen).await;
}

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
