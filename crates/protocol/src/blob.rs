//! Parts of a bank's state that never change, and so need be neither in memory nor in every snapshot.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// 128 bits of the BLAKE3 hash of a blob's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId([u8; 16]);

/// Up to a few megabytes that never change. Clones share them.
///
/// They begin in memory. A replica that saves them [puts](Blob::move_to_file) a mapping of the file
/// in their place, and no holder can tell.
#[derive(Clone)]
pub struct Blob(Arc<BlobInner>);

struct BlobInner {
    id: BlobId,
    /// Not behind a lock, since a forked child may read it.
    bytes: ArcSwap<Bytes>,
    /// Set once it is in a file.
    read_ahead: OnceLock<fn(&[u8])>,
}

impl Blob {
    /// Reads all of `bytes`, to name them.
    pub fn new(bytes: Bytes) -> Blob {
        let id = BlobId(*blake3::hash(&bytes).as_bytes().first_chunk().expect("it has 32"));
        Blob(Arc::new(BlobInner { id, bytes: Arc::new(bytes).into(), read_ahead: OnceLock::new() }))
    }

    /// Its name, which is the same on every replica.
    pub fn id(&self) -> BlobId {
        self.0.id
    }

    /// Its bytes. If they are in memory, they stay there for as long as this is kept.
    pub fn bytes(&self) -> Bytes {
        Bytes::clone(&self.0.bytes.load())
    }

    /// The same, for one who will read them all. Otherwise a file is read a page at a time.
    pub fn all_bytes(&self) -> Bytes {
        let bytes = self.bytes();
        self.0.read_ahead.get().inspect(|read_ahead| read_ahead(&bytes));
        bytes
    }

    /// How much memory moving it to a file would free.
    pub fn bytes_in_memory(&self) -> usize {
        if self.is_in_file() { 0 } else { self.0.bytes.load().len() }
    }

    /// Says that a part of it is about to be read. That must begin at a multiple of 64 KiB.
    pub fn read_ahead(&self, part: Range<usize>) {
        if let Some(read_ahead) = self.0.read_ahead.get() {
            let bytes = self.bytes();
            read_ahead(&bytes[part.start..part.end.min(bytes.len())]);
        }
    }

    /// Whether it has been moved to a file.
    pub fn is_in_file(&self) -> bool {
        self.0.read_ahead.get().is_some()
    }

    /// Replaces its bytes by the mapping of a file that has the same, and which `read_ahead` has the
    /// system fetch in large pieces.
    pub fn move_to_file(&self, mapping: Bytes, read_ahead: fn(&[u8])) {
        self.0.bytes.store(Arc::new(mapping));
        self.0.read_ahead.get_or_init(|| read_ahead);
    }
}

impl PartialEq for Blob {
    fn eq(&self, other: &Blob) -> bool {
        self.id() == other.id()
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "blob {}", self.id())
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}
