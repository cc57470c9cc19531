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
/// After so many steps of interpolation, a guess is mostly within a few keys.
const ROUGH_STEPS: usize = 3;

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

    /// Sets `is_found` for those of the `keys` that are here.
    ///
    /// Nearly every step misses the processor's cache. So each is taken for all the keys in a loop
    /// without branches, in which the misses overlap.
    pub fn find(&self, keys: &[GoalKey], is_found: &mut [bool]) {
        let (mut suspects, mut count) = (vec![(0, 0); keys.len()], 0);
        for (at, &key) in keys.iter().enumerate() {
            let word = self.filter[scale(key, self.shared_bits, self.filter.len())];
            suspects[count] = (at, self.expected(key));
            count += usize::from(u64::from_le_bytes(word) & filter_bits(key) == filter_bits(key));
        }
        suspects.truncate(count);
        for _ in 0..ROUGH_STEPS {
            for (at, guess) in &mut suspects {
                let found = GoalKey::from_bytes(&self.keys[*guess as usize]);
                *guess += self.expected(keys[*at]) - self.expected(found);
                *guess = (*guess).clamp(0, self.keys.len() as isize - 1);
            }
        }
        for (at, guess) in suspects {
            is_found[at] |= self.search(keys[at], guess);
        }
    }

    #[inline]
    fn expected(&self, key: GoalKey) -> isize {
        scale(key, self.shared_bits, self.keys.len()) as isize
    }

    /// Interpolation search.
    fn search(&self, key: GoalKey, mut guess: isize) -> bool {
        let (mut start, mut end) = (0, self.keys.len() as isize);
        while start < end {
            let at = guess.clamp(start, end - 1);
            let found = GoalKey::from_bytes(&self.keys[at as usize]);
            match found.cmp(&key) {
                Ordering::Equal => return true,
                Ordering::Less => start = at + 1,
                Ordering::Greater => end = at,
            }
            guess = at + self.expected(key) - self.expected(found);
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
