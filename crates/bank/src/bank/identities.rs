//! The live workers and clients of a bank, and the shares that each of them holds.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use allback_credit::{Ledger, Share};
use allback_protocol::commit::{Reply, ScopeEnd, WorkerDemand};
use allback_protocol::fleet::{self, Member};
use allback_protocol::kind::TaskTypes;
use allback_protocol::loan::{Cleared, Epoch};
use allback_protocol::message::Profile;
use allback_protocol::opening::Backlog;
use allback_protocol::summary::QueueSummary;
use allback_protocol::task::Kind;
use allback_protocol::{AccountId, JobId, TableId, TaskId, WorkerId};
use allback_sched::balance::WorkerLoad;
use serde::{Deserialize, Serialize};

use super::child_batch::ChildBatch;

use super::deferred::{Deferred, DeferredWork};
use super::early_results::Early;
use super::events::Stamp;
use super::remote_call::RemoteCalls;
use super::returned::Stranded;

use super::held_tasks::HeldTasks;
use super::large_turns::LargeTurns;
use super::sizes::MemorySize;
use super::standing::Standing;
use super::task::Task;
use super::task_report::TaskReport;
use super::type_names::{MAX_NAME_BYTES, TypeNames};

/// A worker may name so many types that it spawns and cannot run.
const MAX_NAMED: usize = 256;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Identities {
    joined: u32,
    pub live: BTreeMap<WorkerId, Identity>,
    /// Keys map to buckets. A newcomer takes a vacant one, so other workers keep their keys.
    buckets: Vec<Option<WorkerId>>,
    #[serde(default, alias = "former_types")]
    pub(super) type_names: TypeNames,
    #[serde(default)]
    pub(super) stranded: Stranded,
}

/// One live identity.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub profile: Profile,
    /// Types that it has spawned and cannot run.
    pub(super) named: TaskTypes,
    pub demand: WorkerDemand,
    /// How many more tasks ran or waited on it than it held, at its last commit.
    pub(super) extra_load: i32,
    /// While it is absent its demand is none, and this is what it was before.
    pub absence: Option<WorkerDemand>,
    #[serde(default)]
    pub is_draining: bool,
    /// What waited on it at the commit of this number.
    pub summary: (u64, QueueSummary),
    /// The tasks on it that lack a slot, as it last said.
    #[serde(default)]
    pub backlogs: Vec<Backlog>,
    /// How many of its commits have been applied.
    pub commits: u64,
    /// The replies to its last commit, for as long as the receipt may have to be sent again.
    pub replies: Vec<Reply>,
    /// How many tasks had been delivered at a roll call, until its next commit. A hello may be stale, but a commit
    /// shows that the worker has taken a new link, on which no forgotten delivery can come.
    pub(super) delivered_at_roll_call: Option<u64>,
    pub tasks: HeldTasks,
    /// The last epochs that it has cleared.
    pub(super) cleared: Cleared,
    pub handles: BTreeMap<TableId, (Share, Stamp)>,
    /// How many of those are to reserved ids that it has not used yet.
    pub(super) reserved_ids: u32,
    /// The ids that a client has reserved and not filled. It can fill no others, and can refer to none
    /// of these, so it can neither change a table nor make a cycle.
    pub(super) unfilled: BTreeSet<TableId>,
    /// How many credentials of nodes were revoked when it joined. The holders of any later one may know
    /// the secret of its inbox.
    pub revoked_before: usize,
    pub remote_calls: RemoteCalls,
    pub(super) staged: BTreeMap<TaskId, Staged>,
    #[serde(default)]
    pub standing: Standing,
    /// Only while large tasks wait that it could run.
    #[serde(default)]
    pub(super) large_turns: Option<Box<LargeTurns>>,
}

/// What an unfinished task has made. It is undone if the task has to run again.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Staged {
    pub children: Vec<ChildBatch>,
    /// How many of those, from the first, were sent ahead by a run that has not returned.
    pub unconfirmed: usize,
    /// Whether the run has returned, and the rest of its effects are on their way.
    #[serde(default)]
    pub has_ended: bool,
    pub reports: Vec<TaskReport>,
    /// The job of those, and the size of their results.
    #[serde(default)]
    pub results: Option<MemorySize>,
    /// If results were sent ahead: the report that is to tell their home how the run has ended.
    pub end: Option<TaskReport>,
}

impl Staged {
    /// The children of a run that goes on and may never count.
    pub fn early_children(&self) -> &[ChildBatch] {
        if self.has_ended { &[] } else { &self.children[..self.unconfirmed] }
    }

