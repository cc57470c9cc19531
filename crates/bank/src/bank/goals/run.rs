//! A run: sorted keys in one volume, behind a Bloom filter.
//!
//! Keys are hashes, so they are spread evenly, and where one must be can be worked out. A lookup
//! touches one word of the filter and, if the key may be there, about one page of keys.

use std::cmp::Ordering;

use allback_protocol::goal::GoalKey;

const KEY_BYTES: usize = 16;
const WORD_BYTES: usize = 8;
/// With five bits for each, about one key in a hundred that is not there gets through the filter.
const KEYS_PER_WORD: usize = 5;

pub(super) struct Run<'a> {
    filter: &'a [[u8; WORD_BYTES]],
    keys: &'a [[u8; KEY_BYTES]],
    /// How many leading bits all of its keys have in common.
    shared_bits: u32,
}

impl<'a> Run<'a> {
    pub fn encode(sorted: &[GoalKey], shared_bits: u32) -> Vec<u8> {
        let mut filter = vec![0_u64; sorted.len().div_ceil(KEYS_PER_WORD)];
        let mut bytes = Vec::with_capacity(filter.len() * WORD_BYTES + sorted.len() * KEY_BYTES);
        for &key in sorted {
            let word = scale(key, shared_bits, filter.len());
            filter[word] |= filter_bits(key);
            bytes.extend(key.to_bytes());
        }
        filter.iter().for_each(|word| bytes.extend(word.to_le_bytes()));
        bytes
    }

    #[inline]
    pub fn new(bytes: &'a [u8], shared_bits: u32) -> Run<'a> {
        let words = bytes.len().div_ceil(WORD_BYTES + KEYS_PER_WORD * KEY_BYTES);
        let (keys, filter) = bytes.split_at(bytes.len() - words * WORD_BYTES);
        Run { filter: filter.as_chunks().0, keys: keys.as_chunks().0, shared_bits }
    }

    pub fn keys(&self) -> impl Iterator<Item = GoalKey> + use<'a> {
        self.keys.iter().map(GoalKey::from_bytes)
    }

    #[inline]
    pub fn contains(&self, key: GoalKey) -> bool {
        let word = self.filter[scale(key, self.shared_bits, self.filter.len())];
        u64::from_le_bytes(word) & filter_bits(key) == filter_bits(key) && self.search(key)
    }

    /// Interpolation search.
    fn search(&self, key: GoalKey) -> bool {
        let expected = |key| scale(key, self.shared_bits, self.keys.len()) as isize;
        let (mut start, mut end, mut guess) = (0, self.keys.len() as isize, expected(key));
        while start < end {
            let at = guess.clamp(start, end - 1);
            let found = GoalKey::from_bytes(&self.keys[at as usize]);
            match found.cmp(&key) {
                Ordering::Equal => return true,
                Ordering::Less => start = at + 1,
                Ordering::Greater => end = at,
            }
            guess = at + expected(key) - expected(found);
        }
        false
    }
}

/// Where a key falls among `len` places.
#[inline]
fn scale(key: GoalKey, shared_bits: u32, len: usize) -> usize {
    ((u128::from(key.high << shared_bits) * len as u128) >> 64) as usize
}

/// Not from the lowest bits, which may have chosen this bank.
#[inline]
fn filter_bits(key: GoalKey) -> u64 {
    (0..5).fold(0, |bits, n| bits | 1 << (key.low >> (32 + 6 * n) & 63))
}
