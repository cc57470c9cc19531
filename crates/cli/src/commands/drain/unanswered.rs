//! The workers that have not answered their notice. One that is behind a cut comes back without it, and takes copies.

use std::collections::BTreeMap;

use allback::status::{ClusterStatus, WorkerStatus};
use allback::{DiskId, WorkerId};
use anyhow::{Result, bail};

/// By their disks, since whoever has one next gets a notice of its own.
#[derive(Default)]
pub struct Unanswered(BTreeMap<DiskId, Silent>);

struct Silent {
    id: WorkerId,
    host: String,
    /// How many its bank had fenced when it was last seen.
    fenced_before: u64,
    is_fenced: bool,
}

impl Unanswered {
    /// Notes a notice to `worker`, which is in `status`.
    pub fn sent(&mut self, worker: &WorkerStatus, disk: DiskId, status: &ClusterStatus) {
        let bank = status.banks.iter().find(|bank| bank.id == worker.id.bank);
        let fenced_before = bank.map_or(0, |bank| bank.totals.fenced);
        let (id, host) = (worker.id, worker.host.clone());
        self.0.insert(disk, Silent { id, host, fenced_before, is_fenced: false });
    }

    pub fn answered(&mut self, disk: DiskId) {
        self.0.remove(&disk);
    }

    /// Sees what has become of them. One may answer and leave between two looks.
    pub fn follow(&mut self, status: &ClusterStatus) {
        self.0.retain(|_, it| {
            let Some(bank) = status.banks.iter().find(|bank| bank.id == it.id.bank) else {
                return true;
            };
            if bank.workers.iter().any(|worker| worker.id == it.id) {
                return true;
            }
            // A bank names only its last few fences.
            let has_unnamed = bank.totals.fenced > it.fenced_before + bank.fences.len() as u64;
            it.is_fenced |= has_unnamed || bank.fences.iter().any(|fence| fence.worker == it.id);
            it.is_fenced
        });
    }

    /// Fails if one was fenced.
    pub fn check(&self) -> Result<()> {
        match self.0.values().find(|it| it.is_fenced) {
            Some(Silent { id, host, .. }) => bail!(
                "worker {id} on {host} fell silent before it had its notice. It takes copies again \
                 if it comes back, so stop it before you give up its data folder"
            ),
            None => Ok(()),
        }
    }
}
