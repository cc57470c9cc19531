//! How a replica knows who is revoked beyond what its log says: from a note beside the log, and from its peers.
//!
//! A replica listens before it has applied its log, and may find that log damaged. Without these,
//! the thief of a revoked credential could be the leader that gives it another.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use allback_net::{Security, Service};
use allback_protocol::codec;
use allback_protocol::credential::{Credential, Role};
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
const WARN_EVERY: Duration = Duration::from_secs(10);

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
    security.answer_as(&own);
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
    let asking = ask(others(&first), wanted, &seats, &options, &security);
    let mut is_sure = tokio::time::timeout(PATIENCE, asking).await == Ok(true);
    security.doubt_replicas(!is_sure);
    let mut warn_at = Instant::now() + WARN_EVERY / 2;
    JoinSet::from_iter([async move {
        loop {
            tokio::time::sleep(if is_sure { ASK_EVERY } else { RETRY_EVERY }).await;
            let present = in_sight.borrow().clone();
            if !is_sure {
                let given = allback_net::look_up(&given, &security).await;
                let all = others(&[&seats[..], &present, &given].concat());
                is_sure = ask(all, wanted, &seats, &options, &security).await;
                security.doubt_replicas(!is_sure);
                if !is_sure && seats.is_empty() && Instant::now() >= warn_at {
                    warn_at = Instant::now() + WARN_EVERY;
                    tracing::warn!(
                        "nobody at this empty replica's --join or --peers says who is revoked, so it takes \
                         no log from a replica with another credential: give it the running seats as --peers"
                    );
                }
            } else if !present.contains(options.address()) {
                ask(others(&present), present.len().div_ceil(2), &present, &options, &security)
                    .await;
            }
        }
    }])
}

/// What a replica says when it is asked who is revoked.
struct Word {
    /// Its own, as the seats would spell it.
    address: Address,
    is_sure: bool,
    revoked: BTreeSet<Credential>,
}

fn ask_all(peers: impl IntoIterator<Item = Address>, security: &Security) -> JoinSet<Option<Word>> {
    JoinSet::from_iter(peers.into_iter().map(|peer| {
        let security = security.clone();
        async move {
            let mut peer =
                allback_net::connect(&peer, Service::Revocations, &security).await.ok()?;
            let (address, log, is_sure, mut revoked): (Option<_>, _, _, BTreeSet<Credential>) =
                codec::decode(&peer.recv().await.ok()?).ok()?;
            // No others can do harm at a replica that has yet to get the log, which names them too.
            revoked.retain(|it| matches!(it.role, Role::Replica | Role::Operator));
            // It may have outlived a backup, and know of what a restore has undone.
            (!security.is_foreign(log)).then_some(Word { address: address?, is_sure, revoked })
        }
    }))
}

/// Takes the word of the `peers`, and says whether `wanted` others have answered that have `seats` or are sure.
///
/// Several addresses may lead to one replica, and any to this one.
async fn ask(
    peers: BTreeSet<Address>,
    wanted: usize,
    seats: &[Address],
    options: &Options,
    security: &Security,
) -> bool {
    let (mut words, mut witnesses) = (ask_all(peers, security), BTreeSet::new());
    while witnesses.len() < wanted
        && let Some(word) = words.join_next().await
    {
        let Ok(Some(Word { address, is_sure, revoked })) = word else { continue };
        learn(&options.dir, security, &revoked);
        if address != *options.address() && (is_sure || seats.contains(&address)) {
            witnesses.insert(address);
        }
    }
    witnesses.len() >= wanted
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
