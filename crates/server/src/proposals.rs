//! Gathers commands into log entries: at once when the log is idle, in batches when it is not.
//!
//! An entry wakes three threads and syncs a disk on every replica, which costs as much as applying some
//! twenty small commits. So while many callers come of their own accord, they are made to share entries.
//! A commit also says how long it can wait. Its entry does so, unless anything with less **patience** joins it.

use std::collections::VecDeque;
use std::time::Duration;

use allback_protocol::commit::Request;
use allback_protocol::limits::LINK_BYTES;
use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::{Lane, PerLane};
use allback_protocol::pace::Pace;
use allback_protocol::{AccountId, codec};
use allback_sched::tuning::MAX_PATIENCE;
use bytes::Bytes;

use allback_bank::Bank;
use allback_bank::Command;

/// While this many entries are being replicated, commands gather for the next.
const MAX_IN_FLIGHT: usize = 3;
/// An entry this large takes no more commands. It may hold 30,000 tasks, and the leader serves
/// nobody while it applies them.
const ENTRY_BYTES: usize = 512 << 10;
/// While clients' commits of so many bytes are gathering, no more large ones are taken from them.
const MAX_UNTRUSTED_BYTES: usize = 64 << 20;
/// A commit that is no larger always is, since each link may hold that much anyway.
const SMALL_COMMIT_BYTES: usize = LINK_BYTES;
/// A request counts for at least this much of those, so that workers' commits never wait behind more than
/// a bank applies in a few tenths of a second.
const LEAST_REQUEST_BYTES: usize = 2 << 10;
/// For each commit or batch in an entry besides the first, the next entry waits this long. So a caller
/// that is alone, and may be waiting for each answer before it goes on, never waits.
const LINGER: Duration = Duration::from_millis(2);
/// But only so long for each worker, which is a small part of the time between a worker's commits.
const LINGER_PER_WORKER: Duration = Duration::from_micros(50);
/// A timer cannot keep a shorter wait than the first, and the second is felt by those who put tables.
const LINGER_RANGE: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(10));
/// What each batch to another bank uses up of its lane's pace. Credit can wait longer than work,
/// and the longer it waits, the more of it adds up.
const BATCH_INTERVAL: PerLane<Duration> = [Duration::from_millis(4), Duration::from_micros(250)];
const SAVINGS: PerLane<Duration> = [Duration::from_millis(40), Duration::from_millis(4)];
/// Batches that the bank seals out of turn must not hold the others back for longer than this.
const MAX_DEBT: PerLane<Duration> = [Duration::from_millis(40), Duration::from_millis(12)];
/// While a job is paused, an entry tells the bank the time at least this often.
const PAUSE_TICK: Duration = Duration::from_millis(50);

pub(crate) struct Proposals {
    gathering: VecDeque<NextEntry>,
    in_flight: VecDeque<Vec<Waiter>>,
    /// Until then, only an entry that is full or catches up on deferred work is proposed.
    linger_until: Time,
    proposed_at: Time,
    /// Whether this leader has told the bank its time yet.
    has_told_time: bool,
    paces: PerLane<Pace>,
    /// How many batches each lane had sealed after the last entry.
    sealed: PerLane<u64>,
}

#[derive(Default)]
struct NextEntry {
    commands: Vec<u8>,
    /// All that is in it can wait until so long after the last entry.
    patience: Duration,
    /// How many of those are commits or batches.
    callers: u32,
    /// How many of their bytes are in the commits of clients and operators.
    untrusted_bytes: usize,
    waiters: Vec<Waiter>,
}

/// Waits for an entry proposed after it arrived. Once that is applied, this replica is known to
/// have led in the meantime, so its state holds everything that was acknowledged before.
pub(crate) enum Waiter {
    Hello(LinkId),
    /// An explanation gives ages by the bank's clock, which only an entry advances.
    Explain(LinkId, u64, AccountId),
    /// It waits for the reply to its [`Command::Request`], which is in the same entry.
    Request(LinkId, u64),
    Witnessed(LinkId, u64),
}

impl Proposals {
    pub fn new(bank: &Bank) -> Self {
        let (gathering, in_flight, linger_until, proposed_at) = Default::default();
        let sealed = Lane::ALL.map(|lane| bank.channels().sealed(lane));
        Proposals {
            gathering,
            in_flight,
            linger_until,
            proposed_at,
            has_told_time: false,
            paces: Default::default(),
            sealed,
        }
    }

