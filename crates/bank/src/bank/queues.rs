//! The tasks that wait at a bank for a worker, in memory and on disk.
//!
//! The common queue has only tasks that every worker of this bank can run, so nothing that hands it out
//! needs to ask. The others wait by kind. When all workers are alike, there are none. Large tasks always wait
//! apart, by their kind and size.
//!
//! Every entry visits every queue, and tasks may have any number of kinds that no worker knows. So only a
//! few of those get queues of their own, and the rest share one until a worker brings a new type.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::kind::TaskTypes;
use allback_protocol::limits::MIN_BLOB_BYTES;
use allback_protocol::size::{Class, Sizes};
use allback_protocol::task::{Kind, Label};
use allback_protocol::{BankId, JobId, ScopeId, WorkerId};
use serde::{Deserialize, Serialize};

use super::cancelled::Cancelled;
use super::child_batch::ChildBatch;
use super::deferred::{Budget, DeferredWork};
use super::directory::{Directory, Route};
use super::identities::{Identities, Identity};
use super::ready_queue::ReadyQueue;
use super::set_aside::SetAside;
use super::sizes::MemorySize;
use super::spill::Spill;
use super::task::Task;
use super::throttle::Throttle;

/// A job that has less than this part of what may wait in memory would make only tiny files.
const SMALLEST_PART: usize = 64;
/// So many kinds that no worker knows are sure to have queues of their own.
const UNKNOWN_KINDS: usize = 64;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Queues {
    /// The types that some worker of this bank knows.
    known: TaskTypes,
    /// Those that some worker of any bank knows.
    known_anywhere: BTreeSet<Kind>,
    /// How large the workers of this bank are, and those of any.
    #[serde(default)]
    sizes: Sizes,
    #[serde(default)]
    sizes_anywhere: Sizes,
    /// The most memory that any of those has ever had.
    #[serde(default)]
    pub most_memory_mib: u32,
    /// The types that all workers of this bank know. A bank without workers goes by the other banks, and if
    /// they have none either, every type is common.
    common_types: Option<TaskTypes>,
    common: ReadyQueue,
    by_kind: BTreeMap<Kind, ReadyQueue>,
    #[serde(default)]
    large: BTreeMap<Class, ReadyQueue>,
    /// Tasks that no worker of any bank can run, and that have found no room in those.
    unsorted: ReadyQueue,
    /// Tasks that have a better place to wait now, or lie on disk among many that are cancelled. They may be
    /// millions, and move a part at a time.
    displaced: Vec<ReadyQueue>,
    /// Once the tasks in memory count for this many bytes, the worst go to disk.
    spill_above: Option<usize>,
    /// Whether a worker or a route has changed in this entry.
    is_stale: bool,
    #[serde(default)]
    pub(super) set_aside: SetAside,
}

impl Queues {
    pub fn known(&self) -> &TaskTypes {
        &self.known
    }

    pub fn sizes(&self) -> &Sizes {
        &self.sizes
    }

    /// Whether a worker of this bank can run such tasks.
    pub(super) fn can_run(&self, Class { kind, size }: Class) -> bool {
        size.map_or_else(|| self.known.contains(kind), |size| self.sizes.fit(kind, size))
    }

    /// Whether one of any bank can, even if that is out of reach just now.
    pub(super) fn can_run_anywhere(&self, Class { kind, size }: Class) -> bool {
        let is_known = || self.known_anywhere.contains(&kind);
        size.map_or_else(is_known, |size| self.sizes_anywhere.fit(kind, size))
    }

    /// Whether the cluster has workers that differ in their types.
    pub fn is_mixed(&self, directory: &Directory) -> bool {
        let others = other_banks(directory).map(|route| &route.types);
        let own = Some(&self.known).filter(|known| !known.is_empty());
        let mut all = self.common_types.iter().chain(own).chain(others);
        all.next().is_some_and(|first| all.any(|other| other != first))
    }

    /// Whether any bank is known to have a worker.
    pub fn has_workers(&self) -> bool {
        self.common_types.is_some()
    }

    pub(super) fn is_common(&self, kind: Kind) -> bool {
        self.common_types.as_ref().is_none_or(|common| common.contains(kind))
    }

