//! What becomes of the news of a removed bank's escrows.
//!
//! An escrow that any bank knows to be firm stays so, even if its home is lost. The first bank then answers for it, and
//! says when it has closed. One that was only curtailed must never pass for void, since its reports may count.

use allback_protocol::message::Lane;
use allback_protocol::{BankId, EscrowId};

use crate::Bank;
use crate::bank::channel::Item;

/// The removal of `home` is complete, and only those of its accounts are cancelled here that are so at the first bank.
pub(in crate::bank) fn take_stock(bank: &mut Bank, home: BankId) {
    let Bank { escrows, cancelled, .. } = bank;
    escrows.curtailed.retain(|id| id.home() != home || cancelled.contains(id));
    let [curtailed, firm] = [&escrows.curtailed, &escrows.firm]
        .map(|ids| Vec::from_iter(ids.iter().copied().filter(|id| id.home() == home)));
    if bank.id == BankId::FIRST {
        for id in curtailed {
            bank.escrows.adopt(id);
            bank.broadcast(&Item::Curtail(id));
        }
    }
    for id in firm {
        match bank.id {
            _ if !bank.directory.is_lost(home) => {}
            BankId::FIRST => hear_firm(bank, id),
            _ => bank.channels.with(BankId::FIRST).push(Lane::Credit, &Item::Firm(id)),
        }
    }
}

/// Takes word that an escrow is firm: from its home, or from any bank once that is lost.
pub(in crate::bank) fn hear_firm(bank: &mut Bank, id: EscrowId) {
    if bank.id != BankId::FIRST || !bank.directory.is_lost(id.home()) {
        return bank.escrows.note_firm(id);
    }
    match bank.ledger.issue(id) {
        Some(share) => {
            bank.ledger.give_back(share);
            bank.escrows.adopt(id);
            bank.escrows.note_firm(id);
            bank.broadcast(&Item::Firm(id));
        }
        None => super::fates::forget(bank, id),
    }
}
