//! How far a retirement has come, as the retiring bank sees it and as the first bank does.

use std::collections::{BTreeMap, BTreeSet};

use allback_catalog::{Catalog, Record};
use allback_protocol::message::Lane;
use allback_protocol::{AccountId, BankId};
use serde::{Deserialize, Serialize};

/// At a retiring bank. Its stage only rises, and no account leaves while any lane may still bring credit.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Departure {
    stage: Stage,
    /// For each lane, the hand-over during which nothing more will come in it.
    ended: BTreeMap<(BankId, Lane), u64>,
    /// The last hand-over that it has called off.
    called_off: u64,
    /// While it sends its accounts: the records of those that are left. Its own catalog is empty by
    /// then, and so knows of no table that has closed, and has no copy deleted.
    records: Option<Catalog>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Stage {
    #[default]
    Serving,
    /// It has said that its last worker is gone.
    Vacated,
    /// It has sent all of its accounts.
    Transferred,
    /// It has said that they have all arrived.
    Finished,
}

/// At the first bank: the retiring banks that wait for it to take the next step.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Retirees(BTreeSet<(Stage, BankId)>);

impl Departure {
    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn advance(&mut self, stage: Stage) {
        (self.stage, self.records) = (self.stage.max(stage), None);
    }

    pub fn handle_last(&mut self, from: BankId, lane: Lane, hand_over: u64) {
        self.ended.insert((from, lane), hand_over);
    }

    /// Whether no account has left yet, and it has not called this hand-over off already.
    pub fn may_call_off(&self, hand_over: u64) -> bool {
        self.stage == Stage::Vacated && !self.is_transferring() && self.called_off < hand_over
    }

    pub fn call_off(&mut self, hand_over: u64) {
        self.called_off = hand_over;
    }

    /// Whether it has accounts left to send, and nothing more can come in any of the `incoming` lanes.
    pub fn may_transfer(
        &self,
        hand_over: u64,
        mut incoming: impl Iterator<Item = (BankId, Lane)>,
    ) -> bool {
        self.stage == Stage::Vacated
            && self.called_off < hand_over
            && incoming.all(|lane| self.ended.get(&lane) == Some(&hand_over))
    }

    /// Whether some of this bank's books have gone, so that no credit may move in the rest.
    pub fn is_transferring(&self) -> bool {
        self.records.is_some()
    }

    pub fn begin_transfer(&mut self, catalog: Catalog) {
        self.records = Some(catalog);
    }

    pub fn take_record(&mut self, account: AccountId) -> Option<Record> {
        self.records.as_mut()?.close(account)
    }
}

impl Retirees {
    pub fn add(&mut self, stage: Stage, bank: BankId) {
        self.0.insert((stage, bank));
    }

    /// Those that have said that they are at `stage`, lowest number first.
    pub fn at(&self, stage: Stage) -> impl Iterator<Item = BankId> {
        self.0.iter().filter(move |it| it.0 == stage).map(|it| it.1)
    }

    pub fn remove(&mut self, stage: Stage, bank: BankId) {
        self.0.remove(&(stage, bank));
    }
}

#[test]
fn accounts_leave_only_after_the_last_word_in_every_lane() {
    let (mut departure, lanes) = (Departure::default(), Lane::ALL.map(|it| (BankId::FIRST, it)));
    departure.advance(Stage::Vacated);
    for (from, lane) in lanes {
        assert!(!departure.may_transfer(1, lanes.into_iter()));
        departure.handle_last(from, lane, 1);
    }
    assert!(departure.may_transfer(1, lanes.into_iter()));

    assert!(!departure.may_transfer(2, lanes.into_iter()), "those words were for an earlier one");

    departure.begin_transfer(Catalog::default());
    departure.advance(Stage::Transferred);
    assert!(!departure.is_transferring() && !departure.may_transfer(1, lanes.into_iter()));
}
