//! Authenticated, encrypted datagrams between workers.
//!
//! Hundreds of workers make too many pairs for connections. So each has one
//! UDP socket and one secret, and whoever has been told that secret by a bank can write to it without a
//! handshake. A datagram may be lost,
//! late or repeated, by the network or by an eavesdropper, and its reader must cope with that.
//!
//! Some firewalls and clouds drop IP fragments, so a datagram travels in **packets** that no network has to
//! split. Each is a nonce, and then its part of the message sealed with AES-128-GCM. A datagram of several
//! is lost if any of them is, so it is followed by an empty **trailer**. A reader that gets the trailer and
//! lacks a packet sends that nonce back, and gets them all again. That takes one round trip and no timer.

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
/// This crosses any network in one piece, as QUIC assumes too.
const PACKET_BYTES: usize = 1200;
const PART_BYTES: usize = PACKET_BYTES - NONCE_LEN - MAX_TAG_LEN;
/// A nonce has so many bits for the index of its packet, and as many for their count.
const INDEX_BITS: u32 = 6;
const _: () = assert!(MAX_DATAGRAM_BYTES.div_ceil(PART_BYTES) < 1 << INDEX_BITS);
/// How many datagrams of several packets a sender keeps.
const KEPT: usize = 32;
/// How many a reader keeps track of. Those of many senders may come interleaved.
const TRACKED: usize = 128;
/// An eavesdropper can ask for a datagram too, so it is sent again only so often.
const MAX_RESENDS: u8 = 3;

/// A worker's UDP socket. Any thread may use it, and none of its calls waits.
///
/// Whoever polls it must ask only whether it is readable. It becomes writable anew with every datagram
/// that is sent, and Tokio's own socket would wake its thread each time.
pub struct Datagrams {
    socket: UdpSocket,
    local: SocketAddr,
    security: Security,
    /// Datagrams are numbered on from a random start, so that no two senders' nonces meet.
    first_number: u128,
    sent: AtomicU64,
    /// The last large datagrams that it has sent.
    recent: Mutex<VecDeque<SentDatagram>>,
}

struct SentDatagram {
    to: SocketAddr,
    /// The last is the trailer.
    packets: Vec<Vec<u8>>,
    resends: u8,
}

/// What a packet's nonce says. The seal covers the nonce, so none of this can be forged.
#[derive(Clone, Copy)]
struct Header {
    datagram: u128,
    parts: usize,
    /// That of a trailer is `parts`.
    index: usize,
}

/// The parts of a datagram that have come. Once it has been read there are none, and none is missing.
struct Assembly {
    datagram: u128,
    parts: Vec<Option<Bytes>>,
}

/// Opens the datagrams that were sealed for one [`Inbox`].
pub struct DatagramReader {
    key: LessSafeKey,
    buffer: Box<[u8]>,
    /// The last large datagrams, newest first.
    recent: VecDeque<Assembly>,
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
        let (first_number, (sent, recent)) = (u128::from_le_bytes(random()), Default::default());
        Ok(Arc::new(Datagrams { socket, local, security, first_number, sent, recent }))
    }

    /// Where it listens.
    pub fn local_addr(&self) -> SocketAddr {
        self.local
    }

    /// Sends a message if it can do so at once, and otherwise loses it.
    pub fn send(&self, to: &Inbox, message: &[u8]) {
        let (Ok(to), key) = (to.address.parse(), key(to)) else { return };
        let datagram = self.first_number.wrapping_add(self.sent.fetch_add(1, Relaxed).into());
        let parts = message.len().div_ceil(PART_BYTES);
        let send = |(index, part)| {
            let packet = seal(&key, Header { datagram, parts, index }, part);
            self.transmit(to, &packet);
            packet
        };
        if parts == 1 {
            send((0, message));
        } else if message.len() <= MAX_DATAGRAM_BYTES
            // The lock comes first, or a quick reader could ask for a datagram that is not kept yet.
            && let Ok(mut recent) = self.recent.lock()
        {
            let packets =
                message.chunks(PART_BYTES).chain([&[][..]]).enumerate().map(send).collect();
            recent.truncate(KEPT - 1);
            recent.push_front(SentDatagram { to, packets, resends: 0 });
        }
    }

    /// Reads up to `most` packets, adds the `messages` that they complete, and says whether that was all.
    /// Forgeries are dropped.
    pub fn receive(
        &self,
        reader: &mut DatagramReader,
        messages: &mut Vec<Bytes>,
        most: usize,
    ) -> bool {
        for _ in 0..most {
            match self.socket.recv_from(&mut reader.buffer) {
                Ok((NONCE_LEN, _)) => _ = self.resend(&reader.buffer[..NONCE_LEN]),
                Ok((len, from)) => match reader.open(len) {
                    Some((Header { parts: 1, .. }, message)) => messages.push(message),
                    Some((header, part)) if header.index < header.parts => {
                        messages.extend(reader.assembly(header).add(header.index, part))
                    }
                    Some((trailer, _)) if !reader.assembly(trailer).parts.is_empty() => {
                        self.transmit(from, &trailer.nonce());
                    }
                    _ => {}
                },
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return true,
                // Such as the news that an earlier datagram found nobody.
                Err(_) => {}
            }
        }
        false
    }

    /// The address, in numbers, that others should send to. `advertised` may have a name instead, and
    /// `peers` are some other nodes. A worker looks its own name up once for each identity, so that none of
    /// the hundreds who lend to it ever has to.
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
        let sent = recent
            .iter_mut()
            .find(|sent| sent.packets.last().is_some_and(|it| it.starts_with(nonce)))?;
        (sent.resends < MAX_RESENDS).then(|| sent.resends += 1)?;
        sent.packets.iter().try_for_each(|packet| self.transmit(sent.to, packet))
    }

    fn transmit(&self, to: SocketAddr, packet: &[u8]) -> Option<()> {
        (self.security.has_credentials() || to.ip().is_loopback()).then_some(())?;
        self.socket.send_to(packet, to).ok().map(drop)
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
        let buffer = vec![0; PACKET_BYTES].into();
        let reader = DatagramReader { key: key(&inbox), buffer, recent: VecDeque::new() };
        (inbox, reader)
    }

    fn open(&mut self, len: usize) -> Option<(Header, Bytes)> {
        let (nonce, sealed) = self.buffer[..len].split_first_chunk_mut()?;
        let part =
            self.key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), sealed);
        Some((Header::of(nonce), Bytes::copy_from_slice(part.ok()?)))
    }

    fn assembly(&mut self, Header { datagram, parts, .. }: Header) -> &mut Assembly {
        let known = self.recent.iter().position(|it| it.datagram == datagram);
        if known.is_none() {
            self.recent.truncate(TRACKED - 1);
            self.recent.push_front(Assembly { datagram, parts: vec![None; parts] });
        }
        &mut self.recent[known.unwrap_or(0)]
    }
}

