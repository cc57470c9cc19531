//! Table bytes that any node can make, and check, from a seed.

use std::ops::Range;
use std::str::FromStr;

use allback::{Context, TableRef, TaskError};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::answer::{TABLES_CREATED, TABLES_READ, mix};

/// Table sizes, written `MIN..MAX`, as in `10MB..500MB`. They are drawn uniformly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteRange {
    min: u64,
    max: u64,
}

impl ByteRange {
    pub(crate) fn max(self) -> u64 {
        self.max
    }

    /// The table that `seed` gives.
    pub(crate) fn content(self, seed: u64) -> Content {
        Content { seed, len: self.min + mix(seed, u64::MAX) % (self.max - self.min + 1) }
    }
}

impl FromStr for ByteRange {
    type Err = String;

    fn from_str(text: &str) -> Result<ByteRange, String> {
        let (min, max) = text.split_once("..").unwrap_or((text, text));
        let (min, max) = (min.parse::<ByteSize>()?.0, max.parse::<ByteSize>()?.0);
        if min == 0 || min > max {
            return Err("expected MIN..MAX with 0 < MIN <= MAX, such as 10MB..500MB".into());
        }
        Ok(ByteRange { min, max })
    }
}

/// Says what one table holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Content {
    pub seed: u64,
    pub len: u64,
}

impl Content {
    /// Puts the table, and counts it.
    pub fn put(self, cx: &mut Context) -> Result<TableRef, TaskError> {
        let table = cx.put(self.bytes())?;
        cx.add(TABLES_CREATED, 1);
        Ok(table)
    }

    /// Like [`Content::put`], for a table that contains `references`.
    pub fn put_with(
        self,
        cx: &mut Context,
        references: &[TableRef],
    ) -> Result<TableRef, TaskError> {
        let table = cx.put_with(self.bytes(), references)?;
        cx.add(TABLES_CREATED, 1);
        Ok(table)
    }

    /// Reads every byte of `table`. A wrong one spoils the job's answer for good, where an error
    /// could be hidden by a retry.
    pub fn read(self, cx: &mut Context, table: &TableRef) -> Result<(), TaskError> {
        let intact = self.matches(&cx.map(table)?);
        cx.add(TABLES_READ, intact.into());
        Ok(())
    }

    /// The bytes that belong in `range`.
    pub fn part(self, range: Range<u64>) -> impl Iterator<Item = u8> {
        range.map(move |at| self.word(at as usize / 8)[at as usize % 8])
    }

    pub fn matches(self, bytes: &[u8]) -> bool {
        let (words, rest) = bytes.as_chunks::<8>();
        bytes.len() as u64 == self.len
            && words.iter().enumerate().all(|(n, word)| *word == self.word(n))
            && self.word(words.len()).starts_with(rest)
    }

    pub fn bytes(self) -> Vec<u8> {
        let words = (0..self.len.div_ceil(8) as usize).map(|n| self.word(n));
        let mut bytes = words.collect::<Vec<_>>().into_flattened();
        bytes.truncate(self.len as usize);
        bytes
    }

    fn word(self, n: usize) -> [u8; 8] {
        mix(self.seed, n as u64).to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_or_missing_byte_is_noticed() {
        let content = Content { seed: 3, len: 21 };
        let bytes = content.bytes();
        assert!(content.matches(&bytes));
        assert!(!content.matches(&bytes[..20]));
        assert!(!Content { seed: 4, ..content }.matches(&bytes));
        for at in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1;
            assert!(!content.matches(&changed), "byte {at}");
        }
    }

    #[test]
    fn sizes_parse_with_or_without_units() {
        assert_eq!("10MB..1GiB".parse(), Ok(ByteRange { min: 10_000_000, max: 1 << 30 }));
        assert_eq!("4096".parse(), Ok(ByteRange { min: 4096, max: 4096 }));
        for bad in ["", "5..4", "0..4", "ten..20"] {
            assert!(bad.parse::<ByteRange>().is_err(), "{bad}");
        }
    }
}
