//! Tables whose bytes follow from a seed, so that every reader can verify them.

use allback::{Error, Mapped, TableRef};
use serde::{Deserialize, Serialize};

use super::{is_expected, timed};
use crate::record::{self, Entry};

/// A reference, and what it must lead to.
#[derive(Serialize, Deserialize, Clone)]
pub struct Table {
    pub reference: TableRef,
    pub seed: u64,
    /// The seed of the table that this one contains a reference to.
    pub inner: Option<u64>,
}

impl Table {
    /// Makes a table of `len` new bytes with `put`, which also gets their seed.
    pub fn put(
        len: usize,
        put: impl FnOnce(Vec<u8>, u64) -> Result<TableRef, Error>,
    ) -> Result<Table, Error> {
        let seed = new_seed(len);
        let bytes = contents(seed);
        Ok(Table { reference: timed("put", || put(bytes, seed))?, seed, inner: None })
    }

    /// Reads the table with `map`, and records anything but the right bytes.
    pub fn verify(
        &self,
        map: impl FnOnce(&TableRef) -> Result<Mapped, Error>,
    ) -> Result<(), Error> {
        let unreadable = |why| record::write(Entry::Unreadable { table: self.id(), why });
        match timed("map", || map(&self.reference)) {
            Ok(bytes) if *bytes == *contents(self.seed) => {}
            Ok(_) => unreadable("wrong bytes".into()),
            Err(error) if is_expected(&error) => return Err(error),
            Err(error) => {
                unreadable(error.to_string());
                return Err(error);
            }
        }
        Ok(())
    }

    /// What events and files call it, which changes when its job is resumed.
    pub fn id(&self) -> String {
        self.reference.account().to_string()
    }
}

/// A reference that is held outside any task, and whose end is recorded.
pub struct Held(Option<Table>);

impl Held {
    pub fn new(table: Table) -> Held {
        record::write(Entry::Holds { run: None, table: table.id() });
        Held(Some(table))
    }

    pub fn table(&self) -> &Table {
        self.0.as_ref().expect("it is taken only on drop")
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let table = self.table().id();
        self.0 = None;
        record::write(Entry::Released { table });
    }
}

/// A size for an everyday table: mostly small, and now and then several chunks.
pub fn everyday_len(rng: &mut fastrand::Rng) -> usize {
    if rng.u8(..50) == 0 { rng.usize(1 << 20..3 << 20) } else { rng.usize(..32 << 10) }
}

/// The seed carries the length, so that a table cut short does not verify.
pub fn new_seed(len: usize) -> u64 {
    record::unique_number() << 32 | len as u64
}

/// The bytes of the table with this seed.
pub fn contents(seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; seed as u32 as usize];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}
