//! The thread that answers the replica's port.
//!
//! A handshake takes half a millisecond of a core, and all of a bank's workers call at once when they doubt its leader.
//! On the consensus thread they would delay its heartbeats, and so bring about the election that they feared.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use allback_net::{Connection, Listener, Security, Service};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::revocations::Witnesses;
use crate::stop::Call;
use crate::{Error, turns};

/// How long a caller is kept waiting while the peers are asked whether it is revoked.
const PATIENCE: Duration = Duration::from_secs(5);
/// Each that waits has a call open to every peer, and a thief must not use up the descriptors with those.
const MAX_WAITING: usize = 64;

/// Dropping it closes the port.
pub(crate) struct Porter {
    /// The connections from other replicas.
    pub replicas: UnboundedReceiver<Connection>,
    thread: Option<JoinHandle<()>>,
}

/// Where all other connections go.
pub(crate) struct ServersDoor {
    pub runtime: Handle,
    pub callers: UnboundedSender<Connection>,
    pub calls: UnboundedSender<Call>,
}

impl Porter {
    /// Call it inside the runtime that is going to use the [`replicas`](Self::replicas).
    pub async fn start(
        address: String,
        security: Security,
        witnesses: Witnesses,
        server: ServersDoor,
    ) -> Result<Porter, Error> {
        let ((replicas_out, replicas), (bound_out, bound)) =
            (unbounded_channel(), oneshot::channel());
        let (runtime, consensus) = (turns::runtime()?, Handle::current());
        let answer = async move {
            let mut listener = match Listener::bind(&address, security).await {
                Ok(listener) => listener,
                Err(error) => return drop(bound_out.send(Err(error))),
            };
            let _ = bound_out.send(Ok(()));
            listener.serve_on(Service::Bank, server.runtime);
            listener.serve_on(Service::Consensus, consensus);
            let mut waiting = JoinSet::new();
            loop {
                let admitted = tokio::select! {
                    (service, caller) = listener.accept() => {
                        if witnesses.are_needed_for(caller.credential()) {
                            if waiting.len() < MAX_WAITING {
                                waiting.spawn(vouch_for(service, caller, witnesses.clone()));
                            }
                            continue;
                        }
                        (service, caller)
                    }
                    Some(outcome) = waiting.join_next() => match outcome {
                        Ok(Some(admitted)) => admitted,
                        _ => continue,
                    },
                    () = replicas_out.closed() => return,
                };
                match admitted {
                    (Service::Consensus, connection) => _ = replicas_out.send(connection),
                    (Service::Bank, connection) => _ = server.callers.send(connection),
                    (Service::Stop, connection) => {
                        _ = tokio::spawn(Call::receive(connection, server.calls.clone()))
                    }
                    (Service::Tables | Service::Revocations, _) => {}
                }
            }
        };
        let thread =
            thread::Builder::new().name("porter".into()).spawn(move || runtime.block_on(answer));
        let porter = Porter { replicas, thread: Some(thread.map_err(Error::System)?) };
        bound.await.map_err(|_| Error::Panicked)??;
        Ok(porter)
    }
}

/// Gives the connection back if the peers have said who is revoked. If that includes its caller, it carries nothing.
async fn vouch_for(
    service: Service,
    caller: Connection,
    witnesses: Witnesses,
) -> Option<(Service, Connection)> {
    witnesses.ask(PATIENCE).await.then_some((service, caller))
}

impl Drop for Porter {
    fn drop(&mut self) {
        self.replicas.close();
        self.thread.take().map(JoinHandle::join);
    }
}