    pub fn push(&mut self, command: &Command) {
        self.push_patient(command, Duration::ZERO);
    }

    /// The same for a command that can wait until so long after the last entry.
    pub fn push_patient(&mut self, command: &Command, patience: Duration) {
        let next_entry = self.next_entry(patience);
        codec::append(&mut next_entry.commands, command);
        next_entry.callers +=
            u32::from(matches!(command, Command::Commit { .. } | Command::Batch { .. }));
        if let Command::Commit { role, commit, .. } = command
            && !role.is_trusted()
        {
            next_entry.untrusted_bytes += commit.len();
        }
    }

    /// Whether a client's commit can be taken now. One client may have thousands of identities.
    pub fn has_room_for_untrusted(&self, commit: &[u8]) -> bool {
        commit.len() <= SMALL_COMMIT_BYTES
            || self.gathering.iter().map(|it| it.untrusted_bytes).sum::<usize>()
                < MAX_UNTRUSTED_BYTES
    }

    /// Takes a reader's request, unless too many are gathering. Unlike commits, any number may come on one link.
    pub fn request(&mut self, link: LinkId, id: u64, request: Request) -> bool {
        let gathering: usize = self.gathering.iter().map(|it| it.untrusted_bytes).sum();
        let is_own = |it: &Waiter| matches!(it, Waiter::Request(from, _) if *from == link);
        let mut waiters = self.gathering.iter().rev().flat_map(|it| &it.waiters);
        if gathering >= MAX_UNTRUSTED_BYTES
            && (request.payload_bytes() > SMALL_COMMIT_BYTES || waiters.any(is_own))
        {
            return false;
        }
        let next_entry = self.next_entry(Duration::ZERO);
        let before = next_entry.commands.len();
        codec::append(&mut next_entry.commands, &Command::Request(request));
        next_entry.untrusted_bytes += (next_entry.commands.len() - before).max(LEAST_REQUEST_BYTES);
        next_entry.callers += u32::from(!next_entry.waiters.last().is_some_and(is_own));
        next_entry.waiters.push(Waiter::Request(link, id));
        true
    }

    pub fn wait(&mut self, waiter: Waiter) {
        self.next_entry(Duration::ZERO).waiters.push(waiter);
    }

    pub fn poll(&mut self, bank: &Bank, unix_ms: u64, now: Time) -> Option<Bytes> {
        if self.poll_timeout(bank) > now {
            return None;
        }
        let mut next_entry = self.gathering.pop_front().unwrap_or_default();
        let most = (LINGER_PER_WORKER * bank.identity_count() as u32).min(LINGER_RANGE.1);
        if most >= LINGER_RANGE.0 {
            self.linger_until = now + most.min(LINGER * next_entry.callers.saturating_sub(1));
        }
        let mut entry = Vec::with_capacity(next_entry.commands.len() + 32);
        bank.checksum().inspect(|checksum| codec::append(&mut entry, checksum));
        if !std::mem::replace(&mut self.has_told_time, true) {
            codec::append(&mut entry, &Command::NewClock);
        }
        codec::append(&mut entry, &Command::Clock { unix_ms });
        entry.append(&mut next_entry.commands);
        for lane in
            Lane::ALL.into_iter().filter(|&lane| self.paces[lane as usize].ready_at() <= now)
        {
            codec::append(&mut entry, &Command::Seal(lane));
        }
        self.proposed_at = now;
        self.in_flight.push_back(next_entry.waiters);
        Some(entry.into())
    }

    /// When the next entry is due. The bank may need one though nobody has asked for anything.
    pub fn poll_timeout(&self, bank: &Bank) -> Time {
        match self.gathering.front() {
            _ if self.in_flight.len() >= MAX_IN_FLIGHT => Time::MAX,
            Some(next_entry) if next_entry.commands.len() >= ENTRY_BYTES => Time::ZERO,
            _ if self.in_flight.is_empty() && bank.is_behind() => Time::ZERO,
            Some(_) if !Lane::ALL.iter().any(|&it| bank.has_unsealed(it)) => self.lingers_until(),
            Some(_) => self.linger_until,
            None if self.in_flight.is_empty() => {
                let unsealed = Lane::ALL.into_iter().filter(|&lane| bank.has_unsealed(lane));
                let seals = unsealed.map(|lane| self.paces[lane as usize].ready_at());
                let tick = (!bank.pauses().is_empty()).then(|| self.proposed_at + PAUSE_TICK);
                let wake =
                    bank.wakes_in_ms().map(|ms| self.proposed_at + Duration::from_millis(ms));
                seals
                    .chain(tick)
                    .chain(wake)
                    .min()
                    .map_or(Time::MAX, |due_at| due_at.max(self.linger_until))
            }
            None => Time::MAX,
        }
    }

