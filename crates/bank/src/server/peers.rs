//! The leader's side of each other bank. Each of two banks dials the other, and sends on that link.

use allback_protocol::BankId;
use allback_protocol::limits::MAX_BATCH_BYTES;
use allback_protocol::link::{LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::message::{Answer, Caller, FromBank, Hello, Lane, Prefix, Query, ToBank};
use allback_protocol::wait::Need;

use super::leader::{Leader, unknown_batches};
use super::links::Links;
use super::peer::{Incoming, Peer, Peers};
use super::{ServerState, TICK};
use crate::bank::channel::BUSY_BYTES;
use crate::command::Command;

/// A trickle of batches is acknowledged and trimmed for about so many banks in each tick. Only memory waits for that.
const ACKS_PER_TICK: usize = 8;
/// A longer wait would pass for a long round trip.
const MOST_TICKS_UNACKED: usize = 3;

impl Leader {
    pub fn connect_peer(&mut self, state: &mut ServerState, bank: BankId, link: LinkId, now: Time) {
        self.peers.meet_peers(state);
        let doubts = self.doubts();
        let Some(peer) = self.peers.get_mut(&bank) else { return };
        let (acked, unacked_bytes, was_ignored, is_assured, pieces) = Default::default();
        let incoming = Incoming { link, acked, unacked_bytes, was_ignored, is_assured, pieces };
        if let Some(old) = peer.incoming.replace(incoming) {
            state.links.close(old.link);
        }
        // It will hear the welcome, even if nothing more of it comes here.
        peer.called_at = Some(now);
        if !doubts {
            peer.invite_batches(&mut state.links);
        }
        peer.acknowledge(state.bank.channels.received(bank), state.bank.position, &mut state.links);
        self.assure_peers(state, now);
        self.peers.dial_peers(state, now);
    }

    /// Takes what another bank sent on the link that it dialed.
    pub fn handle_peer(
        &mut self,
        state: &mut ServerState,
        from: BankId,
        link: LinkId,
        message: ToBank,
        now: Time,
    ) {
        let doubts = self.doubts();
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let Some(incoming) = peer.incoming.as_mut().filter(|incoming| incoming.link == link) else {
            return;
        };
        peer.called_at = Some(now);
        match message {
            ToBank::Ping => {}
            ToBank::Piece(piece) if incoming.pieces.len() + piece.len() > MAX_BATCH_BYTES => {
                state.links.refuse(link, "too many pieces of a batch");
            }
            ToBank::Piece(piece) => incoming.pieces.extend_from_slice(piece),
            ToBank::Batch { lane, seq, checksum, items: end } => {
                let mut whole = match lane {
                    Lane::Work => std::mem::take(&mut incoming.pieces),
                    Lane::Credit => Vec::new(),
                };
                whole.extend_from_slice(end);
                let items = &whole[..];
                if doubts {
                    incoming.was_ignored = true;
                } else if items.len() > MAX_BATCH_BYTES {
                    state.links.refuse(link, format_args!("a batch of {} bytes", items.len()));
                } else if seq == peer.proposed[lane as usize] + 1 {
                    peer.proposed[lane as usize] = seq;
                    incoming.unacked_bytes += items.len();
                    let prefix = Prefix { batches: seq, checksum };
                    self.proposals.push(&Command::Batch { from, lane, prefix, items });
                }
            }
            ToBank::Query { id, query: query @ Query::Membership } => {
                self.readers.unconfirmed.push((link, id, query))
            }
            ToBank::Echo(round) => _ = state.links.send(link, &FromBank::Echo(round)),
            ToBank::Load(load) => self.handle_load(state, from, load, now),
            ToBank::Summaries(mut summaries) => self.grant_wishes(state, &mut summaries),
            ToBank::Waiting(tasks) => self.pairer().handle_waiting(state, from, &tasks, now),
            ToBank::Openings(openings) => self.pairer().handle_openings(state, openings),
            ToBank::Strays { some, of } => self.peers.handle_strays(state, from, some, of, now),
            ToBank::SendStrays { wanted, bytes } => {
                self.proposals.push(&Command::SendStrays { to: from, wanted, bytes })
            }
            ToBank::Directory(banks) => {
                peer.knows = Some(banks.iter().map(|info| info.id).collect());
                banks.into_iter().for_each(|info| self.hear_of_member(&state.bank, info));
            }
            ToBank::Hosts(hosts) => self.planner.hear(from, hosts, now),
            ToBank::Estate(estate) => peer.estate = Some((estate, now)),
            ToBank::LeadOn(host) => state.successors.choose(&host, now),
            ToBank::Membership(membership) => self.handle_membership(state, membership),
            ToBank::Feed(changes) => {
                self.feeds.handle_changes(from, changes);
                self.note_stale_disk_list(from);
            }
            ToBank::FromWorker(worker, message) => {
                self.pass_to_catalog(state, worker, state.bank.id, message, now)
            }
            ToBank::Deal(to, message) if to.bank() == state.bank.id => {
                super::deals::pass_on(self, state, to, message, now)
            }
            ToBank::ToWorker(worker, message) if worker.bank == state.bank.id => {
                self.pass_to_worker(state, worker, message, now);
            }
            _ => state.links.refuse(link, "a message that is not a bank's"),
        }
    }

    /// Takes what happened on a link that this bank dialed.
    pub fn handle_dialed(&mut self, state: &mut ServerState, event: &LinkEvent, now: Time) {
        let doubts = self.doubts();
        let mut peers = self.peers.iter_mut();
        let Some((id, message, peer)) =
            peers.find_map(|(&id, peer)| Some((id, peer.dialer.handle_link(event, now)?, peer)))
        else {
            return;
        };
        let bank = &state.bank;
        match message {
            FromBank::Welcome { cluster, .. } => {
                (peer.outgoing, peer.told_load, peer.told_directory) = (None, None, None);
                (peer.cursor, peer.halt, peer.is_trading) = Default::default();
                if bank.settled_cluster().is_none() {
                    self.proposals.push(&Command::Enroll(cluster));
                }
            }
            FromBank::Received { received, .. } if !bank.channels.has_sent(id, received) => {
                self.halt_for_amnesia(&unknown_batches(id));
            }
            FromBank::Received { received, position } => {
                peer.position = peer.position.max(position);
                let batches = received.map(|prefix| prefix.batches);
                let channel = bank.channels.get(id);
                peer.handle_received(channel, batches);
                if let Some(channel) = channel.filter(|_| !doubts) {
                    peer.send_batches(&bank.directory, channel, now);
                    // Only a trim makes room for more, so it must not wait for the tick.
                    if channel.is_busy() {
                        self.proposals.push(&Command::Trim { to: id, batches });
                    }
                }
                self.confirm_names(state, now);
            }
            FromBank::Answer { id: round, answer: Answer::Membership(membership) } => {
                self.clearances.handle_answer((bank, &self.peers), id, round, membership);
                self.clearances.tend(state, &mut self.peers, now);
            }
            FromBank::Echo(round) => {
                self.echoes.handle_echo(id, round);
                self.tend_echoes(state, now);
            }
            FromBank::Trading => peer.is_trading = true,
            FromBank::StillMember(lease) => self.absence.handle_assurance(lease, now),
            FromBank::SendAgain => {
                peer.rewind();
                self.update_peers(state, now);
            }
            FromBank::Membership(membership) => self.handle_membership(state, membership),
            FromBank::Leaderless(need @ Need::SoundDisks(_)) => peer.halt = Some(need),
            FromBank::TurnedAway(reason) => {
                tracing::error!(%reason, "bank {id} turned this bank away")
            }
            _ => {}
        }
    }

    /// Sends new batches, and acknowledges those that cannot wait for a tick.
    pub fn update_peers(&mut self, state: &mut ServerState, now: Time) {
        if self.doubts() {
            return;
        }
        let is_awaited = self.homes.has_heard_names(&state.bank);
        for (id, peer) in self.peers.iter_mut() {
            let Some(channel) = state.bank.channels.get(*id) else { continue };
            peer.send_batches(&state.bank.directory, channel, now);
            if is_awaited
                || peer
                    .incoming
                    .as_ref()
                    .is_some_and(|incoming| incoming.unacked_bytes >= BUSY_BYTES)
            {
                let received = state.bank.channels.received(*id);
                peer.acknowledge(received, state.bank.position, &mut state.links);
            }
        }
    }

    /// The work of each tick.
    pub fn tend_peers(&mut self, state: &mut ServerState, now: Time) {
        self.peers.meet_peers(state);
        self.duplicate_banks.forget_the_silent(now);
        self.assure_peers(state, now);
        self.confirm_names(state, now);
        self.note_who_is_away(state, now);
        let (ServerState { bank, links, .. }, doubts) = (state, self.doubts());
        self.placer.handle_away(bank.directory.ids().filter(|&id| bank.directory.is_away(id)));
        self.placer.handle_hearing(self.peers.iter().all(|(_, peer)| peer.trades(now)));
        let pause = TICK * (self.peers.len() / ACKS_PER_TICK).min(MOST_TICKS_UNACKED) as u32;
        for (&id, peer) in self.peers.iter_mut() {
            if bank.channels.get(id).is_some() && now >= peer.ack_at {
                peer.ack_at = now + pause + TICK / 2;
                peer.acknowledge(bank.channels.received(id), bank.position, links);
                let replicated =
                    peer.outgoing.map_or([0; 2], |lanes| lanes.map(|lane| lane.replicated));
                let trimmed = bank.channels.trimmed(id);
                if trimmed.into_iter().zip(replicated).any(|(trimmed, upto)| trimmed < upto) {
                    self.proposals.push(&Command::Trim { to: id, batches: replicated });
                }
            }
            if let Some((types, route)) = self.feeds.types(id).zip(bank.directory.get(id))
                && *types != route.types
            {
                self.proposals.push(&Command::Types { bank: id, types: types.clone() });
            }
            if let Some((sizes, route)) = self.feeds.sizes(id).zip(bank.directory.get(id))
                && *sizes != route.sizes
            {
                self.proposals.push(&Command::Sizes { bank: id, sizes: sizes.clone() });
            }
            let open = peer.is_open(now) && !doubts;
            let reachable = peer.trades(now) && !doubts;
            if bank.directory.get(id).is_some_and(|it| (it.reachable, it.open) != (reachable, open))
            {
                self.proposals.push(&Command::Route { bank: id, reachable, open });
            }
            let lags = peer.lags(now);
            if bank.directory.get(id).is_some_and(|route| route.lags != lags) {
                self.proposals.push(&Command::Lag { bank: id, lags });
            }
            peer.tell_directory(&bank.directory, now);
            peer.watch_link(now);
        }
    }

    fn note_who_is_away(&mut self, ServerState { bank, .. }: &ServerState, now: Time) {
        let is_away = |id: &BankId| {
            self.peers
                .get_mut(id)
                .is_some_and(|peer| peer.is_away(bank.directory.is_away(*id), now))
        };
        let away: Vec<_> = bank.directory.ids().filter(is_away).collect();
        if away != bank.directory.away && !self.doubts() {
            self.proposals.push(&Command::Away(away));
        }
    }
}

impl Peers {
    pub fn dial_peers(&mut self, state: &ServerState, now: Time) {
        let bank = &state.bank;
        let Some(own) = bank.directory.get(bank.id) else { return };
        for (&id, peer) in &mut self.0 {
            peer.dialer.handle_timeout(now, || {
                let batches = bank.channels.trimmed(id);
                let position = if bank.cluster.is_some() { peer.position } else { 0 };
                let (info, received) = (own.info.clone(), bank.channels.received(id));
                let caller = Caller::Bank { info, batches, received };
                Hello { cluster: bank.cluster, bank: id, position, caller }
            });
        }
    }

    pub fn poll_dialers(&mut self) -> Option<LinkCommand> {
        self.0.values_mut().find_map(|peer| peer.dialer.poll_link())
    }

    /// Closes every link that this term dialed.
    pub fn hang_up(self, links: &mut Links) {
        self.0.values().flat_map(|peer| peer.dialer.links()).for_each(|link| links.close(link));
    }

    /// Makes sure that there is a peer for every bank known, with its latest addresses.
    fn meet_peers(&mut self, state: &mut ServerState) {
        if !state.is_open() {
            return;
        }
        let ServerState { bank, links, config, .. } = state;
        let listed =
            bank.directory.routes().iter().map(|route| (route.info.id, &route.info.replicas));
        // After a restore, only the first bank can say which cluster this is.
        let is_provisional = bank.cluster.is_some_and(|it| it.is_provisional());
        let listed = listed.filter(|(id, _)| *id == BankId::FIRST || !is_provisional);
        for (id, addresses) in
            listed.chain([(BankId::FIRST, &config.first_bank)]).filter(|(id, _)| *id != bank.id)
        {
            let peer = self.0.entry(id).or_insert_with(|| {
                Peer::new(addresses, links.reserve_dialed(), bank.channels.received(id))
            });
            if peer.dialer.leader().is_none() {
                peer.dialer.learn(addresses);
            }
        }
    }
}
