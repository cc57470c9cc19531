//! What a replica does with links and time. Only the leader does more than keep callers waiting.
//!
//! A leader's state is in `leader`, which is made of `attendance`, `peer`, `readers` and `proposals`.
//! The other modules each add one duty to it, and `term` calls them.

mod absence;
#[cfg(test)]
mod absence_stories;
mod activity;
mod admission;
mod attendance;
mod balance;
mod briefings;
#[cfg(test)]
mod caller_stories;
mod cancellations;
mod canvass;
mod clearances;
mod counting;
#[cfg(test)]
mod crowd_stories;
mod deals;
mod deserted;
mod doubt;
mod drains;
mod duplicate_banks;
mod duplicate_disks;
mod echoes;
mod feed;
mod frontier;
mod homes;
mod intake;
mod leader;
mod links;
mod lookups;
mod matching;
mod mixing;
mod news;
mod outgrown;
mod paces;
mod pairing;
mod peer;
mod peers;
mod planner;
mod proposals;
mod queries;
mod readers;
mod referrals;
mod relocation;
mod removals;
mod reserve;
mod room;
mod spread;
mod stalls;
mod stragglers;
mod tables;
mod term;
mod waits;
mod workers;

use std::time::Duration;

use allback_protocol::blob::Blob;
use allback_protocol::codec::{self, Malformed};
use allback_protocol::commit::Refusal;
use allback_protocol::credential::{self, Credential};
use allback_protocol::dialer::GIVE_UP;
use allback_protocol::limits::{
    DEFAULT_FRONTIER_DISK_MB, DEFAULT_FRONTIER_MB, MAX_HELLO_BYTES, MAX_LABEL_BYTES,
};
use allback_protocol::link::{Address, LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::membership::{OUTAGE, Removal};
use allback_protocol::message::{Answer, BankInfo, Caller, FromBank, Query, ToBank};
use allback_protocol::status::{Explanation, ReplicaStatus, Stall};
use allback_protocol::wait::Need;
use allback_protocol::{BankId, ClusterId};
use bytes::Bytes;

use self::admission::is_oversized;
use self::leader::Leader;
use self::links::{Links, Standing};
pub use self::readers::Inquiry;
use self::spread::Successors;
use crate::bank::blobs::MissingBlob;
use crate::command::Command;
use crate::{Bank, Halt, Rules};

/// How often leases are counted and other upkeep is done.
const TICK: Duration = Duration::from_millis(50);
/// After a pause of this length, what has waited on its links is too old to show that a disk is live.
const STALE_AFTER: Duration = Duration::from_secs(1);
/// By then it has read all that, and counted the hang-ups among it.
const CATCHING_UP: Duration = Duration::from_millis(500);
/// A smaller change of the wall clock may be only a delay in reading it.
const LEAST_CLOCK_STEP_MS: u64 = 1000;
/// A new leader leaves every worker this much of its lease. A cut may have ended just now, and a worker
/// must first give up its old link and dial another.
const LEAST_GRACE: Duration = GIVE_UP.saturating_add(Duration::from_millis(300));

/// One replica's bank, and its dealings with callers and with the log.
pub struct Server {
    state: ServerState,
    leader: Option<Leader>,
    ticked_at: Time,
    /// Since when it has known of no leader that lasted, and when it came to know of the last one.
    leaderless_since: Option<Time>,
    /// How long the election that it has just won has waited for disks.
    elected_in: Duration,
    led_since: Time,
    /// When it last came out of a pause that was as long as an outage.
    woke_at: Option<Time>,
}

/// What a server starts with.
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// Which bank this is a replica of.
    pub bank: BankId,
    /// Where to find the first bank, if this is another.
    pub first_bank: Vec<Address>,
    /// The source of all its randomness. It must differ from start to start.
    pub seed: u64,
    /// The rest.
    pub settings: Settings,
}

/// What an operator or a test may change.
#[derive(Clone, Debug)]
pub struct Settings {
    /// A worker that is silent for this long, while the leader listens, is fenced.
    pub lease: Duration,
    /// How long after its last contact with a lost bank this one reports its count. Only the simulator shortens
    /// it, so that recounts also end amid its faults.
    pub parting: Duration,
    /// In how many failure domains a table is saved.
    pub copies: usize,
    /// How many MiB the unfinished tasks here may count for, before the job with the most fails.
    pub frontier_mb: u32,
    /// The same for those on disk.
    pub frontier_disk_mb: u32,
    /// Once the tasks that wait here count for this many bytes, the worst go to disk.
    pub spill_above: Option<usize>,
    /// Whether the first bank lends shelves of names to the others. If not, it is home to every job and pin.
    pub spreads_names: bool,
    /// The wall clock at `Time::ZERO`, for the time stamps of events.
    pub unix_time_at_start: Duration,
    /// Used if this replica is the one that founds the bank.
    pub rules: Rules,
}

