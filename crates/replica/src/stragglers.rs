//! Tells a replica without a leader that its bank has been removed.
//!
//! The others have that from the log, and exit. One that was down then, or a spare, has nobody left to
//! hear it from, and so asks the first bank.
//!
//! It must name its cluster, or it might take the word of another. The state cannot tell it which: that
//! may be empty until there is a leader, or be from before a restore. So there is a note beside the log.
//! One that has never had data has no note, and believes only of a bank at its own or its peers' addresses.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use allback_bank::Halt;
use allback_net::{Hub, Security, Service};
use allback_protocol::dialer::Dialer;
use allback_protocol::link::{Address, Time};
use allback_protocol::membership::Membership;
use allback_protocol::message::{Answer, Caller, FromBank, Hello, Query, ToBank};
use allback_protocol::{BankId, ClusterId, Restoration, codec};
use allback_server::Server;
use tokio::task::JoinSet;

use crate::Options;

/// How often it asks, and for how long. An election is over sooner.
const ASK_EVERY: Duration = Duration::from_secs(3);
const NOTE: &str = "cluster";

pub(crate) struct Straggler {
    bank: BankId,
    /// Its own address, and those of its peers.
    seats: Vec<Address>,
    security: Security,
    dir: PathBuf,
    /// As of when it last had a leader. A replica that has never had data knows none.
    cluster: Option<ClusterId>,
    ask_at: Time,
    asking: JoinSet<Option<Membership>>,
}

impl Straggler {
    pub fn new(options: &Options, security: Security) -> Straggler {
        Straggler {
            seats: options.peers.iter().chain([options.address()]).cloned().collect(),
            bank: BankId(options.bank),
            security,
            dir: options.dir.clone(),
            cluster: read_note(&options.dir),
            ask_at: ASK_EVERY,
            asking: JoinSet::new(),
        }
    }

    /// Asks if that is due, and says why the replica must stop, if it has heard so.
    pub fn poll(&mut self, server: &Server, first_bank: &[Address], now: Time) -> Option<Halt> {
        if self.bank == BankId::FIRST {
            return None;
        }
        if !server.is_leaderless() {
            self.ask_at = now + ASK_EVERY;
            if let Some(cluster) = server.cluster()
                && self.cluster.replace(cluster) != Some(cluster)
                && let Err(error) = write_note(&self.dir, cluster)
            {
                tracing::warn!("cannot note the cluster for the next start: {error}");
            }
        } else if now >= self.ask_at {
            self.ask_at = now + ASK_EVERY;
            let asked = ask(first_bank.into(), self.cluster, self.security.clone());
            let (bank, seats, has_named) = (self.bank, self.seats.clone(), self.cluster.is_some());
            self.asking.spawn(async move {
                let membership = tokio::time::timeout(ASK_EVERY, asked).await.ok()?;
                let is_ours = has_named || overlap(&seats, membership.seats.get(&bank)?).await;
                is_ours.then_some(membership)
            });
        }
        let membership = self.asking.try_join_next()?.ok()??;
        Halt::of_removal(self.bank, *membership.removals.get(&self.bank)?)
    }
}

/// Whether the two have an address in common, however that is spelled.
async fn overlap(ours: &[Address], theirs: &BTreeSet<Address>) -> bool {
    async fn resolve(addresses: impl IntoIterator<Item = &Address>) -> BTreeSet<SocketAddr> {
        let mut found = BTreeSet::new();
        for address in addresses {
            found.extend(tokio::net::lookup_host(address).await.into_iter().flatten());
        }
        found
    }
    ours.iter().any(|it| theirs.contains(it))
        || !resolve(ours).await.is_disjoint(&resolve(theirs).await)
}

/// Makes the note in `dir`, if there is one, name the restored cluster.
pub(crate) fn restore_note(dir: &Path, restoration: Restoration) -> io::Result<()> {
    read_note(dir).map_or(Ok(()), |old| write_note(dir, restoration.cluster(old)))
}

fn read_note(dir: &Path) -> Option<ClusterId> {
    codec::decode(&fs::read(dir.join(NOTE)).ok()?).ok()
}

/// It is not synced, which would hold up the leader. One that is lost is written again.
fn write_note(dir: &Path, cluster: ClusterId) -> io::Result<()> {
    fs::write(dir.join(NOTE), codec::encode(&cluster))
}

async fn ask(
    first_bank: Vec<Address>,
    cluster: Option<ClusterId>,
    security: Security,
) -> Membership {
    let (mut hub, mut dialer) = (Hub::new(Service::Bank, security), Dialer::new(&first_bank, 0));
    let hello = || Hello { cluster, bank: BankId::FIRST, position: 0, caller: Caller::Reader };
    let began = Instant::now();
    loop {
        dialer.handle_timeout(began.elapsed(), hello);
        std::iter::from_fn(|| dialer.poll_link()).for_each(|command| hub.execute(command));
        let due = began + dialer.poll_timeout().min(began.elapsed() + ASK_EVERY);
        let Ok(event) = tokio::time::timeout_at(due.into(), hub.next()).await else { continue };
        match dialer.handle_link(&event, began.elapsed()) {
            Some(FromBank::Welcome { .. }) => {
                dialer.send(&ToBank::Query { id: 0, query: Query::Membership }, began.elapsed())
            }
            Some(FromBank::Answer { answer: Answer::Membership(it), .. }) => return it,
            _ => {}
        }
    }
}
