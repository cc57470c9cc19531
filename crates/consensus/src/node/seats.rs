//! How a leader keeps the bank's seats filled.
//!
//! A seat needs a *successor* when another process answers at its address. A spare succeeds a holder that has
//! been silent or lacked a committed entry for a long time, whose disk is declared gone, or that has been given notice.
//! The successor becomes a learner, catches up, and takes the seat
//! by joint consensus. Each of these steps needs a majority of the old voters, so a deposed leader
//! cannot take any. If the successor fails meanwhile, the change may be taken back (`take_back.rs`).
//! A change of a few seats ends without it, and the former holder may then succeed it in turn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use allback_protocol::link::{Address, Time};
use allback_protocol::status::ReplicaStatus;
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};

use super::{Consensus, RaftRole};
use crate::configuration::{Configuration, Id, Replica};
use crate::peers::SILENCE;
use crate::wire::Presence;
use crate::{Entry, Output, Position, Term};

/// A voter is not healthy if it lacks what was committed between once and twice this long ago.
const MAX_LAG: Duration = Duration::from_millis(2500);

/// How long spares get to find a replica that has just been seated, or to answer again after a hiccup.
const SPARES_ANSWER_WITHIN: Duration = Duration::from_secs(3);

/// Names what a replica fails together with.
type Place = fn(&Replica) -> &str;
const DOMAIN: Place = |it| &it.domain;
const HOST: Place = |it| &it.host;

#[derive(Default)]
pub struct Seats {
    leading_since: Time,
    /// For each seat, when its holder last had no notice and had caught up, and what was committed then.
    sound_at: BTreeMap<Address, (Time, u64)>,
    pub expects_spares_until: Time,
    /// The entry of the last change of configuration. A learner needs that, and so all that was committed
    /// before it came. To ask for more would keep a slow one out for as long as the bank is busy, though
    /// a slow vote is better than the dead one that it replaces.
    pub changed_at: u64,
    /// A healthy voter has this entry. A seat alone proves nothing: a roll call gives one to an empty disk.
    keep_up_to: u64,
    /// What that will be next, and from when on.
    next_keep_up_to: (Time, u64),
    /// An entry that was made once a seat was about to go. A spare that lags must save it, to show that its disk has not hung.
    probe: Option<u64>,
    /// Which seat each of these has handed over, until its holder is seen to have saved the end of that change.
    handed_over: BTreeMap<Address, usize>,
    reported: Vec<ReplicaStatus>,
    /// The last [`Output::Seats`].
    addresses: Vec<Address>,
    /// For which term, and when, the replicas were asked whether they are still there.
    check: Option<(Term, Time)>,
}

impl Seats {
    pub fn take_office(&mut self, applied: u64, now: Time) {
        self.leading_since = now;
        (self.keep_up_to, self.next_keep_up_to) = (applied, (now, applied));
        self.reported.clear();
        self.sound_at.clear();
        self.probe = None;
    }

    /// What to put out, if `leader` has other seats than the last.
    pub fn follow(&mut self, leader: Option<&Presence>) -> Option<Output> {
        let addresses = leader.map_or(&[][..], |it| &it.seats);
        (addresses != self.addresses).then(|| {
            self.addresses = addresses.into();
            Output::Seats(addresses.into())
        })
    }

    pub fn tick(&mut self, committed: u64, now: Time) {
        let (from, next) = self.next_keep_up_to;
        if now >= from {
            (self.keep_up_to, self.next_keep_up_to) = (next, (now + MAX_LAG, committed));
        }
    }
}

impl Consensus {
    /// Asks every replica whether it is still there, if this one still leads in `term`.
    ///
    /// A machine that falls silent is missed only after a second, and may be back with an empty disk
    /// by then. What is reported at [`Output::Checked`] is no older than this call.
    pub fn check_replicas(&mut self, term: Term) {
        if self.role == RaftRole::Leader(term) {
            self.peers.ask_all(self.clock.now);
            (self.seats.check, self.is_dirty) = (Some((term, self.clock.now)), true);
        }
    }

