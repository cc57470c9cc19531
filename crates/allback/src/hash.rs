//! Hashes that are the same in every release and on every machine.

use allback_protocol::fleet::mix;

/// That of one thing followed by another.
pub fn join(first: u64, second: u64) -> u64 {
    mix(mix(first) ^ second)
}

pub fn hash(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks();
    let rest = rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
    let start = join(bytes.len() as u64, rest);
    words.iter().fold(start, |hash, &word| mix(hash ^ u64::from_le_bytes(word)))
}
