//! How a replica knows who is revoked beyond what its log says: from a note beside the log, and from its peers.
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
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::Options;

const FILE: &str = "revoked";
/// How long a start waits for peers that are silent. They may be down for good, and it may be needed.
const PATIENCE: Duration = Duration::from_secs(1);
/// How often a replica asks that gets no log, and one that has yet to hear from enough others.
const ASK_EVERY: Duration = Duration::from_secs(1);
const RETRY_EVERY: Duration = Duration::from_millis(200);

/// Learns who was revoked while this replica was down, and goes on doing so while it has no seat.
///
/// `seats` are those of its log, and `in_sight` those that a leader gives. Dropping the outcome ends it.
pub(crate) async fn follow(
    options: &Options,
    security: &Security,
    seats: Vec<Address>,
    in_sight: watch::Receiver<Vec<Address>>,
) -> JoinSet<()> {
    if !security.has_credentials() {
        return JoinSet::new();
    }
    let (options, security) = (options.clone(), security.clone());
    let own = options.address().clone();
    let others = move |all: &[Address]| {
        BTreeSet::from_iter(all.iter().filter(|&address| *address != own).cloned())
    };
    let given = [&options.peers[..], &options.join].concat();
    // A majority of the seats has each revocation, so half of the others are enough.
    let wanted = match seats.is_empty() {
        true => others(&given).len().min(1),
        false => others(&seats).len().div_ceil(2),
    };
    let first = if seats.is_empty() { allback_net::read_lists(&given) } else { seats.clone() };
    let asking = ask(others(&first), wanted, &options.dir, &security);
    let mut is_sure = tokio::time::timeout(PATIENCE, asking).await == Ok(true);
    security.doubt_replicas(!is_sure);
    JoinSet::from_iter([async move {
        loop {
            tokio::time::sleep(if is_sure { ASK_EVERY } else { RETRY_EVERY }).await;
            let present = in_sight.borrow().clone();
            if !is_sure {
                let given = allback_net::look_up(&given, &security).await;
                let all = others(&[&seats[..], &present, &given].concat());
                is_sure = ask(all, wanted, &options.dir, &security).await;
                security.doubt_replicas(!is_sure);
            } else if !present.contains(options.address()) {
                ask(others(&present), present.len().div_ceil(2), &options.dir, &security).await;
            }
        }
    }])
}

/// Takes the word of `wanted` of the peers, and says whether so many have answered.
async fn ask(peers: BTreeSet<Address>, mut wanted: usize, dir: &Path, security: &Security) -> bool {
    let mut answers = JoinSet::new();
    for address in peers {
        let security = security.clone();
        answers.spawn(async move {
            let mut peer =
                allback_net::connect(&address, Service::Revocations, &security).await.ok()?;
            codec::decode::<BTreeSet<Credential>>(&peer.recv().await.ok()?).ok()
        });
    }
    while wanted > 0
        && let Some(answer) = answers.join_next().await
    {
        if let Ok(Some(revoked)) = answer {
            learn(dir, security, &revoked);
            wanted -= 1;
        }
    }
    wanted == 0
}

/// Turns these away from now on, also after a restart.
pub(crate) fn learn(dir: &Path, security: &Security, revoked: &BTreeSet<Credential>) {
    if let Err(error) = remember(dir, revoked) {
        tracing::warn!("cannot note who is revoked for the next start: {error}");
    }
    security.revoke(revoked.iter().copied());
}

/// Those that the replica in `dir` knew of when it last ran.
pub(crate) fn recall(dir: &Path) -> BTreeSet<Credential> {
    // The log has them too, so a damaged note stops no start.
    fs::read(dir.join(FILE)).ok().and_then(|it| codec::decode(&it).ok()).unwrap_or_default()
}

/// Adds to those. The state has fewer while the log is applied again.
fn remember(dir: &Path, revoked: &BTreeSet<Credential>) -> io::Result<()> {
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
