//! Bytes that rest in a replica's memory, with a checksum for each block.
//!
//! No entry may read them for days, so the replicas' comparison cannot see a bit that flips there. Each use checks
//! the blocks that it reads instead. If one has changed, the replica ends, and starts again from its folder.

use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec;

const BLOCK: usize = 512;

/// Nothing comes out of it unchecked, not even for a snapshot.
#[derive(Debug, Default)]
pub struct Checked<B = Vec<u8>> {
    bytes: B,
    checksums: Vec<u32>,
}

impl<B: AsRef<[u8]>> Checked<B> {
    /// Takes `bytes` to be right.
    pub fn new(bytes: B) -> Self {
        Checked { checksums: bytes.as_ref().chunks(BLOCK).map(crc32fast::hash).collect(), bytes }
    }

    /// How many bytes it has.
    pub fn size(&self) -> usize {
        self.bytes.as_ref().len()
    }

    /// All the bytes, for a caller that will use only this `part`.
    pub fn check(&self, part: Range<usize>) -> &B {
        for number in part.start / BLOCK..part.end.div_ceil(BLOCK) {
            let block = &self.bytes.as_ref()[number * BLOCK..self.size().min((number + 1) * BLOCK)];
            assert!(
                crc32fast::hash(block) == self.checksums[number],
                "bad memory has changed a bank's state here"
            );
        }
        &self.bytes
    }

    /// All the bytes.
    pub fn read_all(&self) -> &B {
        self.check(0..self.size())
    }

    /// The value that was encoded at `start`, and how long it is there.
    pub fn decode_at<T: DeserializeOwned>(&self, start: usize) -> (T, usize) {
        let (value, len) =
            codec::decode_first(&self.bytes.as_ref()[start..]).expect("a value was encoded here");
        self.check(start..start + len);
        (value, len)
    }
}

impl Checked {
    /// Encodes a value at the end, and gives its bytes.
    pub fn append(&mut self, value: &impl Serialize) -> &[u8] {
        let start = self.size();
        codec::append(&mut self.bytes, value);
        self.checksums.resize(self.size().div_ceil(BLOCK), 0);
        for (number, checksum) in self.checksums.iter_mut().enumerate().skip(start / BLOCK) {
            let new = start.max(number * BLOCK)..self.bytes.len().min((number + 1) * BLOCK);
            let mut hasher = crc32fast::Hasher::new_with_initial(*checksum);
            hasher.update(&self.bytes[new]);
            *checksum = hasher.finalize();
        }
        &self.bytes[start..]
    }
}

impl Serialize for Checked {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.read_all())
    }
}

impl<'de> Deserialize<'de> for Checked {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        serde_bytes::deserialize(deserializer).map(Checked::new)
    }
}

#[test]
fn a_block_with_a_flipped_bit_is_neither_read_nor_saved() {
    use std::panic::catch_unwind;

    let (mut page, value) = (<Checked>::default(), "a".repeat(99));
    (0..10).for_each(|_| _ = page.append(&value));
    assert_eq!(page.checksums, Checked::new(page.read_all()).checksums);
    page.bytes[950] ^= 2;
    page.append(&value);
    assert_eq!(page.decode_at(0), (value, 100));
    assert!(catch_unwind(|| page.decode_at::<String>(900)).is_err());
    assert!(catch_unwind(|| codec::encode(&page)).is_err());
}
