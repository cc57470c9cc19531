//! One connection, and how to dial it.

use std::io;
use std::time::Duration;

use allback_protocol::credential::Credential;
use allback_protocol::link::Address;
use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::{FrameReader, FrameWriter, NetError, Security, Service, handshake};

/// Carries frames to and from one peer of the same cluster and version.
pub struct Connection {
    pub(crate) incoming: Incoming,
    pub(crate) outgoing: Outgoing,
    peer: Address,
    credential: Credential,
    /// If the other side is a confined caller: the one owner that it may act for.
    pub(crate) only_owner: Option<std::sync::Arc<str>>,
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
        let stream =
            timeout(CONNECT_TIMEOUT, TcpStream::connect(&found[..])).await.map_err(late)??;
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
            only_owner: None,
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