    pub fn take_children(&mut self) -> Vec<ChildBatch> {
        self.unconfirmed = 0;
        std::mem::take(&mut self.children)
    }

    /// Tells the continuation of a scope how many members it has, or undoes them all.
    pub fn end_scope(&mut self, end: ScopeEnd, deferred: &mut DeferredWork) {
        let mut children = 0;
        let Some(batch) = self.children.iter().rposition(|batch| {
            children += batch.len();
            children > end.members.count as usize
        }) else {
            return;
        };
        let at = children - end.members.count as usize - 1;
        if end.is_filled {
            return self.children[batch].set_members(at, end.members);
        }
        let first = self.children[batch].split_off(at);
        let undone = std::iter::once(first).chain(self.children.drain(batch + 1..));
        deferred.add(undone.map(Deferred::Discard));
        self.unconfirmed = self.unconfirmed.min(self.children.len());
    }

    pub fn undo(mut self, deferred: &mut DeferredWork) {
        self.set_counts(false);
        let Staged { children, reports, end, .. } = self;
        deferred.add(end.map(Deferred::Send));
        let children = children.into_iter().map(Deferred::Discard);
        deferred.add(children.chain(reports.into_iter().map(Deferred::Undo)));
    }

    /// Decides whether what was sent ahead is to count.
    pub fn set_counts(&mut self, decision: bool) {
        self.unconfirmed = if decision { 0 } else { self.children.len() };
        if let Some(TaskReport { early: Some(Early::End { counts, .. }), .. }) = &mut self.end {
            *counts = decision;
        }
    }
}

/// Where an identity has a share of an account, from which another can be split.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ShareSource {
    Handle,
    /// A task, and which of its shares.
    Task(TaskId, usize),
}

impl Identities {
    pub fn with_nonce(&self, nonce: u64) -> Option<WorkerId> {
        self.live.iter().find(|(_, identity)| identity.profile.nonce == nonce).map(|(&id, _)| id)
    }

    /// What unfinished tasks have made, each with the worker of its run. That may have gone, if the task is stranded.
    pub(super) fn staged(&self) -> impl Iterator<Item = (WorkerId, &Staged)> {
        let live =
            self.live.iter().flat_map(|(&id, it)| it.staged.values().map(move |it| (id, it)));
        live.chain(self.stranded.all().filter_map(|(id, it)| Some((id, it.staged.as_deref()?))))
    }

    /// How many tasks each job has at each worker, and how many are stranded.
    pub(super) fn counts(&self) -> impl Iterator<Item = (JobId, usize)> {
        self.live.values().flat_map(|it| it.tasks.counts().iter()).chain(self.stranded.counts())
    }

    /// The results that wait here for the ends of their tasks.
    pub(super) fn staged_results(&self) -> impl Iterator<Item = MemorySize> {
        self.staged().filter_map(|(_, staged)| staged.results)
    }

    /// Who is in the bucket that a key maps to.
    pub fn with_key(&self, key: u64) -> Option<WorkerId> {
        *self.buckets.get(fleet::bucket_for(key, self.buckets.len()))?
    }

    /// Who is in each bucket.
    pub fn members(&self) -> impl ExactSizeIterator<Item = Option<Member>> {
        self.buckets.iter().map(|bucket| {
            let (id, identity) = bucket.map(|id| (id, &self.live[&id]))?;
            let (inbox, takes_tasks) = (identity.profile.inbox.clone(), identity.demand.want > 0);
            let domain = identity.profile.disk.as_ref().map(|disk| disk.domain.clone());
            Some(Member { id, inbox, takes_tasks, is_present: identity.absence.is_none(), domain })
        })
    }

    /// The epochs that those who can borrow have cleared.
    pub fn cleared(&self) -> impl Iterator<Item = Cleared> {
        self.live.values().filter(|it| it.profile.inbox.is_some()).map(|identity| identity.cleared)
    }

    /// Whether any worker in good standing is here to stay, even if it has no slot to offer just now.
    pub fn has_working(&self) -> bool {
        let is_working =
            |it: &Identity| it.absence.is_none() && !it.is_draining && !it.standing.is_doubted();
        self.buckets.iter().flatten().any(|worker| is_working(&self.live[worker]))
    }

    /// How many identities there have been.
    pub fn joined(&self) -> u32 {
        self.joined
    }

    /// Among how many buckets keys are divided here. The last is never vacant.
    pub fn buckets(&self) -> usize {
        self.buckets.len()
    }

