//! Authenticated, encrypted datagrams between workers.
//!
//! Thousands of workers make millions of pairs, which is too many for connections. So each has one
//! UDP socket and one secret, and whoever has been told that secret by a bank can write to it without a
//! handshake. A datagram is a nonce, and then the message sealed with AES-128-GCM. It may be lost,
//! late or repeated, by the network or by an eavesdropper, and its reader must cope with that.
//!
//! A large datagram crosses most networks in fragments, and is lost if any one of them is. So it is
//! followed by a **trailer**: an empty message with the next nonce. A reader that gets the trailer without
//! the datagram sends that nonce back, and gets both again. That takes one round trip and no timer.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use allback_protocol::fleet::Inbox;
use allback_protocol::link::Address;
use allback_protocol::loan::MAX_DATAGRAM_BYTES;
use bytes::Bytes;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use ring::rand::{SystemRandom, generate};
use socket2::{Domain, SockRef, Socket, Type};

use crate::{NetError, Security};

/// A burst of returns must not overflow the socket. The kernel may allow less.
const BUFFER_BYTES: usize = 4 << 20;
/// A datagram of this size crosses any usual network in one piece.
const PACKET_BYTES: usize = 1400;
/// How many large datagrams a sender keeps, and a reader remembers.
const RECENT: usize = 32;
/// An eavesdropper can ask for a datagram too, so it is sent again only so often.
const MAX_RESENDS: u8 = 3;
const TRAILER_BYTES: usize = NONCE_LEN + MAX_TAG_LEN;

/// A worker's UDP socket. Any thread may use it, and none of its calls waits.
///
/// Whoever polls it must ask only whether it is readable. It becomes writable anew with every datagram
/// that is sent, and Tokio's own socket would wake its thread each time.
pub struct Datagrams {
    socket: UdpSocket,
    local: SocketAddr,
    security: Security,
    /// Nonces count on from a random start, so no two senders' meet.
    first_nonce: u128,
    sent: AtomicU64,
    /// The last large datagrams that it has sent.
    recent: Mutex<VecDeque<SentDatagram>>,
}

struct SentDatagram {
    to: SocketAddr,
    datagram: Vec<u8>,
    trailer: Vec<u8>,
    resends: u8,
}

/// Opens the datagrams that were sealed for one [`Inbox`].
pub struct DatagramReader {
    key: LessSafeKey,
    buffer: Box<[u8]>,
    /// The nonces of the last large datagrams that it has read.
    recent: VecDeque<u128>,
}

impl Datagrams {
    /// Listens on `address`.
    pub async fn bind(address: &str, security: Security) -> Result<Arc<Datagrams>, NetError> {
        let found = security.resolve(address).await?[0];
        let bind = async {
            let socket = UdpSocket::bind(found)?;
            socket.set_nonblocking(true)?;
            SockRef::from(&socket).set_recv_buffer_size(BUFFER_BYTES)?;
            Ok((socket.local_addr()?, socket))
        };
        let (local, socket) =
            bind.await.map_err(|cause| NetError::Listen { address: address.into(), cause })?;
        let (first_nonce, (sent, recent)) = (u128::from_le_bytes(random()), Default::default());
        Ok(Arc::new(Datagrams { socket, local, security, first_nonce, sent, recent }))
    }

    /// Where it listens.
    pub fn local_addr(&self) -> SocketAddr {
        self.local
    }

    /// Sends a message if it can do so at once, and otherwise loses it.
    pub fn send(&self, to: &Inbox, message: &[u8]) {
        let (Ok(to), key) = (to.address.parse(), key(to)) else { return };
        // Even, so that its trailer's differs only in the last bit.
        let nonce = self.first_nonce.wrapping_add(self.sent.fetch_add(1, Relaxed).into()) << 1;
        let datagram = seal(&key, nonce, message);
        self.transmit(to, &datagram);
        if datagram.len() > PACKET_BYTES
            && let Ok(mut recent) = self.recent.lock()
        {
            let trailer = seal(&key, nonce | 1, &[]);
            self.transmit(to, &trailer);
            recent.truncate(RECENT - 1);
            recent.push_front(SentDatagram { to, datagram, trailer, resends: 0 });
        }
    }

