//! What happens on a new connection before its first frame.
//!
//! Both sides first say [`Hello`] in plain text, so that each can explain a mismatch that TLS would
//! report as garbage. TLS follows, and the dialer repeats its hello inside it, where nobody can
//! have altered it. Each side then looks at the role in the other's certificate.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use allback_protocol::credential::{Credential, Role};
use allback_protocol::{VERSION, codec};
use rustls::CommonState;
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::credentials::{NODE_NAME, identify};
use crate::frame::{DOUBTED, REVOKED};
use crate::revocation::Revocable;
use crate::sparing::Sparing;
use crate::{Connection, NetError, Security};

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Service {
    /// Raft, between the replicas of one bank.
    Consensus,
    /// A bank's business with workers, clients and other banks.
    Bank,
    /// Table bytes, between workers.
    Tables,
    /// Who is revoked, for a replica whose log may not say. The answer is one frame.
    Revocations,
    /// An operator's orders to a replica, to stop the cluster.
    Stop,
}

impl Service {
    /// Who may answer. A worker that could pose as a bank would be told all that a bank is.
    pub(crate) fn server(self) -> Role {
        if self == Service::Tables { Role::Worker } else { Role::Replica }
    }

    /// Whether `role` may dial. A bank looks at the role again for each message.
    fn admits(self, role: Role) -> bool {
        match self {
            Service::Consensus | Service::Revocations => role == Role::Replica,
            Service::Stop => matches!(role, Role::Operator | Role::Replica),
            Service::Bank => true,
            Service::Tables => role != Role::Watcher,
        }
    }
}

/// The first bytes that each side sends. Its layout must stay the same in every version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// The sender's protocol version.
    pub version: u32,
    /// Whether the sender has credentials.
    pub tls: bool,
    /// The [`Service`] that the dialer wants, by number. A replica that calls a bank sets the top bit too.
    pub service: u8,
}

impl Hello {
    /// Its length on the wire.
    pub const BYTES: usize = 13;
    const MAGIC: &[u8; 7] = b"allback";

    /// Encodes it.
    pub fn encode(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..7].copy_from_slice(Self::MAGIC);
        bytes[7..11].copy_from_slice(&self.version.to_le_bytes());
        bytes[11..].copy_from_slice(&[self.tls.into(), self.service]);
        bytes
    }

    /// Decodes it, if it is a hello.
    pub fn decode(bytes: &[u8]) -> Option<Hello> {
        let &[a, b, c, d, tls @ (0 | 1), service] = bytes.strip_prefix(Self::MAGIC)? else {
            return None;
        };
        Some(Hello { version: u32::from_le_bytes([a, b, c, d]), tls: tls == 1, service })
    }

    async fn read(stream: &mut (impl AsyncRead + Unpin), peer: &str) -> Result<Hello, NetError> {
        let mut bytes = [0; Self::BYTES];
        stream.read_exact(&mut bytes).await?;
        Hello::decode(&bytes).ok_or_else(|| NetError::NotAllback(peer.into()))
    }

    fn check(self, theirs: Hello, peer: &str) -> Result<(), NetError> {
        if theirs.version != self.version {
            return Err(NetError::OtherVersion { peer: peer.into(), version: theirs.version });
        }
        match (self.tls, theirs.tls) {
            (false, true) => Err(NetError::PeerHasCredentials(peer.into())),
            (true, false) => Err(NetError::PeerLacksCredentials(peer.into())),
            _ => Ok(()),
        }
    }
}

/// Keeps another bank out of the [`Lobby`](crate::Lobby). TLS then shows whether it is one.
const OF_A_REPLICA: u8 = 0x80;

/// A dialer's hello that has been answered, and has passed.
#[derive(Clone, Copy)]
pub(crate) struct Greeting {
    hello: Hello,
    pub service: Service,
}

impl Greeting {
    /// Whether it is from one of a bank's workers or clients, of which there may be thousands, and TLS is to follow.
    pub fn is_of_the_crowd(self) -> bool {
        self.hello.tls && self.hello.service == Service::Bank as u8
    }
}

/// How long a peer may take over the handshake.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);