    /// The worker that a key maps to.
    pub(super) fn home_of(
        &self,
        key: u64,
        avoid: Option<WorkerId>,
        task: &Task,
    ) -> Option<(WorkerId, &Identity)> {
        self.workers_from(fleet::bucket_for(key, self.buckets.len()), avoid, task).next()
    }

    /// The workers that would take `task`, once around the buckets from `bucket` on.
    pub(super) fn workers_from(
        &self,
        bucket: usize,
        avoid: Option<WorkerId>,
        task: &Task,
    ) -> impl Iterator<Item = (WorkerId, &Identity)> {
        let (before, after) = self.buckets.split_at(bucket % self.buckets.len().max(1));
        let workers =
            after.iter().chain(before).flatten().filter(move |&&worker| Some(worker) != avoid);
        workers
            .map(|worker| (*worker, &self.live[worker]))
            .filter(|(_, identity)| identity.demand.want > 0 && identity.takes(task))
    }

    /// Every worker, in an order that depends on `draw`. Neighbours have often joined together, from one rack.
    pub(super) fn scattered(&self, draw: usize) -> impl Iterator<Item = (WorkerId, &Identity)> {
        const PRIME: usize = 2_654_435_761;
        let order = (0..self.buckets.len()).map(move |n| (draw + n * PRIME) % self.buckets.len());
        order.filter_map(|bucket| self.buckets[bucket]).map(|worker| (worker, &self.live[&worker]))
    }

    /// A newcomer takes no loans from before the `epoch` in which it joins.
    pub(super) fn add(&mut self, id: WorkerId, profile: Profile, epoch: Epoch) {
        self.joined += 1;
        let slots = if profile.runs_tasks() { profile.slots } else { 0 };
        if slots > 0 {
            match self.buckets.iter_mut().find(|bucket| bucket.is_none()) {
                Some(vacant) => *vacant = Some(id),
                None => self.buckets.push(Some(id)),
            }
        }
        let identity = Identity {
            demand: WorkerDemand { width: slots, want: slots },
            extra_load: 0,
            profile,
            named: TaskTypes::default(),
            summary: Default::default(),
            backlogs: Vec::new(),
            absence: None,
            is_draining: false,
            commits: 0,
            replies: Vec::new(),
            unfilled: BTreeSet::new(),
            revoked_before: 0,

            delivered_at_roll_call: None,
            tasks: HeldTasks::default(),
            cleared: Cleared::at(epoch),

            handles: BTreeMap::new(),
            reserved_ids: 0,
            remote_calls: RemoteCalls::default(),
            staged: BTreeMap::new(),
            standing: Standing::default(),
            large_turns: None,
        };
        self.live.insert(id, identity);
    }

    /// The identity whose commit is being applied, which is therefore live.
    pub(super) fn committing(&mut self, id: WorkerId) -> &mut Identity {
        self.live.get_mut(&id).expect("its commit is being applied")
    }

    pub(super) fn doubt(&mut self) {
        for identity in self.live.values_mut() {
            identity.delivered_at_roll_call.get_or_insert(identity.tasks.delivered());
        }
    }

    pub(super) fn attend(&mut self, id: WorkerId, is_absent: bool) {
        let Some(identity) = self.live.get_mut(&id) else { return };
        let demand = identity.absence.take().unwrap_or(identity.demand);
        (identity.demand, identity.absence) =
            if is_absent { (WorkerDemand::default(), Some(demand)) } else { (demand, None) };
    }

    pub(super) fn remove(&mut self, id: WorkerId) -> Option<Identity> {
        self.buckets.iter_mut().for_each(|bucket| _ = bucket.take_if(|owner| *owner == id));
        while self.buckets.pop_if(|bucket| bucket.is_none()).is_some() {}
        let identity = self.live.remove(&id)?;
        let types = identity.profile.types.iter().chain(identity.named.iter());
        types.for_each(|(kind, name)| _ = self.type_names.remember(kind, name));
        Some(identity)
    }

    /// The names of types that perhaps no worker knows.
    pub(super) fn named(&self) -> impl Iterator<Item = (Kind, &str)> {
        self.live.values().flat_map(|it| it.named.iter()).chain(self.type_names.iter())
    }
}

impl Identity {
    /// How many logged tasks it holds, running or not.
    pub fn held(&self) -> u32 {
        self.tasks.len() as u32
    }

    /// How many tasks want its slots, as far as is known.
    pub fn load(&self) -> WorkerLoad {
        WorkerLoad {
            demand: self.demand,
            tasks: self.held().saturating_add_signed(self.extra_load),
        }
    }

