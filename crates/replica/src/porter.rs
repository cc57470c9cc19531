//! The threads that answer the replica's port.
//!
//! A handshake takes half a millisecond of a core, and all of a bank's workers call at once when they doubt its leader.
//! On the consensus thread they would delay its heartbeats, and so bring about the election that they feared.
//! So they have a thread of their own, the [`Lobby`]'s, and the other replicas and banks never wait behind them.

use std::thread::JoinHandle;

use allback_net::{Connection, Crowd, Listener, Lobby, Security, Service};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;

use crate::stop::Call;
use crate::turns::spawn;
use crate::{Error, turns};

/// Dropping it closes the port.
pub(crate) struct Porter {
    /// The connections from other replicas.
    pub replicas: UnboundedReceiver<Connection>,
    pub crowd: Crowd,
    threads: Vec<JoinHandle<()>>,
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
        server: ServersDoor,
    ) -> Result<Porter, Error> {
        let ((replicas_out, replicas), (bound_out, bound)) =
            (unbounded_channel(), oneshot::channel());
        let (runtime, consensus) = (turns::runtime()?, Handle::current());
        let callers = server.callers.clone();
        let answer = async move {
            let mut listener = match Listener::bind(&address, security).await {
                Ok(listener) => listener,
                Err(error) => return drop(bound_out.send(Err(error))),
            };
            listener.serve_on(Service::Bank, server.runtime);
            listener.serve_on(Service::Consensus, consensus);
            let _ = bound_out.send(Ok(listener.open_lobby()));
            loop {
                tokio::select! {
                    accepted = listener.accept() => match accepted {
                        (Service::Consensus, connection) => _ = replicas_out.send(connection),
                        (Service::Bank, connection) => _ = server.callers.send(connection),
                        (Service::Stop, connection) => _ = tokio::spawn(Call::receive(connection, server.calls.clone())),
                        (Service::Tables | Service::Revocations, _) => {}
                    },
                    () = replicas_out.closed() => return,
                }
            }
        };
        let threads = vec![spawn("porter", move || runtime.block_on(answer))?];
        let mut porter = Porter { replicas, crowd: Crowd::default(), threads };
        let lobby = bound.await.map_err(|_| Error::Panicked)??;
        porter.crowd = lobby.crowd();
        let runtime = turns::runtime()?;
        porter.threads.push(spawn("lobby", move || runtime.block_on(usher(lobby, callers)))?);
        Ok(porter)
    }
}

async fn usher(mut lobby: Lobby, callers: UnboundedSender<Connection>) {
    while let Some(connection) = lobby.accept().await {
        _ = callers.send(connection);
    }
}

impl Drop for Porter {
    fn drop(&mut self) {
        self.replicas.close();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
