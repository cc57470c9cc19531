//! The tasks that a bank has given one worker, or that the worker has logged for itself.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasherDefault, Hasher};

use allback_credit::Ledger;
use allback_protocol::commit::Hindrance;
use allback_protocol::{AccountId, EscrowId, ScopeId, TaskId};
use serde::{Deserialize, Serialize};

use super::sizes::SizesByJob;
use super::task::Task;

/// One worker's tasks. Their order means nothing, and differs between replicas.
///
/// Worker and bank number them alike, by counting, so no number is given twice. All else here sums
/// them up for questions that must not look at every task, and changes only as one comes or goes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct HeldTasks {
    by_id: HashMap<TaskId, Task, BuildHasherDefault<InOrder>>,
    delivered: u64,
    logged: u64,
    /// The serial numbers under which the worker has claimed some.
    claims: BTreeMap<TaskId, u64>,
    /// Those that [keep failing](Task::trouble).
    hindered: BTreeSet<TaskId>,
    #[serde(default)]
    large: BTreeSet<TaskId>,
    sizes: SizesByJob,
    /// How many each job has.
    #[serde(default)]
    counts: SizesByJob,
    /// How many are in each scope or escrow.
    scopes: BTreeMap<ScopeId, u32>,
    keyed: u32,
    #[serde(default)]
    sticky: u32,
    /// How many of those each job has.
    #[serde(default)]
    sticky_counts: SizesByJob,
    #[serde(default)]
    trail: u64,
    /// The members of escrows that this entry has delivered, and that the worker has not claimed. Empty between entries.
    #[serde(default)]
    new_members: Vec<TaskId>,
}

impl HeldTasks {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn get(&self, id: &TaskId) -> Option<&Task> {
        self.by_id.get(id)
    }

