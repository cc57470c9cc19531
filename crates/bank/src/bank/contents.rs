//! What tables hold besides their bytes: references to other tables, and clean-up tasks.
//!
//! Both are shares that the table's home keeps until the table's account closes.

use allback_credit::Share;
use allback_protocol::WorkerId;
use allback_protocol::nesting::Extent;
use allback_protocol::task::Kind;
use serde::{Deserialize, Serialize};

use super::events::Stamp;

/// A share of each of some tables, with its extent.
pub(crate) type References = Vec<(Share, Extent)>;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Contents {
    pub references: References,
    pub cleanup: Option<Cleanup>,
    /// Who put the table, and when.
    pub born: WorkerId,
    pub since: Stamp,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Cleanup {
    pub kind: Kind,
    pub tables: Vec<Share>,
    pub payload: Vec<u8>,
}

impl Contents {
    /// Its size, besides its shares.
    pub fn bytes(&self) -> usize {
        self.cleanup.as_ref().map_or(0, |cleanup| cleanup.payload.len())
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        let cleanup = self.cleanup.iter().flat_map(|cleanup| &cleanup.tables);
        self.references.iter().map(|(share, _)| share).chain(cleanup)
    }
}