impl Default for Settings {
    fn default() -> Self {
        let lease = Duration::from_millis(2500);
        Settings {
            lease,
            parting: removals::PARTING,
            copies: 3,
            frontier_mb: DEFAULT_FRONTIER_MB,
            frontier_disk_mb: DEFAULT_FRONTIER_DISK_MB,
            spill_above: None,
            spreads_names: true,
            unix_time_at_start: Duration::ZERO,
            rules: Rules::default(),
        }
    }
}

/// What consensus says that this replica is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    /// It leads, and has applied every earlier entry. Its proposals are applied in order, each
    /// once, until it is told that it follows.
    Leader {
        /// The term of the last roll call, in which the bank had to trust its disks.
        roll_call: u64,
        /// Tells its log from any other. It changes only when a backup is restored.
        lineage: u64,
    },
    /// It does not lead.
    Follower {
        /// Who does, if that is known.
        leader: Option<Address>,
    },
}

/// Why a snapshot cannot be restored.
#[derive(Debug, thiserror::Error)]
pub enum BadSnapshot {
    /// It is not the encoding of any state.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// Its sender's copy of that blob may be damaged.
    #[error(transparent)]
    Incomplete(#[from] MissingBlob),
}

/// What a server has whether it leads or not.
struct ServerState {
    /// When this replica last knew of a leader that had lasted.
    served_at: Option<Time>,
    /// Until then it may be reading what was sent while it was paused, in any order of its links.
    catches_up_until: Time,
    /// Whether callers are kept waiting for their handshakes.
    is_crowded: bool,
    /// How far the wall clock has been set ahead since the start.
    clock_ahead_ms: i64,
    config: ServerConfig,
    bank: Bank,
    links: Links,
    replicas: Vec<ReplicaStatus>,
    /// Whom it follows. Callers may not know that address: the leader may have been a spare.
    leader: Option<Address>,
    /// The seats as a leader last gave them. A spare knows nothing else, and may be all that a caller can find.
    seats: Vec<Address>,
    /// Without what the bank cannot choose a leader.
    need: Option<Need>,
    successors: Successors,
    /// The lineage of the log in which it last led.
    lineage: u64,
    random: fastrand::Rng,
}

impl Server {
    /// A follower with empty state.
    pub fn new(config: ServerConfig) -> Self {
        let (bank, random) = (Bank::new(config.bank), fastrand::Rng::with_seed(config.seed));
        let (links, replicas, leader, need, successors, lineage) = Default::default();
        let state = ServerState {
            served_at: None,
            catches_up_until: Time::ZERO,
            is_crowded: false,
            clock_ahead_ms: 0,
            config,
            bank,
            links,
            replicas,
            leader,
            seats: Vec::new(),
            need,
            successors,
            lineage,
            random,
        };
        Server {
            state,
            leader: None,
            ticked_at: Time::ZERO,
            leaderless_since: None,
            elected_in: Duration::ZERO,
            led_since: Time::ZERO,
            woke_at: None,
        }
    }

    /// The state, as of the last entry applied.
    pub fn bank(&self) -> &Bank {
        &self.state.bank
    }

    /// How much a leader keeps, beside the state, for tables, readers and identities that have ended.
    pub fn remembered(&self) -> usize {
        self.leader.as_ref().map_or(0, |leader| {
            let gone = leader
                .workers
                .keys()
                .filter(|id| !self.state.bank.identities.live.contains_key(id));
            gone.count()
                + leader.feeds.remembered()
                + leader.readers.waiting.len()
                + leader.placer.remembered()
                + leader.reserves.remembered()
        })
    }

    /// Whether it leads, and exchanges batches with the other banks: it is not in doubt.
    pub fn trades(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| !leader.doubts())
    }

    /// Whether it neither leads nor knows who does.
    pub fn is_leaderless(&self) -> bool {
        self.leader.is_none() && self.state.leader.is_none()
    }

