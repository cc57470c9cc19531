//! The leader's part in the removal of a bank: who is told of it, and whom it stops talking to.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::Time;
use allback_protocol::membership::{Membership, OUTAGE, Removal};
use allback_protocol::message::{Estate, FromBank, ToBank};
use allback_protocol::status::ReplicaStatus;

use super::attendance::Workers;
use super::leader::Leader;
use super::peer::Peers;
use super::peer::{AWAY, UNREACHABLE};
use super::proposals::Proposals;
use super::{ServerState, Settings};
use allback_bank::Command;
use allback_bank::Rules;

/// For how long this bank's hand-over may hold up its accounts while it waits for a third bank.
const PATIENCE: Duration = Duration::from_secs(4);
/// The pause before the next try. By its end, a leader whose disk hangs has stepped down.
const REST: Duration = Duration::from_secs(10);
/// A lost bank may read the last word from here after a pause that is just short of an [`OUTAGE`], and
/// [miss](super::peer::Peer::is_missed) this bank only some time after that.
pub(crate) const PARTING: Duration = OUTAGE.saturating_add(AWAY.saturating_mul(2));
/// So little may come even out of what a disk keeps in reserve.
const SMALL_ESTATE_BYTES: u64 = 4 << 20;

/// Notices a third bank that talks, but does not get its part of a hand-over done.
#[derive(Default)]
pub(crate) struct HandOverWatch {
    waits_since: Option<Time>,
    /// Each doubles the patience, or a bank that is always slow would keep this one from ever retiring.
    call_offs: u32,
    rests_until: Time,
}

impl HandOverWatch {
    fn gives_up(&mut self, waits: bool, now: Time) -> bool {
        let waits = waits && now >= self.rests_until;
        self.waits_since = waits.then(|| self.waits_since.unwrap_or(now));
        let patience = PATIENCE * 2_u32.saturating_pow(self.call_offs);
        let is_over = self.waits_since.is_some_and(|since| now >= since + patience);
        if is_over {
            (self.call_offs, self.rests_until) = (self.call_offs + 1, now + REST);
        }
        is_over
    }
}

/// When this leader was last in touch with each bank that is out. Any bank may be the one whose silence stops a
/// lost bank from acting as a home, and may have spoken to it since the operator looked.
#[derive(Default)]
pub(crate) struct Partings(BTreeMap<BankId, Time>);

impl Partings {
    /// Lets the count be reported once each lost bank must have missed this one.
    pub fn tend(&mut self, state: &ServerState, proposals: &mut Proposals, now: Time) {
        let lost = state.bank.directory().membership().at(Removal::Recounting);
        for bank in lost.filter(|&it| state.bank.removals().awaits_parting(it)) {
            // The last leader may have been in touch until its end.
            if now >= *self.0.entry(bank).or_insert(now) + state.config.settings.parting {
                proposals.push(&Command::Parted(bank));
            }
        }
    }
}

impl Leader {
    pub fn handle_membership(&mut self, state: &ServerState, membership: Membership) {
        if membership.version > state.bank.directory().membership().version {
            self.proposals.push(&Command::Membership(membership));
        }
    }

    /// Hangs up on banks that are out. It cannot wait for a tick: their channels are gone, so the
    /// next word from one would look like proof that this bank has forgotten batches.
    pub fn drop_removed_peers(&mut self, state: &mut ServerState, now: Time) {
        let is_out = |&bank: &_, _: &mut _| state.bank.removal(bank).is_some_and(Removal::is_out);
        for (bank, peer) in self.peers.extract_if(.., is_out) {
            self.partings.0.insert(bank, now.saturating_sub(peer.unheard_for(now)));
            let incoming = peer.incoming.map(|incoming| incoming.link);
            peer.dialer.links().chain(incoming).for_each(|link| state.links.close(link));
            self.placer.handle_disk_list(bank, Vec::new());
            self.disk_lists.remove(&bank);
            self.feeds.remove(bank);
        }
    }