impl Assembly {
    /// Gives the message, if this part was the last to be missing.
    fn add(&mut self, index: usize, part: Bytes) -> Option<Bytes> {
        *self.parts.get_mut(index)? = Some(part);
        let parts: Vec<_> = self.parts.iter().map(Option::as_deref).collect::<Option<_>>()?;
        let message = parts.concat();
        self.parts = Vec::new();
        Some(message.into())
    }
}

impl Header {
    fn of(nonce: &[u8; NONCE_LEN]) -> Header {
        let mut bytes = [0; 16];
        bytes[..NONCE_LEN].copy_from_slice(nonce);
        let (bits, mask) = (u128::from_le_bytes(bytes), (1 << INDEX_BITS) - 1);
        let [index, parts] = [bits, bits >> INDEX_BITS].map(|it| it as usize & mask);
        Header { datagram: bits >> (2 * INDEX_BITS), parts, index }
    }

    fn nonce(self) -> [u8; NONCE_LEN] {
        let bits =
            (self.datagram << INDEX_BITS | self.parts as u128) << INDEX_BITS | self.index as u128;
        *bits.to_le_bytes().first_chunk().expect("a nonce has 96 bits")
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

fn seal(key: &LessSafeKey, header: Header, part: &[u8]) -> Vec<u8> {
    let mut packet = Vec::with_capacity(NONCE_LEN + part.len() + MAX_TAG_LEN);
    packet.extend_from_slice(&header.nonce());
    packet.extend_from_slice(part);
    let (nonce, body) = (Nonce::assume_unique_for_key(header.nonce()), &mut packet[NONCE_LEN..]);
    let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), body);
    packet.extend_from_slice(tag.expect("it is far below AES-GCM's limit").as_ref());
    packet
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

/// The least MTU that IPv6 allows leaves 1,232 bytes, and the network here drops all that is longer.
#[tokio::test]
async fn datagrams_of_any_size_cross_a_network_that_reorders_and_repeats_and_splits_nothing() {
    let bind = || Datagrams::bind("127.0.0.1:0", Security::default());
    let [sender, network, receiver] =
        [bind().await, bind().await, bind().await].map(Result::unwrap);
    let (inbox, mut reader) = DatagramReader::new(network.local_addr().to_string());
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(10);

    for len in [1, PART_BYTES, PART_BYTES + 1, 2 * PART_BYTES, 3000, MAX_DATAGRAM_BYTES] {
        let message = Vec::from_iter((0..len).map(|n| (n % 251) as u8));
        sender.send(&inbox, &message);
        let (mut buffer, mut messages) = (vec![0; 1 << 16], Vec::new());
        while messages.is_empty() {
            let next = || network.socket.recv(&mut buffer).ok().map(|len| buffer[..len].to_vec());
            let packets = Vec::from_iter(std::iter::from_fn(next).filter(|it| it.len() <= 1232));
            for packet in packets.iter().rev().chain(packets.get(1)) {
                network.transmit(receiver.local, packet);
            }
            receiver.receive(&mut reader, &mut messages, 100);
            assert!(std::time::Instant::now() < deadline, "{len} bytes did not arrive");
        }
        assert_eq!(messages, [message]);
    }
}