    pub(super) fn tend_check(&mut self) {
        self.seats.check.take_if(|(term, _)| self.role != RaftRole::Leader(*term));
        let Some((_, asked_at)) = self.seats.check else { return };
        let is_awaited = |it: &Presence| {
            self.peers.unanswered_since(&it.name.address).is_some_and(|since| since <= asked_at)
                && self.is_healthy(it)
        };
        if !self.peers.present().any(is_awaited) {
            self.seats.check = None;
            self.report_replicas();
            self.outputs.push_back(Output::Checked);
        }
    }

    fn is_healthy(&self, replica: &Presence) -> bool {
        let since = self.peers.unanswered_since(&replica.name.address);
        replica.is_fit() && since.is_none_or(|since| self.clock.now < since + SILENCE)
    }

    pub(super) fn has_learners(&self) -> bool {
        !self.configuration.learners.is_empty()
    }

    /// Adopts the configuration of an entry or a snapshot that is being applied.
    pub(super) fn set_configuration(&mut self, configuration: Configuration) {
        // The winner of a roll call counts by its own first entry already, not by earlier ones.
        if !self.is_leader() || self.has_taken_seats() {
            self.configure_raft(&configuration);
        }
        // Spares have links only to the seats, so a replica that is seated knows none of the others yet.
        let has_moved = !self.configuration.voters.is_empty()
            && !self.configuration.has_same_addresses(&configuration);
        if has_moved || self.learns_at_a_new_address() {
            self.seats.expects_spares_until = self.clock.now + SPARES_ANSWER_WITHIN;
        }
        let holders = configuration.outgoing.iter().zip(&configuration.voters).enumerate();
        let moved = holders.filter(|(_, (former, new))| former.address != new.address);
        self.seats.handed_over.clone_from(&configuration.handed_over);
        self.seats
            .handed_over
            .extend(moved.map(|(seat, (former, _))| (former.address.clone(), seat)));
        self.configuration = configuration;
        self.seats.changed_at = self.applied.index;
        self.is_stirred = true;
        if self.is_leader() && self.has_taken_seats() && !self.is_voter() {
            // Its links stay open, so the others would otherwise wait until they miss its heartbeats.
            self.tell_of_resignation(self.term(), self.configuration.voters[0].id);
            self.step_down();
        }
    }

    /// Whether a spare is catching up.
    fn learns_at_a_new_address(&self) -> bool {
        let Configuration { voters, learners, .. } = &self.configuration;
        learners.iter().any(|learner| voters.iter().all(|it| it.address != learner.address))
    }

    /// Notes which seats are as they should be.
    fn review_seats(&mut self) {
        let now = (self.clock.now, self.node.raft.raft_log.committed);
        let review = |seat: &Replica| {
            let last = self.seats.sound_at.get(&seat.address).copied().unwrap_or(now);
            let has_notice = self.peers.at(&seat.address).is_some_and(|it| it.has_notice);
            let is_sound = self.has_log(seat, last.1) && !has_notice;
            (seat.address.clone(), if is_sound { now } else { last })
        };
        self.seats.sound_at = self.configuration.voters.iter().map(review).collect();
        let open = self
            .seats
            .handed_over
            .keys()
            .filter_map(|it| Some((it.clone(), self.untaken_seat(it)?)));
        self.seats.handed_over = open.collect();
        if self.learns_at_a_new_address() {
            self.seats.expects_spares_until = self.clock.now + SPARES_ANSWER_WITHIN;
        }
    }

    /// The seat that this replica has handed over, unless its new holder has shown that it has taken it.
    pub(super) fn untaken_seat(&self, former: &Address) -> Option<usize> {
        let seat = *self.seats.handed_over.get(former)?;
        let holder = self.configuration.voters.get(seat)?;
        let has_saved =
            |it: &Presence| it.name.id == holder.id && it.seats_saved_at >= self.seats.changed_at;
        let is_taken =
            !self.configuration.is_joint() && self.peers.at(&holder.address).is_some_and(has_saved);
        (!is_taken).then_some(seat)
    }