    pub(super) fn can_run(&self, task: &Task) -> bool {
        self.profile.types.contains(task.kind) && self.profile.size().covers(task.needs().least)
    }

    /// Keeps the name of a type that it has spawned and cannot run, for as long as it lives.
    pub(super) fn name_type(&mut self, kind: Kind, name: &str) {
        if self.named.iter().len() < MAX_NAMED && name.len() <= MAX_NAME_BYTES {
            self.named = self.named.iter().chain([(kind, name)]).collect();
        }
    }

    /// To how many tables it keeps a handle.
    pub fn kept(&self) -> u64 {
        (self.handles.len() as u64).saturating_sub(self.reserved_ids.into())
    }

    /// How many children its unfinished tasks have staged.
    pub fn staged_children(&self) -> usize {
        self.staged.values().flat_map(|staged| &staged.children).map(ChildBatch::len).sum()
    }

    /// How many deliveries may be sent. Until the worker is back from a roll call, a hello that shows
    /// more must prove that the disks forgot some.
    pub fn sendable(&self) -> u64 {
        self.delivered_at_roll_call.unwrap_or(self.tasks.delivered())
    }

    /// Takes a task back unfinished, and undoes what its run staged.
    pub(super) fn take_back(&mut self, id: TaskId, deferred: &mut DeferredWork) -> Option<Task> {
        self.staged.remove(&id).into_iter().for_each(|staged| staged.undo(deferred));
        self.tasks.remove(id)
    }

    /// A share that it holds of `table`: its handle's, or else a task's.
    pub(super) fn share_of(&mut self, table: TableId) -> Option<&mut Share> {
        if let Some((share, _)) = self.handles.get_mut(&table) {
            return Some(share);
        }
        let shares = self.tasks.iter_mut().filter_map(|(id, task)| {
            Some((id, task.tables_mut().find(|share| share.account() == table)?))
        });
        shares.min_by_key(|&(id, _)| id).map(|(_, share)| share)
    }

    /// Finds a share of each of `accounts`, or names one of which it has none.
    ///
    /// It looks through its tasks only once: they may carry 100,000 tables, and all be asked for.
    pub(super) fn lenders(
        &self,
        accounts: impl IntoIterator<Item = AccountId>,
    ) -> Result<BTreeMap<AccountId, ShareSource>, AccountId> {
        let kept = |account| (account, self.handles.get(&account).map(|_| ShareSource::Handle));
        let mut lenders: BTreeMap<_, _> = accounts.into_iter().map(kept).collect();
        if lenders.values().any(Option::is_none) {
            for (&id, task) in self.tasks.iter() {
                for (at, share) in task.shares().enumerate() {
                    let Some(found) = lenders.get_mut(&share.account()) else { continue };
                    // The least, so that every replica takes the same.
                    *found = found.iter().copied().chain([ShareSource::Task(id, at)]).min();
                }
            }
        }
        lenders.into_iter().map(|(account, found)| Ok((account, found.ok_or(account)?))).collect()
    }

    /// The share that [`Identity::lenders`] found.
    pub(super) fn lend(&mut self, lender: ShareSource, account: AccountId) -> &mut Share {
        let share = match lender {
            ShareSource::Handle => self.handles.get_mut(&account).map(|(share, _)| share),
            ShareSource::Task(id, at) => {
                self.tasks.get_mut(&id).and_then(|it| it.shares_mut().nth(at))
            }
        };
        share.expect("it was just found")
    }

    /// Records a handle. One share is enough however many handles there are.
    pub(super) fn keep(&mut self, share: Share, now: Stamp, ledger: &mut Ledger) {
        match self.handles.entry(share.account()) {
            Entry::Vacant(entry) => _ = entry.insert((share, now)),
            Entry::Occupied(_) => ledger.give_back(share),
        }
    }
}

#[test]
fn a_worker_that_knows_no_type_gets_no_keys_and_so_no_loans() {
    let (mut identities, (host, disk, inbox, types)) = (Identities::default(), Default::default());
    let id = WorkerId { bank: allback_protocol::BankId::FIRST, serial: 0 };
    identities.add(
        id,
        Profile {
            nonce: 1,
            host,
            pid: 1,
            slots: 1,
            disk,
            inbox,
            types,
            memory: Default::default(),
        },
        Epoch::default(),
    );
    assert_eq!((identities.members().len(), identities.live[&id].demand.want), (0, 0));
}