    /// Reads up to `most` datagrams into `messages`, and says whether that was all. Forgeries are dropped.
    pub fn receive(
        &self,
        reader: &mut DatagramReader,
        messages: &mut Vec<Bytes>,
        most: usize,
    ) -> bool {
        for _ in 0..most {
            match self.socket.recv_from(&mut reader.buffer) {
                Ok((NONCE_LEN, _)) => _ = self.resend(&reader.buffer[..NONCE_LEN]),
                Ok((TRAILER_BYTES, from)) => {
                    if reader.open(TRAILER_BYTES).is_some() && reader.has_missed() {
                        self.transmit(from, &reader.buffer[..NONCE_LEN]);
                    }
                }
                Ok((len, _)) => messages.extend(reader.open(len)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return true,
                // Such as the news that an earlier datagram found nobody.
                Err(_) => {}
            }
        }
        false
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

    /// Sends again the datagram whose trailer has this `nonce`.
    fn resend(&self, nonce: &[u8]) -> Option<()> {
        let mut recent = self.recent.lock().ok()?;
        let sent = recent.iter_mut().find(|sent| sent.trailer.starts_with(nonce))?;
        (sent.resends < MAX_RESENDS).then(|| sent.resends += 1)?;
        self.transmit(sent.to, &sent.datagram)?;
        self.transmit(sent.to, &sent.trailer)
    }

    fn transmit(&self, to: SocketAddr, datagram: &[u8]) -> Option<()> {
        (self.security.has_credentials() || to.ip().is_loopback()).then_some(())?;
        self.socket.send_to(datagram, to).ok().map(drop)
    }
}

impl AsFd for Datagrams {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl DatagramReader {
    /// A new secret for whoever listens at `address`, and a reader that has it.
    pub fn new(address: Address) -> (Inbox, DatagramReader) {
        let inbox = Inbox { address, secret: random() };
        let buffer = vec![0; NONCE_LEN + MAX_DATAGRAM_BYTES + AES_128_GCM.tag_len()].into();
        let reader = DatagramReader { key: key(&inbox), buffer, recent: VecDeque::new() };
        (inbox, reader)
    }

    /// Whether the datagram has not come whose trailer is in the buffer.
    fn has_missed(&self) -> bool {
        !self.recent.contains(&(nonce_of(&self.buffer) ^ 1))
    }

    fn open(&mut self, len: usize) -> Option<Bytes> {
        let (nonce, sealed) = self.buffer[..len].split_at_mut_checked(NONCE_LEN)?;
        let nonce = Nonce::try_assume_unique_for_key(nonce).ok()?;
        let message = self.key.open_in_place(nonce, Aad::empty(), sealed).ok()?;
        let message = Bytes::copy_from_slice(message);
        if len > PACKET_BYTES {
            self.recent.truncate(RECENT - 1);
            self.recent.push_front(nonce_of(&self.buffer));
        }
        Some(message)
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

fn seal(key: &LessSafeKey, nonce: u128, message: &[u8]) -> Vec<u8> {
    let nonce = *nonce.to_le_bytes().first_chunk().expect("a nonce has 96 bits");
    let mut datagram = Vec::with_capacity(NONCE_LEN + message.len() + MAX_TAG_LEN);
    datagram.extend_from_slice(&nonce);
    datagram.extend_from_slice(message);
    let (nonce, body) = (Nonce::assume_unique_for_key(nonce), &mut datagram[NONCE_LEN..]);
    let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), body);
    datagram.extend_from_slice(tag.expect("it is far below AES-GCM's limit").as_ref());
    datagram
}

fn nonce_of(datagram: &[u8]) -> u128 {
    let mut nonce = [0; 16];
    nonce[..NONCE_LEN].copy_from_slice(&datagram[..NONCE_LEN]);
    u128::from_le_bytes(nonce)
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
        receiver.receive(&mut reader, &mut messages, 16);
    }
    assert_eq!(messages, ["sound"]);
}

#[tokio::test]
async fn a_large_datagram_that_is_lost_is_sent_again_and_one_that_came_is_not() {
    let bind = || Datagrams::bind("127.0.0.1:0", Security::default());
    let (sender, receiver) = (bind().await.unwrap(), bind().await.unwrap());
    let (inbox, mut reader) = DatagramReader::new(receiver.local_addr().to_string());
    let (_, mut senders_reader) = DatagramReader::new(sender.local_addr().to_string());

    sender.send(&inbox, &[1; 12_000]);
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(10);
    while receiver.socket.recv(&mut reader.buffer).is_err() {
        assert!(std::time::Instant::now() < deadline, "the first arrives");
    }
    sender.send(&inbox, &[2; 12_000]);
    let (mut messages, mut none) = (Vec::new(), Vec::new());
    while !messages.contains(&Bytes::from_static(&[1; 12_000])) {
        receiver.receive(&mut reader, &mut messages, 16);
        sender.receive(&mut senders_reader, &mut none, 16);
        assert!(std::time::Instant::now() < deadline, "the first is sent again");
    }
    assert_eq!(messages, [&[2; 12_000][..], &[1; 12_000]]);
    let resends = Vec::from_iter(sender.recent.lock().unwrap().iter().map(|it| it.resends));
    assert_eq!(resends, [0, 1]);
}
