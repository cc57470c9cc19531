//! A client's identity, for which a bank holds the shares of its table references.
//!
//! That is the first bank, which is never removed, unless it is down.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use allback_net::NetError;
use allback_protocol::BankId;
use allback_protocol::message::Query;
use allback_store::Role;
use parking_lot::Mutex;

use super::ClientState;
use crate::node::{Banks, Identity, Node, Post};
use crate::{Error, TableOptions};

/// A bank that does not hear the goodbye in this time will fence the client instead.
const GOODBYE: Duration = Duration::from_secs(1);
/// An election takes less than this.
const SILENCE: Duration = Duration::from_secs(1);

/// One identity after another, for as long as the client lives.
pub(super) struct Succession {
    /// Emptied when the client leaves.
    current: Arc<Mutex<Option<Arc<Identity>>>>,
    /// How many identities have ended.
    fences: Arc<AtomicU64>,
    /// Disconnects once it has left.
    left: Receiver<()>,
}

impl Succession {
    pub fn start(client: &ClientState) -> Result<Succession, Error> {
        let mut options = TableOptions::default();
        options.memory_budget = memory_budget(options.memory_budget);
        options.trust_cache_disk =
            std::env::var_os("ALLBACK_TRUST_CACHE_DISK").is_some_and(|it| it == "true");
        let mut node =
            client.background.run(Node::start(options, client.security.clone(), Role::Client))?;
        let (first_bank, cluster) = (client.first_bank_addresses(), client.banks.cluster);
        let (replicas, join) = (first_bank.clone(), client.options.join.clone());
        let mut post = Post { cluster, bank: BankId::FIRST, replicas, first_bank, join };

        let mut identity = node.new_identity(&post, None, 0, 0, Default::default());
        let (current, (leaving, left)) =
            (Arc::new(Mutex::new(Some(identity.clone()))), mpsc::channel());
        let fences = Arc::new(AtomicU64::new(0));
        let succession = Succession { current: current.clone(), fences: fences.clone(), left };
        let (banks, first_bank) = (client.banks.clone(), client.banks.first.clone());
        client.background.runtime.spawn(async move {
            loop {
                let (own, mut next) = (post.bank, BankId::FIRST);
                let driven = tokio::select! {
                    driven = node.drive(&identity, &mut post) => driven,
                    other = way_out(&identity, own, &banks) => {
                        next = other;
                        Ok(())
                    }
                    // Calls that wait then fail, and learn why when they ask for the next identity.
                    _ = first_bank.estranged() => return identity.end(),
                };
                match driven {
                    // A new identity would fare no better, and the line for queries hears the same.
                    Err(Error::Net(NetError::Revoked)) => {
                        first_bank.estranged().await;
                        return identity.end();
                    }
                    Err(error) => tracing::error!("{error}"),
                    Ok(()) => {}
                }
                if let Some(line) = banks.line(next).filter(|_| next != own) {
                    (post.bank, post.replicas) = (next, line.replicas());
                }
                let mut current = current.lock();
                let Some(current) = current.as_mut() else { return drop(leaving) };
                fences.fetch_add(1, Relaxed);
                *current = node.new_identity(&post, None, 0, 0, Default::default());
                std::mem::replace(&mut identity, current.clone()).end();
            }
        });
        Ok(succession)
    }

    pub fn fences(&self) -> u64 {
        self.fences.load(Relaxed)
    }

    pub fn identity(&self) -> Arc<Identity> {
        self.current.lock().clone().expect("it is emptied only on drop")
    }
}

impl Drop for Succession {
    fn drop(&mut self) {
        let identity = self.current.lock().take();
        let identity = identity.expect("it is emptied only here");
        identity.with(|state, _| state.worker.departure().leave());
        let _ = self.left.recv_timeout(GOODBYE);
        identity.end();
    }
}

/// Gives a bank that answers, once its `own` has been silent for a while and the client has no reference that
/// a move would void.
async fn way_out(identity: &Arc<Identity>, own: BankId, banks: &Banks) -> BankId {
    let may_go = || {
        Arc::strong_count(&identity.stays) == 1
            && identity.with(|it, now| !it.worker.has_lease(now) && !it.worker.has_handles())
    };
    let mut could_go = may_go();
    loop {
        tokio::time::sleep(SILENCE).await;
        let could_go_before = std::mem::replace(&mut could_go, may_go());
        if could_go_before
            && could_go
            && let Ok((other, _)) = banks.ask_any(Query::Position).await
            && other != own
            && may_go()
        {
            return other;
        }
    }
}

/// A client maps what its user asks for, so it has twice a worker's quarter of the machine or container. But all of
/// that may fill with idle copies, which no other process can make it drop.
fn memory_budget(of_a_worker: u64) -> u64 {
    (2 * of_a_worker).min(16 << 30)
}

#[test]
fn a_client_keeps_tables_in_at_most_half_of_its_memory() {
    assert_eq!([2 << 30, 1 << 40].map(|all| memory_budget(all / 4)), [1 << 30, 16 << 30]);
}
