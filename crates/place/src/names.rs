//! The names of a place's files. A file with any other name is not ours, and is never touched.

use std::fmt;

use serde::{Deserialize, Serialize};

pub(crate) const CLAIMS: &str = "claims";
pub(crate) const HOLDS: &str = "holds";
pub(crate) const MANIFESTS: &str = "manifests";
pub(crate) const OBJECTS: &str = "objects";
pub(crate) const SEALS: &str = "seals";
pub(crate) const SUBFOLDERS: [&str; 5] = [CLAIMS, HOLDS, MANIFESTS, OBJECTS, SEALS];

/// Where a file is in its place.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Name {
    pub folder: &'static str,
    pub file: String,
}

/// One try at writing a copy. Later ones are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Edition {
    pub(crate) number: u64,
    /// Drawn at random, since two writers may take one number.
    pub(crate) nonce: u64,
    /// Whose it is. It is in the name, so that even a damaged copy is not taken for another job's.
    pub(crate) job: u64,
}

/// A file whose name says what its bytes must be.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Object {
    pub(crate) edition: Edition,
    #[serde(with = "hex")]
    pub(crate) blake3: blake3::Hash,
    /// Its size in bytes.
    pub len: u64,
}

impl Edition {
    pub(crate) fn job_of(origin: &[u8]) -> u64 {
        u64::from_le_bytes(blake3::hash(origin).as_bytes().as_chunks().0[0])
    }

    pub(crate) fn parse(name: &str) -> Option<Edition> {
        let mut parts = name.split('-');
        let mut next = |radix| u64::from_str_radix(parts.next()?, radix).ok();
        let edition = Edition { number: next(10)?, nonce: next(16)?, job: next(16)? };
        (edition.to_string() == name).then_some(edition)
    }

    pub(crate) fn claim(self) -> Name {
        Name { folder: CLAIMS, file: self.into() }
    }

    pub(crate) fn seal(self) -> Name {
        Name { folder: SEALS, file: self.into() }
    }

    pub(crate) fn hold(self) -> Name {
        Name { folder: HOLDS, file: self.into() }
    }

    pub(crate) fn manifest(self) -> Name {
        Name { folder: MANIFESTS, file: self.into() }
    }
}

impl Object {
    pub(crate) fn parse(name: &str, len: u64) -> Option<Object> {
        let (edition, hash) = name.rsplit_once('-')?;
        Some(Object { edition: Edition::parse(edition)?, blake3: hash.parse().ok()?, len })
    }

    pub(crate) fn path(&self) -> Name {
        Name { folder: OBJECTS, file: format!("{}-{}", self.edition, self.blake3) }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.folder, self.file)
    }
}

impl fmt::Display for Edition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:06}-{:016x}-{:016x}", self.number, self.nonce, self.job)
    }
}

impl From<Edition> for String {
    fn from(edition: Edition) -> String {
        edition.to_string()
    }
}

impl TryFrom<String> for Edition {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Edition, Self::Error> {
        Edition::parse(&name).ok_or("that is not the name of an edition")
    }
}

mod hex {
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(hash: &blake3::Hash, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&hash.to_hex())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<blake3::Hash, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}
