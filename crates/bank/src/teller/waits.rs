//! Everything that a leader knows to wait for an operator. `status` and `explain` both ask here.

use allback_protocol::wait::{Need, Wait};

use super::Desk;
use super::lead::Lead;

/// A bank names the hindered tasks of so many jobs.
const MAX_HINDERED: usize = 20;

pub(super) fn of(lead: &Lead, desk: &Desk) -> Vec<Wait> {
    let mut waits = Vec::new();
    let witnesses = lead.missing_witnesses(&desk.bank);
    if !witnesses.is_empty() {
        waits.push(Wait::of_bank(desk.bank.id, Need::Witnesses(witnesses)));
    }
    let wishes = lead.readers.wishes.iter();
    waits.extend(wishes.map(|&wish| Wait::of_bank(desk.bank.id, Need::Bank(wish))));
    if !desk.bank.queues.common().is_empty() && !desk.bank.queues.has_workers() {
        waits.push(Wait::of_bank(desk.bank.id, Need::AnyWorker));
    }
    waits.extend(desk.bank.unmatched());
    for (job, (runs, reason)) in desk.bank.identities.hindered().into_iter().take(MAX_HINDERED) {
        let need = Need::Unhindered { runs: *runs, reason: reason.clone() };
        waits.push(Wait { bank: desk.bank.id, account: Some(job), need });
    }
    waits.extend(lead.librarian.shortage().map(|need| Wait::of_bank(desk.bank.id, need)));
    for table in lead.librarian.missed() {
        let Some(record) = desk.bank.catalog.get(table) else { continue };
        waits.push(Wait::of_bank(desk.bank.id, Need::Copy(table, record.disks.clone())));
    }
    waits.extend(lead.twins.needs().map(|need| Wait::of_bank(desk.bank.id, need)));
    waits.extend(lead.namesakes.waits());
    let halts = lead.peers.iter().filter_map(|(&bank, peer)| Some((bank, peer.halt.clone()?)));
    waits.extend(halts.map(|(bank, need)| Wait::of_bank(bank, need)));
    waits
}