    /// Proposes the next change of configuration, if we lead and one is due.
    pub(super) fn fill_seats(&mut self) {
        if self.role != RaftRole::Leader(self.term()) || !self.is_leader() {
            return;
        }
        self.review_seats();
        self.report_replicas();
        if self.node.raft.has_pending_conf() {
            return;
        }
        self.probe_spares();
        let (mut next, _) = self.next_configuration();
        if next != self.configuration && next.is_valid() {
            next.handed_over.clone_from(&self.seats.handed_over);
            let addresses = |side: &[Replica]| side.iter().map(|r| r.address.clone()).collect();
            let [voters, learners]: [Vec<_>; 2] =
                [&next.voters, &next.learners].map(|s| addresses(s));
            tracing::info!(
                ?voters,
                ?learners,
                joint = next.is_joint(),
                "changing the configuration"
            );
            self.node.raft.pending_conf_index = self.last().index + 1;
            self.append(Entry::of_configuration(Position::default(), &next));
            if self.configuration.is_joint() {
                self.take_back.own_end = Some(self.last());
            }
        }
    }

    fn probe_spares(&mut self) {
        if !self.configuration.voters.iter().any(|it| self.is_about_to_go(it)) {
            self.seats.probe = None;
        } else if self.seats.probe.is_none() && self.hand_over.is_none() {
            self.seats.probe = Some(self.last().index + 1);
            let (position, data) = Default::default();
            self.append(Entry { position, is_configuration: false, data });
        }
    }

    /// Makes Raft count by `configuration`. Raft only takes differences, so this goes by way of joint
    /// consensus. On a leader, whose configuration changes one step at a time, it comes to that one step.
    pub(super) fn configure_raft(&mut self, configuration: &Configuration) {
        self.take_back.candidacy = None;
        let ids = |side: &[Replica]| side.iter().map(|replica| replica.id).collect::<BTreeSet<_>>();
        let (voters, outgoing) = (ids(&configuration.voters), ids(&configuration.outgoing));
        let before = self.node.raft.prs().conf().to_conf_state();
        if configuration.is_joint()
            && voters == before.voters.iter().copied().collect()
            && outgoing == before.voters_outgoing.iter().copied().collect()
            && configuration.learners.iter().map(|learner| &learner.id).eq(&before.learners)
        {
            // The winner of a roll call has these already, and must not leave them even briefly.
            return;
        }
        if before.voters.is_empty() {
            let first = [(ConfChangeType::AddNode, configuration.voters[0].id)];
            self.change_raft(ConfChangeTransition::Auto, first);
        } else if !before.voters_outgoing.is_empty() {
            self.change_raft(ConfChangeTransition::Auto, []);
        }
        if self.enter_joint(if configuration.is_joint() { &outgoing } else { &voters }) {
            self.change_raft(ConfChangeTransition::Auto, []);
        }
        let learners = ids(&configuration.learners);
        for id in self.node.raft.prs().conf().to_conf_state().learners {
            if !learners.contains(&id) && !voters.contains(&id) {
                self.change_raft(ConfChangeTransition::Auto, [(ConfChangeType::RemoveNode, id)]);
            }
        }
        for id in learners {
            self.change_raft(ConfChangeTransition::Auto, [(ConfChangeType::AddLearnerNode, id)]);
        }
        self.enter_joint(&voters);
    }

    /// Starts a change to `voters`, unless they are the voters already.
    fn enter_joint(&mut self, voters: &BTreeSet<Id>) -> bool {
        let now: BTreeSet<_> =
            self.node.raft.prs().conf().to_conf_state().voters.into_iter().collect();
        if now != *voters {
            let added = voters.difference(&now).map(|&id| (ConfChangeType::AddNode, id));
            let removed = now.difference(voters).map(|&id| (ConfChangeType::RemoveNode, id));
            self.change_raft(ConfChangeTransition::Explicit, added.chain(removed));
        }
        now != *voters
    }

    /// An empty change leaves joint consensus.
    fn change_raft(
        &mut self,
        transition: ConfChangeTransition,
        changes: impl IntoIterator<Item = (ConfChangeType, Id)>,
    ) {
        let single = |(change_type, node_id)| ConfChangeSingle {
            change_type,
            node_id,
            ..Default::default()
        };
        let changes = changes.into_iter().map(single).collect();
        let change = ConfChangeV2 { transition, changes, ..Default::default() };
        self.node.apply_conf_change(&change).expect("the configuration was checked to be valid");
    }

