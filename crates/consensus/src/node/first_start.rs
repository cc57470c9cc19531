//! The first start of a bank that is new, or has been restored.
//!
//! It counts on empty folders: they copy a new bank's first entry, or stand in for backups that are missing. But a
//! folder is also empty once it has been released and wiped, and any other may come back as an image from before
//! the start. No rule on the folders can tell the two cases apart. So the start needs a *right*, which is kept
//! where no image has it, and is spent before the bank can have a leader.
//!
//! A roll call may fail once the rights are spent. So an empty folder first saves that it was there while they were not.
//!
//! `models/src/first_start.rs` checks this, and the [emblems](crate::configuration::Configuration::emblems) of a restore.

use std::collections::BTreeSet;

use allback_protocol::link::Address;
use raft::INVALID_ID;

use super::Consensus;
use crate::configuration::{Configuration, Id};
use crate::wire::Presence;
use crate::{Entry, Position, Term};

pub struct FirstStart {
    /// The term and the end of the log that this process found, until its bank may be about to start.
    found: Option<(Term, Position)>,
    has_right: bool,
    /// The blank processes that ran while the bank had not started. Whatever they lack, they have never had.
    pub excused: BTreeSet<Id>,
    /// Whether this process is one of those, and its folder does not say so yet.
    pub is_saving_excuse: bool,
}

impl FirstStart {
    pub fn new(term: Term, last: Position) -> FirstStart {
        let found = (last.index > 0).then_some((term, last));
        FirstStart { found, has_right: false, excused: BTreeSet::new(), is_saving_excuse: false }
    }

    pub fn excuses(&self, blank: &Presence) -> bool {
        self.excused.contains(&blank.name.id)
    }
}

impl Consensus {
    /// Says that this replica's bank has not run since it was created or restored.
    ///
    /// That word must be kept where nothing can roll it back, such as in the machine's memory.
    pub fn allow_first_start(&mut self) {
        (self.first_start.has_right, self.is_dirty, self.is_stirred) = (true, true, true);
    }

    /// Whether that word may still be true. If not, destroy it before passing on what has been polled, writes too.
    pub fn awaits_first_start(&self) -> bool {
        self.first_start.found == Some((self.term(), self.last()))
            && self.configuration.roll_call == 0
    }

    pub(super) fn may_start(&self) -> bool {
        self.first_start.has_right && self.awaits_first_start()
    }

    pub(super) fn review_first_start(&mut self) {
        self.first_start.is_saving_excuse &= !self.disk.is_idle();
        if !self.awaits_first_start() {
            return;
        }
        let roll = self.roll();
        let at = |address: &Address| self.peers.at(address);
        // Whoever answers a roll call spends its right, and most of the seats must answer with data.
        if roll.has_quorum(|seat| at(&seat.address).is_some_and(|it| it.may_start)) {
            let blank =
                roll.all_voters().filter_map(|seat| at(&seat.address)).filter(|it| it.blank);
            self.first_start.excused.extend(blank.map(|it| it.name.id));
        }
        // A new bank has only one right. Its roll call waits until that is spent, since a later one might do without it.
        let has_data = |address: &Address| at(address).is_some_and(|it| !it.blank);
        if self.term() == 1 && roll.all_voters().all(|seat| has_data(&seat.address)) {
            self.first_start.found = None;
        }
    }

    /// The seats of a new bank that has one for this blank replica, as the seat with the right gives them.
    pub(super) fn offered_founding(&self) -> Option<&Configuration> {
        let mut offers = self.peers.present().filter_map(|founder| {
            let offer = founder.founding.as_ref().filter(|it| it.is_valid())?;
            let has_seat =
                |address: &Address| offer.all_voters().any(|seat| seat.address == *address);
            (has_seat(&founder.name.address) && has_seat(&self.config.address)).then_some(offer)
        });
        offers.next().filter(|_| self.last().index == 0 && self.term() <= 1)
    }

    /// A bank is created on one replica. The others copy its first entry once every seat shows that it
    /// knows of no election, since an operator may have renewed the right by mistake.
    pub(super) fn copy_founding(&mut self) {
        let offered = self.offered_founding().filter(|offer| {
            offer
                .all_voters()
                .all(|seat| self.peers.at(&seat.address).is_some_and(|it| it.term <= 1))
        });
        if let Some(entry) = offered.map(Entry::founding) {
            self.node.raft.become_follower(1, INVALID_ID);
            self.node.raft.raft_log.append(&[entry.into()]);
            self.node.raft.raft_log.commit_to(1);
            self.drain_raft();
        }
    }
}
