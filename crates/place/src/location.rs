//! Where a place is, as a user names it.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fmt;

use object_store::aws::AmazonS3ConfigKey;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::PlaceError;

const CA_BUNDLE: &str = "AWS_CA_BUNDLE";

/// A folder, or an address like `s3://bucket/prefix`. Any string or path converts to one.
///
/// For S3 it takes the usual variables, such as `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`, `AWS_REGION`,
/// `AWS_ENDPOINT_URL` and `AWS_CA_BUNDLE`. Without keys it uses the role of the machine or pod.
#[derive(Clone)]
pub struct Location {
    text: OsString,
    settings: Option<Settings>,
    /// The process's variables when it was [pinned](Location::pinned).
    pinned: Option<Settings>,
}

type Settings = BTreeMap<String, String>;

/// The same on any machine. It may have secrets, so it has no `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Address {
    Folder(OsString),
    S3 {
        bucket: String,
        prefix: String,
        settings: Settings,
        /// The certificates to trust instead of the system's, in DER. Workers may lack the file that they came from.
        authorities: Vec<Vec<u8>>,
    },
}

impl<T: AsRef<OsStr>> From<T> for Location {
    fn from(text: T) -> Location {
        Location { text: text.as_ref().into(), settings: None, pinned: None }
    }
}

impl Location {
    /// Has it take these variables for S3, and none of the process's.
    pub fn with_variables<K: Into<String>, V: Into<String>>(
        self,
        variables: impl IntoIterator<Item = (K, V)>,
    ) -> Location {
        let settings = variables.into_iter().map(|(name, value)| (name.into(), value.into()));
        Location { settings: Some(settings.collect()), ..self }
    }

    /// The same folder, whatever the working folder is later. Any other text stays as it is.
    pub fn made_absolute(self) -> Location {
        match self.clone().with_variables::<&str, &str>([]).resolve() {
            Ok(Address::Folder(text)) => Location { text, ..self },
            _ => self,
        }
    }

    /// The same S3 server, even if the process's variables later name another. Until they do, it takes their new keys.
    pub fn pinned(self) -> Location {
        Location { pinned: Some(variables()), ..self }
    }

    pub(crate) fn resolve(self) -> Result<Address, PlaceError> {
        // The text is not repeated, since a mistaken address may have a password in it.
        let bad = || PlaceError::BadAddress("a place is a folder, or s3://BUCKET/PREFIX".into());
        let Some((scheme, rest)) = self.text.to_str().and_then(|it| it.split_once("://")) else {
            check_is_folder(&self.text)?;
            let path = std::path::absolute(&self.text).map_err(|_| bad())?;
            // Without a slash at its end, so that a repeated suspend knows its place either way.
            return Ok(Address::Folder(path.components().as_path().into()));
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
        if scheme != "s3" || bucket.is_empty() || !bucket.chars().all(is_plain) {
            return Err(bad());
        }
        let prefix = object_store::path::Path::parse(prefix).map_err(|_| bad())?.into();
        let mut settings = self.settings.unwrap_or_else(|| unless_moved(variables(), self.pinned));
        settings.retain(|_, value| !value.is_empty());
        let authorities = settings.get(CA_BUNDLE).map_or(Ok(Vec::new()), |it| read_bundle(it))?;
        settings.retain(|name, _| key(name).is_some());
        // A key that is read from a file often ends in a line break, which no HTTP header can have.
        if let Some((name, _)) = settings.iter().find(|(_, value)| value.ends_with(['\r', '\n'])) {
            return Err(PlaceError::BadAddress(format!("{name} ends in a line break")));
        }
        Ok(Address::S3 { bucket: bucket.into(), prefix, settings, authorities })
    }
}

/// The certificates in a PEM file, and nothing else that it has: that may be a private key.
fn read_bundle(path: &str) -> Result<Vec<Vec<u8>>, PlaceError> {
    let bad = |why: &dyn fmt::Display| PlaceError::BadAddress(format!("{CA_BUNDLE}={path}: {why}"));
    let all: Result<Vec<_>, _> = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    let all = Vec::from_iter(all.map_err(|it| bad(&it))?.iter().map(|it| it.to_vec()));
    if all.is_empty() { Err(bad(&"it has no certificate in PEM format")) } else { Ok(all) }
}

/// Refuses what was meant to be somewhere else. A job's only copy would else land in the working folder of a machine
/// that may be about to go. Python's `Path("s3://bucket")`, for one, drops a slash.
fn check_is_folder(text: &OsStr) -> Result<(), PlaceError> {
    let text = text.to_string_lossy().to_ascii_lowercase();
    let first = text.split('/').next().unwrap_or_default();
    if first.starts_with("s3:") || first.ends_with(':') || first.starts_with('~') {
        return Err(PlaceError::BadAddress(
            "a place is a folder, or s3://BUCKET/PREFIX: neither `HOST:` nor `~` is expanded, so begin with ./ if \
             that is a folder's name"
                .into(),
        ));
    }
    Ok(())
}

/// The setting that a variable stands for.
pub(crate) fn key(variable: &str) -> Option<AmazonS3ConfigKey> {
    variable.starts_with("AWS_").then(|| variable.to_ascii_lowercase().parse().ok())?
}

/// The variables of `now`, unless they name another server than the `pinned` ones.
fn unless_moved(now: Settings, pinned: Option<Settings>) -> Settings {
    let server = |all: &Settings| {
        let mut all = all.clone();
        all.retain(|name, _| {
            key(name).is_some() && ["ENDPOINT", "REGION"].iter().any(|it| name.contains(it))
        });
        all
    };
    pinned.filter(|pinned| server(pinned) != server(&now)).unwrap_or(now)
}

fn variables() -> Settings {
    let text = |it: OsString| it.into_string().ok();
    std::env::vars_os().filter_map(|(name, value)| text(name).zip(text(value))).collect()
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Address::Folder(path) => path.display().fmt(f),
            Address::S3 { bucket, prefix, .. } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

#[test]
fn a_place_stays_where_it_was_when_it_was_named() {
    let here = std::env::current_dir().unwrap();
    assert_eq!(Location::from("place").made_absolute().text, here.join("place"));
    for text in ["s3://bucket/place", "s3:/bucket", "~/place"] {
        assert_eq!(Location::from(text).made_absolute().text, text);
    }
    let settings = |server: &str, key: &str| {
        Settings::from(
            [("AWS_ENDPOINT_URL", server), ("AWS_ACCESS_KEY_ID", key)]
                .map(|(name, it)| (name.into(), it.into())),
        )
    };
    let pinned = || Some(settings("one", "old"));
    assert_eq!(unless_moved(settings("one", "new"), pinned()), settings("one", "new"));
    assert_eq!(unless_moved(settings("other", "new"), pinned()), settings("one", "old"));
}
