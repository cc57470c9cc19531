//! Authenticated, encrypted datagrams between workers.
//!
//! Thousands of workers make millions of pairs, which is too many for connections. So each has one
//! UDP socket and one secret, and whoever has been told that secret by a bank can write to it without a
//! handshake. A datagram is a nonce, and then the message sealed with AES-128-GCM. It may be lost,
//! late or repeated, by the network or by an eavesdropper, and its reader must cope with that.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use allback_protocol::fleet::Inbox;
use allback_protocol::link::Address;
use allback_protocol::loan::MAX_DATAGRAM_BYTES;
use bytes::Bytes;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::rand::{SystemRandom, generate};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::UdpSocket;

use crate::{NetError, Security};

/// A burst of returns must not overflow the socket. The kernel may allow less.
const BUFFER_BYTES: usize = 4 << 20;

/// A worker's UDP socket. Any thread may send on it.
pub struct Datagrams {
    socket: UdpSocket,
    local: SocketAddr,
    security: Security,
    /// Nonces count on from a random start, so no two senders' meet.
    first_nonce: u128,
    sent: AtomicU64,
}

/// Opens the datagrams that were sealed for one [`Inbox`].
pub struct DatagramReader {
    key: LessSafeKey,
    buffer: Box<[u8]>,
}

impl Datagrams {
    /// Listens on `address`, on the current runtime.
    pub async fn bind(address: &str, security: Security) -> Result<Arc<Datagrams>, NetError> {
        let found = security.resolve(address).await?[0];
        let bind = async {
            let socket = UdpSocket::bind(found).await?;
            SockRef::from(&socket).set_recv_buffer_size(BUFFER_BYTES)?;
            Ok((socket.local_addr()?, socket))
        };
        let (local, socket) =
            bind.await.map_err(|cause| NetError::Listen { address: address.into(), cause })?;
        let (first_nonce, sent) = (u128::from_le_bytes(random()), AtomicU64::new(0));
        Ok(Arc::new(Datagrams { socket, local, security, first_nonce, sent }))
    }

    /// Where it listens.
    pub fn local_addr(&self) -> SocketAddr {
        self.local
    }

    /// Sends a message if it can do so at once, and otherwise loses it.
    pub fn send(&self, to: &Inbox, message: &[u8]) {
        let Ok(address) = to.address.parse() else { return };
        let count = self.first_nonce.wrapping_add(self.sent.fetch_add(1, Relaxed).into());
        let nonce = &count.to_le_bytes()[..NONCE_LEN];
        let mut datagram = Vec::with_capacity(NONCE_LEN + message.len() + AES_128_GCM.tag_len());
        datagram.extend_from_slice(nonce);
        datagram.extend_from_slice(message);
        let nonce = Nonce::try_assume_unique_for_key(nonce).expect("it was cut to length");
        let body = &mut datagram[NONCE_LEN..];
        if let Ok(tag) = key(to).seal_in_place_separate_tag(nonce, Aad::empty(), body) {
            datagram.extend_from_slice(tag.as_ref());
            self.transmit(address, &datagram);
        }
    }

