//! A run: sorted keys and their values in one blob, behind a Bloom filter.
//!
//! Keys are hashes, so they are spread evenly, and where one must be can be worked out. A lookup
//! touches one word of the filter and, if the key may be there, about one page of keys.

use std::cmp::Ordering;
use std::marker::PhantomData;

use allback_protocol::goal::GoalKey;

use crate::bank::storage::parts::Part;

const KEY_BYTES: usize = 16;
const WORD_BYTES: usize = 8;
/// With five bits for each, about one key in a hundred that is not there gets through the filter.
const KEYS_PER_WORD: usize = 5;
/// Among keys that are spread evenly, a search seldom needs more. After that it bisects.
const MOST_GUESSES: u32 = 12;

/// What is kept with each key.
pub(crate) trait Value: Copy + Default {
    const BYTES: usize;
    fn write(self, bytes: &mut Vec<u8>);
    fn read(bytes: &[u8]) -> Self;
}

impl Value for () {
    const BYTES: usize = 0;
    fn write(self, _: &mut Vec<u8>) {}
    fn read(_: &[u8]) {}
}

impl Value for u64 {
    const BYTES: usize = 8;

    fn write(self, bytes: &mut Vec<u8>) {
        bytes.extend(self.to_le_bytes());
    }

    fn read(bytes: &[u8]) -> u64 {
        u64::from_le_bytes(*bytes.first_chunk().expect("a run has a value for each key"))
    }
}

pub(super) struct KeyRun<'a, V> {
    /// The keys, then their values, then the filter.
    part: Part<'a>,
    keys: usize,
    words: usize,
    /// How many leading bits all of its keys have in common.
    shared_bits: u32,
    value: PhantomData<V>,
}

impl<'a, V: Value> KeyRun<'a, V> {
    const ENTRY_BYTES: usize = KEY_BYTES + V::BYTES;

    pub fn encode(sorted: &[(GoalKey, V)], shared_bits: u32) -> Vec<u8> {
        let mut filter = vec![0_u64; sorted.len().div_ceil(KEYS_PER_WORD)];
        let len = filter.len() * WORD_BYTES + sorted.len() * Self::ENTRY_BYTES;
        let mut bytes = Vec::with_capacity(len);
        for &(key, _) in sorted {
            let word = scale(key, shared_bits, filter.len());
            filter[word] |= filter_bits(key);
            bytes.extend(key.to_bytes());
        }
        sorted.iter().for_each(|(_, value)| value.write(&mut bytes));
        filter.iter().for_each(|word| bytes.extend(word.to_le_bytes()));
        bytes
    }

    #[inline]
    pub fn new(part: Part<'a>, shared_bits: u32) -> Self {
        let words = part.size().div_ceil(WORD_BYTES + KEYS_PER_WORD * Self::ENTRY_BYTES);
        let keys = (part.size() - words * WORD_BYTES) / Self::ENTRY_BYTES;
        KeyRun { part, keys, words, shared_bits, value: PhantomData }
    }

    pub fn entries(&self) -> impl Iterator<Item = (GoalKey, V)> {
        let bytes = self.part.read_all();
        (0..self.keys).map(move |at| {
            let key = GoalKey::from_bytes(&bytes.as_chunks().0[at]);
            (key, V::read(&bytes[self.value_start(at)..]))
        })
    }

    /// The keys whose high halves are from `first` to `last`.
    pub fn between(&self, first: u64, last: u64) -> Vec<GoalKey> {
        let count = |is_counted: &dyn Fn(u64) -> bool| {
            let (mut start, mut end) = (0_usize, self.keys);
            while start < end {
                let at = start.midpoint(end);
                let key = GoalKey::from_bytes(&self.part.read_array(at * KEY_BYTES));
                (start, end) = if is_counted(key.high) { (at + 1, end) } else { (start, at) };
            }
            start
        };
        let (start, end) = (count(&|high| high < first), count(&|high| high <= last));
        let bytes = self.part.read(start * KEY_BYTES..end * KEY_BYTES);
        bytes.as_chunks().0.iter().map(GoalKey::from_bytes).collect()
    }

    pub fn get(&self, key: GoalKey) -> Option<V> {
        let at = self.may_have(key).then(|| self.search(key, self.expected(key)))??;
        let start = self.value_start(at);
        Some(V::read(&self.part.read(start..start + V::BYTES)))
    }

    /// Sets `is_found` for those of the `keys` that are here.
    pub fn find(&self, keys: &[GoalKey], is_found: &mut [bool]) {
        for (&key, is_found) in keys.iter().zip(is_found) {
            *is_found |= self.may_have(key) && self.search(key, self.expected(key)).is_some();
        }
    }

    #[inline]
    fn may_have(&self, key: GoalKey) -> bool {
        let word = scale(key, self.shared_bits, self.words);
        let word = self.part.read_array(self.keys * Self::ENTRY_BYTES + word * WORD_BYTES);
        u64::from_le_bytes(word) & filter_bits(key) == filter_bits(key)
    }

    fn value_start(&self, at: usize) -> usize {
        self.keys * KEY_BYTES + at * V::BYTES
    }

    #[inline]
    fn expected(&self, key: GoalKey) -> isize {
        scale(key, self.shared_bits, self.keys) as isize
    }

    /// Interpolation search.
    fn search(&self, key: GoalKey, mut guess: isize) -> Option<usize> {
        let (mut start, mut end) = (0, self.keys as isize);
        let mut guesses = 0;
        while start < end {
            guesses += 1;
            // The keys of a resumed job come sorted, so they crowd a small part of their first run's range.
            guess = if guesses > MOST_GUESSES { start.midpoint(end) } else { guess };
            let at = guess.clamp(start, end - 1);
            let found = GoalKey::from_bytes(&self.part.read_array(at as usize * KEY_BYTES));
            match found.cmp(&key) {
                Ordering::Equal => return Some(at as usize),
                Ordering::Less => start = at + 1,
                Ordering::Greater => end = at,
            }
            guess = at + self.expected(key) - self.expected(found);
        }
        None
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

/// If this fails, see `FROZEN` in `portable/mod.rs`.
#[test]
fn the_format_of_keys_is_frozen() {
    let mut keys = Vec::from_iter((0..20).map(|n| (GoalKey::of(&[n]), u64::from(n))));
    keys.sort_unstable();
    assert_eq!(crc32fast::hash(&KeyRun::encode(&keys, 0)), 1_288_852_570);
}