/// How many bytes one system call may read, and write. By itself rustls reads 4 KiB and writes 64.
fn call_bytes(service: Service) -> (usize, usize) {
    match service {
        Service::Tables => (128 << 10, 300 << 10),
        _ => (32 << 10, 64 << 10),
    }
}

pub(crate) async fn dial(
    stream: TcpStream,
    peer: &str,
    service: Service,
    security: &Security,
    on_answer: impl Fn(),
) -> Result<Connection, NetError> {
    tune(&stream)?;
    if service == Service::Tables {
        make_way(&stream);
    }
    match service {
        Service::Bank => greet(Sparing::new(stream), peer, service, security, on_answer).await,
        _ => greet(stream, peer, service, security, on_answer).await,
    }
}

async fn greet(
    mut stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    peer: &str,
    service: Service,
    security: &Security,
    on_answer: impl Fn(),
) -> Result<Connection, NetError> {
    let version = security.earlier_version.unwrap_or(VERSION);
    let tls = security.has_credentials();
    let is_bank = tls && service == Service::Bank && security.credential().role == Role::Replica;
    let ours =
        Hello { version, tls, service: service as u8 | if is_bank { OF_A_REPLICA } else { 0 } };
    stream.write_all(&ours.encode()).await?;
    ours.check(Hello::read(&mut stream, peer).await?, peer)?;
    on_answer();
    let Some(tls) = &security.tls else { return Ok(Connection::plain(stream, peer)) };

    let name = ServerName::try_from(NODE_NAME).expect("the name is valid");
    let (read_bytes, write_bytes) = call_bytes(service);
    let stream = BufReader::with_capacity(read_bytes, stream);
    let mut stream = tls.connector.connect(name, stream).await.map_err(|e| explain(e, peer))?;
    stream.get_mut().1.set_buffer_limit(Some(write_bytes));
    let credential = shown_by(stream.get_ref().1, peer, |role| role == service.server())?;
    on_answer();
    stream.write_all(&ours.encode()).await?;
    stream.flush().await?;
    Ok(Connection::new(Revocable::new(stream, credential, &tls.revoked), peer, credential))
}

/// The listening side of the handshake. A [`Listener`](crate::Listener) does this for each peer.
pub async fn answer<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
    mut stream: S,
    peer: &str,
    security: &Security,
) -> Result<(Service, Connection), NetError> {
    let greeting = answer_hello(&mut stream, peer, security).await?;
    finish(stream, peer, greeting, security, |_| Ok(())).await
}

/// Its first step, which costs next to nothing.
pub(crate) async fn answer_hello(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    peer: &str,
    security: &Security,
) -> Result<Greeting, NetError> {
    let theirs = Hello::read(stream, peer).await?;
    let ours = Hello { version: VERSION, tls: security.has_credentials(), ..theirs };
    stream.write_all(&ours.encode()).await?;
    ours.check(theirs, peer)?;
    let service =
        [Service::Consensus, Service::Bank, Service::Tables, Service::Revocations, Service::Stop]
            .into_iter()
            .find(|&service| service as u8 == theirs.service & !OF_A_REPLICA)
            .ok_or_else(|| NetError::NotAllback(peer.into()))?;
    Ok(Greeting { hello: theirs, service })
}

