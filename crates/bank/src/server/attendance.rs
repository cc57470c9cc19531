//! What the leader keeps for each identity: how long it has been silent, and what it has been sent.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::{FromBank, Idleness};
use allback_protocol::pace::Pace;
use allback_protocol::reserve::Keep;
use allback_protocol::standing::Sort;
use allback_protocol::tables::{Condition, FromCatalog, Usage};
use allback_protocol::window::{self, WindowNews};
use allback_protocol::{TaskId, WorkerId};
use allback_sched::pairing::SlotWatch;

use super::briefings::Briefed;
use super::cancellations::Watcher;
use super::links::Links;
use super::news::Follower;
use crate::Bank;
use crate::bank::identities::Identity;

/// A worker that has missed two pings is probably gone, and tasks sent there would wait for its fence.
pub(super) const ABSENCE: Duration = Duration::from_millis(900);
/// A frame of deliveries this large takes no more.
const FRAME_BYTES: usize = 256 << 10;
/// No more is delivered while this much is unread.
const WINDOW_BYTES: usize = 4 << 20;

/// The live workers and clients.
#[derive(Default)]
pub(super) struct Workers(pub BTreeMap<WorkerId, Attendance>);

impl Deref for Workers {
    type Target = BTreeMap<WorkerId, Attendance>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Workers {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

/// What the leader has heard from a live identity during this term.
#[derive(Default)]
pub(super) struct Attendance {
    pub silent_for: Duration,
    /// For how much of that it may have been waiting for its handshake.
    pub excused_for: Duration,
    pub line: Option<WorkerLink>,
    pub usage: Usage,
    /// Whether it has answered an operator's notice.
    pub has_notice: bool,
    /// How many tasks it was asked to shed, and until when they are expected.
    pub shedding: (u32, Time),
    pub slots: SlotWatch,
    /// The commit whose summary was last looked at.
    pub mixed_at: u64,
    /// When it was last sent a receipt.
    pub committed_at: Option<Time>,
}

/// A worker's link, and how far what was sent on it has come.
pub(super) struct WorkerLink {
    pub link: LinkId,
    pub proposed: u64,
    pub receipts: u64,
    pub deliveries: u64,
    pub unread_bytes: usize,
    pub pace: Pace,
    pub watcher: Watcher,
    pub briefed: Briefed,
    /// What it was last told of its windows.
    pub windows: WindowNews,
    /// The sorts of task that it was last told not to start.
    pub barred: Vec<Sort>,
    pub keeping: Keeping,
    /// The prompts of its remote calls that it has been told of.
    pub prompts: u64,
    /// What it has been told of the feeds. One that takes loans first says how far it has heard.
    pub follower: Option<Follower>,
    /// How many of its runs do not return.
    pub stuck: u32,
    /// How many revoked credentials it has been told of.
    pub revoked: Option<usize>,
    /// The version of the directory whose guides it has been told.
    pub guides: Option<u64>,
}

/// What has been said on a link of the slots that its worker keeps for light jobs.
#[derive(Default)]
pub(super) struct Keeping {
    /// A hash of the worker's types, once it has been needed.
    pub group: Option<u64>,
    /// The group that it has joined for being alone in that.
    pub wider_group: Option<u64>,
    pub order: Keep,
    pub kept: u32,
    /// Whether the worker has been given an order on this link.
    pub is_told: bool,
    /// Whether it has said that it follows one from an earlier link.
    pub has_old_order: bool,
}

impl Keeping {
    /// Whether light jobs wait for this worker's commits and deliveries.
    pub fn is_in_use(&self) -> bool {
        self.order != Keep::default()
    }
}

impl Attendance {
    pub fn link(&self) -> Option<LinkId> {
        self.line.as_ref().map(|line| line.link)
    }

    /// Whether it has a link to this leader, and has been heard on that lately.
    pub fn is_present(&self, links: &Links) -> bool {
        self.link().is_some_and(|link| links.is_open(link)) && self.silent_for <= ABSENCE
    }

    /// The condition of its disk. One that has not called this leader yet may have died under the last.
    pub fn condition(&self, links: &Links) -> Condition {
        match self.link() {
            Some(link) if !links.is_open(link) => Condition::HungUp,
            _ if self.usage.is_disk_given_up => Condition::GivenUp,
            _ if !self.is_present(links) || self.usage.is_disk_failing => Condition::Silent,
            _ if self.usage.is_disk_read_only => Condition::ReadOnly,
            _ => Condition::Sound,
        }
    }

    pub fn send_from_catalog(&self, links: &mut Links, message: FromCatalog) {
        if let Some(link) = self.link() {
            links.send(link, &FromBank::Catalog(message));
        }
    }
}

impl WorkerLink {
    pub fn send_receipt(
        &mut self,
        links: &mut Links,
        bank: &Bank,
        pace_us: u32,
        idle: Idleness,
        identity: &Identity,
    ) {
        self.receipts = identity.commits;
        let (seq, replies) = (identity.commits, identity.replies.clone());
        let (position, room) = (bank.position, window::first_bytes(bank.identities.buckets()));
        let receipt = FromBank::Receipt { seq, position, pace_us, idle, room, replies };
        links.send(self.link, &receipt);
    }

    pub fn send_deliveries(
        &mut self,
        links: &mut Links,
        worker: WorkerId,
        identity: &Identity,
        bank: &Bank,
    ) {
        let cancelled = bank.cancelled.accounts();
        while self.deliveries < identity.sendable() && self.unread_bytes < WINDOW_BYTES {
            let (first, mut tasks, mut bytes) = (self.deliveries, Vec::new(), 0);
            while self.deliveries < identity.sendable() && bytes < FRAME_BYTES {
                // A worker cannot have finished what it never received, unless it lied.
                let id = TaskId::delivered(self.deliveries);
                let Some(task) = identity.tasks.get(&id) else {
                    return links.refuse(self.link, "a finished task that was never delivered");
                };
                bytes += 16 + task.payload.len() + 8 * task.tables.len();
                tasks.push(task.delivery(worker, identity.tasks.claim(id)));
                self.deliveries += 1;
            }
            // A task may be handed out before its turn to be dropped comes.
            let labels = tasks.iter().map(|task| task.label);
            let accounts = labels.flat_map(|label| label.accounts());
            self.watcher.tell(
                links,
                self.link,
                accounts.filter(|it| cancelled.contains(it)).collect(),
            );
            self.briefed.tell(bank, (links, self.link), tasks.iter().map(|it| it.label.job));
            self.unread_bytes += links.send(self.link, &FromBank::Deliveries { first, tasks });
        }
    }
}
