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
use allback_protocol::size::{Class, Sizes};
use allback_protocol::task::Kind;
use allback_protocol::{BankId, JobId, WorkerId};
use serde::{Deserialize, Serialize};

use super::cancelled::Cancelled;
use super::deferred::Budget;
use super::directory::{Directory, Route};
use super::identities::{Identities, Identity};
use super::job_part::JobParts;
use super::levels::End;
use super::ready_queue::ReadyQueue;
use super::set_aside::SetAside;
use super::sticky::Sticky;
use super::task::Task;
use super::windows::Windows;
use crate::command::Vacancy;

/// A job that has less than this part of what may wait in memory would make only tiny files.
const SMALLEST_PART: usize = 64;
/// Even those go to disk once half the limit on the frontier waits, down to this size. Each file takes memory too.
const SMALLEST_BYTES: usize = 8 << 10;
/// Below this size, a file's record would take about as much memory as the file frees.
const TINIEST_BYTES: usize = 2 << 10;
/// What it costs to make a file, besides its tasks.
const FILE_UNITS: usize = 128;
/// So many kinds that no worker knows are sure to have queues of their own.
const UNKNOWN_KINDS: usize = 64;
/// Beyond so many, the sizes of workers are forgotten for the types that none knows any more.
const SIZES_REMEMBERED: usize = 4096;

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
    /// The largest that those have ever been.
    #[serde(default)]
    sizes_ever: Sizes,
    /// All that a state of 6b514bc1 knows of that.
    #[serde(default)]
    most_memory_mib: u32,
    /// The types that all workers of this bank know. A bank without workers goes by the other banks, and if
    /// they have none either, every type is common.
    common_types: Option<TaskTypes>,
    /// Whether all workers of the default pool have the same types in it, in every bank.
    #[serde(default)]
    pub is_default_pool_alike: bool,
    common: ReadyQueue,
    by_kind: BTreeMap<Kind, ReadyQueue>,
    #[serde(default)]
    large: BTreeMap<Class, ReadyQueue>,
    /// Tasks that no worker of any bank can run, and that have found no room in those.
    unsorted: ReadyQueue,
    /// Tasks that have a better place to wait now. They may be millions, and move a part at a time.
    displaced: Vec<ReadyQueue>,
    /// The kinds whose clean-ups among those are dropped as they move.
    #[serde(default)]
    written_off: BTreeSet<Kind>,
    /// Once the tasks in memory count for this many bytes, the worst go to disk.
    spill_above: Option<usize>,
    /// How much the whole frontier may take in memory, if tasks go to disk.
    #[serde(default)]
    pub frontier_limit: Option<usize>,
    /// Whether a worker or a route has changed in this entry.
    is_stale: bool,
    #[serde(default)]
    pub(super) set_aside: SetAside,
    /// With the time at which it lapses.
    #[serde(default)]
    pub(super) vacancy: Option<(Vacancy, u64)>,
    #[serde(default)]
    pub(super) sticky: Sticky,
}

impl Queues {
    pub(super) fn new(parts: &mut JobParts) -> Queues {
        let (common, unsorted) = (ReadyQueue::new(parts), ReadyQueue::new(parts));
        Queues { common, unsorted, ..Queues::default() }
    }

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

