//! Everything that a leader knows to wait for an operator. `status` and `explain` both ask here.

use allback_protocol::wait::{Need, Wait};
use allback_protocol::{AccountId, BankId};

use super::ServerState;
use super::leader::Leader;

/// A bank names the failing tasks of so many jobs.
const MAX_TROUBLED: usize = 20;

/// Lists are cut short, so whoever wants `only` what may hold up one account must say so here.
pub(super) fn of(leader: &Leader, state: &ServerState, only: Option<AccountId>) -> Vec<Wait> {
    let mut waits = Vec::new();
    let witnesses = leader.missing_witnesses(&state.bank);
    if !witnesses.is_empty() {
        waits.push(Wait::of_bank(state.bank.id, Need::Witnesses(witnesses)));
    } else if leader.absence.needs_word() && state.bank.directory.is_away(BankId::FIRST) {
        waits.push(Wait::of_bank(state.bank.id, Need::Witnesses(vec![BankId::FIRST])));
    }
    let wishes = leader.readers.wishes.iter();
    waits.extend(wishes.map(|&wish| Wait::of_bank(state.bank.id, Need::Bank(wish))));
    if !state.bank.queues.common().is_empty(&state.bank.parts) && !state.bank.queues.has_workers() {
        waits.push(Wait::of_bank(state.bank.id, Need::AnyWorker));
    }
    waits.extend(state.bank.unmatched(only));
    let troubles = state.bank.parked_jobs().chain(state.bank.troubles());
    let jobs = &state.bank.jobs;
    let loads =
        state.bank.loads.unfinished().filter(|&it| jobs.get(it).is_some_and(|it| it.is_shown()));
    let troubles = loads.map(|job| (job, Need::RestOfCopy)).chain(troubles);
    let troubles = crate::bank::rewind::needs(&state.bank).chain(troubles);
    let troubles = troubles.filter(|(job, _)| only.is_none_or(|it| it == *job));
    for (job, need) in troubles.take(MAX_TROUBLED) {
        waits.push(Wait { bank: state.bank.id, account: Some(job), need });
    }
    waits.extend(leader.placer.shortage().map(|need| Wait::of_bank(state.bank.id, need)));
    for (table, account) in leader.placer.missed() {
        let Some(record) = state.bank.catalog.get(table) else { continue };
        let need = match leader.placer.misses_a_bank() {
            true => Need::Reach(table),
            false => Need::Copy(table, record.disks.clone()),
        };
        waits.push(Wait { bank: state.bank.id, account, need });
    }
    waits.extend(leader.duplicate_disks.needs().map(|need| Wait::of_bank(state.bank.id, need)));
    waits.extend(leader.duplicate_banks.waits());
    waits.extend(leader.peers.cramped_retirees(state).map(|bank| Wait::of_bank(bank, Need::Room)));
    let holding = state.bank.removal(state.bank.id).and_then(|_| state.bank.job_that_cannot_move());
    waits.extend(holding.map(|job| Wait::of_bank(state.bank.id, Need::Verdict(job))));
    let cut_off = leader.peers.iter().filter(|(_, peer)| peer.is_cut_off);
    waits.extend(cut_off.map(|(&other, _)| Wait::of_bank(state.bank.id, Need::Link(other))));
    let halts = leader.peers.iter().filter_map(|(&bank, peer)| Some((bank, peer.halt.clone()?)));
    waits.extend(halts.map(|(bank, need)| Wait::of_bank(bank, need)));
    waits.retain(|wait| only.is_none_or(|account| wait.may_hold_up(account)));
    waits
}