    /// For its history, or to split its shares.
    pub(super) fn get_mut(&mut self, id: &TaskId) -> Option<&mut Task> {
        self.by_id.get_mut(id)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&TaskId, &Task)> {
        self.by_id.iter()
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (&TaskId, &mut Task)> {
        self.by_id.iter_mut()
    }

    pub fn values(&self) -> impl Iterator<Item = &Task> {
        self.by_id.values()
    }

    /// How many tasks have ever been delivered to the worker.
    pub fn delivered(&self) -> u64 {
        self.delivered
    }

    /// A hash of all the tasks that it has ever held, in their order, for the [checksum](super::checksum).
    pub(super) fn trail(&self) -> u64 {
        self.trail
    }

    /// How many it has ever logged for itself.
    pub(super) fn logged(&self) -> u64 {
        self.logged
    }

    /// The serial number under which the worker has claimed a task, if it has.
    pub fn claim(&self, id: TaskId) -> Option<u64> {
        self.claims.get(&id).copied()
    }

    /// How many are here for their key.
    pub(super) fn keyed(&self) -> u32 {
        self.keyed
    }

    pub fn sticky(&self) -> u32 {
        self.sticky
    }

    pub(super) fn sticky_counts(&self) -> &SizesByJob {
        &self.sticky_counts
    }

    pub fn sizes(&self) -> &SizesByJob {
        &self.sizes
    }

    pub fn counts(&self) -> &SizesByJob {
        &self.counts
    }

    /// An older release kept no counts.
    pub(super) fn recount(&mut self) {
        (self.counts, self.sticky_counts) = Default::default();
        self.by_id.values().for_each(|task| self.counts.add((task.job(), 1)));
        let sticky = self.by_id.values().filter(|task| task.is_sticky());
        sticky.for_each(|task| self.sticky_counts.add((task.job(), 1)));
    }

    pub(super) fn troubled(&self) -> impl Iterator<Item = &Task> {
        self.hindered.iter().filter_map(|id| self.get(id))
    }

    /// Those that need more than any one slot.
    pub fn large(&self) -> impl Iterator<Item = &Task> {
        self.large.iter().filter_map(|id| self.get(id))
    }

    /// Hands the worker a task. The server sends it, and sends it again until the worker has it.
    pub(super) fn deliver(&mut self, task: Task, keyed: bool) {
        self.new_members.extend(task.escrow().map(|_| TaskId::delivered(self.delivered)));
        self.deliver_as_it_is(task, keyed);
    }

    fn deliver_as_it_is(&mut self, mut task: Task, keyed: bool) {
        task.keyed = keyed;
        self.keyed += u32::from(keyed);
        self.insert(TaskId::delivered(self.delivered), task);
        self.delivered += 1;
    }

    /// The same for a task that it has borrowed, and may have run already.
    pub(super) fn deliver_claimed(&mut self, task: Task, serial: u64) {
        self.claims.insert(TaskId::delivered(self.delivered), serial);
        self.deliver_as_it_is(task, false);
    }

    /// Takes the tasks that this entry has delivered out of the escrows that are firm. The worker has not seen them yet.
    pub(super) fn shed_escrows(&mut self, is_firm: impl Fn(EscrowId) -> bool, ledger: &mut Ledger) {
        while let Some(id) = self.new_members.pop() {
            let task = self.by_id.get_mut(&id);
            let Some(task) = task.filter(|it| it.escrow().is_some_and(&is_firm)) else { continue };
            self.sizes.remove(task.memory_size());
            let share = task.leave_escrow().expect("it was just seen");
            self.sizes.add(task.memory_size());
            self.count_out_of(share.account());
            ledger.give_back(share);
        }
    }

    /// Whether any is in this scope or escrow.
    pub(super) fn has_member_of(&self, account: AccountId) -> bool {
        self.scopes.contains_key(&account)
    }

    fn count_out_of(&mut self, account: AccountId) {
        if let Entry::Occupied(mut members) = self.scopes.entry(account) {
            *members.get_mut() -= 1;
            if *members.get() == 0 {
                members.remove();
            }
        }
    }

    pub(super) fn log(&mut self, task: Task) {
        self.insert(TaskId::local(self.logged), task);
        self.logged += 1;
    }

    /// The number is new, or that of a task which was just removed and is not keyed any more.
    pub(super) fn insert(&mut self, id: TaskId, task: Task) {
        let (_, _, units) = task.job.credit();
        // A continuation's payload has the results of its scope.
        let payload = super::checksum::extend(task.payload.len() as u32, &task.payload);
        for word in [task.mark.0.into(), units as u64, payload.into()] {
            self.trail = (self.trail.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        }
        self.sizes.add(task.memory_size());
        self.counts.add((task.job(), 1));
        for account in task.scope().into_iter().chain(task.escrow()) {
            *self.scopes.entry(account).or_default() += 1;
        }
        self.hindered.extend(task.trouble().map(|_| id));
        self.large.extend(task.is_large().then_some(id));
        if task.is_sticky() {
            self.sticky += 1;
            self.sticky_counts.add((task.job(), 1));
        }
        self.by_id.insert(id, task);
    }

    pub(super) fn remove(&mut self, id: TaskId) -> Option<Task> {
        let task = self.by_id.remove(&id)?;
        self.claims.remove(&id);
        self.hindered.remove(&id);
        self.large.remove(&id);
        self.sizes.remove(task.memory_size());
        self.counts.remove((task.job(), 1));
        task.scope().into_iter().chain(task.escrow()).for_each(|it| self.count_out_of(it));
        self.keyed -= u32::from(task.keyed);
        if task.is_sticky() {
            self.sticky -= 1;
            self.sticky_counts.remove((task.job(), 1));
        }
        Some(task)
    }

    pub(super) fn note_hindrance(&mut self, Hindrance { task, reason }: Hindrance) {
        if let Some(held) = self.by_id.get_mut(&task) {
            let (runs, Hindrance { reason, .. }) = (held.hindered(), Hindrance::new(task, reason));
            held.history.get_or_insert_default().hindered = (runs.saturating_add(1), reason);
        }
    }

    /// The jobs that these tasks are of.
    pub fn jobs(&self) -> impl Iterator<Item = AccountId> {
        self.sizes.iter().map(|(job, _)| job)
    }

    /// Those of `accounts` that are the job, scope or escrow of one of these tasks.
    pub fn accounts_among(&self, accounts: &BTreeSet<AccountId>) -> Vec<AccountId> {
        let jobs = self.sizes.iter().map(|(job, _)| job).filter(|job| accounts.contains(job));
        // Either may have tens of thousands, so go through the smaller.
        if accounts.len() < self.scopes.len() {
            jobs.chain(accounts.iter().copied().filter(|it| self.scopes.contains_key(it))).collect()
        } else {
            jobs.chain(self.scopes.keys().copied().filter(|it| accounts.contains(it))).collect()
        }
    }

    /// Their ids, in the same order on every replica.
    pub(super) fn ids(&self) -> Vec<TaskId> {
        let mut ids: Vec<_> = self.by_id.keys().copied().collect();
        ids.sort_unstable();
        ids
    }
}

/// Hashes task ids so that runs of neighbours stay side by side in memory. Tasks come and go in such
/// runs, and scattering them cost a cache miss each.
#[derive(Default)]
struct InOrder(u64);

impl Hasher for InOrder {
    fn write_u64(&mut self, id: u64) {
        const RUN: u64 = 8;
        let (n, is_local) = (id >> 1, id & 1);
        let run = ((n / RUN) << 1 | is_local).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
        // The table takes its slot from the low bits, and tells neighbours apart by the top seven.
        self.0 = (run & !(RUN - 1) | (n % RUN)) ^ (n << 57);
    }

    fn write(&mut self, _: &[u8]) {
        unreachable!("a task id is one number");
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

#[test]
fn nothing_is_left_of_a_task_that_has_gone_but_its_number() {
    use allback_protocol::task::Kind;
    use allback_protocol::{BankId, WorkerId};

    let (mut held, bank) = (HeldTasks::default(), BankId::FIRST);
    let mut ledger = allback_credit::Ledger::new(bank, 64);
    let born = WorkerId { bank, serial: 0 };
    let mut task = || Task::first(ledger.open(), Kind(0), Vec::new(), &[], born);
    let (keyed, claimed) = (task(), task());
    let jobs = BTreeSet::from([keyed.job(), claimed.job()]);
    held.deliver(keyed, true);
    held.deliver_claimed(claimed, 7);
    let ids = [0, 1].map(TaskId::delivered);
    assert_eq!(
        (held.keyed(), held.claim(ids[1]), held.accounts_among(&jobs).len()),
        (1, Some(7), 2)
    );

    ids.into_iter().for_each(|id| _ = held.remove(id));
    assert_eq!((held.keyed(), held.claim(ids[1]), held.accounts_among(&jobs).len()), (0, None, 0));
    held.deliver(task(), false);
    assert_eq!((held.ids(), held.sizes().iter().count()), (vec![TaskId::delivered(2)], 1));
}
