//! A cut that is made, but cannot be sent until the tables that it names are saved and backed.
//!
//! It is made first and waits afterwards, since tasks run on meanwhile. If it waited to be made, a line
//! of tasks that each put a table would always have a newer one for it to wait for.

use std::time::Duration;

use allback_protocol::commit::Commit;
use allback_protocol::link::Time;
use allback_protocol::{TableId, codec};
use bytes::Bytes;

use crate::ticket::Ticket;

/// A cut that has got no further for this long is given up, with its identity. It holds up every job
/// on its worker, and the tasks that are to blame cannot be taken out of it.
const PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct HeldCut {
    encoded: Bytes,
    flushes: Vec<Ticket>,
    /// Whether the worker was leaving when it was made. Only such a cut has the evidence of a crash.
    is_last: bool,
    /// How many tables it waits for, and since when that has been so.
    awaited: (usize, Time),
}

impl HeldCut {
    pub fn new(encoded: Bytes, flushes: Vec<Ticket>, is_last: bool, now: Time) -> HeldCut {
        HeldCut { encoded, flushes, is_last, awaited: (usize::MAX, now) }
    }

    /// Notes how many tables it still waits for. Time without a `lease` is not held against it.
    pub fn note_progress(&mut self, awaited: usize, has_lease: bool, now: Time) {
        if awaited < self.awaited.0 || !has_lease {
            self.awaited = (awaited, now);
        }
    }

    pub fn is_ready(&self) -> bool {
        self.awaited.0 == 0
    }

    pub fn is_stuck(&self, now: Time) -> bool {
        !self.is_ready() && now >= self.awaited.1 + PATIENCE
    }

    /// Encodes it together with what `latest` says besides tasks, and names its flushes.
    ///
    /// A table that it drops may have been fetched again by a commit that passed it. The bank keeps one
    /// share for both, so that drop must be left out.
    pub fn release(
        self,
        latest: Commit,
        is_kept: impl Fn(TableId) -> bool,
    ) -> (Bytes, Vec<Ticket>) {
        let mut cut: Commit = codec::decode(&self.encoded).expect("it was encoded here");
        cut.dropped.retain(|&table| !is_kept(table));
        let Commit { appetite, shelf, cleared, blanks, saved, requests, .. } = latest;
        let leaving = self.is_last;
        let commit = Commit { appetite, shelf, leaving, cleared, blanks, saved, requests, ..cut };
        (codec::encode(&commit), self.flushes)
    }
}