    /// The cluster that the bank belongs to, if this replica knows.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.state.bank.cluster
    }

    /// The banks of that cluster, as far as this replica knows.
    pub fn directory(&self) -> Vec<BankInfo> {
        self.state.bank.directory.infos()
    }

    /// Why the bank has stopped for good, if it has.
    pub fn halted(&self) -> Option<&Halt> {
        self.state.bank.halt.as_ref()
    }

    /// Applies the next entry of the log.
    pub fn apply(&mut self, entry: &[u8], now: Time) {
        self.notice_pause(now);
        let had_halted = self.halted().is_some();
        let effects = self.state.bank.apply(entry);
        if self.halted().is_some() {
            if let Some(word) = self.state.last_word().filter(|_| !had_halted) {
                self.state.links.broadcast(&word);
            }
            self.step_down();
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_applied(&mut self.state, effects, now);
        }
    }

    /// The state, encoded.
    pub fn snapshot(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        codec::append(&mut bytes, &self.state.bank);
        bytes
    }

    /// What a snapshot that is taken now names, and does not contain.
    pub fn blobs(&self) -> Vec<Blob> {
        self.state.bank.all_blobs()
    }

    /// Encodes the state into `sink`.
    pub fn write_snapshot(&self, sink: &mut impl std::io::Write) -> std::io::Result<()> {
        codec::write(sink, &self.state.bank)
    }

    /// The next explanation to make elsewhere than on this thread, from a copy of the server.
    pub fn poll_inquiry(&mut self) -> Option<Inquiry> {
        let inquiries = &mut self.leader.as_mut()?.readers.inquiries;
        let next = std::iter::from_fn(|| inquiries.pop_front())
            .find(|it| self.state.links.is_open(it.link))?;
        // Readers take turns.
        inquiries.make_contiguous().sort_by_key(|it| it.link == next.link);
        Some(next)
    }

    /// If it leads, what it would answer a reader from the state as it is. Some queries must wait.
    pub fn answer_at_once(&mut self, query: &Query, now: Time) -> Option<Answer> {
        self.notice_pause(now);
        let mut query = query.clone();
        crate::bank::rewind::ids::resolve_query(&self.state.bank, &mut query);
        self.leader.as_mut()?.answer(&self.state, &query, now)
    }

    /// Reads all the state, which takes seconds.
    pub fn explain(&self, inquiry: &Inquiry) -> Explanation {
        self.state.bank.explain(inquiry.account)
    }

    /// Sends an explanation, or else says that this bank could give none.
    pub fn answer(&mut self, inquiry: Inquiry, explanation: Option<Explanation>) {
        let (Some(leader), Inquiry { link, id, account }) = (&self.leader, inquiry) else { return };
        let none =
            || Explanation { unreachable: vec![self.state.bank.id], ..Explanation::new(account) };
        let answer = leader.complete(&self.state, explanation.unwrap_or_else(none));
        self.state.links.send(link, &FromBank::Answer { id, answer });
    }

    /// Replaces the state with a snapshot.
    pub fn restore(&mut self, snapshot: &[u8], blobs: Vec<Blob>) -> Result<(), BadSnapshot> {
        self.step_down();
        let mut bank: Bank = codec::decode(snapshot)?;
        bank.attach(&blobs)?;
        self.state.bank = bank;
        Ok(())
    }

    /// Takes a change of role.
    pub fn handle_role(&mut self, role: Role, now: Time) {
        self.notice_pause(now);
        match role {
            Role::Follower { leader } => {
                self.step_down();
                self.state.leader = leader;
                if self.state.leader.is_some() {
                    self.led_since = now;
                    self.state.links.broadcast(&FromBank::Replicas(self.state.addresses()));
                }
            }
            Role::Leader { roll_call, lineage }
                if self.leader.is_none() && self.halted().is_none() =>
            {
                (self.ticked_at, self.state.leader) = (now, None);
                self.state.lineage = lineage;
                // Workers without a leader call every replica, so this one has been listening already.
                // To start each lease afresh would add all of it to a slow election.
                let waited = now - self.leaderless_since.unwrap_or(now);
                self.led_since = now;
                let grace = LEAST_GRACE.saturating_sub(std::mem::take(&mut self.elected_in));
                let listened = waited.min(self.state.config.settings.lease.saturating_sub(grace));
                self.leader = Some(Leader::new(&mut self.state, roll_call, listened, now));
            }
            Role::Leader { .. } => {}
        }
    }

    /// This replica is about to lead, and its election has waited so long for disks. No cut lasted into
    /// that time, so it counts toward the time that workers get to call.
    pub fn handle_elected(&mut self, writing: Duration) {
        self.elected_in = writing;
    }

    /// The log has ended, since the cluster is being stopped.
    pub fn handle_barrier(&mut self) {
        if self.leader.is_some() {
            self.state.links.broadcast(&FromBank::Stopped);
        }
    }

    /// Takes a change in the bank's replicas.
    pub fn handle_replicas(&mut self, replicas: Vec<ReplicaStatus>) {
        self.state.change_addresses(|state| state.replicas = replicas);
    }

    /// Takes the addresses of the bank's seats.
    pub fn handle_seats(&mut self, seats: Vec<Address>) {
        self.state.change_addresses(|state| state.seats = seats);
    }

    /// Takes what [`ServerConfig::first_bank`] stands for by now.
    pub fn handle_first_bank(&mut self, addresses: Vec<Address>) {
        self.state.config.first_bank = addresses;
    }

    /// Whether readers wait for proof that it still leads. [`Server::handle_confirmed`] must follow if it does.
    pub fn poll_confirm(&mut self) -> bool {
        self.leader.as_mut().is_some_and(|leader| leader.readers.begin_confirming())
    }

    /// It still led after the last [`Server::poll_confirm`], so its state has all that was acknowledged before.
    pub fn handle_confirmed(&mut self, now: Time) {
        self.notice_pause(now);
        if let Some(leader) = &mut self.leader {
            leader.readers.handle_confirmed(self.state.replicas.len() > 1);
            leader.answer_queries(&mut self.state, now);
        }
    }

    /// Whether the replicas are to be asked anew how they are. [`Server::handle_checked`] must follow.
    pub fn poll_check(&mut self) -> bool {
        let Some(Leader { readers, .. }) = &mut self.leader else { return false };
        let is_due = readers.in_check.is_none() && !readers.unchecked.is_empty();
        if is_due {
            readers.in_check = Some(std::mem::take(&mut readers.unchecked));
        }
        is_due
    }

    /// What it knows of the replicas is now no older than the last [`Server::poll_check`].
    pub fn handle_checked(&mut self, now: Time) {
        self.notice_pause(now);
        if let Some(leader) = &mut self.leader {
            for (link, id) in leader.readers.in_check.take().unwrap_or_default() {
                leader.readers.push(link, id, Query::Status);
            }
            leader.answer_queries(&mut self.state, now);
        }
    }

    /// Takes a change in what the bank needs in order to have a leader.
    pub fn handle_need(&mut self, need: Option<Need>) {
        self.state.need = need;
    }

    /// Takes what happened on a link, in a cluster without credentials.
    pub fn handle_link(&mut self, event: LinkEvent, now: Time) {
        self.handle_link_of(Credential::PLAIN_TEXT.role, event, now);
    }

    /// Takes what happened on a link whose other end has proved to have `role`.
    pub fn handle_link_of(&mut self, role: credential::Role, event: LinkEvent, now: Time) {
        self.notice_pause(now);
        match (&event, &mut self.leader) {
            (LinkEvent::Frame(link @ LinkId::Accepted(_), frame), _) => {
                self.handle_frame(*link, role, frame, now)
            }
            // The caller's pings wait behind this frame, so it stands for them.
            (LinkEvent::Progress(link @ LinkId::Accepted(_)), _) => {
                self.handle_frame(*link, role, &codec::encode(&ToBank::Ping), now)
            }
            (LinkEvent::Closed(link @ LinkId::Accepted(_)), _) => self.state.links.close(*link),
            (_, Some(leader)) => leader.handle_dialed(&mut self.state, &event, now),
            (_, None) => {}
        }
    }

    fn handle_frame(&mut self, link: LinkId, role: credential::Role, frame: &[u8], now: Time) {
        let state = &mut self.state;
        if !role.may_send_frame(frame) {
            return state.links.refuse(link, format_args!("a frame too large for the role {role}"));
        }
        match (state.links.hear(link, now), codec::decode(frame), &mut self.leader) {
            // A new hello replaces the old one only until that has been acted on.
            (Some(standing), Ok(ToBank::Hello(_)), _) if standing != Standing::Waiting => {
                state.links.close(link)
            }
            (_, Ok(ToBank::Hello(hello)), _) if !role.may_call_as(&hello.caller) => {
                let reason = Refusal::NotAllowed(role).to_string();
                state.links.dismiss(link, &FromBank::TurnedAway(reason));
            }
            (_, Ok(ToBank::Hello(hello)), _) if is_oversized(&hello, frame) => {
                let reason = format!(
                    "a host's name, an address or a failure domain may have {MAX_LABEL_BYTES} bytes, \
                     and all the names of a worker's task types {MAX_HELLO_BYTES}"
                );
                state.links.dismiss(link, &FromBank::TurnedAway(reason));
            }
            (_, Ok(message), _) if !role.may_send(&message) => {
                state.links.refuse(link, format_args!("a message that is not for the role {role}"));
            }
            (_, Ok(ToBank::Hello(hello)), _) if hello.bank != state.bank.id => {
                let reason = format!("this is bank {}, not bank {}", state.bank.id, hello.bank);
                state.guide(link, &hello.caller);
                state.links.dismiss(link, &FromBank::WrongBank(reason));
            }
            (_, Ok(ToBank::Hello(hello)), leader) => {
                state.guide(link, &hello.caller);
                state.links.open(link, hello, role, now);
                state.links.send(link, &FromBank::Replicas(state.addresses()));
                state.last_word().iter().for_each(|word| _ = state.links.send(link, word));
                if let Some(leader) = leader {
                    leader.consider(state, link, now);
                }
            }
            (Some(standing), Ok(message), leader) => {
                if state.links.owes_sign_of_life(link, matches!(message, ToBank::Ping), now) {
                    state.links.send(link, &state.sign_of_life(link));
                }
                if let Some(leader) = leader {
                    leader.handle_message(state, link, standing, message, now);
                }
            }
            (_, Err(malformed), _) => state.links.refuse(link, malformed),
            // It was on its way when this replica closed the link.
            (None, Ok(_), _) => state.links.close(link),
        }
    }

    /// Does what has fallen due. It is cheap to call early.
    pub fn handle_timeout(&mut self, now: Time) {
        self.notice_pause(now);
        // A replica that was paused or busy did not listen, and must not hold that against anyone.
        let listened = (now >= self.ticked_at + TICK).then(|| (now - self.ticked_at).min(2 * TICK));
        if let Some(listened) = listened {
            self.ticked_at = now;
            self.state.links.close_silent(listened, self.state.config.settings.lease, now);
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_timeout(&mut self.state, listened, now);
        }
        if self.is_leaderless() {
            self.leaderless_since.get_or_insert(now);
        } else if now >= self.led_since + LEAST_GRACE {
            // One that is deposed sooner has fenced nobody, and its successor must not start afresh.
            self.leaderless_since = None;
        }
        // A leader's first entry says whether the bank has been down.
        let since = self.led_since.max(self.woke_at.unwrap_or_default());
        let has_logged = self.state.bank.events.unix_ms > self.state.unix_ms(since);
        // After a pause, the leader that it knows of may be long gone.
        let has_lasted =
            now >= self.led_since + LEAST_GRACE && self.woke_at.is_none_or(|at| now >= at + OUTAGE);
        if !self.is_leaderless() && (has_logged || has_lasted) {
            self.state.served_at = Some(now);
        }
    }

    /// Comes before all that could answer a caller, since the bank may have been [written off](absence) meanwhile.
    fn notice_pause(&mut self, now: Time) {
        if now >= self.ticked_at + STALE_AFTER {
            self.state.catches_up_until = now + CATCHING_UP;
        }
        if now >= self.ticked_at.max(self.woke_at.unwrap_or_default()) + OUTAGE {
            self.woke_at = Some(now);
            if let Some(leader) = &mut self.leader {
                leader.handle_waking(&mut self.state);
            }
        }
    }

    /// Takes what the wall clock says. A machine may start with a wrong time, and have it set right later.
    pub fn handle_wall_clock(&mut self, unix_time: Duration, now: Time) {
        let ahead_ms = unix_time.as_millis() as i64 - self.state.unix_ms(now) as i64;
        if ahead_ms.abs_diff(self.state.clock_ahead_ms) >= LEAST_CLOCK_STEP_MS {
            self.state.clock_ahead_ms = ahead_ms;
            if let Some(leader) = &mut self.leader {
                leader.proposals.push(&Command::ClockSet { ahead_ms });
            }
        }
    }

    /// Takes whether callers are kept waiting for their handshakes.
    pub fn handle_crowd(&mut self, is_crowded: bool) {
        self.state.is_crowded = is_crowded;
    }

    /// Takes how long its thread has just been busy without a break.
    pub fn handle_stall(&mut self, stall: Stall, now: Time) {
        if let Some(leader) = &mut self.leader {
            leader.stalls.record(stall, now);
        }
    }

    /// Takes how long a turn took, and whether any of it went to reading mapped files from the disk.
    pub fn handle_reading(&mut self, took: Duration, has_read: bool) {
        let (made, limit) = self.state.bank.lookups();
        if let Some(leader) = &mut self.leader
            && let Some(limit) = leader.lookups.review(made, limit, took, has_read)
        {
            leader.proposals.push(&Command::LimitLookups(limit));
        }
    }

    /// When [`Server::handle_timeout`] and [`Server::poll_proposal`] should next be called.
    pub fn poll_timeout(&self) -> Time {
        match &self.leader {
            Some(leader) => leader.poll_timeout(&self.state.bank).min(self.ticked_at + TICK),
            None if self.state.links.is_empty() => self.ticked_at + 10 * TICK,
            None => self.ticked_at + 2 * TICK,
        }
    }

    /// If it leads: until when it gathers commits for the next entry, and so need not hear of each.
    pub fn lingers_until(&self) -> Option<Time> {
        self.leader.as_ref().map(|leader| leader.proposals.lingers_until())
    }

    /// What to ask of the network.
    pub fn poll_link(&mut self) -> Option<LinkCommand> {
        self.state.links.poll().or_else(|| self.leader.as_mut()?.peers.poll_dialers())
    }

    /// The next entry for the log.
    pub fn poll_proposal(&mut self, now: Time) -> Option<Bytes> {
        self.notice_pause(now);
        let unix_ms = self.state.unix_ms(now);
        self.leader.as_mut()?.proposals.poll(&self.state.bank, unix_ms, now)
    }

    /// The replica that should lead instead, so that the banks' leaders are spread evenly.
    pub fn poll_successor(&mut self) -> Option<Address> {
        self.state.successors.poll()
    }

    /// Proposals may now be lost, so every caller must start over with the next leader.
    fn step_down(&mut self) {
        if let Some(leader) = self.leader.take() {
            self.state.successors.end_term();
            leader.peers.hang_up(&mut self.state.links);
            self.state.links.close_all(|standing| standing != Standing::Waiting);
        }
    }
}