    /// Whether such tasks can be handed out from here.
    pub(super) fn hands_out(&self, class: Class) -> bool {
        class.size.is_none() && self.is_common(class.kind) || self.can_run(class)
    }

    /// Where such tasks wait, if any have.
    pub(super) fn of_class(&self, class: Class) -> Option<&ReadyQueue> {
        match class.size {
            Some(_) => self.large.get(&class),
            None if self.is_common(class.kind) => Some(&self.common),
            None => self.by_kind.get(&class.kind),
        }
    }

    /// The next task of a job, of a class that is not common.
    pub(super) fn pop_of_class(&mut self, class: Class, job: JobId) -> Option<Task> {
        let tasks = match class.size {
            Some(_) => self.large.get_mut(&class),
            None => self.by_kind.get_mut(&class.kind),
        };
        tasks?.pop_next_of(job)
    }

    /// The queues that have one class each.
    fn by_class(&self) -> impl Iterator<Item = (Class, &ReadyQueue)> {
        let by_kind = self.by_kind.iter().map(|(&kind, tasks)| (kind.into(), tasks));
        by_kind.chain(self.large.iter().map(|(&class, tasks)| (class, tasks)))
    }

    /// How many tasks wait here, not counting the parked. More workers would not help those.
    pub fn len(&self) -> usize {
        self.waiting().chain(self.set_aside.pausing()).map(ReadyQueue::len).sum()
    }

    /// About how many tasks could be handed out now.
    pub fn ready(&self, throttle: &Throttle) -> usize {
        self.runnable().map(|tasks| tasks.ready(throttle)).sum()
    }

    pub fn common(&self) -> &ReadyQueue {
        &self.common
    }

    /// The queues whose tasks some worker of this bank can run.
    pub fn runnable(&self) -> impl Iterator<Item = &ReadyQueue> {
        let known = self.by_class().filter(|&(class, _)| self.can_run(class));
        known.map(|(_, tasks)| tasks).chain([&self.common])
    }

    /// The others.
    pub(super) fn unmatched(&self) -> impl Iterator<Item = (Class, &ReadyQueue)> {
        self.by_class().filter(|&(class, _)| !self.can_run(class))
    }

    /// Those that have no queue of their own kind.
    pub(super) fn unsorted(&self) -> &ReadyQueue {
        &self.unsorted
    }

    /// Every queue, those whose tasks are on their way to another included.
    pub(super) fn all(&self) -> impl Iterator<Item = &ReadyQueue> {
        self.waiting().chain(self.set_aside.iter())
    }

    /// All but those that are set aside.
    pub(super) fn waiting(&self) -> impl Iterator<Item = &ReadyQueue> {
        self.by_class()
            .map(|(_, tasks)| tasks)
            .chain(&self.displaced)
            .chain([&self.common, &self.unsorted])
    }

    pub(super) fn all_mut(&mut self) -> impl Iterator<Item = &mut ReadyQueue> {
        self.by_kind
            .values_mut()
            .chain(self.large.values_mut())
            .chain(&mut self.displaced)
            .chain([&mut self.common, &mut self.unsorted])
            .chain(self.set_aside.iter_mut())
    }

    /// The queues that small tasks are handed out from, each with its kind unless it is the common one.
    pub(super) fn by_kind_mut(&mut self) -> impl Iterator<Item = (Option<Kind>, &mut ReadyQueue)> {
        let by_kind = self.by_kind.iter_mut().map(|(&kind, tasks)| (Some(kind), tasks));
        by_kind.chain([(None, &mut self.common)])
    }

