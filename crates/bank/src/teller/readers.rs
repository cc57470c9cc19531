//! What the leader keeps for readers.

use std::collections::VecDeque;

use allback_protocol::BankId;
use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::Query;

#[derive(Default)]
pub(super) struct Readers {
    /// The queries that have no answer yet, each with its reader's number for it.
    pub waiting: Vec<(LinkId, u64, Query)>,
    /// Where workers were lately sent to join, and when.
    pub referrals: VecDeque<(Time, BankId)>,
}

impl Readers {
    pub fn push(&mut self, link: LinkId, id: u64, query: Query) {
        self.waiting.push((link, id, query));
    }

    pub fn withdraw(&mut self, link: LinkId, id: u64) {
        self.waiting.retain(|waiting| (waiting.0, waiting.1) != (link, id));
    }
}
