//! Goals: tasks that are spawned under a key, of which only one counts in a job.

use serde::{Deserialize, Serialize};

use crate::limits::result_bytes;
use crate::task::Output;

/// 128 bits of the BLAKE3 hash of a goal's key. Among 10^12 keys, the chance that any two have the
/// same is about 10^-15.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GoalKey {
    /// Orders the keys at one bank.
    #[serde(with = "postcard::fixint::le")]
    pub high: u64,
    /// Chooses the bank.
    #[serde(with = "postcard::fixint::le")]
    pub low: u64,
}

/// A shared goal that has finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lemma {
    /// What it was waited for under.
    pub key: GoalKey,
    /// What every wait for it got.
    pub results: Vec<Output>,
    /// Whether those rest on an unresolved wait.
    pub is_provisional: bool,
}

impl Lemma {
    /// Roughly the most that it takes up in a message.
    pub fn bytes(&self) -> usize {
        let results = self.results.iter().map(|it| result_bytes(&it.payload, it.tables.len()));
        size_of::<Lemma>() + results.sum::<usize>()
    }
}

impl GoalKey {
    /// What one takes on disk.
    pub const BYTES: usize = 16;

    /// The key that these bytes stand for, in any language and on any machine.
    pub fn of(key: &[u8]) -> GoalKey {
        GoalKey::from_bytes(blake3::hash(key).as_bytes().first_chunk().expect("it has 32"))
    }

    /// Undoes [`GoalKey::to_bytes`].
    #[inline]
    pub fn from_bytes(bytes: &[u8; 16]) -> GoalKey {
        let both = u128::from_le_bytes(*bytes);
        GoalKey { high: (both >> 64) as u64, low: both as u64 }
    }

    /// As it is kept on disk.
    #[inline]
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.high) << 64 | u128::from(self.low)).to_le_bytes()
    }
}
