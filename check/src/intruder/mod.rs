//! The intruder: garbage and foreign credentials on every port that it is given, and the cluster's own
//! credentials in the wrong `roles`.

mod roles;
mod vandal;

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use allback::{Client, ClientOptions};
use anyhow::{Context, Result, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::record::{self, Entry};

#[derive(clap::Args)]
pub struct Options {
    /// The cluster's own credentials, for garbage from a member
    #[arg(long)]
    credentials: PathBuf,
    /// Another cluster's credentials
    #[arg(long)]
    foreign: PathBuf,
    /// A client's credential that it may revoke
    #[arg(long)]
    revocable: PathBuf,
    /// Try instead what a client can spoil with its own credentials
    #[arg(long)]
    vandal: bool,
    /// Where replicas and workers listen
    #[arg(required = true)]
    addresses: Vec<String>,
}

/// Attacks every address at once.
pub fn run(options: &Options) -> Result<()> {
    if options.vandal {
        return vandal::attack(options);
    }
    std::thread::scope(|scope| {
        let attacks = options.addresses.iter().map(|address| {
            scope.spawn(move || attack(options, address).with_context(|| format!("at {address}")))
        });
        let mut attacks: Vec<_> = attacks.collect();
        attacks.push(scope.spawn(|| roles::attack(options)));
        attacks.into_iter().try_for_each(|attack| attack.join().expect("an attack panicked"))
    })
}

/// `docs/security.md`: this many plain bytes go each way before TLS.
const GREETING_BYTES: usize = 13;
/// Longer than the five seconds for which a stranger's handshake may last.
const PATIENCE: Duration = Duration::from_secs(7);

fn attack(options: &Options, address: &str) -> Result<()> {
    let tried = |how: &str, got_in| {
        record::write(Entry::Intruded { how: format!("{how} at {address}"), got_in })
    };
    let idle = (0..50).map(|_| dial(address)).collect::<Result<Vec<_>>>()?;
    let greeting = learn_greeting(options)?;

    for round in 0..60 {
        let mut bytes = if round % 2 == 0 { greeting.to_vec() } else { Vec::new() };
        if round % 6 == 0 {
            bytes[round / 6] ^= 1;
        }
        bytes.extend(garbage(round));
        dial(address)?.write_all(&bytes).ok();
    }

    let datagrams = std::net::UdpSocket::bind("0.0.0.0:0")?;
    (0..600).for_each(|round| _ = datagrams.send_to(&garbage(round), address));

    let (ours, foreign) =
        (&*options.credentials.join("replica"), &*options.foreign.join("replica"));
    for (how, identity) in [("a foreign certificate", Some(foreign)), ("no certificate", None)] {
        tried(how, is_let_in(secure(address, &greeting, ours, identity)?));
    }
    for (how, credentials) in [("a foreign client", Some(foreign)), ("a plain client", None)] {
        let mut client = ClientOptions::new([address]);
        client.credentials = credentials.map(Path::to_owned);
        client.connect_timeout = Duration::from_millis(500);
        tried(how, Client::connect(client).is_ok());
    }

    // Unless a member is let in by the same steps, the refusals above prove nothing.
    ensure!(is_let_in(secure(address, &greeting, ours, Some(ours))?), "a member is turned away");
    for round in 0..60 {
        let mut member = secure(address, &greeting, ours, Some(ours))?;
        member.write_all(&garbage(round)).and_then(|()| member.flush()).ok();
    }

    let kept =
        |mut stream: TcpStream| stream.read_to_end(&mut Vec::new()).is_err_and(|e| is_silence(&e));
    tried("a connection that says nothing", idle.into_iter().any(kept));
    Ok(())
}

/// Noise, or noise behind something that could pass for its length.
fn garbage(round: usize) -> Vec<u8> {
    let mut noise = vec![0; fastrand::usize(1..1 << (2 + round % 15))];
    fastrand::fill(&mut noise);
    let len = noise.len() as u32;
    let head = [Vec::new(), vec![0xff; 8], len.to_le_bytes().into(), len.to_be_bytes().into()];
    [&head[round / 2 % 4][..], &noise].concat()
}

/// What a real client says first, which anyone on the network can overhear.
fn learn_greeting(options: &Options) -> Result<[u8; GREETING_BYTES]> {
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    let mut client = ClientOptions::new([listener.local_addr()?.to_string()]);
    client.credentials = Some(options.foreign.clone());
    client.connect_timeout = Duration::from_secs(1);
    std::thread::spawn(|| Client::connect(client).is_ok());
    let mut greeting = [0; GREETING_BYTES];
    listener.accept()?.0.read_exact(&mut greeting)?;
    Ok(greeting)
}

type Secure = StreamOwned<ClientConnection, TcpStream>;

/// Starts TLS as a peer that trusts the cluster, so that only the node can refuse.
fn secure(
    address: &str,
    greeting: &[u8],
    cluster: &Path,
    identity: Option<&Path>,
) -> Result<Secure> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.join("ca.pem"))?)?;
    #[allow(deprecated, reason = "it is what the nodes speak")]
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let config = config.with_safe_default_protocol_versions()?.with_root_certificates(roots);
    let config = match identity {
        None => config.with_no_client_auth(),
        Some(dir) => config.with_client_auth_cert(
            vec![CertificateDer::from_pem_file(dir.join("node.pem"))?],
            PrivateKeyDer::from_pem_file(dir.join("node.key"))?,
        )?,
    };
    let mut stream = dial(address)?;
    stream.write_all(greeting)?;
    stream.read_exact(&mut [0; GREETING_BYTES])?;
    Ok(StreamOwned::new(
        ClientConnection::new(Arc::new(config), "node.allback".try_into()?)?,
        stream,
    ))
}

/// In TLS 1.3 a client learns that it was refused only when it reads.
fn is_let_in(mut stream: Secure) -> bool {
    if stream.conn.complete_io(&mut stream.sock).is_err() {
        return false;
    }
    stream.sock.set_read_timeout(Some(Duration::from_secs(1))).ok();
    stream.read(&mut [0]).map_or_else(|error| is_silence(&error), |read| read > 0)
}

fn is_silence(error: &std::io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut)
}

fn dial(address: &str) -> Result<TcpStream> {
    let stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    Ok(stream)
}
