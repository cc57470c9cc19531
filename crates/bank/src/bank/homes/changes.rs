//! When pins were last removed, and jobs given another program.
//!
//! A request may wait in a channel for long, and outlast its client. It must not undo a call that began after it.
//! So one that is older than the last change is turned away, and a client that still waits begins anew.

use std::collections::BTreeMap;

use allback_protocol::{JobId, codec};
use serde::{Deserialize, Serialize};

/// Many subjects share each entry, so that nothing need ever be removed.
const ENTRIES: u32 = 4096;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Changes(BTreeMap<u32, u64>);

#[derive(Serialize)]
pub(crate) enum Subject<'a> {
    Pin(&'a str),
    Program(JobId),
}

impl Changes {
    pub fn note(&mut self, subject: Subject, position: u64) {
        self.0.insert(subject.entry(), position);
    }

    pub fn may_be_after(&self, subject: Subject, position: u64) -> bool {
        self.0.get(&subject.entry()).is_some_and(|&changed| changed > position)
    }
}

impl Subject<'_> {
    fn entry(&self) -> u32 {
        crc32fast::hash(&codec::encode(self)) % ENTRIES
    }
}
