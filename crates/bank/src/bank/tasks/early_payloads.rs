//! The payloads of unique tasks and waits, which go to their bank while the run that makes them goes on.
//!
//! Such a task is only placed once its run has ended, and may then turn out to be a duplicate, so that no task
//! runs while it travels. So a copy of its payload goes ahead, within its job's [window](crate::bank::workers::windows),
//! and the task follows **lean**: with the copy's number in place of its payload.
//!
//! A copy holds no credit and decides nothing. Both ends forget a run's copies at the same point of their channel,
//! and a task that comes later travels whole.

use std::collections::BTreeMap;

use allback_protocol::commit::Part;
use allback_protocol::goal::GoalKey;
use allback_protocol::message::Lane;
use allback_protocol::task::Place;
use allback_protocol::{BankId, JobId, WorkerId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::job_part::JobParts;
use crate::Rules;
use crate::bank::accounts::jobs::Jobs;
use crate::bank::accounts::task_report::RunId;
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::{Item, PayloadMessage};
use crate::bank::queue::sizes::MemorySize;
use crate::bank::shared::Shared;
use crate::bank::steady_clock::SteadyClock;
use crate::bank::view::view;
use crate::bank::workers::identities::Identities;

/// What all other banks together may have sent to one. Each has an equal part.
const MOST_BYTES: usize = 1 << 30;
/// How many copies a bank may have sent. One entry may have to forget them all.
const MOST_COPIES: usize = 256 << 10;
/// A payload goes ahead if fewer than so many would fill a channel's window. By default that is from 256 bytes on.
const PAYLOADS_PER_WINDOW: usize = 16 << 10;
/// A bank that is never done with placing children forgets a run's copies this long after its end.
const PATIENCE_MS: u64 = 10_000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct EarlyPayloads {
    sent: BTreeMap<(BankId, RunId), Sent>,
    sent_bytes: BTreeMap<BankId, usize>,
    copies: usize,
    /// Which copies have a payload with this hash.
    numbers: BTreeMap<(BankId, JobId, GoalKey), Vec<(RunId, u32)>>,
    received: BTreeMap<(BankId, RunId), Vec<Bytes>>,
    /// Their size, but for those that an earlier release has received.
    #[serde(default)]
    received_bytes: BTreeMap<(BankId, RunId), MemorySize>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Sent {
    job: JobId,
    hashes: Vec<GoalKey>,
    bytes: usize,
    ended_ms: Option<u64>,
}

view! {
    /// What it takes to send payloads ahead, and to know when they are needed no more.
    pub(crate) struct PayloadsView {
        copies { id: BankId }
        reads {
            rules: Rules,
            clock: SteadyClock,
            directory: Directory,
            jobs: Jobs,
            identities: Identities,
            shared: Shared,
        }
        changes { early_payloads: EarlyPayloads, parts: JobParts, channels: Channels }
    }
}

impl EarlyPayloads {
    /// Takes the payload out of an item for bank `to`, if that has a copy of it.
    pub fn make_lean(&self, to: BankId, mut item: Item) -> Item {
        let Some(task) = item.goal_mut().filter(|_| self.sent_bytes.contains_key(&to)) else {
            return item;
        };
        let (job, hash) = (task.job(), GoalKey::of(&task.payload));
        let Some(&(run, number)) = self.numbers.get(&(to, job, hash)).and_then(|it| it.last())
        else {
            return item;
        };
        task.payload = Box::default();
        Item::Payload(job, run, PayloadMessage::Lean(number, item.into()))
    }

    /// From now on what is addressed to `bank` may go to its successor, which has no copies.
    pub fn forget_sent_to(&mut self, bank: BankId) {
        self.numbers.retain(|(to, ..), _| *to != bank);
    }

    /// Nothing more will come from `bank`.
    pub fn part_from(&mut self, bank: BankId) {
        self.forget_sent_to(bank);
        self.received.retain(|(from, _), _| *from != bank);
        self.received_bytes.retain(|(from, _), _| *from != bank);
    }

    /// The size of the copies that are here.
    pub fn sizes(&self) -> impl Iterator<Item = MemorySize> {
        self.received_bytes.values().copied()
    }

    pub fn remembered(&self) -> usize {
        self.sent.len() + self.sent_bytes.len() + self.numbers.len() + self.received.len()
    }

    /// Notes a copy that is to be sent, unless the run has sent the same or `to` has `most` bytes already.
    fn add(&mut self, to: BankId, (job, run): (JobId, RunId), payload: &[u8], most: usize) -> bool {
        if self.copies >= MOST_COPIES || self.sent_bytes.get(&to) >= Some(&most) {
            return false;
        }
        let hash = GoalKey::of(payload);
        let copies = self.numbers.entry((to, job, hash)).or_default();
        if copies.iter().any(|&(of, _)| of == run) {
            return false;
        }
        let sent = self.sent.entry((to, run)).or_insert(Sent {
            job,
            hashes: Vec::new(),
            bytes: 0,
            ended_ms: None,
        });
        copies.push((run, sent.hashes.len() as u32));
        sent.hashes.push(hash);
        self.copies += 1;
        sent.bytes += payload.len();
        *self.sent_bytes.entry(to).or_default() += payload.len();
        true
    }

    /// Forgets the copies of the runs that `are_over`, and says whom to tell.
    fn forget(
        &mut self,
        mut are_over: impl FnMut(RunId, &mut Sent) -> bool,
    ) -> Vec<(BankId, Item)> {
        let mut news = Vec::new();
        for ((to, run), sent) in self.sent.extract_if(.., |&(_, run), sent| are_over(run, sent)) {
            self.copies -= sent.hashes.len();
            for key in sent.hashes.into_iter().map(|hash| (to, sent.job, hash)) {
                let mut copies = self.numbers.remove(&key).unwrap_or_default();
                copies.retain(|&(of, _)| of != run);
                self.numbers.extend((!copies.is_empty()).then_some((key, copies)));
            }
            let left = self.sent_bytes.remove(&to).unwrap_or(0) - sent.bytes;
            self.sent_bytes.extend((left > 0).then_some((to, left)));
            news.push((to, Item::Payload(sent.job, run, PayloadMessage::Forget)));
        }
        news
    }

    /// Gives an item that has its payload again, or says why the bank must halt.
    pub(crate) fn receive(
        &mut self,
        from: BankId,
        (job, run): (JobId, RunId),
        message: PayloadMessage,
    ) -> Result<Option<Item>, String> {
        let EarlyPayloads { received, received_bytes, .. } = self;
        match message {
            PayloadMessage::Copy(payload) => {
                received_bytes.entry((from, run)).or_insert((job, 0)).1 += payload.len();
                received.entry((from, run)).or_default().push(payload);
            }
            PayloadMessage::Forget => {
                received_bytes.remove(&(from, run));
                received.remove(&(from, run));
            }
            PayloadMessage::Lean(number, mut item) => {
                let copy = received.get(&(from, run)).and_then(|all| all.get(number as usize));
                let Some((task, copy)) = item.goal_mut().zip(copy) else {
                    return Err(format!("bank {from} sent a task without its payload"));
                };
                task.payload = copy[..].into();
                return Ok(Some(*item));
            }
        }
        Ok(None)
    }
}

/// Sends copies of the large goals in the `parts` of a worker's commit, if their runs go on.
pub(crate) fn send(bank: &mut PayloadsView, worker: WorkerId, parts: &[Part]) {
    let least = bank.rules.window_bytes / PAYLOADS_PER_WINDOW;
    for part in parts.iter().filter(|part| part.goes_ahead && !part.has_ended) {
        let most = MOST_BYTES / bank.directory.ids().count().max(1);
        for child in part.children.iter().filter(|child| child.payload.len() > least) {
            let (job, run) = (child.label.job, (worker, part.parent));
            let to = match child.place {
                Place::Once(key) => bank
                    .parts
                    .goal_owner(job, key, bank.jobs, bank.directory, bank.channels)
                    .unwrap_or(job.home()),
                Place::Wait(..) => job.home(),
                _ => continue,
            };
            let to = bank.directory.successor(to);
            let is_wanted = to != bank.id && bank.directory.removal(to).is_none();
            if is_wanted && bank.early_payloads.add(to, (job, run), child.payload, most) {
                let copy = PayloadMessage::Copy(Bytes::copy_from_slice(child.payload));
                bank.channels.with(to).push(Lane::Work, &Item::Payload(job, run, copy));
            }
        }
    }
}

/// Forgets the copies of the runs whose children have all been placed or undone.
pub(crate) fn tidy(bank: &mut PayloadsView) {
    let now_ms = bank.clock.now_ms();
    let is_over = |(worker, task): RunId, sent: &mut Sent| {
        let is_placing = bank.parts.get(sent.job).is_some_and(|it| !it.unplaced.is_empty())
            || bank.shared.has_unrouted();
        !bank.identities.live.get(&worker).is_some_and(|it| it.staged.contains_key(&task))
            && (!is_placing || now_ms >= *sent.ended_ms.get_or_insert(now_ms) + PATIENCE_MS)
    };
    for (to, item) in bank.early_payloads.forget(is_over) {
        bank.channels.with(to).push(Lane::Work, &item);
    }
}
