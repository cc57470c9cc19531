//! Takes leave of a bank that a client has moved away from while it was down.
//!
//! Otherwise that bank would wait out the old identity's lease when it is back, and then report a fence though nothing failed.

use std::sync::Arc;

use allback_net::{Hub, Security, Service};
use allback_protocol::codec;
use allback_protocol::commit::Commit;
use allback_protocol::dialer::Dialer;
use allback_protocol::message::{Caller, FromBank, Hello, ToBank};
use tokio::time::{Instant, timeout};

use crate::node::{Identity, Post};

/// Calls until the identity is gone. It repeats none of its requests, since their callers have been told of a fence.
pub(super) fn farewell(
    identity: &Arc<Identity>,
    &Post { cluster, bank, .. }: &Post,
    security: Security,
) -> impl Future<Output = ()> + use<> {
    let (worker, nonce) = (identity.id_if_joined(), identity.nonce());
    let mut dialer = Dialer::new(&identity.with(|it, _| it.worker.bank_link().replicas()), 0);
    async move {
        let Some(worker) = worker else { return };
        let caller = || Caller::Returning { worker, nonce, commits: 0, deliveries: 0 };
        let hello = || Hello { cluster: Some(cluster), bank, position: 0, caller: caller() };
        let commit = &codec::encode(&Commit { leaving: true, ..Commit::default() });
        let (mut hub, began) = (Hub::new(Service::Bank, security), Instant::now());
        loop {
            dialer.handle_timeout(began.elapsed(), hello);
            std::iter::from_fn(|| dialer.poll_link()).for_each(|command| hub.execute(command));
            let patience = dialer.poll_timeout().saturating_sub(began.elapsed());
            let Ok(event) = timeout(patience, hub.next()).await else { continue };
            // The bank ignores a commit with the wrong number, and repeats its last receipt, which gives the right one.
            let seq = match dialer.handle_link(&event, began.elapsed()) {
                Some(FromBank::Welcome { .. }) => 1,
                Some(FromBank::Receipt { seq, .. }) => seq + 1,
                Some(FromBank::Fenced | FromBank::TurnedAway(_)) => return,
                _ => continue,
            };
            dialer.send(&ToBank::Commit { seq, commit }, began.elapsed());
        }
    }
}