    /// How many entries must be applied until all that has been pushed is.
    pub fn unapplied(&self) -> u64 {
        (self.in_flight.len() + self.gathering.len()) as u64
    }

    pub fn lingers_until(&self) -> Time {
        let patience = self.gathering.front().map_or(Duration::ZERO, |it| it.patience);
        self.linger_until.max(self.proposed_at + patience)
    }

    /// Gives those who waited for the entry that was just applied.
    pub fn handle_applied(&mut self, bank: &Bank, now: Time) -> Vec<Waiter> {
        for lane in Lane::ALL {
            let (index, sealed) = (lane as usize, bank.channels().sealed(lane));
            // The sum falls when the channel to a removed bank is dropped.
            let batches = sealed.saturating_sub(std::mem::replace(&mut self.sealed[index], sealed));
            if self.paces[index].ready_at() <= now + MAX_DEBT[index] {
                self.paces[index].spend(
                    BATCH_INTERVAL[index] * batches as u32,
                    SAVINGS[index],
                    now,
                );
            }
        }
        self.in_flight.pop_front().unwrap_or_default()
    }

    fn next_entry(&mut self, patience: Duration) -> &mut NextEntry {
        if self.gathering.back().is_none_or(|next_entry| next_entry.commands.len() >= ENTRY_BYTES) {
            self.gathering.push_back(NextEntry { patience: MAX_PATIENCE, ..NextEntry::default() });
        }
        let next_entry = self.gathering.back_mut().expect("one was just made");
        next_entry.patience = next_entry.patience.min(patience);
        next_entry
    }
}

#[test]
fn a_lone_caller_never_waits_and_a_crowd_shares_entries() {
    use allback_protocol::credential::Role;
    use allback_protocol::message::Profile;
    use allback_protocol::{BankId, WorkerId};

    let mut bank = Bank::new(BankId::FIRST);
    for nonce in 0..200 {
        let (host, disk, inbox, types) = Default::default();
        let profile = Profile {
            nonce,
            host,
            pid: 0,
            slots: 1,
            disk,
            inbox,
            types,
            memory: Default::default(),
        };
        bank.apply(&codec::encode(&Command::Join(profile)));
    }
    let worker = WorkerId { bank: BankId::FIRST, serial: 0 };
    let entries_in_a_second = |commits_at_once| {
        let mut proposals = Proposals::new(&bank);
        let is_proposed = |&now: &Time| {
            for _ in 0..commits_at_once {
                proposals.push(&Command::Commit {
                    worker,
                    role: Role::Worker,
                    seq: 0,
                    commit: &[],
                });
            }
            proposals.poll(&bank, 0, now).map(|_| proposals.handle_applied(&bank, now)).is_some()
        };
        (0..1000).map(Time::from_millis).filter(is_proposed).count()
    };
    assert_eq!(entries_in_a_second(1), 1000);
    assert_eq!(entries_in_a_second(8), 100);
}

#[test]
fn an_entry_waits_only_as_long_as_all_that_is_in_it_can() {
    let (bank, ms) = (Bank::new(allback_protocol::BankId::FIRST), Duration::from_millis);
    let (mut proposals, command) = (Proposals::new(&bank), Command::NewClock);
    proposals.push(&command);
    assert!(proposals.poll(&bank, 0, ms(100)).is_some());
    proposals.handle_applied(&bank, ms(100));

    proposals.push_patient(&command, Duration::MAX);
    assert_eq!(proposals.poll_timeout(&bank), ms(100) + MAX_PATIENCE);
    proposals.push_patient(&command, ms(5));
    proposals.push_patient(&command, ms(9));
    assert_eq!(proposals.poll_timeout(&bank), ms(105));
    proposals.wait(Waiter::Hello(LinkId::Accepted(1)));
    assert!(proposals.poll(&bank, 0, ms(100)).is_some());
}