    /// Whether the cluster has ever had a worker that was large enough for such tasks, and knew their type.
    pub fn has_ever_fitted(&self, Class { kind, size }: Class) -> bool {
        size.is_some_and(|it| {
            self.sizes_ever.fit(kind, it) || it.memory_mib <= self.most_memory_mib
        })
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
    pub(super) fn of_class(&self, class: Class) -> Option<ReadyQueue> {
        match class.size {
            Some(_) => self.large.get(&class).copied(),
            None if self.is_common(class.kind) => Some(self.common),
            None => self.by_kind.get(&class.kind).copied(),
        }
    }

    /// The next task of a job, of a class that is not common.
    pub(super) fn pop_of_class(
        &self,
        parts: &mut JobParts,
        class: Class,
        job: JobId,
    ) -> Option<Task> {
        self.of_class(class).filter(|&queue| queue != self.common)?.pop_next_of(parts, job)
    }

    /// The queues that have one class each.
    pub(super) fn by_class(&self) -> impl Iterator<Item = (Class, ReadyQueue)> {
        let by_kind = self.by_kind.iter().map(|(&kind, &tasks)| (kind.into(), tasks));
        by_kind.chain(self.large())
    }

    /// How many tasks wait here, not counting those that are parked or put off. More workers would not help those.
    pub fn len(&self, parts: &JobParts) -> usize {
        self.waiting().chain(self.set_aside.pausing_briefly()).map(|tasks| tasks.len(parts)).sum()
    }

    /// How many tasks could be handed out now.
    pub fn ready(&self, parts: &JobParts, windows: &Windows) -> usize {
        self.runnable().map(|tasks| tasks.ready(parts, windows)).sum()
    }

    /// Whether any could, here or at another bank.
    pub fn has_ready(&self, parts: &JobParts, windows: &Windows) -> bool {
        self.in_place().any(|tasks| tasks.ready(parts, windows) > 0)
    }

    pub fn common(&self) -> ReadyQueue {
        self.common
    }

    /// The queues whose tasks some worker of this bank can run.
    pub fn runnable(&self) -> impl Iterator<Item = ReadyQueue> {
        let known = self.by_class().filter(|&(class, _)| self.can_run(class));
        known.map(|(_, tasks)| tasks).chain([self.common])
    }

    /// The others.
    pub(super) fn unmatched(&self) -> impl Iterator<Item = (Class, ReadyQueue)> {
        self.by_class().filter(|&(class, _)| !self.can_run(class))
    }

    /// Those that have no queue of their own kind.
    pub(super) fn unsorted(&self) -> ReadyQueue {
        self.unsorted
    }

    /// All but those that are set aside.
    pub(super) fn waiting(&self) -> impl Iterator<Item = ReadyQueue> {
        self.in_place().chain(self.displaced.iter().copied()).chain(self.sticky.all())
    }

    /// All but those that are displaced.
    pub(super) fn staying(&self) -> impl Iterator<Item = ReadyQueue> {
        self.in_place().chain(self.set_aside.iter()).chain(self.sticky.staying())
    }

    /// Those that are neither, and not sticky.
    pub(super) fn in_place(&self) -> impl Iterator<Item = ReadyQueue> {
        self.by_class().map(|(_, tasks)| tasks).chain([self.common, self.unsorted])
    }

    /// The queues that small tasks are handed out from, each with its kind unless it is the common one.
    pub fn small(&self) -> impl Iterator<Item = (Option<Kind>, ReadyQueue)> {
        let by_kind = self.by_kind.iter().map(|(&kind, &tasks)| (Some(kind), tasks));
        by_kind.chain([(None, self.common)])
    }

    pub(super) fn large(&self) -> impl Iterator<Item = (Class, ReadyQueue)> {
        self.large.iter().map(|(&class, &tasks)| (class, tasks))
    }

    pub(super) fn unpark(&mut self, job: JobId) {
        self.displaced.splice(..0, self.set_aside.take_parked(job));
    }

    /// Has the clean-ups of this kind sorted out of the queues in which tasks wait for a worker that matches.
    pub(super) fn write_off_cleanups(&mut self, parts: &mut JobParts, kind: Kind) {
        if !self.known_anywhere.contains(&kind) {
            self.written_off.insert(kind);
            self.displaced.extend(self.by_kind.remove(&kind));
            self.displaced.push(std::mem::replace(&mut self.unsorted, ReadyQueue::new(parts)));
        }
    }

    /// Whether a displaced task is one of those. A worker that has come meanwhile still gets it.
    pub(super) fn is_written_off(&self, task: &Task) -> bool {
        task.is_cleanup()
            && self.written_off.contains(&task.kind)
            && !self.can_run_anywhere(task.class())
    }

    /// Displaces the tasks whose pause is over.
    pub(super) fn end_pauses(&mut self, now_ms: u64) {
        // The last moves first, so in a long outage the oldest would never move if these went there.
        self.displaced.splice(..0, self.set_aside.take_due(now_ms));
    }

    pub(super) fn push(&mut self, parts: &mut JobParts, task: Task) {
        self.queue_for(parts, task.class()).push(parts, task);
    }

    /// Where such tasks are to wait.
    pub(super) fn queue_for(&mut self, parts: &mut JobParts, class: Class) -> ReadyQueue {
        self.of_class(class).unwrap_or_else(|| {
            let queues = if class.size.is_some() { self.large.len() } else { self.by_kind.len() };
            let has_room = queues < self.known_anywhere.len() + UNKNOWN_KINDS;
            match class.size {
                _ if !has_room && !self.can_run_anywhere(class) => self.unsorted,
                Some(_) => *self.large.entry(class).or_insert(ReadyQueue::new(parts)),
                None => *self.by_kind.entry(class.kind).or_insert(ReadyQueue::new(parts)),
            }
        })
    }

    /// The next task of a job, from whichever queue has one.
    pub(super) fn pop_next_of(&self, parts: &mut JobParts, job: JobId) -> Option<Task> {
        self.staying().find_map(|tasks| tasks.pop_next_of(parts, job))
    }

    /// Up to `most` of a job's tasks with a priority `above` that, for a worker that `can_run` them.
    /// Beyond the first, they are no larger than `budget` allows.
    pub(super) fn take_best(
        &self,
        parts: &mut JobParts,
        job: JobId,
        above: Option<i32>,
        most: usize,
        can_run: impl Fn(Kind) -> bool,
        budget: &mut Budget,
    ) -> Vec<Task> {
        let mut taken = Vec::new();
        for queue in self.in_place() {
            let wanted = most - taken.len();
            for _ in 0..queue.of(parts, job).map_or(0, |it| it.count(above, wanted).min(wanted)) {
                if budget.is_spent() && !taken.is_empty() {
                    return taken;
                }
                let suits = |task: &Task| can_run(task.kind) && !task.is_large();
                let Some(task) = queue.pop_if(parts, job, End::Next, suits) else { break };
                budget.spend(0, task.payload.len());
                taken.push(task);
            }
        }
        taken
    }

    /// A worker has joined or gone, or something has changed at another bank.
    pub(super) fn note_change(&mut self) {
        self.is_stale = true;
    }

    /// Displaces the tasks that have a better place to wait, now that the workers have changed.
    pub(super) fn rematch(
        &mut self,
        parts: &mut JobParts,
        identities: &Identities,
        directory: &Directory,
        now_ms: u64,
    ) {
        self.by_kind.retain(|_, tasks| !tasks.is_empty(parts));
        self.large.retain(|_, tasks| !tasks.is_empty(parts));
        if self.is_stale || self.sticky.due_at_ms().is_some_and(|at| now_ms >= at) {
            self.sticky.rematch(directory, now_ms);
        }
        if !std::mem::take(&mut self.is_stale) {
            return;
        }
        let is_less_common = self.count_types(identities, directory);
        let is_larger = self.count_sizes(identities, directory);
        if (self.count_kinds_anywhere(directory) || is_larger) && !self.unsorted.is_empty(parts) {
            self.displaced.push(std::mem::replace(&mut self.unsorted, ReadyQueue::new(parts)));
        }
        if is_less_common {
            self.displaced.push(std::mem::replace(&mut self.common, ReadyQueue::new(parts)));
        }
        for (kind, tasks) in std::mem::take(&mut self.by_kind) {
            if self.is_common(kind) {
                self.displaced.push(tasks);
            } else {
                self.by_kind.insert(kind, tasks);
            }
        }
    }

    /// Whether tasks wait here that only this worker may have.
    pub fn wait_for(&self, worker: WorkerId) -> bool {
        self.sticky.wait_for(worker)
    }

    /// Whether some can move now.
    pub(super) fn has_displaced(&self, parts: &JobParts) -> bool {
        ReadyQueue::next_to_empty(&self.displaced, parts).is_some()
    }

    pub(super) fn is_displaced(&self, queue: ReadyQueue) -> bool {
        self.displaced.contains(&queue) || self.sticky.is_moving(queue)
    }

    pub(super) fn pop_displaced(
        &mut self,
        parts: &mut JobParts,
        budget: &mut Budget,
    ) -> Option<Task> {
        while let Some(at) = ReadyQueue::next_to_empty(&self.displaced, parts) {
            if !self.displaced[at].is_empty(parts) {
                return self.displaced[at].pop_to_move(parts, budget);
            }
            self.displaced.remove(at);
        }
        if self.displaced.is_empty() {
            self.written_off.clear();
        }
        None
    }

    pub fn spill_above(&self) -> Option<usize> {
        self.spill_above
    }

    pub(super) fn set_spill_above(&mut self, bytes: Option<usize>) {
        self.spill_above = bytes;
    }

    /// Whether [`Queues::spill`] would move tasks to disk.
    pub(super) fn must_spill(&self, parts: &JobParts, cancelled: &Cancelled) -> bool {
        !self.next_to_spill(parts, cancelled).is_empty()
    }

    /// Moves tasks to disk, if too many wait in memory. Or else frees some of the disk that is taken by
    /// tasks which have been read.
    pub(super) fn spill(
        &self,
        parts: &mut JobParts,
        cancelled: &Cancelled,
        mut budget: Budget,
        turn: u64,
    ) {
        let next = self.next_to_spill(parts, cancelled);
        for &(bytes, job, queue) in &next {
            // No worker is about to ask for tasks that are set aside. They are spread over dozens of queues, and
            // half of one at a time would make many small runs, each of which takes memory too.
            let is_scattered = next.len() > 1 || self.set_aside.iter().any(|it| it == queue);
            let left = parts.change_queue(job, queue, |tasks, members| {
                tasks.move_to_disk(
                    Budget::new(budget.left()),
                    if is_scattered { 8 } else { 2 },
                    members,
                );
                tasks.bytes()
            });
            // A small task costs twice what its bytes do.
            budget.spend(FILE_UNITS, 2 * bytes.saturating_sub(left));
            if budget.is_spent() {
                break;
            }
        }
        if next.is_empty()
            && let Some((job, queue)) = parts.spilled_in_turn(turn)
            && !self.is_displaced(queue)
            && !parts.is_still(job)
        {
            parts.change_queue(job, queue, |tasks, members| tasks.recall_worn(members));
        }
    }

    /// How much each job has in each queue that is due, the most first. That is only one, unless memory is getting scarce.
    fn next_to_spill(
        &self,
        parts: &JobParts,
        cancelled: &Cancelled,
    ) -> Vec<(usize, JobId, ReadyQueue)> {
        let Some(most) = self.spill_above.filter(|&most| parts.queued_bytes() > most) else {
            return Vec::new();
        };
        let (mut total, mut all) = (0, Vec::new());
        for queue in self.staying().chain(self.sticky.yet_to_move(parts)) {
            for (job, tasks) in queue.jobs(parts).filter(|(job, _)| !cancelled.contains(job)) {
                total += tasks.bytes() + tasks.cleanup_bytes();
                all.extend((tasks.holdings().len() >= 2).then_some((tasks.bytes(), job, queue)));
            }
        }
        let limit = self.frontier_limit.unwrap_or(usize::MAX);
        let is_scarce = total > limit / 2;
        match all.iter().max().filter(|_| total > most) {
            Some(&largest) if largest.0 >= most / SMALLEST_PART && !is_scarce => vec![largest],
            Some(_) if is_scarce => {
                all.sort_unstable_by(|a, b| b.cmp(a));
                // However small a file is, it counts 1 MiB on disk. So tiny queues go only while too much would stay.
                let (smallest, may_stay) =
                    (SMALLEST_BYTES.min(most / SMALLEST_PART), limit / 8 * 3);
                let mut rest: usize = all.iter().map(|&(bytes, ..)| bytes).sum();
                all.retain(|&(bytes, ..)| {
                    let is_due = bytes >= smallest || bytes >= TINIEST_BYTES && rest > may_stay;
                    rest -= bytes;
                    is_due
                });
                all
            }
            _ => Vec::new(),
        }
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
        let is_full = self.sizes_ever.iter().count() > SIZES_REMEMBERED;
        let is_kept = |&(kind, _): &_| !is_full || self.sizes_anywhere.of(kind).next().is_some();
        let ever = self.sizes_ever.iter().filter(is_kept).chain(self.sizes_anywhere.iter());
        self.sizes_ever = ever.collect();
        self.sizes_anywhere.iter().any(|(kind, size)| !before.fit(kind, size))
    }

    /// Says whether a type has stopped being common.
    fn count_types(&mut self, identities: &Identities, directory: &Directory) -> bool {
        let mut takers: Vec<_> = workers(identities).map(|(_, it)| &it.profile.types).collect();
        takers.dedup();
        self.known = takers.iter().flat_map(|types| types.iter()).collect();
        let all = takers.iter().copied().chain(other_banks(directory).map(|route| &route.types));
        let mut all = all.filter(|types| types.unpooled().next().is_some());
        self.is_default_pool_alike =
            all.next().is_some_and(|first| all.all(|it| it.unpooled().eq(first.unpooled())));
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

    let parts = &mut JobParts::default();
    let (mut queues, mut identities) = (Queues::new(parts), Identities::default());
    let (bank, kinds) = (BankId::FIRST, [Kind(0), Kind(1 << 32)]);
    let mut ledger = allback_credit::Ledger::new(bank, 64);
    for kind in kinds {
        queues.push(
            parts,
            Task::first(ledger.open(), kind, Vec::new(), &[], WorkerId { bank, serial: 0 }),
        );
    }
    for (serial, known, common) in [(0, 2, 2), (1, 1, 1)] {
        let types = kinds[..known].iter().map(|&kind| (kind, "task")).collect();
        let (nonce, host, pid, disk, inbox) = Default::default();
        let profile =
            Profile { nonce, host, pid, slots: 1, disk, inbox, types, memory: Default::default() };
        identities.add(WorkerId { bank, serial }, profile, Default::default());
        queues.note_change();
        queues.rematch(parts, &identities, &Directory::new(BankId::FIRST), 0);
        while let Some(task) = queues.pop_displaced(parts, &mut Budget::new(usize::MAX)) {
            queues.push(parts, task);
        }
        assert_eq!((queues.common().len(parts), queues.len(parts)), (common, 2));
    }
}

#[test]
fn a_task_waits_for_a_larger_workers_return_only_if_that_had_its_type_and_its_slots() {
    use allback_protocol::message::Profile;
    use allback_protocol::size::{Memory, Size};

    let (bank, kinds) = (BankId::FIRST, [Kind(0), Kind(1 << 32)]);
    let mut queues = Queues::new(&mut JobParts::default());
    for (kind, slots, mib) in [(0, 1, 500), (1, 4, 900), (0, 4, 200)] {
        let types = [(kinds[kind], "task")].into_iter().collect();
        let (nonce, host, pid, disk, inbox, killed) = Default::default();
        let memory = Memory { limit_mib: Some(mib), killed };
        let profile = Profile { nonce, host, pid, slots, disk, inbox, types, memory };
        let mut identities = Identities::default();
        identities.add(WorkerId { bank, serial: 0 }, profile, Default::default());
        queues.count_sizes(&identities, &Directory::new(bank));
    }
    let has_fitted = |(extra_slots, memory_mib)| {
        queues
            .has_ever_fitted(Class { kind: kinds[0], size: Some(Size { extra_slots, memory_mib }) })
    };
    assert_eq!([(0, 201), (3, 201), (0, 501)].map(has_fitted), [true, false, false]);
}

#[test]
fn a_job_keeps_its_turn_when_its_only_task_cannot_be_passed() {
    let parts = &mut JobParts::default();
    let (mut queues, bank) = (Queues::new(parts), BankId::FIRST);
    let mut ledger = allback_credit::Ledger::new(bank, 64);
    let mut add_job = |parts: &mut JobParts| {
        let task =
            Task::first(ledger.open(), Kind(0), Vec::new(), &[], WorkerId { bank, serial: 0 });
        let job = task.job();
        queues.push(parts, task);
        job
    };
    let jobs = [(); 20].map(|()| add_job(parts));
    let turns = |parts: &JobParts| Vec::from_iter(queues.common().by_owner(parts).flatten());
    let before = turns(parts);
    assert_eq!(before.len(), jobs.len());
    for job in jobs {
        let budget = &mut Budget::new(usize::MAX);
        assert!(queues.take_best(parts, job, None, 1, |_| false, budget).is_empty());
        assert_eq!(turns(parts), before);
    }
}
