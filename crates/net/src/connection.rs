//! One connection, and how to dial it.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use allback_protocol::credential::Credential;
use allback_protocol::link::Address;
use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{FrameReader, FrameWriter, NetError, Security, Service, handshake};

/// Carries frames to and from one peer of the same cluster and version.
pub struct Connection {
    pub(crate) incoming: Incoming,
    pub(crate) outgoing: Outgoing,
    peer: Address,
    credential: Credential,
}

/// The receiving half of a [`Connection`].
pub type Incoming = FrameReader<Box<dyn AsyncRead + Send + Unpin>>;

/// The sending half of a [`Connection`].
pub type Outgoing = FrameWriter<Box<dyn AsyncWrite + Send + Unpin>>;

/// Connects to the node that listens at `address`. It gives up within a few seconds.
pub async fn connect(
    address: &str,
    service: Service,
    security: &Security,
) -> Result<Connection, NetError> {
    connect_in_steps(address, service, security, |_| {}, || {}).await
}

/// The same, and calls `on_socket` once the peer's machine has answered, and `on_answer` each time that the peer
/// has done a step of the handshake.
pub(crate) async fn connect_in_steps(
    address: &str,
    service: Service,
    security: &Security,
    on_socket: impl FnOnce(&TcpStream),
    on_answer: impl Fn(),
) -> Result<Connection, NetError> {
    let late = |_| NetError::Io(io::ErrorKind::TimedOut.into());
    let attempt = async {
        let found = security.resolve(address).await?;
        let stream = timeout(CONNECT_TIMEOUT, reach_any(&found)).await.map_err(late)??;
        // Dialing a free port of one's own machine now and then connects the socket to itself.
        if stream.local_addr()? == stream.peer_addr()? {
            return Err(NetError::Io(io::ErrorKind::ConnectionRefused.into()));
        }
        on_socket(&stream);
        let handshake = handshake::dial(stream, address, service, security, on_answer);
        timeout(handshake::TIMEOUT, handshake).await.map_err(late)?
    };
    attempt.await.map_err(|error| match error {
        NetError::Io(cause) => NetError::Unreachable { address: address.into(), cause },
        error => error,
    })
}

/// Tries each address as soon as the one before has failed, or has been silent for a moment.
async fn reach_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    if let [only] = addresses {
        return TcpStream::connect(only).await;
    }
    let (mut untried, mut attempts) = (addresses.iter().copied(), JoinSet::new());
    let head_start = CONNECT_TIMEOUT / (2 * addresses.len() as u32 + 2);
    loop {
        if let Some(address) = untried.next() {
            attempts.spawn(TcpStream::connect(address));
        }
        if let Ok(attempt) = timeout(head_start, attempts.join_next()).await {
            let outcome = attempt.ok_or(io::ErrorKind::AddrNotAvailable)??;
            if outcome.is_ok() || untried.len() + attempts.len() == 0 {
                return outcome;
            }
        }
    }
}

impl Connection {
    /// The other side's address.
    pub fn peer(&self) -> &str {
        &self.peer
    }

    /// What the other side has proved to be.
    pub fn credential(&self) -> Credential {
        self.credential
    }

    /// Sends a frame. If this is cancelled, the connection must be dropped.
    pub async fn send(&mut self, frame: &[u8]) -> Result<(), NetError> {
        self.outgoing.send(&[frame]).await
    }

    /// Lends both halves, to send and receive at the same time.
    pub fn split(&mut self) -> (&mut Incoming, &mut Outgoing) {
        (&mut self.incoming, &mut self.outgoing)
    }

    /// Waits for the next frame. Cancel-safe.
    pub async fn recv(&mut self) -> Result<Bytes, NetError> {
        self.incoming.recv().await
    }

    pub(crate) fn plain(stream: impl AsyncRead + AsyncWrite + Send + 'static, peer: &str) -> Self {
        Connection::new(stream, peer, Credential::PLAIN_TEXT)
    }

    pub(crate) fn new(
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        peer: &str,
        credential: Credential,
    ) -> Connection {
        let (reader, writer) = tokio::io::split(stream);
        Connection {
            incoming: Incoming::new(Box::new(reader)),
            outgoing: Outgoing::new(Box::new(writer)),
            peer: peer.into(),
            credential,
        }
    }
}

/// TCP sends its first packet again after one second, and then backs off. Giving up here lets the
/// caller start afresh, so a healed network is noticed within a second.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1900);

impl std::fmt::Debug for Connection {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "connection to {}", self.peer)
    }
}