    /// Also gives the voters as they will be once every successor has its seat.
    pub(super) fn next_configuration(&self) -> (Configuration, Vec<Replica>) {
        let mut next = Configuration { outgoing: Vec::new(), ..self.configuration.clone() };
        if self.configuration.is_joint() {
            // Until the end is in the log, any of the old seats can take the change back, and not only this one.
            let may_end =
                self.configuration.has_quorum(|it| self.has_log(it, self.seats.changed_at));
            let next = if may_end { next } else { self.configuration.clone() };
            return (next, self.configuration.voters.clone());
        }
        next.learners.clear();
        // A restart keeps a replica's id, but may give it another domain or host.
        for voter in &mut next.voters {
            let there = self.peers.at(&voter.address).filter(|there| there.name.id == voter.id);
            there.into_iter().for_each(|there| *voter = there.into());
        }
        let holders = next.voters.clone();
        let mut planned = next.voters.clone();
        let votes = |seat: &usize| {
            self.peers.at(&holders[*seat].address).is_some_and(|it| it.name.id == holders[*seat].id)
        };
        // If spares are scarce, a seat without a vote needs one more than a seat that will lose its vote.
        let (voting, silent): (Vec<_>, Vec<_>) = (0..holders.len()).partition(votes);
        let mut rivals = Vec::new();
        for seat in silent.into_iter().chain(voting) {
            let mut successors = self.successors(&planned, &next.voters, seat).into_iter();
            let Some(successor) = successors.next() else { continue };
            planned[seat] = successor.clone();
            // A vote that works is not given up for one that lags, which would cost the bank its slack.
            let keeps_up = self.has_log(&successor, self.seats.keep_up_to)
                && self.peers.at(&successor.address).is_some_and(|it| self.is_healthy(it));
            // But a slow vote is better than one that is about to go.
            let is_urgent = !votes(&seat)
                || self.is_about_to_go(&holders[seat])
                    && self.seats.probe.is_some_and(|it| self.has_log(&successor, it));
            if self.has_log(&successor, self.seats.changed_at) && (keeps_up || is_urgent) {
                next.outgoing.clone_from(&holders);
                next.voters[seat] = successor;
            } else {
                next.learners.push(successor);
                rivals.extend(successors);
            }
        }
        next.learners.extend(rivals.into_iter().filter(|rival| !planned.contains(rival)));
        next.learners.sort_by_key(|learner| learner.id);
        next.learners.dedup();
        (next, planned)
    }

    /// Whether it has had notice for so long that a rival of its successor has had its chance too.
    fn is_about_to_go(&self, holder: &Replica) -> bool {
        let patience = self.config.settings.replace_after * 3 / 2;
        let sound_at = self.seats.sound_at.get(&holder.address);
        self.peers.at(&holder.address).is_some_and(|it| it.has_notice)
            && sound_at.is_some_and(|&(at, _)| self.clock.now >= at + patience)
    }

    /// Who is to catch up for a seat, the best first. One that is slow gets a rival and is not turned out,
    /// since it may be the state that is large. `voters` are as planned, and `next` as they will be meanwhile.
    fn successors(&self, voters: &[Replica], next: &[Replica], seat: usize) -> Vec<Replica> {
        let holder = &voters[seat];
        let there = self.peers.at(&holder.address);
        let restarted = there.filter(|there| there.name.id != holder.id);
        let patience = self.config.settings.replace_after;
        let silent_since = self.peers.seen_at(&holder.address).max(self.seats.leading_since);
        let is_awaited = self.clock.now < silent_since + patience;
        let is_gone = !is_awaited || self.gone.contains(&holder.address);
        // One that fails at each start answers now and then, so its silence never lasts.
        let sound_at = self.seats.sound_at.get(&holder.address).map_or(self.clock.now, |it| it.0);
        let is_overdue = |times: u32| self.clock.now >= sound_at + times * patience;
        let has_notice = there.is_some_and(|there| there.has_notice);
        if !(has_notice || there.is_none() && is_gone || is_overdue(1)) {
            return restarted.map(Into::into).into_iter().collect();
        }
        // A spare must neither leave the bank in fewer failure domains, nor give one of them a majority
        // of the seats: that one's loss could then take confirmed entries along. The same goes for machines.
        let others_in = |place: Place, it: &Replica| {
            let is_in =
                |other: usize| [voters, next].iter().any(|all| place(&all[other]) == place(it));
            (0..voters.len()).filter(|&other| other != seat && is_in(other)).count()
        };
        let is_as_safe = |place: Place, spare: &Replica| {
            let others = others_in(place, spare);
            place(spare) == place(holder)
                || others == 0
                || others_in(place, holder) > 0 && 2 * (others + 1) < voters.len()
        };
        let spares = self.spares().filter(|spare| {
            voters.iter().all(|voter| voter.address != spare.name.address)
                && is_as_safe(DOMAIN, &Replica::from(*spare))
                // Earlier releases did not note the host.
                && (holder.host.is_empty() || is_as_safe(HOST, &Replica::from(*spare)))
                && (!spare.has_notice || self.untaken_seat(&spare.name.address) == Some(seat))
        });
        let mut ranked = Vec::from_iter(spares.chain(restarted));
        ranked.sort_by_key(|it| {
            let has_log = |up_to| self.has_log(&Replica::from(*it), up_to);
            let is_ready = has_log(self.seats.changed_at);
            let is_learner = self.configuration.learners.iter().any(|l| l.id == it.name.id);
            let has_room = (!it.is_out_of_room, !it.is_short_of_room);
            let progress = (is_ready && has_log(self.seats.keep_up_to), is_ready, is_learner);
            let is_apart = [DOMAIN, HOST].map(|place| others_in(place, &Replica::from(*it)) == 0);
            (!it.has_notice, has_room, progress, it.is_fit(), is_apart)
        });
        let has_rival = is_overdue(if has_notice || restarted.is_some() { 1 } else { 2 });
        ranked.into_iter().rev().take(1 + usize::from(has_rival)).map(Into::into).collect()
    }