impl ServerState {
    /// Whether the bank may deal with others: it is listed and, if it was restored, knows that.
    fn is_open(&self) -> bool {
        self.bank.directory.get(self.bank.id).is_some() && self.bank.has_noted(self.lineage)
    }

    fn unix_ms(&self, now: Time) -> u64 {
        (self.config.settings.unix_time_at_start + now).as_millis() as u64
    }

    /// Tells a reader of other banks. It needs them most if this one has no leader, or is not the one it wants.
    fn guide(&mut self, link: LinkId, caller: &Caller) {
        if let (Some(cluster), Caller::Reader) = (self.bank.cluster, caller) {
            self.links.send(link, &FromBank::Guides(cluster, self.bank.directory.guides()));
        }
    }

    /// What callers are told if the bank has halted for any other reason than its removal.
    fn last_word(&self) -> Option<FromBank<'static>> {
        let Halt(reason) = self.bank.halt.as_ref()?;
        let is_out = self.bank.removal(self.bank.id).is_some_and(Removal::is_out);
        (!is_out).then(|| FromBank::Leaderless(Need::SoundDisks(reason.clone())))
    }

    fn sign_of_life(&self, link: LinkId) -> FromBank<'static> {
        // A restored bank takes no callers until the first has told it the cluster's id.
        let lacks_id = self.is_open() && self.bank.cluster.is_some_and(|it| it.is_provisional());
        let need =
            self.need.clone().or_else(|| lacks_id.then(|| Need::Witnesses(vec![BankId::FIRST])));
        match (need, self.links.hello(link).map(|hello| &hello.caller)) {
            (Some(need), Some(Caller::Reader)) => FromBank::Leaderless(need),
            _ => FromBank::Pong,
        }
    }

    fn change_addresses(&mut self, change: impl FnOnce(&mut Self)) {
        let before = self.addresses();
        change(self);
        if self.addresses() != before {
            self.links.broadcast(&FromBank::Replicas(self.addresses()));
        }
    }

    fn addresses(&self) -> Vec<Address> {
        let replicas = self.replicas.iter().map(|replica| &replica.address);
        let mut addresses: Vec<_> =
            replicas.chain(&self.leader).chain(&self.seats).cloned().collect();
        addresses.sort();
        addresses.dedup();
        addresses
    }
}
