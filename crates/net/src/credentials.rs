//! Credentials as files: how they are made, and read.
//!
//! A cluster's folder has its authority, and below it a folder for each credential. A node needs only
//! the folder of its own. A certificate's role is one of its DNS names, such as `worker.allback`.

use std::fmt::Display;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use allback_protocol::credential::{Credential, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    PKCS_ED25519,
};
use ring::digest::{SHA256, digest};
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use yasna::BERReaderSeq;

use crate::{NetError, make_private};

/// The name that every certificate has besides its role: it is the authority that tells clusters apart.
pub(crate) const NODE_NAME: &str = "node.allback";

/// The number by which X.509 knows a common name.
const COMMON_NAME: [u64; 4] = [2, 5, 4, 3];

pub(crate) const AUTHORITY_FILE: &str = "ca.pem";
pub(crate) const CERTIFICATE_FILE: &str = "node.pem";
pub(crate) const KEY_FILE: &str = "node.key";
const AUTHORITY_KEY_FILE: &str = "ca.key";

/// Makes a new cluster's authority in `dir`, and a credential for each role in a folder of that name.
///
/// It never overwrites anything.
pub fn make_credentials(dir: &Path) -> Result<(), NetError> {
    let key = KeyPair::generate_for(&PKCS_ED25519).map_err(|error| unusable(dir, error))?;
    let certificate = authority().self_signed(&key).map_err(|error| unusable(dir, error))?;
    write(dir, [(AUTHORITY_FILE, certificate.pem()), (AUTHORITY_KEY_FILE, key.serialize_pem())])?;
    Role::ALL.into_iter().try_for_each(|role| add_credential(dir, role.name(), role).map(drop))
}

/// Has the authority in `dir` sign one more credential, and gives the folder that it is written to.
pub fn add_credential(dir: &Path, name: &str, role: Role) -> Result<PathBuf, NetError> {
    if Path::new(name).file_name() != Some(name.as_ref()) {
        return Err(unusable(dir, format!("{name:?} is no plain name, such as alice")));
    }
    let read = |path: PathBuf| fs::read_to_string(&path).map_err(|error| unusable(&path, error));
    let authority_pem = read(dir.join(AUTHORITY_FILE))?;
    let authority_key = read(dir.join(AUTHORITY_KEY_FILE))?;
    let sign = || {
        let issuer = Issuer::new(authority(), KeyPair::from_pem(&authority_key)?);
        // Valid from 1975 to 4096, so that a wrong clock locks no node out.
        let mut params = CertificateParams::new([NODE_NAME.into(), dns_name(role)])?;
        params.distinguished_name.push(DnType::CommonName, name);
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        Ok((params.signed_by(&key, &issuer)?.pem(), key.serialize_pem()))
    };
    let (certificate, key) = sign().map_err(|error: rcgen::Error| unusable(dir, error))?;
    let folder = dir.join(name);
    let files = [(AUTHORITY_FILE, authority_pem), (CERTIFICATE_FILE, certificate), (KEY_FILE, key)];
    write(&folder, files)?;
    Ok(folder)
}

/// Which credential is in `folder`. It does not read the key.
pub fn read_credential(folder: &Path) -> Result<Credential, NetError> {
    let path = folder.join(CERTIFICATE_FILE);
    let no_role = "it names no role: make new credentials with `allback credentials`";
    identify(&read_pem(&path)?).ok_or_else(|| unusable(&path, no_role))
}

/// The credential that a certificate stands for, if it has a role. It does not verify the signature.
pub(crate) fn identify(certificate: &CertificateDer) -> Option<Credential> {
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    let role = Role::ALL.into_iter().find(|&role| {
        ServerName::try_from(dns_name(role))
            .is_ok_and(|it| verify_server_name(&parsed, &it).is_ok())
    })?;
    // Of the key and not of the certificate: some signatures can be rewritten and stay valid, which
    // would give a revoked certificate a new fingerprint.
    let hash = digest(&SHA256, &parsed.subject_public_key_info());
    Some(Credential { role, fingerprint: u64::from_be_bytes(*hash.as_ref().first_chunk()?) })
}

/// The name that a certificate was made under, or the empty one if it has none in a form that is in use.
pub(crate) fn common_name(certificate: &CertificateDer) -> String {
    let Ok(parsed) = webpki::EndEntityCert::try_from(certificate) else { return String::new() };
    // The subject comes without the head of its sequence.
    let subject =
        yasna::construct_der(|it| it.write_sequence(|it| it.next().write_der(parsed.subject())));
    let attribute =
        |it: &mut BERReaderSeq| Ok((it.next().read_oid()?, it.next().read_tagged_der()?));
    let attributes = yasna::parse_der(&subject, |it| {
        it.collect_sequence_of(|it| it.collect_set_of(|it| it.read_sequence(attribute)))
    });
    let mut attributes = attributes.into_iter().flatten().flatten();
    let name = attributes.find(|(kind, _)| kind.components()[..] == COMMON_NAME);
    name.and_then(|(_, name)| name.as_str().map(String::from)).unwrap_or_default()
}

pub(crate) fn read_pem<T: PemObject>(path: &Path) -> Result<T, NetError> {
    T::from_pem_file(path).map_err(|error| unusable(path, error))
}

pub(crate) fn unusable(path: &Path, reason: impl Display) -> NetError {
    NetError::Credentials { path: path.into(), reason: reason.to_string() }
}

fn authority() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "allback cluster");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params
}

fn dns_name(role: Role) -> String {
    format!("{role}.allback")
}

/// Writes files that only their owner can read.
fn write<const N: usize>(dir: &Path, files: [(&str, String); N]) -> Result<(), NetError> {
    if let Some((name, _)) = files.iter().find(|(name, _)| dir.join(name).exists()) {
        return Err(unusable(&dir.join(name), "it exists already, and is never overwritten"));
    }
    make_private(dir).map_err(|it| unusable(dir, it))?;
    for (name, pem) in files {
        let path = dir.join(name);
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        file.and_then(|mut file| file.write_all(pem.as_bytes()).and_then(|()| file.sync_all()))
            .map_err(|error| unusable(&path, error))?;
    }
    Ok(())
}