    pub(super) fn spares(&self) -> impl Iterator<Item = &Presence> {
        let has_seat =
            |p: &Presence| self.configuration.voters.iter().any(|r| r.address == p.name.address);
        self.peers.present().filter(move |presence| !has_seat(presence))
    }

    pub(super) fn has_log(&self, replica: &Replica, up_to: u64) -> bool {
        let progress = self.node.raft.prs().get(replica.id);
        progress.is_some_and(|progress| progress.matched >= up_to)
    }

    pub(super) fn report_replicas(&mut self) {
        let leavers = self.peers.at(&self.config.address).map(|own| &own.leavers);
        let of = |there: &Presence| ReplicaStatus {
            address: there.name.address.clone(),
            host: there.host.clone(),
            domain: there.domain.clone(),
            voter: false,
            leads: false,
            healthy: self.is_healthy(there),
            is_checking: there.is_checking,
            is_short_of_room: there.is_short_of_room,
            is_out_of_room: there.is_out_of_room,
            spare_disk_bytes: there.spare_disk_bytes,
            leaving: leavers.and_then(|it| it.get(&there.name.id)).copied(),
        };
        let silent = |seat: &Replica| ReplicaStatus {
            address: seat.address.clone(),
            host: seat.host.clone(),
            domain: seat.domain.clone(),
            ..ReplicaStatus::default()
        };
        let voters = self.configuration.voters.iter().map(|voter| {
            let there = self.peers.at(&voter.address);
            ReplicaStatus {
                domain: voter.domain.clone(),
                voter: true,
                leads: voter.id == self.id(),
                healthy: there.is_some_and(|it| it.name.id == voter.id && self.is_healthy(it))
                    && self.has_log(voter, self.seats.keep_up_to)
                    && (!self.configuration.is_joint()
                        || self.configuration.outgoing.contains(voter)),
                ..there.map_or_else(|| silent(voter), of)
            }
        });
        let spares = self.spares().map(of);
        let mut replicas: Vec<_> = voters.chain(spares).collect();
        for it in &mut replicas {
            (it.healthy, it.is_checking) =
                (it.healthy && !it.is_checking, it.healthy && it.is_checking);
        }
        // A seat's last holder counts until the change is over, whether it answers or not.
        for former in &self.configuration.outgoing {
            if replicas.iter().all(|it| it.address != former.address) {
                replicas.push(silent(former));
            }
        }
        if replicas != self.seats.reported {
            self.seats.reported.clone_from(&replicas);
            self.outputs.push_back(Output::Replicas(replicas));
        }
    }
}

impl From<&Presence> for Replica {
    fn from(presence: &Presence) -> Replica {
        let Presence { name, domain, host, .. } = presence;
        let (address, domain, host) = (name.address.clone(), domain.clone(), host.clone());
        Replica { id: name.id, address, domain, host }
    }
}
