//! The links that callers have opened to this replica.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::time::Duration;

use allback_protocol::credential::{Credential, Role};
use allback_protocol::dialer::{GIVE_UP, LONGEST_SILENCE};
use allback_protocol::link::{LinkCommand, LinkId, Time};
use allback_protocol::message::{FromBank, Hello};
use allback_protocol::{BankId, WorkerId, codec};

/// What is added to the lease of a worker that is short of cores, and for how long after it has last said so.
const STARVED_GRACE: Duration = Duration::from_millis(7500);
const STARVED_FOR: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Links {
    open: BTreeMap<LinkId, Link>,
    commands: VecDeque<LinkCommand>,
    /// The number of the next link that may be dialed.
    dialed: u64,
    /// How many credentials were revoked when the readers were last told.
    revoked: usize,
}

struct Link {
    hello: Hello,
    role: Role,
    standing: Standing,
    heard_at: Time,
    /// For how long this replica has listened to it in vain.
    silent_for: Duration,
    /// When it was last given a sign of life.
    assured_at: Time,
    starved_until: Time,
}

/// How far a caller has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// It has said hello, and waits for this replica to lead.
    Waiting,
    /// It waits for the log to confirm that this replica still leads.
    Considered,
    Worker(WorkerId),
    Bank(BankId),
    Reader,
}

impl Link {
    fn grace(&self, now: Time) -> Duration {
        if now < self.starved_until { STARVED_GRACE } else { Duration::ZERO }
    }

    fn is_given_up(&self, lease: Duration, now: Time) -> bool {
        match self.standing {
            // A worker that is short of cores would need what is left of its lease just to dial again.
            // But TCP backs off by the clock. After a longer silence, a frame may come seconds after a cut has healed.
            Standing::Worker(_) => {
                self.silent_for > GIVE_UP && now > self.heard_at + lease + self.grace(now)
            }
            Standing::Bank(_) => self.silent_for > LONGEST_SILENCE,
            // By then a caller that is alive has dialed anew. What still comes on the old link was held up in
            // the network, and may be from a worker that has died since: it must renew no lease.
            Standing::Waiting | Standing::Considered | Standing::Reader => {
                self.silent_for > GIVE_UP
            }
        }
    }
}

impl Links {
    pub fn open(&mut self, link: LinkId, hello: Hello, role: Role, now: Time) {
        let (standing, silent_for) = (Standing::Waiting, Duration::ZERO);
        self.open.insert(
            link,
            Link {
                hello,
                role,
                standing,
                heard_at: now,
                silent_for,
                assured_at: now,
                starved_until: Time::ZERO,
            },
        );
    }

    /// Notes a frame, if its link is open.
    pub fn hear(&mut self, link: LinkId, now: Time) -> Option<Standing> {
        let link = self.open.get_mut(&link)?;
        (link.heard_at, link.silent_for) = (now, Duration::ZERO);
        Some(link.standing)
    }

    /// Whether a caller that was just heard is to get a sign of life now. It gets one unasked now and
    /// then, since on a slow link its pings wait behind frames that nothing answers.
    pub fn owes_sign_of_life(&mut self, link: LinkId, was_asked: bool, now: Time) -> bool {
        let is_due = |link: &&mut Link| was_asked || now >= link.assured_at + GIVE_UP / 3;
        self.open.get_mut(&link).filter(is_due).map(|link| link.assured_at = now).is_some()
    }

    pub fn note_starved(&mut self, link: LinkId, now: Time) {
        self.open.entry(link).and_modify(|link| link.starved_until = now + STARVED_FOR);
    }

    /// What is added to the lease of the worker on this link. One that has hung up gets nothing.
    pub fn grace(&self, link: LinkId, now: Time) -> Duration {
        self.open.get(&link).map_or(Duration::ZERO, |link| link.grace(now))
    }

    pub fn hello(&self, link: LinkId) -> Option<&Hello> {
        self.open.get(&link).map(|link| &link.hello)
    }

    pub fn role(&self, link: LinkId) -> Role {
        self.open.get(&link).map_or(Role::Watcher, |link| link.role)
    }

    pub fn is_open(&self, link: LinkId) -> bool {
        self.open.contains_key(&link)
    }

    pub fn waiting(&self) -> Vec<LinkId> {
        self.select(|link| link.standing == Standing::Waiting)
    }

    pub fn promote(&mut self, link: LinkId, standing: Standing) {
        if let Some(link) = self.open.get_mut(&link) {
            link.standing = standing;
        }
    }

    /// Says how many bytes that was.
    pub fn send(&mut self, link: LinkId, message: &FromBank) -> usize {
        let frame = codec::encode(message);
        let bytes = frame.len();
        self.commands.push_back(LinkCommand::Send(link, frame));
        bytes
    }

    pub fn broadcast(&mut self, message: &FromBank) {
        let frame = codec::encode(message);
        self.commands.extend(self.open.keys().map(|&link| LinkCommand::Send(link, frame.clone())));
    }

    /// Tells the readers who is revoked, if that has changed. They must not take such a replica for a bank.
    pub fn update_readers(&mut self, revoked: &BTreeSet<Credential>) {
        if std::mem::replace(&mut self.revoked, revoked.len()) != revoked.len() {
            for link in self.select(|link| link.standing == Standing::Reader) {
                self.send_revoked(link, revoked);
            }
        }
    }

    pub fn send_revoked(&mut self, link: LinkId, revoked: &BTreeSet<Credential>) {
        self.send(link, &FromBank::Revoked(Vec::from_iter(revoked.clone())));
    }

    /// Sends a last message.
    pub fn dismiss(&mut self, link: LinkId, message: &FromBank) {
        self.send(link, message);
        self.close(link);
    }

    /// Closes a link on which something came that no correct caller sends, and says so.
    pub fn refuse(&mut self, link: LinkId, what: impl fmt::Display) {
        let caller = self.open.get(&link).map(|link| link.standing);
        tracing::warn!(?caller, "closing a link because of {what}");
        self.close(link);
    }

    pub fn close(&mut self, link: LinkId) {
        self.open.remove(&link);
        self.commands.push_back(LinkCommand::Close(link));
    }

    pub fn close_all(&mut self, which: impl Fn(Standing) -> bool) {
        self.select(|link| which(link.standing)).into_iter().for_each(|link| self.close(link));
    }

    pub fn close_silent(&mut self, listened: Duration, lease: Duration, now: Time) {
        self.open.values_mut().for_each(|link| link.silent_for += listened);
        self.select(|link| link.is_given_up(lease, now))
            .into_iter()
            .for_each(|link| self.close(link));
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Sets aside link numbers for one dialer, and gives the first.
    pub fn reserve_dialed(&mut self) -> u64 {
        self.dialed += 1 << 32;
        self.dialed
    }

    pub fn poll(&mut self) -> Option<LinkCommand> {
        self.commands.pop_front()
    }

    fn select(&self, which: impl Fn(&Link) -> bool) -> Vec<LinkId> {
        self.open.iter().filter(|(_, link)| which(link)).map(|(&id, _)| id).collect()
    }
}
