//! Which disks can be reached now.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::tables::{Disk, DiskId};
use allback_protocol::{BankId, WorkerId};
use fastrand::Rng;

/// The live workers that have disks, in every bank.
#[derive(Default)]
pub(crate) struct Roster {
    /// Each sorted by worker.
    banks: BTreeMap<BankId, Vec<Keeper>>,
    /// A restarted worker's disk is here twice, until its old identity is fenced.
    disks: BTreeMap<DiskId, BTreeSet<WorkerId>>,
}

/// A worker and its disk.
pub(crate) type Keeper = (WorkerId, Disk);

impl Roster {
    pub fn replace(&mut self, bank: BankId, mut keepers: Vec<Keeper>) {
        for (worker, disk) in self.banks.remove(&bank).unwrap_or_default() {
            let workers = self.disks.entry(disk.id).or_default();
            workers.remove(&worker);
            if workers.is_empty() {
                self.disks.remove(&disk.id);
            }
        }
        keepers.sort_by_key(|(worker, _)| *worker);
        for (worker, disk) in &keepers {
            self.disks.entry(disk.id).or_default().insert(*worker);
        }
        self.banks.insert(bank, keepers);
    }

    pub fn by_worker(&self, worker: WorkerId) -> Option<&Keeper> {
        let keepers = self.banks.get(&worker.bank)?;
        keepers.get(keepers.binary_search_by_key(&worker, |(worker, _)| *worker).ok()?)
    }

    pub fn by_disk(&self, disk: DiskId) -> Option<&Keeper> {
        self.by_worker(*self.disks.get(&disk)?.last()?)
    }

    /// Draws a disk that `suits`, from the bank `near` if it has one.
    pub fn draw(
        &self,
        near: BankId,
        rng: &mut Rng,
        suits: impl Fn(&Disk) -> bool,
    ) -> Option<&Keeper> {
        let suits =
            |keeper: &&Keeper| suits(&keeper.1) && self.by_disk(keeper.1.id) == Some(keeper);
        let skipped = rng.usize(..=self.banks.len());
        let others = self.banks.values().cycle().skip(skipped).take(self.banks.len());
        self.banks.get(&near).into_iter().chain(others).find_map(|keepers| {
            // A few blind draws nearly always do, and take no longer in a large bank.
            let blind = (0..8).filter_map(|_| rng.choice(keepers)).find(suits);
            blind.or_else(|| rng.choice(keepers.iter().filter(suits).collect::<Vec<_>>()))
        })
    }
}
