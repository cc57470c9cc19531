//! Tells a worker that has restarted from its duplicate: another process, with a copy of its data folder.
//!
//! Both bring a disk id that a live identity has. After a restart that identity is silent, and is
//! fenced at once. If it still answers, it keeps the disk, and the newcomer is turned away.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::Profile;
use allback_protocol::tables::{Disk, DiskId};
use allback_protocol::wait::Need;
use allback_protocol::{BankId, WorkerId};

use super::attendance::{ABSENCE, Attendance};
use super::peer::Peer;
use super::proposals::Proposals;

use super::{ServerState, TICK};
use allback_bank::Command;

/// A duplicate that was turned away calls again long before this, unless it has been stopped.
const MEMORY: Duration = Duration::from_secs(5);
/// A status lists no more duplicates than this.
const MAX_LISTED: usize = 20;

/// What to do with a worker that wants to join.
pub(crate) enum Ruling {
    Admit,
    /// Its disk's worker may be dead, and not yet missed.
    Hold,
    TurnAway(Need),
}

#[derive(Default)]
pub(crate) struct DuplicateDisks {
    /// Since when each hello has been held, and when it was last looked at.
    held: BTreeMap<LinkId, (Time, Time)>,
    /// Those who were turned away, by their nonces, and when last.
    turned_away: BTreeMap<u64, (Need, Time)>,
    /// This bank's workers whose disk is also at a bank with a lower number, and since when.
    clashes: BTreeMap<WorkerId, Time>,
    /// Whether a disk list has changed since `clashes` was made.
    is_stale: bool,
}

/// What a leader knows of the workers of every bank, and of their disks.
pub(crate) struct KnownWorkers<'a> {
    pub state: &'a ServerState,
    pub workers: &'a BTreeMap<WorkerId, Attendance>,
    pub peers: &'a BTreeMap<BankId, Peer>,
    pub disk_lists: &'a BTreeMap<BankId, Vec<(WorkerId, Disk)>>,
}

/// A live identity with the disk that a newcomer brings.
struct DiskHolder {
    name: String,
    /// Whether nothing shows that it is gone.
    seems_alive: bool,
    /// If it still seems alive after this long, it is.
    patience: Duration,
}

impl DuplicateDisks {
    pub fn note_disk_list(&mut self) {
        self.is_stale = true;
    }

    pub fn needs(&self) -> impl Iterator<Item = Need> {
        self.turned_away.values().take(MAX_LISTED).map(|(need, _)| need.clone())
    }

    pub fn rule_on(
        &mut self,
        known: &KnownWorkers,
        link: LinkId,
        profile: &Profile,
        now: Time,
    ) -> Ruling {
        let holder = profile.disk.as_ref().and_then(|disk| {
            let here = known.holder_here(disk, profile.nonce);
            here.or_else(|| known.holder_elsewhere(disk, now))
        });
        let Some(holder) = holder else {
            self.turned_away.remove(&profile.nonce);
            return Ruling::Admit;
        };
        self.rule(link, profile, holder, now)
    }

    /// Once a tick. Duplicates may have joined two banks before either heard of the other.
    pub fn fence_duplicates(&mut self, known: &KnownWorkers, proposals: &mut Proposals, now: Time) {
        let DuplicateDisks { held, turned_away, clashes, is_stale } = self;
        held.retain(|_, (_, looked_at)| now < *looked_at + MEMORY);
        turned_away.retain(|_, (_, called_at)| now < *called_at + MEMORY);
        if std::mem::take(is_stale) || !clashes.is_empty() {
            let own = known.disk_lists.get(&known.state.bank.id()).into_iter().flatten();
            let own: BTreeMap<DiskId, _> = own.map(|(worker, disk)| (disk.id, *worker)).collect();
            let lower = known
                .disk_lists
                .range(..known.state.bank.id())
                .flat_map(|(_, disk_list)| disk_list);
            let clashing = lower.filter_map(|(other, disk)| {
                let worker = *own.get(&disk.id)?;
                // The disk list of a bank that is out of reach may be old, so that time does not count.
                let is_heard =
                    known.peers.get(&other.bank).is_some_and(|peer| peer.has_workers(now));
                Some((worker, clashes.get(&worker).copied().filter(|_| is_heard).unwrap_or(now)))
            });
            *clashes = clashing.collect();
        }
        for (&worker, since) in clashes {
            if now > *since + patience_elsewhere(known.state) {
                *since = now;
                proposals.push(&Command::FenceDuplicate(worker));
            }
        }
    }

