//! Tables that are kept under a name. Each name holds one share.

use std::collections::BTreeMap;

use allback_credit::{Ledger, Share};
use allback_protocol::BankId;
use allback_protocol::commit::Refusal;
use allback_protocol::limits::{Limit, MAX_PINS};
use allback_protocol::nesting::Extent;
use serde::{Deserialize, Serialize};

use crate::bank::events::Stamp;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Pins(BTreeMap<String, Pin>);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Pin {
    pub share: Share,
    pub extent: Extent,
    pub since: Stamp,
    /// That of the bank when the call began, which may then have been long on its way.
    pub position: u64,
    /// The retired bank at which it was made, and the same of that bank.
    #[serde(default)]
    pub inherited: Option<(BankId, u64)>,
}

impl Pins {
    /// In order of their names, each with when it was made.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&str, &Share, Stamp)> {
        self.0.iter().map(|(name, pin)| (&name[..], &pin.share, pin.since))
    }

    pub(crate) fn contains(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub(crate) fn admit(&self, name: &str) -> Result<(), Refusal> {
        let has_room = self.0.len() < MAX_PINS || self.0.contains_key(name);
        has_room.then_some(()).ok_or(Refusal::OverLimit(Limit::Pins))
    }

    /// The position at which the call began that made this pin.
    pub(crate) fn began_at(&self, name: &str) -> Option<u64> {
        self.0.get(name).map(|pin| pin.position)
    }

    /// Says whether the name is new.
    pub(crate) fn pin(&mut self, name: String, pin: Pin, ledger: &mut Ledger) -> bool {
        self.0.insert(name, pin).map(|old| ledger.give_back(old.share)).is_none()
    }

    /// Whether a pin's call had begun when the name's `home` was at position `made_by`. This bank is `own`.
    ///
    /// A name that is in use moves only as its bank retires. So any other pin at another bank is later.
    pub(crate) fn is_made_by(&self, name: &str, own: BankId, home: BankId, made_by: u64) -> bool {
        let Some(pin) = self.0.get(name) else { return false };
        let mut began = pin.inherited.into_iter().chain([(own, pin.position)]);
        made_by == u64::MAX || began.any(|(bank, position)| bank == home && position <= made_by)
    }

    pub(crate) fn unpin(&mut self, name: &str, ledger: &mut Ledger) {
        self.0.remove(name).into_iter().for_each(|pin| ledger.give_back(pin.share));
    }

    /// Takes out any pin, for the successor of a bank that retires.
    pub(crate) fn pop(&mut self) -> Option<(String, Pin)> {
        self.0.pop_first()
    }

    /// Another share of the table that has this name.
    pub(crate) fn split(&mut self, name: &str, ledger: &mut Ledger) -> Option<(Share, Extent)> {
        self.0.get_mut(name).map(|pin| (ledger.split(&mut pin.share), pin.extent))
    }
}

#[test]
fn a_table_is_let_go_when_its_name_is_given_to_another() {
    let (mut pins, mut ledger) = (Pins::default(), Ledger::new(BankId::FIRST, 64));
    let [old, new] = [(); 2].map(|()| {
        let share = ledger.open();
        let table = share.account();
        let (extent, since, position, inherited) = Default::default();
        pins.pin("name".into(), Pin { share, extent, since, position, inherited }, &mut ledger);
        table
    });
    assert_eq!(Vec::from_iter(ledger.settle()), [old]);
    pins.unpin("name", &mut ledger);
    assert_eq!(Vec::from_iter(ledger.settle()), [new]);
}
