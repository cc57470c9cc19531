//! Takes a parcel to the home of its job or scope.

use std::collections::btree_map::Entry;

use allback_protocol::message::Lane;

use super::Bank;
use super::channel::Item;
use super::parcel::Parcel;

impl Bank {
    pub(super) fn send_home(&mut self, parcel: Parcel) {
        let account = parcel.share.account();
        if self.scopes.contains(account) {
            return self.file_for_scope(parcel);
        }
        if account.home() == self.id {
            return self.file_for_job(parcel);
        }
        if !parcel.outputs.is_empty() || parcel.failure.is_some() || parcel.ending.is_some() {
            let item = Item::Parcel(Box::new(parcel));
            return self.channels.with(account.home()).push(Lane::Work, &item);
        }
        // Mere counts can wait, and add up meanwhile.
        match self.parcels.entry(account) {
            Entry::Vacant(entry) => _ = entry.insert(parcel),
            Entry::Occupied(mut waiting) => {
                waiting.get_mut().tally.merge(parcel.tally);
                waiting.get_mut().counters.merge(&parcel.counters);
                parcel.discard(&mut self.ledger);
            }
        }
    }
}
