//! Tables that are kept under a name. Only the first bank has any. Each name holds one share.

use std::collections::BTreeMap;

use allback_credit::{Ledger, Share};
use allback_protocol::commit::Refusal;
use allback_protocol::limits::{Limit, MAX_PINS};
use allback_protocol::nesting::Extent;
use serde::{Deserialize, Serialize};

use super::events::Stamp;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pins(BTreeMap<String, (Share, Extent, Stamp)>);

impl Pins {
    /// In order of their names, each with when it was made.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&str, &Share, Stamp)> {
        self.0.iter().map(|(name, (share, _, since))| (&name[..], share, *since))
    }

    pub(super) fn admit(&self, name: &str) -> Result<(), Refusal> {
        let has_room = self.0.len() < MAX_PINS || self.0.contains_key(name);
        has_room.then_some(()).ok_or(Refusal::OverLimit(Limit::Pins))
    }

    pub(super) fn pin(&mut self, name: String, table: (Share, Extent, Stamp), ledger: &mut Ledger) {
        self.unpin(&name, ledger);
        self.0.insert(name, table);
    }

    pub(super) fn unpin(&mut self, name: &str, ledger: &mut Ledger) {
        self.0.remove(name).into_iter().for_each(|(share, ..)| ledger.give_back(share));
    }

    /// Another share of the table that has this name.
    pub(super) fn split(&mut self, name: &str, ledger: &mut Ledger) -> Option<(Share, Extent)> {
        self.0.get_mut(name).map(|(share, extent, _)| (ledger.split(share), *extent))
    }
}

#[test]
fn a_table_is_let_go_when_its_name_is_given_to_another() {
    let (mut pins, mut ledger) =
        (Pins::default(), Ledger::new(allback_protocol::BankId::FIRST, 64));
    let [old, new] = [(); 2].map(|()| {
        let share = ledger.open();
        let table = share.account();
        pins.pin("name".into(), (share, Extent::default(), Stamp::default()), &mut ledger);
        table
    });
    assert_eq!(Vec::from_iter(ledger.settle()), [old]);
    pins.unpin("name", &mut ledger);
    assert_eq!(Vec::from_iter(ledger.settle()), [new]);
}
