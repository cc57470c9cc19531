//! What the leader keeps for readers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use allback_protocol::credential::Role;
use allback_protocol::link::LinkId;
use allback_protocol::message::Query;
use allback_protocol::{AccountId, BankId};

use super::links::Links;

#[derive(Default)]
pub(super) struct Readers {
    /// The queries that have no answer yet, each with its reader's number for it.
    pub waiting: Vec<(LinkId, u64, Query)>,
    /// A leader that has been deposed does not know it, and would answer from an old state. So these wait for
    /// a round of confirmation to begin, or to end.
    pub unconfirmed: Vec<(LinkId, u64, Query)>,
    confirming: Option<Vec<(LinkId, u64, Query)>>,
    /// Those who ask for the status wait until the replicas have been heard from since: an operator
    /// takes `healthy` as leave to stop the next one. These wait for a check to begin, or to end.
    pub unchecked: Vec<(LinkId, u64)>,
    pub in_check: Option<Vec<(LinkId, u64)>>,
    /// How much each reader has been sent since the last tick.
    pub answered_bytes: BTreeMap<LinkId, usize>,
    /// The same for all readers of each role.
    pub answered_to_role: BTreeMap<Role, usize>,
    /// How much of the state has been read for explanations since the last tick.
    pub explained_items: usize,
    /// The queries whose answers are no longer wanted. To look for each at once would take quadratic time.
    pub withdrawn: BTreeSet<(LinkId, u64)>,
    pub inquiries: VecDeque<Inquiry>,
    /// The banks that those queries wish to be referred to, and that do not exist.
    pub wishes: BTreeSet<BankId>,
}

/// A reader's wish for an explanation, when the state is too large to read between two entries.
#[derive(Debug)]
pub struct Inquiry {
    pub(super) link: LinkId,
    pub(super) id: u64,
    pub(super) account: AccountId,
}

impl Readers {
    pub fn push(&mut self, link: LinkId, id: u64, query: Query) {
        self.waiting.push((link, id, query));
    }

    /// Says whether a round of confirmation is to begin.
    pub fn begin_confirming(&mut self) -> bool {
        let is_due = self.confirming.is_none() && !self.unconfirmed.is_empty();
        if is_due {
            self.confirming = Some(std::mem::take(&mut self.unconfirmed));
        }
        is_due
    }

    pub fn handle_confirmed(&mut self, has_followers: bool) {
        for (link, id, query) in self.confirming.take().unwrap_or_default() {
            match query {
                Query::Status if has_followers => self.unchecked.push((link, id)),
                query => self.push(link, id, query),
            }
        }
    }

    pub fn withdraw(&mut self, link: LinkId, id: u64) {
        self.withdrawn.insert((link, id));
    }

    pub fn forget_withdrawn(&mut self, links: &Links) {
        let withdrawn = std::mem::take(&mut self.withdrawn);
        for all in self.confirming.iter_mut().chain([&mut self.unconfirmed, &mut self.waiting]) {
            all.retain(|&(link, id, _)| !withdrawn.contains(&(link, id)));
        }
        self.inquiries
            .retain(|it| links.is_open(it.link) && !withdrawn.contains(&(it.link, it.id)));
        let checks = self.in_check.iter_mut().chain([&mut self.unchecked]);
        checks.for_each(|it| it.retain(|query| !withdrawn.contains(query)));
    }
}