/// The rest. `route` may move the stream to another runtime, once the peer is let in.
pub(crate) async fn finish<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
    mut stream: S,
    peer: &str,
    Greeting { hello: theirs, service }: Greeting,
    security: &Security,
    route: impl FnOnce(&mut S) -> io::Result<()>,
) -> Result<(Service, Connection), NetError> {
    let Some(tls) = &security.tls else {
        route(&mut stream)?;
        return Ok((service, Connection::plain(stream, peer)));
    };

    let (read_bytes, write_bytes) = call_bytes(service);
    let stream = BufReader::with_capacity(read_bytes, stream);
    let mut stream = tls.acceptor.accept(stream).await.map_err(|e| explain(e, peer))?;
    stream.get_mut().1.set_buffer_limit(Some(write_bytes));
    if Hello::read(&mut stream, peer).await? != theirs {
        return Err(NetError::NotAllback(peer.into()));
    }
    let fits = |role| match theirs.service & OF_A_REPLICA {
        0 => service.admits(role),
        _ => role == Role::Replica,
    };
    let credential = shown_by(stream.get_ref().1, peer, fits)?;
    if tls.awaits_revocations.load(SeqCst) {
        return Err(NetError::Closed);
    }
    // A caller that is revoked itself is told too, or it would trust the thief of its own credential.
    if service == Service::Revocations {
        let is_sure = !tls.doubts_replicas.load(SeqCst);
        let word =
            codec::encode(&(tls.address.get(), *tls.log.borrow(), is_sure, &*tls.revoked.borrow()));
        Connection::new(stream, peer, credential).send(&word).await?;
        return Err(NetError::Closed);
    }
    let is_revoked = tls.revoked.borrow().contains(&credential);
    let is_doubted =
        service == Service::Consensus && credential != tls.own && tls.doubts_replicas.load(SeqCst);
    if is_revoked || is_doubted {
        // The dialer does not wait to be accepted, so it hears this in place of its first frame.
        stream.write_all(if is_revoked { &REVOKED } else { &DOUBTED }).await?;
        stream.shutdown().await?;
        // Closing with bytes unread would reset the connection, and could lose the reason.
        let _ = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
        let peer = peer.into();
        return Err(if is_revoked {
            NetError::PeerRevoked { peer, credential }
        } else {
            NetError::Doubted
        });
    }
    route(stream.get_mut().0.get_mut())?;
    let stream = Revocable::new(stream, credential, &tls.revoked);
    Ok((service, Connection::new(stream, peer, credential)))
}

/// The peer's credential, which TLS has verified, if its role `fits`.
fn shown_by(
    session: &CommonState,
    peer: &str,
    fits: impl Fn(Role) -> bool,
) -> Result<Credential, NetError> {
    match session.peer_certificates().and_then(<[_]>::first).and_then(identify) {
        Some(credential) if fits(credential.role) => Ok(credential),
        Some(credential) => Err(NetError::WrongRole { peer: peer.into(), credential }),
        None => Err(NetError::PeerLacksCredentials(peer.into())),
    }
}

pub(crate) fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    // Only to reclaim the sockets of machines that vanished: the cores time out links far sooner.
    let period = Duration::from_secs(30);
    SockRef::from(stream)
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(period).with_interval(period))
}

/// Marks a socket as carrying bulk, so that queues which heed that let leases, commits and loans pass.
pub(crate) fn make_way(stream: &TcpStream) {
    // Routers know it as AF11, the class for bulk, and Linux puts it in the last of its queues.
    const BULK: u32 = 0x28;
    let socket = SockRef::from(stream);
    let _ = socket.set_tos_v4(BULK);
    // Otherwise a sender whose turn is over would still have megabytes waiting to leave.
    #[cfg(target_os = "linux")]
    let _ = socket.set_tcp_notsent_lowat(512 << 10);
    #[cfg(target_os = "linux")]
    retransmit_soon(stream);
}

/// A lost request or last packet costs Linux at least 200 ms, while a task waits for its table. Since 6.15
/// a socket can ask for less. It still waits longer where round trips are long or uneven.
#[cfg(target_os = "linux")]
fn retransmit_soon(stream: &TcpStream) {
    use std::os::fd::AsRawFd;

    const TCP_RTO_MIN_US: libc::c_int = 45;
    let (fd, micros): (_, libc::c_int) = (stream.as_raw_fd(), 20_000);
    let (value, len) = ((&raw const micros).cast(), size_of_val(&micros) as libc::socklen_t);
    // SAFETY: the kernel reads `len` bytes at `value`, which outlives the call.
    unsafe { libc::setsockopt(fd, libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, len) };
}

/// Tells a certificate that either side rejected from a connection that merely broke.
fn explain(error: io::Error, peer: &str) -> NetError {
    use rustls::AlertDescription::{BadCertificate, DecryptError, UnknownCA};
    use rustls::Error::{AlertReceived, InvalidCertificate, NoCertificatesPresented};
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(InvalidCertificate(_) | AlertReceived(BadCertificate | DecryptError | UnknownCA)) => {
            NetError::OtherCluster(peer.into())
        }
        Some(NoCertificatesPresented) => NetError::PeerLacksCredentials(peer.into()),
        _ => error.into(),
    }
}
