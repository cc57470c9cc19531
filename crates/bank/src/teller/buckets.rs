//! Which worker has which keys, in every bank. The leader passes this on to its workers, so that they
//! can lend tasks to each other.
//!
//! Each bucket carries the version in which it last changed. So anyone who says how far they have
//! heard is sent only the rest, and thousands of workers are told of a fence in a few bytes each.

use std::collections::BTreeMap;

use allback_protocol::BankId;
use allback_protocol::fleet::{BucketChanges, FleetNews, Member};
use allback_protocol::loan::Epoch;

use crate::Bank;

#[derive(Default)]
pub(super) struct Buckets(BTreeMap<BankId, OfBank>);

#[derive(Default)]
struct OfBank {
    version: u64,
    buckets: Vec<(u64, Option<Member>)>,
}

/// What one worker has been told.
#[derive(Default)]
pub(super) struct Follower {
    versions: BTreeMap<BankId, u64>,
    banks: Vec<(BankId, bool)>,
    epoch: Option<Epoch>,
}

impl Buckets {
    /// Notes what has changed among this bank's own workers.
    pub fn update_own(&mut self, bank: &Bank) {
        self.0.retain(|&id, _| bank.directory.get(id).is_some());
        let (own, members) = (self.0.entry(bank.id).or_default(), bank.identities.members());
        let mut has_changed = own.version == 0 || own.buckets.len() != members.len();
        own.buckets.resize(members.len(), (bank.position, None));
        for (bucket, member) in own.buckets.iter_mut().zip(members) {
            if bucket.1 != member {
                (*bucket, has_changed) = ((bank.position, member), true);
            }
        }
        if has_changed {
            own.version = bank.position;
        }
    }

    /// Takes another bank's word about its workers.
    pub fn handle_changes(
        &mut self,
        BucketChanges { bank, version, buckets, changed }: BucketChanges,
    ) {
        let known = self.0.entry(bank).or_default();
        if version <= known.version {
            return;
        }
        known.version = version;
        known.buckets.resize(buckets.min(1 << 20) as usize, (version, None));
        for (bucket, version, member) in changed {
            known
                .buckets
                .get_mut(bucket as usize)
                .into_iter()
                .for_each(|it| *it = (version, member.clone()));
        }
    }

    /// What has changed among the workers of `bank` after version `told`, which it brings up to date.
    pub fn changes(&self, bank: BankId, told: &mut u64) -> Option<BucketChanges> {
        let OfBank { version, buckets } = self.0.get(&bank).filter(|it| it.version > *told)?;
        let since = std::mem::replace(told, *version);
        let changed = (0..).zip(buckets).filter(|(_, (version, _))| *version > since);
        let changed = changed.map(|(n, (version, member))| (n, *version, member.clone())).collect();
        Some(BucketChanges { bank, version: *version, buckets: buckets.len() as u32, changed })
    }

    /// What a worker has yet to hear, if anything. Unless the bank `trades`, no route is open.
    pub fn news_for(
        &self,
        follower: &mut Follower,
        bank: &Bank,
        trades: bool,
    ) -> Option<FleetNews> {
        let changes = |id| self.changes(id, follower.versions.entry(id).or_default());
        let changes: Vec<_> = bank.directory.ids().filter_map(changes).collect();
        let banks = bank.directory.openness().map(|(id, is_open)| (id, is_open && trades));
        let epoch = bank.epochs.current();
        let is_told =
            follower.epoch == Some(epoch) && banks.clone().eq(follower.banks.iter().copied());
        if is_told && changes.is_empty() {
            return None;
        }
        (follower.banks, follower.epoch) = (banks.collect(), Some(epoch));
        Some(FleetNews { banks: follower.banks.clone(), changes, epoch })
    }
}

impl Follower {
    pub fn new(versions: Vec<(BankId, u64)>) -> Follower {
        Follower { versions: versions.into_iter().collect(), ..Follower::default() }
    }
}
