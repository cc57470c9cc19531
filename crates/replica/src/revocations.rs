//! How a replica knows who is revoked: from a note beside the log, and from its peers.
//!
//! It may have been down or cut off during a revocation, and may find its log damaged. Without these,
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

const FILE: &str = "revoked";
/// What the peers have said stands for this long. On a slow link a caller may give up while they are asked, and
/// would never get in if its next call had them asked again.
const FRESH_FOR: Duration = Duration::from_secs(3);

/// The peers that tell a replica which other replicas are revoked.
#[derive(Clone)]
pub(crate) struct Witnesses {
    own: Address,
    security: Security,
    known: watch::Sender<Known>,
}

#[derive(Default)]
struct Known {
    /// The other seats.
    peers: BTreeSet<Address>,
    /// Where else replicas may be. All the seats may have moved while this one was down.
    hints: BTreeSet<Address>,
    /// When enough of them last answered.
    heard_at: Option<Instant>,
}

impl Witnesses {
    pub fn new(own: Address, peers: &[Address], security: Security) -> Witnesses {
        let witnesses = Witnesses { own, security, known: Default::default() };
        witnesses.handle_seats(peers);
        witnesses
    }

    /// Takes what consensus says of the seats, which is nothing while no leader answers.
    pub fn handle_seats(&self, seats: &[Address]) {
        if !seats.is_empty() {
            let peers = seats.iter().filter(|&it| *it != self.own).cloned().collect();
            self.known.send_modify(|known| known.peers = peers);
        }
    }

    pub fn handle_hints(&self, hints: &[Address]) {
        self.known.send_modify(|known| known.hints = hints.iter().cloned().collect());
    }

    /// Whether they must be [asked](Witnesses::ask) before this caller is let in. A credential is never revoked
    /// while a replica runs with it, so replicas that share one do not wait.
    pub fn are_needed_for(&self, caller: Credential) -> bool {
        caller.role == Role::Replica
            && caller != self.security.credential()
            && self.known.borrow().heard_at.is_none_or(|it| it.elapsed() > FRESH_FOR)
    }

    /// Learns which replicas are revoked, and says whether enough peers have answered in time. A majority of
    /// the seats has each revocation, so half of the others are enough. A bank has at most five seats.
    pub async fn ask(&self, patience: Duration) -> bool {
        let wanted = self.known.borrow().peers.len().div_ceil(2).min(2);
        if wanted == 0 || !self.security.has_credentials() {
            return true;
        }
        let mut answers = {
            let known = self.known.borrow();
            let all = known.peers.union(&known.hints);
            JoinSet::from_iter(all.map(|it| ask_one(it.clone(), self.security.clone())))
        };
        // By their nonces, since one replica may answer under several names.
        let mut heard = BTreeSet::new();
        let listen = async {
            while heard.len() < wanted
                && let Some(answer) = answers.join_next().await
            {
                if let Ok(Some((nonce, revoked))) = answer
                    && !self.security.is_own_list(nonce)
                {
                    self.security.revoke(revoked);
                    heard.insert(nonce);
                }
            }
        };
        _ = tokio::time::timeout(patience, listen).await;
        let are_enough = heard.len() >= wanted;
        if are_enough {
            self.known.send_modify(|known| known.heard_at = Some(Instant::now()));
        }
        are_enough
    }
}

async fn ask_one(address: Address, security: Security) -> Option<(u64, Vec<Credential>)> {
    let mut peer = allback_net::connect(&address, Service::Revocations, &security).await.ok()?;
    codec::decode(&peer.recv().await.ok()?).ok()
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