    /// Waits for messages, and adds up to `most` of them to `messages`. Forgeries are dropped.
    pub async fn receive(
        &self,
        reader: &mut DatagramReader,
        messages: &mut Vec<Bytes>,
        most: usize,
    ) {
        let _ = self.socket.readable().await;
        for _ in 0..most {
            match self.socket.try_recv(&mut reader.buffer) {
                Ok(len) => messages.extend(reader.open(len)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                // Such as the news that an earlier datagram found nobody.
                Err(_) => {}
            }
        }
    }

    /// The address, in numbers, that others should send to. `advertised` may have a name instead, and
    /// `peers` are some other nodes. A worker looks its own name up once for each identity, so that none of
    /// the thousands who lend to it ever has to.
    pub async fn locate(&self, advertised: &str, peers: &[Address]) -> Option<SocketAddr> {
        if let Ok(address) = advertised.parse() {
            return Some(address);
        }
        let port = advertised.rsplit_once(':')?.1.parse().ok()?;
        let named: Vec<_> = self.look_up(advertised).await.iter().map(SocketAddr::ip).collect();
        let mut routed = Vec::new();
        if !self.local.ip().is_unspecified() {
            routed.push(self.local.ip());
        } else if !matches!(named[..], [only] if !only.is_loopback()) {
            for peer in peers {
                routed.extend(self.look_up(peer).await.into_iter().filter_map(source_toward));
            }
        }
        choose(&named, &routed).map(|ip| SocketAddr::new(ip, port))
    }

    async fn look_up(&self, address: &str) -> Vec<SocketAddr> {
        let mut found = self.security.resolve(address).await.unwrap_or_default();
        found.retain(|found| found.is_ipv4() == self.local.is_ipv4());
        found
    }

    fn transmit(&self, to: SocketAddr, datagram: &[u8]) -> Option<()> {
        (self.security.has_credentials() || to.ip().is_loopback()).then_some(())?;
        SockRef::from(&self.socket).send_to(datagram, &to.into()).ok().map(drop)
    }
}

impl DatagramReader {
    /// A new secret for whoever listens at `address`, and a reader that has it.
    pub fn new(address: Address) -> (Inbox, DatagramReader) {
        let inbox = Inbox { address, secret: random() };
        let buffer = vec![0; NONCE_LEN + MAX_DATAGRAM_BYTES + AES_128_GCM.tag_len()].into();
        let reader = DatagramReader { key: key(&inbox), buffer };
        (inbox, reader)
    }

    fn open(&mut self, len: usize) -> Option<Bytes> {
        let (nonce, sealed) = self.buffer[..len].split_at_mut_checked(NONCE_LEN)?;
        let nonce = Nonce::try_assume_unique_for_key(nonce).ok()?;
        Some(Bytes::copy_from_slice(self.key.open_in_place(nonce, Aad::empty(), sealed).ok()?))
    }
}

/// Chooses among the addresses that a machine's name has, and those from which it reaches its peers. To itself
/// the name often means the loopback, or every interface that it has, and others can use neither.
fn choose(named: &[IpAddr], routed: &[IpAddr]) -> Option<IpAddr> {
    let both = named.iter().filter(|ip| routed.contains(ip));
    let best_first = both.chain(named).chain(routed).copied();
    best_first.clone().find(|ip| !ip.is_loopback()).or(best_first.clone().next())
}

/// The address from which this machine would send to `peer`. Nothing is sent.
fn source_toward(peer: SocketAddr) -> Option<IpAddr> {
    let socket = Socket::new(Domain::for_address(peer), Type::DGRAM, None).ok()?;
    socket.connect(&peer.into()).ok()?;
    Some(socket.local_addr().ok()?.as_socket()?.ip())
}

fn key(inbox: &Inbox) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &inbox.secret).expect("a secret has 128 bits"))
}

fn random() -> [u8; 16] {
    generate(&SystemRandom::new()).expect("the kernel gives random bytes").expose()
}

#[test]
fn others_are_told_an_address_that_they_can_reach() {
    let [own, bridge, lan, public] =
        [[127, 0, 1, 1], [172, 17, 0, 1], [10, 0, 0, 5], [192, 0, 2, 1]].map(IpAddr::from);
    assert_eq!(choose(&[own], &[own, lan]), Some(lan), "the name is the loopback's");
    assert_eq!(choose(&[bridge, lan], &[lan]), Some(lan), "it is every interface's");
    assert_eq!(choose(&[public], &[lan]), Some(public), "it is that of a gateway");
    assert_eq!(choose(&[], &[lan]), Some(lan), "it is unknown");
    assert_eq!(choose(&[own], &[]), Some(own), "the cluster is on one machine");
}

#[tokio::test]
async fn only_a_datagram_that_was_sealed_for_the_reader_is_read() {
    let bind = || Datagrams::bind("127.0.0.1:0", Security::default());
    let (sender, receiver) = (bind().await.unwrap(), bind().await.unwrap());
    let (inbox, mut reader) = DatagramReader::new(receiver.local_addr().to_string());
    let (stale, _) = DatagramReader::new(inbox.address.clone());

    sender.transmit(receiver.local, b"plain text, and long enough for a tag").unwrap();
    sender.transmit(receiver.local, b"").unwrap();
    sender.send(&stale, b"for an earlier identity");
    sender.send(&inbox, b"sound");
    let mut messages = Vec::new();
    while messages.is_empty() {
        receiver.receive(&mut reader, &mut messages, 16).await;
    }
    assert_eq!(messages, ["sound"]);
}
