//! Gathers commands into log entries: at once when the log is idle, in batches when it is not.

use std::collections::VecDeque;
use std::time::Duration;

use allback_protocol::codec;
use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::{Lane, PerLane, Query};
use allback_protocol::pace::Pace;
use bytes::Bytes;

use crate::Bank;
use crate::command::Command;

/// While this many entries are being replicated, commands gather for the next.
const MAX_IN_FLIGHT: usize = 3;
/// An entry this large takes no more commands. It may hold 30,000 tasks, and the leader serves
/// nobody while it applies them.
const ENTRY_BYTES: usize = 512 << 10;
/// What each batch to another bank uses up of its lane's pace. Credit can wait longer than work,
/// and the longer it waits, the more of it adds up.
const BATCH_INTERVAL: PerLane<Duration> = [Duration::from_millis(4), Duration::from_micros(250)];
const SAVINGS: PerLane<Duration> = [Duration::from_millis(40), Duration::from_millis(4)];
/// Batches that the bank seals out of turn must not hold the others back for longer than this.
const MAX_DEBT: PerLane<Duration> = [Duration::from_millis(40), Duration::from_millis(12)];

pub(super) struct Proposals {
    gathering: VecDeque<Draft>,
    in_flight: VecDeque<Vec<Waiter>>,
    paces: PerLane<Pace>,
    /// How many batches each lane had sealed after the last entry.
    sealed: PerLane<u64>,
}

#[derive(Default)]
struct Draft {
    commands: Vec<u8>,
    waiters: Vec<Waiter>,
}

/// Waits for an entry proposed after it arrived. Once that is applied, this replica is known to
/// have led in the meantime, so its books hold everything that was acknowledged before.
pub(super) enum Waiter {
    Hello(LinkId),
    Query(LinkId, u64, Query),
}

impl Proposals {
    pub fn new(bank: &Bank) -> Self {
        let (gathering, in_flight) = Default::default();
        let sealed = Lane::ALL.map(|lane| sealed(bank, lane));
        Proposals { gathering, in_flight, paces: Default::default(), sealed }
    }

    pub fn push(&mut self, command: &Command) {
        codec::append(&mut self.draft().commands, command);
    }

    pub fn wait(&mut self, waiter: Waiter) {
        self.draft().waiters.push(waiter);
    }

    pub fn poll(&mut self, bank: &Bank, unix_ms: u64, now: Time) -> Option<Bytes> {
        if self.in_flight.len() >= MAX_IN_FLIGHT {
            return None;
        }
        let unprompted = || (self.poll_timeout(bank) <= now).then(Draft::default);
        let mut draft =
            if self.gathering.is_empty() { unprompted() } else { self.gathering.pop_front() }?;
        let mut entry = Vec::with_capacity(draft.commands.len() + 16);
        codec::append(&mut entry, &Command::Clock { unix_ms });
        entry.append(&mut draft.commands);
        for lane in
            Lane::ALL.into_iter().filter(|&lane| self.paces[lane as usize].ready_at() <= now)
        {
            codec::append(&mut entry, &Command::Seal(lane));
        }
        self.in_flight.push_back(draft.waiters);
        Some(entry.into())
    }

    /// When the bank needs an entry though nobody has asked for anything.
    pub fn poll_timeout(&self, bank: &Bank) -> Time {
        if !self.in_flight.is_empty() {
            return Time::MAX;
        }
        let unsealed = Lane::ALL.into_iter().filter(|&lane| bank.has_unsealed(lane));
        let seals = unsealed.map(|lane| self.paces[lane as usize].ready_at());
        seals.chain(bank.is_behind().then_some(Time::ZERO)).min().unwrap_or(Time::MAX)
    }

    /// Gives those who waited for the entry that was just applied.
    pub fn handle_applied(&mut self, bank: &Bank, now: Time) -> Vec<Waiter> {
        for lane in Lane::ALL {
            let (index, sealed) = (lane as usize, sealed(bank, lane));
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

    fn draft(&mut self) -> &mut Draft {
        if self.gathering.back().is_none_or(|draft| draft.commands.len() >= ENTRY_BYTES) {
            self.gathering.push_back(Draft::default());
        }
        self.gathering.back_mut().expect("one was just made")
    }
}

fn sealed(bank: &Bank, lane: Lane) -> u64 {
    bank.channels.by_bank.values().map(|channel| channel.outboxes[lane as usize].sealed()).sum()
}