    pub(super) fn large_mut(&mut self) -> impl Iterator<Item = &mut ReadyQueue> {
        self.large.values_mut()
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut ReadyQueue> {
        self.by_kind
            .values_mut()
            .chain(self.large.values_mut())
            .chain([&mut self.common, &mut self.unsorted])
            .chain(self.set_aside.iter_mut())
    }

    /// The same without those that are set aside.
    pub(super) fn ready_mut(&mut self) -> impl Iterator<Item = &mut ReadyQueue> {
        self.by_kind
            .values_mut()
            .chain(self.large.values_mut())
            .chain([&mut self.common, &mut self.unsorted])
    }

    pub(super) fn unpark(&mut self, job: JobId) {
        self.displaced.splice(..0, self.set_aside.take_parked(job));
    }

    /// Displaces the tasks whose pause is over.
    pub(super) fn end_pauses(&mut self, now_ms: u64) {
        // The last moves first, so in a long outage the oldest would never move if these went there.
        self.displaced.splice(..0, self.set_aside.take_due(now_ms));
    }

    pub(super) fn push(&mut self, task: Task) {
        let class = task.class();
        let has_room = |queues: usize| {
            queues < self.known_anywhere.len() + UNKNOWN_KINDS || self.can_run_anywhere(class)
        };
        let queue = match class.size {
            None if self.is_common(class.kind) => &mut self.common,
            None if has_room(self.by_kind.len()) => self.by_kind.entry(class.kind).or_default(),
            None => self.by_kind.get_mut(&class.kind).unwrap_or(&mut self.unsorted),
            Some(_) if has_room(self.large.len()) => self.large.entry(class).or_default(),
            Some(_) => self.large.get_mut(&class).unwrap_or(&mut self.unsorted),
        };
        queue.push(&task.label(), task);
    }

    /// Adds children of a common kind that all have this label, without unpacking them.
    pub(super) fn push_children(&mut self, label: &Label, child_batch: ChildBatch) {
        self.common.push_children(label, child_batch);
    }

    /// The next task of a job, from whichever queue has one.
    pub(super) fn pop_next_of(&mut self, job: JobId) -> Option<Task> {
        self.iter_mut().find_map(|tasks| tasks.pop_next_of(job))
    }

    /// Up to `most` of a job's tasks with a priority `above` that, for a worker that `can_run` them.
    /// Beyond the first, they are no larger than `budget` allows.
    pub(super) fn take_best(
        &mut self,
        job: JobId,
        above: Option<i32>,
        most: usize,
        can_run: impl Fn(Kind) -> bool,
        budget: &mut Budget,
    ) -> Vec<Task> {
        let mut taken = Vec::new();
        for queue in self.ready_mut() {
            let wanted = most - taken.len();
            for _ in 0..queue.count(job, above, wanted).min(wanted) {
                if budget.is_spent() && !taken.is_empty() {
                    return taken;
                }
                let task = queue.pop_next_of(job).expect("it was just counted");
                if !can_run(task.kind) || task.is_large() {
                    queue.push(&task.label(), task);
                    break;
                }
                budget.spend(0, task.payload.len());
                taken.push(task);
            }
        }
        taken
    }

    /// Takes out tasks of the scopes that are cancelled. If some of `budget` is left, those were all.
    pub(super) fn take_members(
        &mut self,
        is_cancelled: impl Fn(ScopeId) -> bool + Copy,
        budget: &mut Budget,
    ) -> Vec<Task> {
        let has_spills = self.spills().next().is_some();
        let (mut members, mut has_read) = (Vec::new(), false);
        for tasks in self.iter_mut() {
            members.extend(tasks.take_of_scopes(is_cancelled, budget.left() - members.len()));
            if members.is_empty() && !has_read && tasks.recall_members(is_cancelled) {
                (members, has_read) = (tasks.take_of_scopes(is_cancelled, budget.left()), true);
            }
        }
        // More may be on disk, or have just come from there in the place of these.
        let must_look_again = has_read || has_spills && !members.is_empty();
        budget.spend(if must_look_again { budget.left() } else { members.len() }, 0);
        members
    }

    /// A worker has joined or gone, or something has changed at another bank.
    pub(super) fn note_change(&mut self) {
        self.is_stale = true;
    }

    /// Displaces the tasks that have a better place to wait, now that the workers have changed.
    pub(super) fn rematch(&mut self, identities: &Identities, directory: &Directory) {
        self.by_kind.retain(|_, tasks| !tasks.is_empty());
        self.large.retain(|_, tasks| !tasks.is_empty());
        if !std::mem::take(&mut self.is_stale) {
            return;
        }
        let is_less_common = self.count_types(identities, directory);
        let is_larger = self.count_sizes(identities, directory);
        if (self.count_kinds_anywhere(directory) || is_larger) && !self.unsorted.is_empty() {
            self.displaced.push(std::mem::take(&mut self.unsorted));
        }
        if is_less_common {
            self.displaced.push(std::mem::take(&mut self.common));
        }
        for (kind, tasks) in std::mem::take(&mut self.by_kind) {
            if self.is_common(kind) {
                self.displaced.push(tasks);
            } else {
                self.by_kind.insert(kind, tasks);
            }
        }
    }

    pub fn has_displaced(&self) -> bool {
        !self.displaced.is_empty()
    }

    /// Displaces the tasks that lie on disk among `fewest` or more cancelled ones, which then need not be read.
    pub(super) fn displace_to_sift(&mut self, cancelled: &Cancelled, fewest: usize) {
        let spills = self.ready_mut().filter_map(|it| it.take_spills_to_sift(cancelled, fewest));
        let spills = Vec::from_iter(spills);
        self.displaced.extend(spills);
    }

    pub(super) fn pop_displaced(
        &mut self,
        cancelled: &Cancelled,
        budget: &mut Budget,
        deferred: &mut DeferredWork,
    ) -> Option<Task> {
        loop {
            match self.displaced.last_mut()?.pop_to_move(cancelled, budget, deferred) {
                Some(task) => return Some(task),
                None if budget.is_spent() => return None,
                None => _ = self.displaced.pop(),
            }
        }
    }

    pub(super) fn spills(&self) -> impl Iterator<Item = (JobId, &Spill)> {
        self.all().flat_map(ReadyQueue::spills)
    }

    /// What each job's tasks count against the limit on disk.
    pub fn disk_sizes(&self) -> impl Iterator<Item = MemorySize> {
        let bytes = |it: &Spill| (it.blobs.bytes() as usize).max(it.blobs.count() * MIN_BLOB_BYTES);
        self.spills().map(move |(job, spill)| (job, bytes(spill)))
    }

    pub fn spill_above(&self) -> Option<usize> {
        self.spill_above
    }

    pub(super) fn set_spill_above(&mut self, bytes: Option<usize>) {
        self.spill_above = bytes;
    }

    /// Whether [`Queues::spill`] would move tasks to disk.
    pub(super) fn must_spill(&self, cancelled: &Cancelled) -> bool {
        self.next_to_spill(cancelled).is_some()
    }

    /// Moves one run of tasks to disk, if too many wait in memory.
    pub(super) fn spill(&mut self, cancelled: &Cancelled, budget: Budget, turn: u64) {
        match self.next_to_spill(cancelled) {
            Some((queue, job)) => {
                self.iter_mut().nth(queue).expect("it was just seen").spill(job, budget)
            }
            None => self.iter_mut().for_each(|tasks| tasks.recall_worn(turn)),
        }
    }

    /// One of [`Queues::iter_mut`], and the job that has more in it than any has in any.
    fn next_to_spill(&self, cancelled: &Cancelled) -> Option<(usize, JobId)> {
        let most = self.spill_above?;
        let queues = || {
            self.by_class()
                .map(|(_, tasks)| tasks)
                .chain([&self.common, &self.unsorted])
                .chain(self.set_aside.iter())
                .enumerate()
        };
        if queues().map(|(_, tasks)| tasks.most_bytes()).sum::<usize>() <= most {
            return None;
        }
        let (mut total, mut largest) = (0, None);
        for (queue, tasks) in queues() {
            for (job, bytes) in tasks.sizes().filter(|(job, _)| !cancelled.contains(job)) {
                total += bytes;
                if bytes >= most / SMALLEST_PART && tasks.in_memory().count(job, None, 2) >= 2 {
                    largest = largest.max(Some((bytes, queue, job)));
                }
            }
        }
        largest.filter(|_| total > most).map(|(_, queue, job)| (queue, job))
    }

    /// Says whether any is new.
    fn count_kinds_anywhere(&mut self, directory: &Directory) -> bool {
        let all = directory.routes().iter().map(|route| &route.types).chain([&self.known]);
        let kinds = all.flat_map(|types| types.iter().map(|(kind, _)| kind)).collect();
        let before = std::mem::replace(&mut self.known_anywhere, kinds);
        !self.known_anywhere.is_subset(&before)
    }

    /// Says whether some task fits now that did not.
    fn count_sizes(&mut self, identities: &Identities, directory: &Directory) -> bool {
        let profiles = workers(identities).map(|(_, it)| (&it.profile.types, it.profile.size()));
        let mut profiles = Vec::from_iter(profiles);
        profiles.dedup();
        let here =
            profiles.iter().flat_map(|&(types, size)| types.iter().map(move |it| (it.0, size)));
        self.sizes = here.collect();
        let all = directory.routes().iter().map(|route| &route.sizes).chain([&self.sizes]);
        let before =
            std::mem::replace(&mut self.sizes_anywhere, all.flat_map(Sizes::iter).collect());
        let memory = self.sizes_anywhere.iter().map(|(_, size)| size.memory_mib);
        self.most_memory_mib = memory.fold(self.most_memory_mib, u32::max);
        self.sizes_anywhere.iter().any(|(kind, size)| !before.fit(kind, size))
    }

    /// Says whether a type has stopped being common.
    fn count_types(&mut self, identities: &Identities, directory: &Directory) -> bool {
        let mut takers: Vec<_> = workers(identities).map(|(_, it)| &it.profile.types).collect();
        takers.dedup();
        self.known = takers.iter().flat_map(|types| types.iter()).collect();
        if takers.is_empty() {
            takers.extend(other_banks(directory).map(|route| &route.types));
        }
        let is_common = |&(kind, _): &(Kind, &str)| takers.iter().all(|types| types.contains(kind));
        let common = takers.first().map(|types| types.iter().filter(is_common).collect());
        match std::mem::replace(&mut self.common_types, common) {
            Some(before) => before.iter().any(|(kind, _)| !self.is_common(kind)),
            None => self.common_types.is_some(),
        }
    }
}

pub(super) fn workers(identities: &Identities) -> impl Iterator<Item = (&WorkerId, &Identity)> {
    identities.live.iter().filter(|(_, identity)| identity.profile.runs_tasks())
}

/// The banks that have workers, and can be reached.
pub(super) fn other_banks(directory: &Directory) -> impl Iterator<Item = &Route> + Clone {
    directory.routes().iter().filter(|route| route.open && !route.types.is_empty())
}

pub(super) fn banks_that_run(
    directory: &Directory,
    class: Class,
) -> impl Iterator<Item = BankId> + Clone {
    other_banks(directory).filter(move |route| route.can_run(class)).map(|route| route.info.id)
}

#[test]
fn the_common_queue_never_has_a_task_that_some_worker_cannot_run() {
    use allback_protocol::message::Profile;

    let (mut queues, mut identities) = (Queues::default(), Identities::default());
    let (bank, kinds) = (BankId::FIRST, [Kind(0), Kind(1 << 32)]);
    let mut ledger = allback_credit::Ledger::new(bank, 64);
    for kind in kinds {
        queues.push(Task::first(
            ledger.open(),
            kind,
            Vec::new(),
            &[],
            WorkerId { bank, serial: 0 },
        ));
    }
    for (serial, known, common) in [(0, 2, 2), (1, 1, 1)] {
        let types = kinds[..known].iter().map(|&kind| (kind, "task")).collect();
        let (nonce, host, pid, disk, inbox) = Default::default();
        let profile =
            Profile { nonce, host, pid, slots: 1, disk, inbox, types, memory: Default::default() };
        identities.add(WorkerId { bank, serial }, profile, Default::default());
        queues.note_change();
        queues.rematch(&identities, &Directory::default());
        let ((cancelled, mut deferred), mut budget) = (Default::default(), Budget::new(usize::MAX));
        while let Some(task) = queues.pop_displaced(&cancelled, &mut budget, &mut deferred) {
            queues.push(task);
        }
        assert_eq!((queues.common().len(), queues.len()), (common, 2));
    }
}
