//! The tasks of one job that wait on disk: an external priority queue, made of sorted runs.
//!
//! Each run is a [blob](Blobs), so the replica decides when its bytes leave memory, and the state
//! is the same either way. `journal/spill.md` has the reasons.

use std::collections::BTreeMap;

use allback_credit::Bundle;
use allback_protocol::blob::{Blob, BlobId};
use allback_protocol::{ScopeId, codec};
use serde::{Deserialize, Serialize};

use super::blobs::Blobs;
use super::deferred::{Budget, Deferred};
use super::task::Task;

/// Letting go of a blob may take as long as dropping some hundreds of tasks.
const BLOBS_PER_ITEM: usize = 16;

/// Each time that so much of a run has been read, the disk is asked for twice as much.
const STRIDE_BYTES: usize = 64 << 10;

/// A priority and a depth. Of one job's tasks, that with the highest runs first.
pub(super) type Rank = (i32, u32);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Spill {
    /// By the rank of their next task, and then by age.
    runs: BTreeMap<(Rank, u64), TaskRun>,
    /// How many runs there have been.
    written: u64,
    pub(super) blobs: Blobs,
    tasks: usize,
    /// The size of those tasks. The rest of the blobs has been read.
    unread_bytes: u64,
    /// Their shares of scopes, and all their others. So they can be dropped without being read.
    scopes: Bundle,
    others: Bundle,
}

/// Tasks in the order in which they should run.
#[derive(Debug, Serialize, Deserialize)]
struct TaskRun {
    blob: BlobId,
    /// Where the first that has not been read begins, and how many are left from there on.
    offset: usize,
    tasks: usize,
    lowest_priority: i32,
    /// Whether any is in a scope.
    has_members: bool,
}

impl Spill {
    pub fn len(&self) -> usize {
        self.tasks
    }

    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    /// The rank of the task that should run next.
    pub fn best(&self) -> Option<Rank> {
        self.runs.last_key_value().map(|(&(rank, _), _)| rank)
    }

    /// At least so many tasks have a priority over `above`. It stops counting at `enough`.
    pub fn count(&self, above: Option<i32>, enough: usize) -> usize {
        let mut tasks = 0;
        for (&((priority, _), _), run) in self.runs.iter().rev() {
            if tasks >= enough || Some(priority) <= above {
                break;
            }
            tasks += if Some(run.lowest_priority) > above { run.tasks } else { 1 };
        }
        tasks
    }

    pub fn bundles(&self) -> [&Bundle; 2] {
        [&self.scopes, &self.others]
    }

    /// Adds a run. The tasks must be in order, the worst first.
    pub fn write(&mut self, tasks: Vec<Task>) {
        let (Some(worst), Some(best)) = (tasks.first(), tasks.last()) else { return };
        let (key, lowest_priority) = ((best.rank(), self.written), worst.priority);
        let (count, has_members) = (tasks.len(), tasks.iter().any(|task| task.is_scoped));
        let mut bytes = Vec::new();
        for mut task in tasks.into_iter().rev() {
            codec::append(&mut bytes, &task);
            task.leave_scope().into_iter().for_each(|share| self.scopes.add(share));
            task.into_shares().for_each(|share| self.others.add(share));
        }
        bytes.shrink_to_fit();
        self.unread_bytes += bytes.len() as u64;
        (self.written, self.tasks) = (self.written + 1, self.tasks + count);
        let blob = self.blobs.add(bytes);
        self.runs
            .insert(key, TaskRun { blob, offset: 0, tasks: count, lowest_priority, has_members });
    }

    /// Gives `take` the best tasks, for as long as `budget` lasts.
    pub fn read_best(&mut self, budget: &mut Budget, mut take: impl FnMut(Task)) {
        while !budget.is_spent()
            && let Some(((_, serial), run)) = self.runs.pop_last()
        {
            let rival = self.best();
            self.read(serial, run, &mut take, |task| {
                let is_due = Some(task.rank()) >= rival && !budget.is_spent();
                budget.spend(is_due.into(), if is_due { task.payload.len() } else { 0 });
                is_due
            });
        }
    }

    /// Gives `take` all of the run that has the best task.
    pub fn read_best_run(&mut self, take: impl FnMut(Task)) {
        self.read_whole(self.runs.last_key_value().map(|(&key, _)| key), take);
    }

    /// Whether any task is in one of `scopes`.
    pub fn has_members_of(&self, scopes: impl Fn(ScopeId) -> bool) -> bool {
        self.scopes.credit().any(|(scope, ..)| scopes(scope))
    }

    /// Gives `take` all of the oldest run that has members of any scope.
    pub fn read_members(&mut self, take: impl FnMut(Task)) {
        let with_members = self.runs.iter().filter(|(_, run)| run.has_members);
        let oldest = with_members.map(|(&key, _)| key).min_by_key(|&(_, serial)| serial);
        self.read_whole(oldest, take);
    }

    /// If most of the blobs has been read, gives `take` what is left of the run that wastes most.
    ///
    /// A best-first search reads the beginnings of all runs, and would keep their files to its end.
    pub fn read_worn(&mut self, take: impl FnMut(Task)) {
        if self.blobs.bytes() > 2 * self.unread_bytes {
            let most_worn = self.runs.iter().max_by_key(|(_, run)| run.offset);
            self.read_whole(most_worn.map(|(&key, _)| key), take);
        }
    }

    /// Ends tasks that will not run.
    pub fn into_deferred(self) -> Vec<Deferred> {
        let blobs: Vec<Blob> = self.blobs.all();
        let unmap = blobs.chunks(BLOBS_PER_ITEM).map(|some| Deferred::Unmap(some.to_vec()));
        [Deferred::Abandon(self.scopes), Deferred::Spend(self.others)]
            .into_iter()
            .chain(unmap)
            .collect()
    }

    fn read_whole(&mut self, key: Option<(Rank, u64)>, take: impl FnMut(Task)) {
        if let Some(((_, serial), run)) = key.and_then(|key| self.runs.remove_entry(&key)) {
            self.read(serial, run, take, |_| true);
        }
    }

    /// Reads a run up to the first task that is not due, and files what is left of it.
    fn read(
        &mut self,
        serial: u64,
        mut run: TaskRun,
        mut take: impl FnMut(Task),
        mut is_due: impl FnMut(&Task) -> bool,
    ) {
        let blob = self.blobs.consult(run.blob);
        if run.offset == 0 {
            blob.read_ahead(0..2 * STRIDE_BYTES);
        }
        while run.tasks > 0 {
            let (task, len): (Task, _) = blob.decode_at(run.offset);
            if !is_due(&task) {
                // This one was only a copy.
                self.runs.insert((task.rank(), serial), run);
                return;
            }
            let (scope, tables) = task.tables.split_at(task.is_scoped.into());
            scope.iter().for_each(|share| self.scopes.remove(share));
            tables.iter().chain([&task.job]).for_each(|share| self.others.remove(share));
            if run.offset % STRIDE_BYTES + len >= STRIDE_BYTES {
                let start = (run.offset + len) / STRIDE_BYTES * STRIDE_BYTES;
                blob.read_ahead(start..start + 2 * STRIDE_BYTES.max(len));
            }
            (run.offset, run.tasks) = (run.offset + len, run.tasks - 1);
            (self.unread_bytes, self.tasks) = (self.unread_bytes - len as u64, self.tasks - 1);
            take(task);
        }
        self.blobs.remove(run.blob);
    }
}
