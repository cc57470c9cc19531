//! A node's credential, and TLS with it.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use allback_protocol::BankId;
use allback_protocol::credential::{Credential, Role};
use allback_protocol::link::Address;
use rustls::client::Resumption;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, RootCertStore, ServerConfig};
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::credentials::{
    AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, common_name, read_pem, unusable,
};
use crate::names::Names;
use crate::revocation::Revoked;
use crate::{NetError, read_credential};

/// Begins the name of a file where an address is expected.
pub(crate) const LIST: char = '@';

/// How a node proves that it belongs to its cluster. The default is plain text, on loopback only.
#[derive(Clone, Default)]
pub struct Security {
    pub(crate) tls: Option<Tls>,
    pub(crate) names: Arc<Names>,
    pub(crate) earlier_version: Option<u32>,
}

impl Security {
    /// Reads a credential that has one of `roles`. `dir` is its own folder, or else a whole cluster's,
    /// from which the first of those roles is taken. Without a folder: plain text, on loopback only.
    pub fn load(dir: Option<&Path>, roles: &[Role]) -> Result<Security, NetError> {
        let Some(dir) = dir else { return Ok(Security::default()) };
        tracing::info!(dir = %dir.display(), "reading the credentials");
        let mut of_roles = roles.iter().map(|role| dir.join(role.name()));
        let dir = &of_roles.find(|dir| dir.exists()).unwrap_or_else(|| dir.into());
        let authority = read_pem(&dir.join(AUTHORITY_FILE))?;
        let own = read_credential(dir)?;
        if !roles.contains(&own.role) {
            let (has, needs) = (own.role, roles[0]);
            return Err(unusable(dir, format!("their role is {has}, and this needs {needs}")));
        }
        let certificate = read_pem(&dir.join(CERTIFICATE_FILE))?;
        let tls = Tls::new(own, authority, certificate, read_pem(&dir.join(KEY_FILE))?);
        let tls = tls.map_err(|error| unusable(dir, error))?;
        Ok(Security { tls: Some(tls), ..Security::default() })
    }

    /// The same credential, for dials by a caller that speaks an earlier `version` of the protocol.
    pub fn speaking(&self, version: u32) -> Security {
        Security { earlier_version: Some(version), ..self.clone() }
    }

    /// What this node shows its peers.
    pub fn credential(&self) -> Credential {
        self.tls.as_ref().map_or(Credential::PLAIN_TEXT, |tls| tls.own)
    }

    /// The name that its credential was made under. It is empty without one.
    pub fn name(&self) -> &str {
        self.tls.as_ref().map_or("", |tls| &tls.name)
    }

    /// Whether this node's authority has signed the credential in `folder`, even if that has expired.
    pub fn has_signed(&self, folder: &Path) -> Result<bool, NetError> {
        use CertificateError::{BadSignature, UnknownIssuer};
        let certificate = read_pem(&folder.join(CERTIFICATE_FILE))?;
        Ok(self.tls.as_ref().is_some_and(|tls| {
            let verdict = tls.verifier.verify_client_cert(&certificate, &[], UnixTime::now());
            !matches!(verdict, Err(rustls::Error::InvalidCertificate(BadSignature | UnknownIssuer)))
        }))
    }

    /// Turns away whoever has one of these from now on, and breaks off the connections to them.
    pub fn revoke(&self, credentials: impl IntoIterator<Item = Credential>) {
        let Some(tls) = &self.tls else { return };
        tls.revoked.send_if_modified(|revoked| {
            let before = revoked.len();
            revoked.extend(credentials);
            revoked.len() > before
        });
        tls.awaits_revocations.store(false, SeqCst);
    }

    /// Hangs up on every caller until [`Security::revoke`] has said who is revoked, if only nobody.
    pub fn await_revocations(&self) {
        self.tls.iter().for_each(|tls| tls.awaits_revocations.store(true, SeqCst));
    }

    /// While this is on, a caller with another replica's credential than this node's has no say in its log.
    pub fn doubt_replicas(&self, doubts: bool) {
        self.tls.iter().for_each(|tls| tls.doubts_replicas.store(doubts, SeqCst));
    }

    /// Has this replica give `address` as its own to those who ask who is revoked, however they have reached it.
    pub fn answer_as(&self, address: &Address) {
        self.tls.iter().for_each(|tls| _ = tls.address.set(address.clone()));
    }

    /// Has it say which bank's log it has, and of which lineage.
    pub fn answer_for(&self, log: Option<(BankId, u64)>) {
        self.tls.iter().for_each(|tls| _ = tls.log.send_replace(log));
    }

    /// Whether this replica has a log of the same bank as `other`, and of another lineage.
    pub fn is_foreign(&self, other: Option<(BankId, u64)>) -> bool {
        let both = self.tls.as_ref().and_then(|tls| tls.log.borrow().zip(other));
        both.is_some_and(|(ours, theirs)| ours.0 == theirs.0 && ours.1 != theirs.1)
    }

    /// Whether connections are authenticated and encrypted.
    pub fn has_credentials(&self) -> bool {
        self.tls.is_some()
    }

    /// Looks up `address`, and keeps the socket addresses that this node may use.
    pub(crate) async fn resolve(&self, address: &str) -> Result<Vec<SocketAddr>, NetError> {
        // A file that lists any addresses has been replaced by them before anything is dialed.
        if let Some(file) = address.strip_prefix(LIST) {
            return Err(NetError::NoList(file.into()));
        }
        let found = self.names.resolve(address).await.map_err(|cause| match cause.kind() {
            io::ErrorKind::InvalidInput => NetError::BadAddress(address.into()),
            _ => NetError::UnknownHost { address: address.into(), cause },
        })?;
        let mut allowed: Vec<_> = found
            .into_iter()
            .filter(|found| self.has_credentials() || found.ip().is_loopback())
            .collect();
        if allowed.is_empty() {
            return Err(NetError::NeedsCredentials(address.into()));
        }
        allowed.sort_by_key(SocketAddr::is_ipv6);
        Ok(allowed)
    }
}

#[derive(Clone)]
pub(crate) struct Tls {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    verifier: Arc<dyn ClientCertVerifier>,
    pub own: Credential,
    name: Arc<str>,
    pub revoked: Revoked,
    pub awaits_revocations: Arc<AtomicBool>,
    pub doubts_replicas: Arc<AtomicBool>,
    pub log: watch::Sender<Option<(BankId, u64)>>,
    pub address: Arc<OnceLock<Address>>,
}

impl Tls {
    fn new(
        own: Credential,
        authority: CertificateDer<'static>,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Tls, Box<dyn std::error::Error>> {
        let name = common_name(&certificate).into();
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

        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![certificate], key)?;
        server.send_tls13_tickets = 0;

        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        let (revoked, awaits_revocations, doubts_replicas, log, address) = Default::default();
        Ok(Tls {
            connector,
            acceptor,
            verifier,
            name,
            own,
            revoked,
            awaits_revocations,
            doubts_replicas,
            log,
            address,
        })
    }
}

impl fmt::Debug for Security {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.has_credentials() { "mutual TLS" } else { "plain text" })
    }
}
