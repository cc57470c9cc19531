//! The least that a save and a fetch must do, by threads that block, on open connections and in memory that is reused.
//!
//! A save is three hashes, two TLS streams and three synced files. A fetch is a read, one stream and one hash.

use std::fs::{self, File};
use std::io::{BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::thread;

use memmap2::MmapMut;
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection, StreamOwned};

const PIECE_BYTES: usize = 4 << 20;
const BLOCK_BYTES: usize = 4096;

pub struct Plain {
    links: [(Sender, Receiver); 2],
    disks: [Disk; 3],
    fetched: Vec<u8>,
}

struct Disk {
    path: PathBuf,
    buffer: MmapMut,
}

type Sender = StreamOwned<ClientConnection, TcpStream>;
type Receiver = StreamOwned<ServerConnection, Buffered>;

/// rustls reads 4 KiB at a time.
struct Buffered(BufReader<TcpStream>);

impl Plain {
    pub fn new(folder: &Path, len: usize) -> Plain {
        let disk = |n| Disk {
            path: folder.join(format!("plain-{n}")),
            buffer: MmapMut::map_anon(PIECE_BYTES).unwrap(),
        };
        Plain { links: [link(), link()], disks: [0, 1, 2].map(disk), fetched: vec![1; len] }
    }

    pub fn save(&mut self, bytes: &[u8]) {
        let [own, others @ ..] = &mut self.disks;
        thread::scope(|scope| {
            for ((sender, receiver), disk) in self.links.iter_mut().zip(others) {
                scope.spawn(|| sender.write_all(bytes).and_then(|()| sender.flush()).unwrap());
                scope.spawn(|| disk.save(receiver, bytes.len()));
            }
            own.save(bytes, bytes.len());
        });
    }

    pub fn fetch(&mut self) -> &[u8] {
        let ([(sender, receiver), _], [disk, ..]) = (&mut self.links, &mut self.disks);
        let len = self.fetched.len();
        thread::scope(|scope| {
            scope.spawn(|| disk.send(sender, len));
            for piece in self.fetched.chunks_mut(PIECE_BYTES) {
                receiver.read_exact(piece).unwrap();
                std::hint::black_box(blake3::hash(piece));
            }
        });
        &self.fetched
    }

    pub fn delete(&self) {
        self.disks.iter().for_each(|disk| fs::remove_file(&disk.path).unwrap());
    }
}

impl Disk {
    fn open(&self) -> File {
        let mut options = File::options();
        options.read(true).write(true).create(true).custom_flags(libc::O_DIRECT);
        options.open(&self.path).unwrap()
    }

    fn save(&mut self, mut from: impl Read, len: usize) {
        let mut file = self.open();
        for piece in pieces(len) {
            from.read_exact(&mut self.buffer[..piece]).unwrap();
            std::hint::black_box(blake3::hash(&self.buffer[..piece]));
            file.write_all(&self.buffer[..piece.next_multiple_of(BLOCK_BYTES)]).unwrap();
        }
        file.sync_data().unwrap();
    }

    fn send(&mut self, to: &mut Sender, len: usize) {
        let mut file = self.open();
        for piece in pieces(len) {
            file.read_exact(&mut self.buffer[..piece.next_multiple_of(BLOCK_BYTES)]).unwrap();
            to.write_all(&self.buffer[..piece]).unwrap();
        }
        to.flush().unwrap();
    }
}

fn pieces(len: usize) -> impl Iterator<Item = usize> {
    (0..len).step_by(PIECE_BYTES).map(move |start| PIECE_BYTES.min(len - start))
}

fn link() -> (Sender, Receiver) {
    let own = rcgen::generate_simple_self_signed(["plain".into()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(own.signing_key.serialize_der().into());
    let mut roots = rustls::RootCertStore::empty();
    roots.add(own.cert.der().clone()).unwrap();
    #[allow(deprecated, reason = "only because ring has no post-quantum key exchange")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.cipher_suites.retain(|it| it.suite() == rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    let ring = || provider.clone().into();
    let client = ClientConfig::builder_with_provider(ring()).with_safe_default_protocol_versions();
    let client = client.unwrap().with_root_certificates(roots).with_no_client_auth();
    let server = ServerConfig::builder_with_provider(ring()).with_safe_default_protocol_versions();
    let server = server.unwrap().with_no_client_auth();
    let server = server.with_single_cert(vec![own.cert.der().clone()], key).unwrap();
    let mut client = ClientConnection::new(client.into(), "plain".try_into().unwrap()).unwrap();
    client.set_buffer_limit(Some(256 << 10));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let out = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    out.set_nodelay(true).unwrap();
    let buffered = Buffered(BufReader::with_capacity(256 << 10, listener.accept().unwrap().0));
    let server = ServerConnection::new(server.into()).unwrap();
    (StreamOwned::new(client, out), StreamOwned::new(server, buffered))
}

impl Read for Buffered {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Buffered {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.get_mut().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
