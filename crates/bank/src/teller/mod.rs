//! What a replica does with links and time. Only the leader does more than keep callers waiting.
//!
//! A leader's state is in `lead`, which is made of `attendance`, `peer`, `readers` and `proposals`.
//! The other modules each add one duty to it, and `term` calls them.

mod activity;
mod admission;
mod attendance;
mod balance;
mod cancellations;
mod doubt;
mod feed;
mod frontier;
mod lead;
mod links;
mod lookups;
mod matching;
mod mixing;
mod namesakes;
mod news;
mod peer;
mod peers;
mod planner;
mod proposals;
mod queries;
mod readers;
mod relocation;
mod removals;
mod spread;
mod stalls;
mod tables;
mod term;
mod twins;
mod waits;
mod workers;

use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::codec::{self, Malformed};
use allback_protocol::commit::Refusal;
use allback_protocol::credential::{self, Credential};
use allback_protocol::dialer::GIVE_UP;
use allback_protocol::limits::{DEFAULT_FRONTIER_DISK_MB, DEFAULT_FRONTIER_MB};
use allback_protocol::link::{Address, LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::membership::Removal;
use allback_protocol::message::{Caller, FromBank, ToBank};
use allback_protocol::status::{Explanation, ReplicaStatus, Stall};
use allback_protocol::volume::Volume;
use allback_protocol::wait::Need;
use bytes::Bytes;

use self::lead::Lead;
use self::links::{Links, Standing};
pub use self::readers::Inquiry;
use self::spread::Successors;
use crate::bank::volumes::MissingVolume;
use crate::command::Command;
use crate::{Bank, Halt, Rules};

/// How often leases are counted and other chores done.
const TICK: Duration = Duration::from_millis(50);
/// A new leader leaves every worker this much of its lease. A cut may have ended just now, and a worker
/// must first give up its old link and dial another.
const LEAST_GRACE: Duration = GIVE_UP.saturating_add(Duration::from_millis(300));

/// One replica's bank, and its dealings with callers and with the log.
pub struct Teller {
    desk: Desk,
    lead: Option<Lead>,
    ticked_at: Time,
    /// Since when it has known of no leader.
    leaderless_since: Option<Time>,
}

/// What a teller starts with.
#[derive(Clone, Debug)]
pub struct TellerConfig {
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
    /// In how many failure domains a table is saved.
    pub copies: usize,
    /// How many MiB the unfinished tasks here may count for, before the job with the most fails.
    pub frontier_mb: u32,
    /// The same for those on disk.
    pub frontier_disk_mb: u32,
    /// Once the tasks that wait here count for this many bytes, the worst go to disk.
    pub spill_above: Option<usize>,
    /// The wall clock at `Time::ZERO`, for the time stamps of events.
    pub epoch_unix_ms: u64,
    /// Used if this replica is the one that founds the bank.
    pub rules: Rules,
}

impl Default for Settings {
    fn default() -> Self {
        let lease = Duration::from_millis(2500);
        Settings {
            lease,
            copies: 3,
            frontier_mb: DEFAULT_FRONTIER_MB,
            frontier_disk_mb: DEFAULT_FRONTIER_DISK_MB,
            spill_above: None,
            epoch_unix_ms: 0,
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
    /// It is not the encoding of any books.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// Its sender's copy of that volume may be damaged.
    #[error(transparent)]
    Incomplete(#[from] MissingVolume),
}

/// What a teller has whether it leads or not.
struct Desk {
    config: TellerConfig,
    bank: Bank,
    links: Links,
    replicas: Vec<ReplicaStatus>,
    /// Whom it follows. Callers may not know that address: the leader may have been a spare.
    leader: Option<Address>,
    /// Without what the bank cannot choose a leader.
    need: Option<Need>,
    successors: Successors,
    /// The lineage of the log in which it last led.
    lineage: u64,
    random: fastrand::Rng,
}

impl Teller {
    /// A follower with empty books.
    pub fn new(config: TellerConfig) -> Self {
        let (bank, random) = (Bank::new(config.bank), fastrand::Rng::with_seed(config.seed));
        let (links, replicas, leader, need, successors, lineage) = Default::default();
        let desk =
            Desk { config, bank, links, replicas, leader, need, successors, lineage, random };
        Teller { desk, lead: None, ticked_at: Time::ZERO, leaderless_since: None }
    }

    /// The books, as of the last entry applied.
    pub fn bank(&self) -> &Bank {
        &self.desk.bank
    }

    /// How much a leader keeps, beside the books, for tables, readers and identities that have ended.
    pub fn remembered(&self) -> usize {
        self.lead.as_ref().map_or(0, |lead| {
            let gone =
                lead.workers.keys().filter(|id| !self.desk.bank.identities.live.contains_key(id));
            gone.count()
                + lead.feeds.remembered()
                + lead.readers.waiting.len()
                + lead.librarian.remembered()
        })
    }

    /// Whether it leads, and exchanges batches with the other banks: it is not in doubt.
    pub fn trades(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| !lead.doubts())
    }

    /// Why the bank has stopped for good, if it has.
    pub fn halted(&self) -> Option<&Halt> {
        self.desk.bank.halt.as_ref()
    }

    /// Applies the next entry of the log.
    pub fn apply(&mut self, entry: &[u8], now: Time) {
        let had_halted = self.halted().is_some();
        let effects = self.desk.bank.apply(entry);
        if let Some(Halt(reason)) = &self.desk.bank.halt {
            let is_out = self.desk.bank.removal(self.desk.bank.id).is_some_and(Removal::is_out);
            if !had_halted && !is_out {
                self.desk.links.broadcast(&FromBank::Leaderless(Need::SoundDisks(reason.clone())));
            }
            self.step_down();
        }
        if let Some(lead) = &mut self.lead {
            lead.handle_applied(&mut self.desk, effects, now);
        }
    }

    /// The books, encoded.
    pub fn snapshot(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        codec::append(&mut bytes, &self.desk.bank);
        bytes
    }

    /// What a snapshot that is taken now names, and does not contain.
    pub fn volumes(&self) -> Vec<Volume> {
        self.desk.bank.all_volumes()
    }

    /// Encodes the books into `sink`.
    pub fn write_snapshot(&self, sink: &mut impl std::io::Write) -> std::io::Result<()> {
        codec::write(sink, &self.desk.bank)
    }

    /// The next explanation to make elsewhere than on this thread, from a copy of the teller.
    pub fn poll_inquiry(&mut self) -> Option<Inquiry> {
        let inquiries = &mut self.lead.as_mut()?.readers.inquiries;
        std::iter::from_fn(|| inquiries.pop_front()).find(|it| self.desk.links.is_open(it.link))
    }

    /// Reads all the books, which takes seconds.
    pub fn explain(&self, inquiry: &Inquiry) -> Explanation {
        self.desk.bank.explain(inquiry.account)
    }

    /// Sends an explanation, or else says that this bank could give none.
    pub fn answer(&mut self, inquiry: Inquiry, explanation: Option<Explanation>) {
        let (Some(lead), Inquiry { link, id, account }) = (&self.lead, inquiry) else { return };
        let none =
            || Explanation { unreachable: vec![self.desk.bank.id], ..Explanation::new(account) };
        let answer = lead.complete(&self.desk, explanation.unwrap_or_else(none));
        self.desk.links.send(link, &FromBank::Answer { id, answer });
    }

    /// Replaces the books with a snapshot.
    pub fn restore(&mut self, snapshot: &[u8], volumes: Vec<Volume>) -> Result<(), BadSnapshot> {
        self.step_down();
        let mut bank: Bank = codec::decode(snapshot)?;
        bank.attach(&volumes)?;
        self.desk.bank = bank;
        Ok(())
    }

    /// Takes a change of role.
    pub fn handle_role(&mut self, role: Role, now: Time) {
        match role {
            Role::Follower { leader } => {
                self.step_down();
                self.desk.leader = leader;
                if self.desk.leader.is_some() {
                    self.leaderless_since = None;
                    self.desk.links.broadcast(&FromBank::Replicas(self.desk.addresses()));
                }
            }
            Role::Leader { roll_call, lineage }
                if self.lead.is_none() && self.halted().is_none() =>
            {
                (self.ticked_at, self.desk.leader) = (now, None);
                self.desk.lineage = lineage;
                // Workers without a leader call every replica, so this one has been listening already.
                // To start each lease afresh would add all of it to a slow election.
                let waited = now - self.leaderless_since.take().unwrap_or(now);
                let listened =
                    waited.min(self.desk.config.settings.lease.saturating_sub(LEAST_GRACE));
                self.lead = Some(Lead::new(&mut self.desk, roll_call, listened, now));
            }
            Role::Leader { .. } => {}
        }
    }

    /// Takes a change in the bank's replicas.
    pub fn handle_replicas(&mut self, replicas: Vec<ReplicaStatus>) {
        let before = self.desk.addresses();
        self.desk.replicas = replicas;
        if self.desk.addresses() != before {
            self.desk.links.broadcast(&FromBank::Replicas(self.desk.addresses()));
        }
    }

    /// Takes a change in what the bank needs in order to have a leader.
    pub fn handle_need(&mut self, need: Option<Need>) {
        self.desk.need = need;
    }

    /// Takes what happened on a link, in a cluster without credentials.
    pub fn handle_link(&mut self, event: LinkEvent, now: Time) {
        self.handle_link_of(Credential::PLAIN_TEXT.role, event, now);
    }

    /// Takes what happened on a link whose other end has proved to have `role`.
    pub fn handle_link_of(&mut self, role: credential::Role, event: LinkEvent, now: Time) {
        match (&event, &mut self.lead) {
            (LinkEvent::Frame(link @ LinkId::Accepted(_), frame), _) => {
                self.handle_frame(*link, role, frame, now)
            }
            (LinkEvent::Closed(link @ LinkId::Accepted(_)), _) => self.desk.links.close(*link),
            (_, Some(lead)) => lead.handle_dialed(&mut self.desk, &event, now),
            (_, None) => {}
        }
    }

    fn handle_frame(&mut self, link: LinkId, role: credential::Role, frame: &[u8], now: Time) {
        let desk = &mut self.desk;
        match (desk.links.hear(link, now), codec::decode(frame), &mut self.lead) {
            (None, Ok(ToBank::Hello(hello)), _) if !role.may_call_as(&hello.caller) => {
                let reason = Refusal::NotAllowed(role).to_string();
                desk.links.dismiss(link, &FromBank::TurnedAway(reason));
            }
            (_, Ok(message), _) if !role.may_send(&message) => {
                desk.links.refuse(link, format_args!("a message that is not for the role {role}"));
            }
            (None, Ok(ToBank::Hello(hello)), lead) => {
                desk.links.open(link, hello, role, now);
                desk.links.send(link, &FromBank::Replicas(desk.addresses()));
                if let Some(lead) = lead {
                    lead.consider(desk, link, now);
                }
            }
            (Some(standing), Ok(message), lead) => {
                if let ToBank::Ping = message {
                    desk.links.send(link, &desk.sign_of_life(link));
                }
                if let Some(lead) = lead {
                    lead.handle_message(desk, link, standing, message, now);
                }
            }
            (_, Err(malformed), _) => desk.links.refuse(link, malformed),
            // It was on its way when this replica closed the link.
            (None, Ok(_), _) => desk.links.close(link),
        }
    }

    /// Does what has fallen due. It is cheap to call early.
    pub fn handle_timeout(&mut self, now: Time) {
        // A leader that was paused or busy did not listen, and must not hold that against anyone.
        let listened = (now >= self.ticked_at + TICK).then(|| (now - self.ticked_at).min(2 * TICK));
        if listened.is_some() {
            self.ticked_at = now;
            self.desk.links.close_silent(now);
        }
        if let Some(lead) = &mut self.lead {
            lead.handle_timeout(&mut self.desk, listened, now);
        } else if self.desk.leader.is_none() {
            self.leaderless_since.get_or_insert(now);
        }
    }

    /// Takes how long its thread has just been busy without a break.
    pub fn handle_stall(&mut self, stall: Stall, now: Time) {
        if let Some(lead) = &mut self.lead {
            lead.stalls.record(stall, now);
        }
    }

    /// Takes how long a turn took, and whether any of it went to reading mapped files from the disk.
    pub fn handle_reading(&mut self, took: Duration, has_read: bool) {
        let (made, limit) = self.desk.bank.lookups();
        if let Some(lead) = &mut self.lead
            && let Some(limit) = lead.lookups.review(made, limit, took, has_read)
        {
            lead.proposals.push(&Command::LimitLookups(limit));
        }
    }

    /// When [`Teller::handle_timeout`] and [`Teller::poll_proposal`] should next be called.
    pub fn poll_timeout(&self) -> Time {
        match &self.lead {
            Some(lead) => lead.poll_timeout(&self.desk.bank).min(self.ticked_at + TICK),
            None => self.ticked_at + 10 * TICK,
        }
    }

    /// If it leads: until when it gathers commits for the next entry, and so need not hear of each.
    pub fn lingers_until(&self) -> Option<Time> {
        self.lead.as_ref().map(|lead| lead.proposals.lingers_until())
    }

    /// What to ask of the network.
    pub fn poll_link(&mut self) -> Option<LinkCommand> {
        self.desk.links.poll().or_else(|| self.lead.as_mut()?.poll_dialers())
    }

    /// The next entry for the log.
    pub fn poll_proposal(&mut self, now: Time) -> Option<Bytes> {
        let unix_ms = self.desk.config.settings.epoch_unix_ms + now.as_millis() as u64;
        self.lead.as_mut()?.proposals.poll(&self.desk.bank, unix_ms, now)
    }

    /// The replica that should lead instead, so that the banks' leaders are spread evenly.
    pub fn poll_successor(&mut self) -> Option<Address> {
        self.desk.successors.poll()
    }

    /// Proposals may now be lost, so every caller must start over with the next leader.
    fn step_down(&mut self) {
        if let Some(lead) = self.lead.take() {
            self.desk.successors.end_term();
            lead.hang_up(&mut self.desk.links);
            self.desk.links.close_all(|standing| standing != Standing::Waiting);
        }
    }
}

impl Desk {
    /// Whether the bank may deal with others: it is listed and, if it was restored, knows that.
    fn is_open(&self) -> bool {
        self.bank.directory.get(self.bank.id).is_some() && self.bank.lineage == Some(self.lineage)
    }

    fn sign_of_life(&self, link: LinkId) -> FromBank<'static> {
        match (&self.need, self.links.hello(link).map(|hello| &hello.caller)) {
            (Some(need), Some(Caller::Reader)) => FromBank::Leaderless(need.clone()),
            _ => FromBank::Pong,
        }
    }

    fn addresses(&self) -> Vec<Address> {
        let replicas = self.replicas.iter().map(|replica| &replica.address);
        let mut addresses: Vec<_> = replicas.chain(&self.leader).cloned().collect();
        addresses.sort();
        addresses.dedup();
        addresses
    }
}