    fn rule(&mut self, link: LinkId, profile: &Profile, holder: DiskHolder, now: Time) -> Ruling {
        // A known duplicate waits for the fence, or each hiccup of the holder would have them swap.
        if !self.turned_away.contains_key(&profile.nonce) {
            if !holder.seems_alive {
                return Ruling::Admit;
            }
            let (since, looked_at) = self.held.entry(link).or_insert((now, now));
            // While the leader stands still, the holder's silence is not counted either.
            *since += now.saturating_sub(*looked_at + 2 * TICK);
            *looked_at = now;
            if now < *since + holder.patience {
                return Ruling::Hold;
            }
        }
        let duplicate = format!("process {} on {}", profile.pid, profile.host);
        let need = Need::OwnFolder { duplicate, holder: holder.name };
        self.turned_away.insert(profile.nonce, (need.clone(), now));
        Ruling::TurnAway(need)
    }
}

impl KnownWorkers<'_> {
    fn holder_here(&self, disk: &Disk, nonce: u64) -> Option<DiskHolder> {
        let (worker, profile, its_disk) =
            self.state.bank.identities().live().iter().find_map(|(id, it)| {
                let its_disk = it.profile.disk.as_ref().filter(|its| its.id == disk.id)?;
                (it.profile.nonce != nonce).then_some((id, &it.profile, its_disk))
            })?;
        let attendance = self.workers.get(worker);
        let is_silent = attendance.is_some_and(|attendance| attendance.silent_for > ABSENCE);
        let may_be_there = match attendance.and_then(|attendance| attendance.link()) {
            Some(link) => self.state.links.is_open(link),
            // It has yet to find this leader, unless the newcomer listens at its very address.
            None => its_disk.address != disk.address,
        };
        let name = format!("worker {worker} (process {} on {})", profile.pid, profile.host);
        // At the newcomer's own address it is probably its dead predecessor, whose last frames may still arrive.
        let patience = if its_disk.address == disk.address { 6 * ABSENCE } else { 2 * ABSENCE };
        Some(DiskHolder { name, seems_alive: may_be_there && !is_silent, patience })
    }

    fn holder_elsewhere(&self, disk: &Disk, now: Time) -> Option<DiskHolder> {
        let heard = self.peers.iter().filter(|(_, peer)| peer.has_workers(now));
        let mut owners = heard.filter_map(|(bank, _)| self.disk_lists.get(bank)).flatten();
        let (worker, its_disk) = owners.find(|(_, its_disk)| its_disk.id == disk.id)?;
        let name = format!("worker {worker} (at {})", its_disk.address);
        let seems_alive = its_disk.address != disk.address;
        Some(DiskHolder { name, seems_alive, patience: patience_elsewhere(self.state) })
    }
}

/// Another bank tells of a worker's death only by fencing it.
fn patience_elsewhere(state: &ServerState) -> Duration {
    2 * state.config.settings.lease
}

/// A holder is missed only after so much silence while the leader listens. If the newcomer's wait ran
/// on while the leader stood still, it would end first, and a restart would be taken for a duplicate.
#[test]
fn the_time_that_a_leader_stands_still_does_not_make_a_duplicate() {
    let (host, disk, inbox, types) = Default::default();
    let newcomer = Profile {
        nonce: 1,
        host,
        pid: 1,
        slots: 1,
        disk,
        inbox,
        types,
        memory: Default::default(),
    };
    let (mut duplicate_disks, patience) = (DuplicateDisks::default(), 2 * ABSENCE);
    let mut is_held = |now| {
        let holder = DiskHolder { name: String::new(), seems_alive: true, patience };
        matches!(duplicate_disks.rule(LinkId::Accepted(0), &newcomer, holder, now), Ruling::Hold)
    };
    assert!(is_held(Time::ZERO));
    let woke_at = patience - TICK;
    let listened = TICK * (0..).take_while(|&ticks| is_held(woke_at + ticks * TICK)).count() as u32;
    assert!(listened > ABSENCE && listened <= patience, "it was turned away after {listened:?}");
}
