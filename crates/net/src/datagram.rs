//! Authenticated, encrypted datagrams between workers.
//!
//! Thousands of workers make millions of pairs, which is too many for connections. So each has one
//! UDP socket and one secret, and whoever has been told that secret by a bank can write to it without a
//! handshake. A datagram is a nonce, and then the message sealed with AES-128-GCM. It may be lost,
//! late or repeated, by the network or by an eavesdropper, and its reader must cope with that.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use allback_protocol::fleet::Inbox;
use allback_protocol::link::Address;
use allback_protocol::loan::MAX_DATAGRAM_BYTES;
use bytes::Bytes;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::rand::{SystemRandom, generate};
use rustc_hash::FxHashMap;
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::runtime;

use crate::{NetError, Security};

/// A host's name is looked up again after this long: it may have been given to a new machine.
const LOOK_UP_AFTER: Duration = Duration::from_secs(30);
/// A burst of returns must not overflow the socket. The kernel may allow less.
const BUFFER_BYTES: usize = 4 << 20;

/// A worker's UDP socket. Any thread may send on it.
pub struct Datagrams {
    socket: UdpSocket,
    local: SocketAddr,
    security: Security,
    runtime: runtime::Handle,
    /// Nonces count on from a random start, so no two senders' meet.
    first_nonce: u128,
    sent: AtomicU64,
    /// Each host's address as far as it is known, and when it was last looked up.
    hosts: Mutex<FxHashMap<String, (Option<IpAddr>, Instant)>>,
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
        let (runtime, first_nonce) = (runtime::Handle::current(), u128::from_le_bytes(random()));
        let (sent, hosts) = Default::default();
        Ok(Arc::new(Datagrams { socket, local, security, runtime, first_nonce, sent, hosts }))
    }

    /// Where it listens.
    pub fn local_addr(&self) -> SocketAddr {
        self.local
    }

    /// Sends a message if it can do so at once, and otherwise loses it.
    pub fn send(self: &Arc<Self>, to: &Inbox, message: &[u8]) {
        let count = self.first_nonce.wrapping_add(self.sent.fetch_add(1, Relaxed).into());
        let nonce = &count.to_le_bytes()[..NONCE_LEN];
        let mut datagram = Vec::with_capacity(NONCE_LEN + message.len() + AES_128_GCM.tag_len());
        datagram.extend_from_slice(nonce);
        datagram.extend_from_slice(message);
        let nonce = Nonce::try_assume_unique_for_key(nonce).expect("it was cut to length");
        let body = &mut datagram[NONCE_LEN..];
        if let Ok(tag) = key(to).seal_in_place_separate_tag(nonce, Aad::empty(), body) {
            datagram.extend_from_slice(tag.as_ref());
            self.send_sealed(&to.address, datagram);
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

    /// A host's name is looked up in the background, since this is called between two tasks.
    fn send_sealed(self: &Arc<Self>, address: &str, datagram: Vec<u8>) -> Option<()> {
        if let Ok(address) = address.parse() {
            return self.transmit(address, &datagram);
        }
        let (host, port) = address.rsplit_once(':')?;
        let (known, port) = (self.hosts.lock().ok()?.get(host).copied(), port.parse().ok()?);
        if let Some((ip, _)) = known.filter(|(_, at)| at.elapsed() < LOOK_UP_AFTER) {
            return self.transmit(SocketAddr::new(ip?, port), &datagram);
        }
        let (this, host) = (self.clone(), host.to_owned());
        self.runtime.spawn(async move {
            let found = this.security.resolve(&format!("{host}:{port}")).await.unwrap_or_default();
            let found = found.into_iter().find(|found| found.is_ipv4() == this.local.is_ipv4());
            this.hosts.lock().ok()?.insert(host, (found.map(|it| it.ip()), Instant::now()));
            this.transmit(found?, &datagram)
        });
        Some(())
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

fn key(inbox: &Inbox) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &inbox.secret).expect("a secret has 128 bits"))
}

fn random() -> [u8; 16] {
    generate(&SystemRandom::new()).expect("the kernel gives random bytes").expose()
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
