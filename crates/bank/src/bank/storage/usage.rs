//! Counts every byte of a bank's state, and says whose it is.

use std::collections::BTreeMap;

use allback_protocol::JobId;

use crate::bank::Bank;
use crate::bank::queue::sizes::{CLEANUPS, MemorySize};
use crate::bank::tasks::job_part::Has;

/// About what a table takes in the catalog and the ledger. A pin, or a sum that is owed, takes no more.
const RECORD_BYTES: usize = 256;

/// What some of the state takes at each replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// This is on the disk too, in the log and the snapshots.
    pub memory: u64,
    /// The bytes in files.
    pub files: u64,
}

impl Usage {
    /// The bytes in memory and in files together.
    pub fn total(self) -> u64 {
        self.memory + self.files
    }
}

impl Bank {
    /// Roughly the memory that the state takes.
    pub fn bytes(&self) -> usize {
        // Every field is named, so that a new one cannot be forgotten.
        let Bank {
            identities,
            parts,
            deferred,
            sums,
            jobs,
            loads,
            stand_ins,
            early_payloads,
            shared,
            catalog,
            contents,
            pins,
            channels,
            // These grow with the tasks, scopes, tables and jobs, which count for them.
            ledger: _,
            queues: _,
            cancelled: _,
            scopes: _,
            audiences: _,
            escrows: _,
            names: _,
            epochs: _,
            unfinished: _,
            heavy: _,
            settings: _,
            // All but a few megabytes of these are in files.
            goals: _,
            lemmas: _,
            suspensions: _,
            // No job makes these grow.
            id: _,
            position: _,
            nonce: _,
            cluster: _,
            lineage: _,
            halt: _,
            vouched_roll_call: _,
            rules: _,
            changes: _,
            directory: _,
            windows: _,
            pauses: _,
            removals: _,
            events: _,
            totals: _,
            pool: _,
            blob_bytes_made: _,
            checksums: _,
            clock: _,
            standings: _,
            draws: _,
            openings: _,
        } = self;
        self.frontier().bytes()
            + identities
                .staged_results()
                .chain(early_payloads.sizes())
                .map(|(_, bytes)| bytes)
                .sum::<usize>()
            + parts.scrap.bytes()
            + parts.early_results_in_memory()
            + deferred.bytes()
            + shared.bytes()
            + jobs.bytes()
            + loads.bytes()
            + stand_ins.bytes()
            + contents.bytes()
            + channels.bytes()
            + (catalog.len() + pins.iter().len() + sums.len()) * RECORD_BYTES
    }

    /// What the state takes, without what is about to go: cuts, chores, and the work of jobs that are ending.
    pub fn lasting_usage(&self) -> Usage {
        let ending = |(job, bytes): MemorySize| self.cancelled.contains(&job).then_some(bytes);
        let memory = self.work_in_memory().filter_map(ending).sum::<usize>();
        let files = self.work_in_files().filter_map(ending).sum::<usize>() as u64;
        let passing = self.parts.scrap.bytes() + self.deferred.bytes();
        Usage {
            memory: self.bytes().saturating_sub(memory + passing) as u64,
            files: self.blob_bytes().saturating_sub(files + self.suspensions.blobs().bytes()),
        }
    }

    /// What each job takes that is neither over nor ending.
    pub fn usage_by_job(&self) -> BTreeMap<JobId, Usage> {
        let mut jobs = BTreeMap::<JobId, Usage>::new();
        let outgoing = self.channels.work().flat_map(|(_, outbox)| outbox.pile(0));
        let at_home = self.jobs.open_sizes().chain(self.loads.sizes());
        for (job, bytes) in self.work_in_memory().chain(outgoing).chain(at_home) {
            jobs.entry(job).or_default().memory += bytes as u64;
        }
        let kept = self.lemmas.disk_sizes().chain(self.jobs.files.disk_sizes());
        for (job, bytes) in self.work_in_files().chain(kept.filter(|it| self.jobs.is_open(it.0))) {
            jobs.entry(job).or_default().files += bytes as u64;
        }
        jobs.retain(|job, _| *job != CLEANUPS && !self.cancelled.contains(job));
        jobs
    }

    /// What goes from memory when its job ends.
    fn work_in_memory(&self) -> impl Iterator<Item = MemorySize> {
        let at_home = self.parts.iter().map(|(job, part)| {
            (
                job,
                part.early_results.memory_bytes() + part.graph.as_ref().map_or(0, |it| it.bytes()),
            )
        });
        let ahead = self.identities.staged_results().chain(self.early_payloads.sizes());
        self.frontier().sizes().chain(ahead).chain(at_home)
    }

    /// What goes from the files then.
    fn work_in_files(&self) -> impl Iterator<Item = MemorySize> {
        let tasks = self.parts.spills().map(|(job, spill)| (job, spill.blobs.bytes() as usize));
        let early = self.parts.with(Has::EarlyResults);
        let results = early.map(|(job, part)| (job, part.early_results.stowed_bytes()));
        tasks.chain(results).chain(self.goals.disk_sizes())
    }
}