    /// Once a tick: a retiring bank says what it has, and the first bank lets one hand over if it can.
    ///
    /// A hand-over holds up the bank's accounts until every other bank has answered, so it is called off
    /// if one goes away or takes long. And what does not fit at the first bank would fail a job there.
    pub fn tend_retirements(&mut self, state: &ServerState, now: Time) {
        let bank = &state.bank;
        let is_cut_off = !bank.directory().away().is_empty()
            || self.peers.values_mut().any(|peer| peer.has_stopped_calling(now));
        let is_late = self.hand_over.gives_up(
            bank.removals().may_call_off(bank.directory())
                && bank.removals().awaits_third_bank(bank.directory(), bank.channels()),
            now,
        );
        let is_held = bank.removal(bank.id()).is_some() && bank.job_that_cannot_move().is_some();
        if (is_cut_off || is_late || is_held) && bank.removals().may_call_off(bank.directory()) {
            self.proposals.push(&Command::CallOff);
        }
        if bank.directory().membership().at(Removal::Draining).next().is_none() {
            return;
        }
        let own = Estate {
            reaches_all: !self.doubts()
                && !is_cut_off
                && !is_held
                && now >= self.hand_over.rests_until
                && self.peers.values().all(|peer| peer.trades(now)),
            ..holdings(state)
        };
        if bank.removal(bank.id()) == Some(Removal::Draining)
            && let Some(first) = self.peers.get_mut(&BankId::FIRST)
        {
            first.dialer.send(&ToBank::Estate(own), now);
        }
        let next = self.peers.retirees(state).find(|&(_, estate, told_at)| {
            now < told_at + UNREACHABLE && estate.reaches_all && has_room_for(estate, state)
        });
        if let Some((next, ..)) = next.filter(|_| own.reaches_all) {
            self.proposals.push(&Command::HandOver(next));
        }
    }
}

impl Workers {
    /// While this bank is being retired, keeps telling its workers to go.
    pub fn move_workers(&self, state: &mut ServerState) {
        if state.bank.removal(state.bank.id()).is_some() {
            let links = self.0.values().filter_map(|attendance| attendance.link());
            links.for_each(|link| _ = state.links.send(link, &FromBank::Move));
        }
    }
}

impl Peers {
    /// Those whose turn it could be, with what each last said that it has, and when.
    fn retirees(&self, state: &ServerState) -> impl Iterator<Item = (BankId, Estate, Time)> {
        self.0.iter().filter_map(|(&id, peer)| {
            let (estate, told_at) = peer.estate.filter(|_| {
                state.bank.removals().may_hand_over(id, state.bank.parts(), state.bank.directory())
            })?;
            Some((id, estate, told_at))
        })
    }

    /// At the first bank: the retiring banks that wait for room here.
    pub fn cramped_retirees(&self, state: &ServerState) -> impl Iterator<Item = BankId> {
        self.retirees(state).filter(|it| !has_room_for(it.1, state)).map(|it| it.0)
    }
}

fn holdings(ServerState { bank, .. }: &ServerState) -> Estate {
    Estate {
        memory_bytes: bank.frontier().bytes() as u64,
        disk_bytes: bank.frontier().disk_sizes().map(|(_, bytes)| bytes as u64).sum(),
        jobs_bytes: bank.jobs().counted_bytes() as u64,
        lemma_bytes: bank.lemmas().disk_bytes() as u64,
        reaches_all: false,
    }
}

/// Whether `estate` takes at most half of the room that is left here. The jobs go on, and may need the rest.
fn has_room_for(estate: Estate, state: &ServerState) -> bool {
    let Settings { frontier_mb, frontier_disk_mb, spill_above, .. } = state.config.settings;
    let own = holdings(state);
    let fits = |more, used, limit: usize| more <= (limit as u64).saturating_sub(used) / 2;
    let Rules { jobs_bytes, lemma_bytes, .. } = *state.bank.rules();
    if !fits(estate.jobs_bytes, own.jobs_bytes, jobs_bytes)
        || !fits(estate.lemma_bytes, own.lemma_bytes, lemma_bytes)
        || !fits_on_disks(estate, &state.replicas)
    {
        return false;
    }
    let spare = |limit_mb: u32, used| (u64::from(limit_mb) << 20).saturating_sub(used) / 2;
    let in_memory = spare(frontier_mb, own.memory_bytes);
    let is_full = state.replicas.iter().any(|it| it.voter && it.is_short_of_room);
    let on_disk = if is_full { 0 } else { spare(frontier_disk_mb, own.disk_bytes) };
    let all = estate.memory_bytes.saturating_add(estate.disk_bytes);
    match spill_above {
        // Any of it may go to disk here, and what is in memory there may be unable to.
        Some(_) => estate.memory_bytes <= in_memory && all <= on_disk,
        // A task that was packed on disk counts for more in memory, and nobody knows for how much.
        None => estate.memory_bytes <= in_memory && estate.disk_bytes == 0,
    }
}

/// The same for the room on the disks of the `replicas`. No job could be failed for what finished ones bring.
fn fits_on_disks(estate: Estate, replicas: &[ReplicaStatus]) -> bool {
    let Estate { memory_bytes, disk_bytes, jobs_bytes, lemma_bytes, reaches_all: _ } = estate;
    let all = [memory_bytes, disk_bytes, jobs_bytes, lemma_bytes]
        .into_iter()
        .fold(0, u64::saturating_add);
    let mut spares = replicas.iter().filter(|it| it.voter).filter_map(|it| it.spare_disk_bytes);
    all <= SMALL_ESTATE_BYTES || spares.all(|spare| all <= spare / 2)
}
