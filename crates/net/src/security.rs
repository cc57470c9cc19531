//! A cluster's credentials, and TLS with them.

use std::fmt::{self, Display};
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, PKCS_ED25519,
};
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::NetError;

/// How a node proves that it belongs to its cluster. The default is plain text, on loopback only.
#[derive(Clone, Default)]
pub struct Security {
    pub(crate) tls: Option<Tls>,
}

impl Security {
    /// Reads what [`make_credentials`] wrote. Without a folder: plain text, on loopback only.
    pub fn load(dir: Option<&Path>) -> Result<Security, NetError> {
        let Some(dir) = dir else { return Ok(Security::default()) };
        tracing::info!(dir = %dir.display(), "reading the credentials");
        let tls = Tls::new(
            read_pem(&dir.join(AUTHORITY_FILE))?,
            read_pem(&dir.join(CERTIFICATE_FILE))?,
            read_pem(&dir.join(KEY_FILE))?,
        );
        Ok(Security { tls: Some(tls.map_err(|error| unusable(dir, error))?) })
    }

    /// Whether connections are authenticated and encrypted.
    pub fn has_credentials(&self) -> bool {
        self.tls.is_some()
    }

    /// Looks up `address`, and keeps the socket addresses that this node may use.
    pub(crate) async fn resolve(&self, address: &str) -> Result<Vec<SocketAddr>, NetError> {
        let found = tokio::net::lookup_host(address).await.map_err(|cause| match cause.kind() {
            io::ErrorKind::InvalidInput => NetError::BadAddress(address.into()),
            _ => NetError::UnknownHost { address: address.into(), cause },
        })?;
        let mut allowed: Vec<_> =
            found.filter(|found| self.has_credentials() || found.ip().is_loopback()).collect();
        if allowed.is_empty() {
            return Err(NetError::NeedsCredentials(address.into()));
        }
        allowed.sort_by_key(SocketAddr::is_ipv6);
        Ok(allowed)
    }
}

/// Makes a new cluster's credentials in `dir`, to be copied to each of its machines.
///
/// It never overwrites credentials. The authority's own key is not kept, so nothing else can
/// ever be signed with it.
pub fn make_credentials(dir: &Path) -> Result<(), NetError> {
    let files = generate().map_err(|error| unusable(dir, error))?;
    if let Some((name, _)) = files.iter().find(|(name, _)| dir.join(name).exists()) {
        return Err(unusable(&dir.join(name), "it exists already, and is never overwritten"));
    }
    fs::create_dir_all(dir).map_err(|error| unusable(dir, error))?;
    for (name, pem) in files {
        let path = dir.join(name);
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        file.and_then(|mut file| file.write_all(pem.as_bytes()).and_then(|()| file.sync_all()))
            .map_err(|error| unusable(&path, error))?;
    }
    Ok(())
}

/// The name in every node's certificate: it is the authority that tells clusters apart.
pub(crate) const NODE_NAME: &str = "node.allback";

const AUTHORITY_FILE: &str = "ca.pem";
const CERTIFICATE_FILE: &str = "node.pem";
const KEY_FILE: &str = "node.key";

#[derive(Clone)]
pub(crate) struct Tls {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
}

impl Tls {
    fn new(
        authority: CertificateDer<'static>,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Tls, Box<dyn std::error::Error>> {
        #[allow(deprecated, reason = "only because ring has no post-quantum key exchange")]
        let mut provider = rustls::crypto::ring::default_provider();
        // The fastest suite goes first, since table bytes pass through it.
        let fastest = rustls::CipherSuite::TLS13_AES_128_GCM_SHA256;
        provider.cipher_suites.sort_by_key(|suite| suite.suite() != fastest);
        // The default, P-384, takes most of the time of fetching a small table.
        provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let provider = Arc::new(provider);
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(vec![certificate], key)?;
        server.send_tls13_tickets = 0;

        Ok(Tls { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }
}

/// The certificates are valid from 1975 to 4096, so that a wrong clock locks no node out.
fn generate() -> Result<[(&'static str, String); 3], rcgen::Error> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "allback cluster");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate_for(&PKCS_ED25519)?)?;

    let mut params = CertificateParams::new([NODE_NAME.to_owned()])?;
    params.distinguished_name.push(DnType::CommonName, NODE_NAME);
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = KeyPair::generate_for(&PKCS_ED25519)?;
    let certificate = params.signed_by(&key, &authority)?;
    Ok([
        (AUTHORITY_FILE, authority.pem()),
        (CERTIFICATE_FILE, certificate.pem()),
        (KEY_FILE, key.serialize_pem()),
    ])
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T, NetError> {
    T::from_pem_file(path).map_err(|error| unusable(path, error))
}

fn unusable(path: &Path, reason: impl Display) -> NetError {
    NetError::Credentials { path: path.into(), reason: reason.to_string() }
}

impl fmt::Debug for Security {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.has_credentials() { "mutual TLS" } else { "plain text" })
    }
}
