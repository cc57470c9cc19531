//! A task as its bank keeps it: with shares, where the wire has ids.

use std::collections::BTreeSet;

use allback_credit::{Ledger, Pool, Share};
use allback_protocol::commit::{OFTEN_HINDERED, first_line};
use allback_protocol::escrow::Enclosure;
use allback_protocol::kind::TaskTypes;
use allback_protocol::limits::{FRONTIER_SHARE_BYTES, FRONTIER_TASK_BYTES};
use allback_protocol::mark::Mark;
use allback_protocol::size::{Class, Needs};
use allback_protocol::standing::Sort;
use allback_protocol::status::Suspect;
use allback_protocol::suspension::records;
use allback_protocol::task::{Delivery, Family, Kind, Label, Place, Spawn, StickyKey, Tie};
use allback_protocol::wait::Need;
use allback_protocol::{AccountId, BankId, EscrowId, JobId, ScopeId, TaskId, WorkerId};
use allback_sched::retry::Tries;
use allback_sched::tuning::FREE_TRIES;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::events::Stamp;
use super::holdings::Waiting;
use super::retries::{Next, Replacement};
use super::sizes::{CLEANUPS, MemorySize};
use super::spent_names::SpentNames;

/// After this many fences, people are told of a task.
const SUSPECT_FENCES: u32 = 3;
/// A task that ran beside so many crashes may be causing them, on other tasks' threads. After one, it
/// would cost too much: a worker's hundreds of tasks would each run alone for any ordinary crash.
const SUSPECT_CRASHES_BESIDE: u32 = 2;
/// After this many crashes, a suspect waits for the best place for its next try.
const HASTY_CRASHES: u32 = 3;
/// People are told of a task that has erred so often. One that is given up after a second has fewer errors.
const OFTEN_ERRED: u32 = 12;
/// About the memory that the history of a task takes once it has erred, without the error.
const HISTORY_BYTES: usize = 384;

/// An accepted task. It has credit until the commit that finishes it: a rerun needs that.
///
/// While it waits, some of that credit is in [holdings](super::holdings), and `J` only names the job.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Task<J = Share> {
    /// A task's hold on its job is a reference like those to its tables.
    pub job: J,
    /// So is its hold on its scope, which comes first here if it `is_scoped`.
    pub tables: SmallVec<[Share; 2]>,
    pub is_scoped: bool,
    /// So is its hold on its [escrow](super::escrows), which comes next. That stays here while it waits.
    #[serde(default)]
    pub escrowed: Escrowed,
    /// See [`Enclosure::line_weight`].
    #[serde(default)]
    pub line_weight: u8,
    pub kind: Kind,
    pub depth: u32,
    pub priority: i32,
    pub family: Family,
    #[serde(default)]
    pub mark: Mark,
    pub born: Origin,
    /// Whether it is with its present worker for its key.
    pub keyed: bool,
    /// Whether it was last placed as a [reader](Place::Reader).
    pub is_reader: bool,
    /// When it came to this bank's queue or worker.
    pub since: Stamp,
    #[serde(with = "serde_bytes")]
    pub payload: Box<[u8]>,
    /// Most tasks have none, and pay one pointer for it.
    pub history: Option<Box<History>>,
}

/// Whether a task is in an escrow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Escrowed {
    #[default]
    No,
    Yes,
    /// So is all of its scope, whose reports therefore need not wait.
    WithScope,
}

/// Where a task's parent ran, or where it was last hindered. The flag fits in what a `WorkerId` pads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Origin {
    bank: BankId,
    serial: u32,
    /// Whether the task must not run there, as long as there is another worker.
    pub away: bool,
}

impl Origin {
    pub fn new(WorkerId { bank, serial }: WorkerId, away: bool) -> Origin {
        Origin { bank, serial, away }
    }

    pub fn worker(self) -> WorkerId {
        WorkerId { bank: self.bank, serial: self.serial }
    }
}

/// What earlier runs of a task did that a rerun must not forget.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    pub errors: u32,
    /// How many workers were fenced while they held it.
    pub fences: u32,
    /// How many workers named it as they crashed.
    pub crashes: u32,
    /// How many crashed while it ran, and named another. That never counts toward failing its job.
    pub crashes_beside: u32,
    /// How many runs were stopped through no fault of its own, and what stopped the last.
    pub hindered: (u32, String),
    pub flushed: BTreeSet<u64>,
    #[serde(default)]
    pub spent_names: Option<Box<SpentNames>>,
    /// The kind that a task in JSON had until it flushed. Its payload is still JSON.
    pub json_kind: Option<Kind>,
    /// The version that flushed, if it is a shipped first task, or else zero.
    #[serde(default)]
    pub flushed_as: u32,
    /// Whether it is a table's clean-up, and not just a descendant of one. Few are, so this is kept here.
    pub is_cleanup: bool,
    /// Whether such a one has been given a job of its own.
    pub is_set_apart: bool,
    /// How often such a one has been put off instead of given up.
    #[serde(default)]
    pub times_put_off: u8,
    /// What it needs of a worker, but for being a suspect. Few need anything, so its slots are kept here too.
    #[serde(default)]
    pub needs: Needs,
    /// Whether it was made to hold the slots of a new task, which has not taken a checkpoint since.
    #[serde(default)]
    pub began_with_slots: bool,
    /// A task moves for free slots only once. It may find none that suit it, and each move loses it its turn.
    #[serde(default)]
    pub took_a_vacancy: bool,
    #[serde(default)]
    pub tries: Tries,
    #[serde(default)]
    pub next: Option<Next>,
    #[serde(default)]
    pub replacement: Option<Replacement>,
    /// Whether it is kept from workers that are on trial, since it has been moved away from a slow one.
    #[serde(default, alias = "is_reprieved")]
    pub shuns_doubted: bool,
    /// The start of its last error, or all of it once the task may be given up. It is part of the task's size, so
    /// it must not change while a queue or a worker has that.
    #[serde(default)]
    pub error: String,
    /// What was said when it was last stopped for its memory.
    #[serde(default)]
    pub outgrowth: String,
    /// The nonce of the last worker that was fenced while it held it, and its id there.
    #[serde(default)]
    pub last_fence: Option<(u64, TaskId)>,
    /// Its key, if it is [sticky](super::sticky). Few are, so this is kept here.
    #[serde(default)]
    pub sticky: Option<StickyKey>,
    /// Whether it runs because its [escrow](super::escrows) was void.
    #[serde(default)]
    pub is_understudy: bool,
}

/// A task, and where it would like to run.
pub(crate) type Placed = (Place, Task);

impl<J> Task<J> {
    /// Swaps what stands for its job.
    pub(super) fn with_job<K>(self, job: K) -> (Task<K>, J) {
        let Task { tables, is_scoped, escrowed, kind, depth, priority, family, mark, born, .. } =
            self;
        let Task { job: old, line_weight, keyed, is_reader, since, payload, history, .. } = self;
        let task = Task {
            job,
            tables,
            is_scoped,
            escrowed,
            line_weight,
            kind,
            depth,
            priority,
            family,
            mark,
            born,
            keyed,
            is_reader,
            since,
            payload,
            history,
        };
        (task, old)
    }

    /// What a suspended job keeps of it, as a member of `scope`.
    pub(super) fn record(&self, scope: Option<ScopeId>) -> records::Task {
        let &Task {
            kind,
            depth,
            priority,
            family,
            mark,
            ref payload,
            ref history,
            // Its references are all that is kept of these.
            tables: _,
            is_scoped: _,
            escrowed: _,
            line_weight: _,
            // These say where it is or has been.
            job: _,
            born: _,
            keyed: _,
            is_reader: _,
            since: _,
        } = self;
        let tables = self.references().iter().map(Share::account).collect();
        let (payload, history) = (payload.to_vec(), history.as_ref().map(|it| it.record().into()));
        records::Task { kind, payload, tables, scope, depth, priority, family, mark, history }
    }

    pub fn scope(&self) -> Option<ScopeId> {
        self.is_scoped.then(|| self.tables[0].account())
    }

    /// Takes it out of its scope.
    pub fn leave_scope(&mut self) -> Option<Share> {
        std::mem::take(&mut self.is_scoped).then(|| self.tables.remove(0))
    }

    pub fn escrow(&self) -> Option<EscrowId> {
        (self.escrowed != Escrowed::No).then(|| self.tables[usize::from(self.is_scoped)].account())
    }

    /// Another share of its escrow, if it is in one.
    pub fn split_escrow(&mut self, ledger: &mut Ledger) -> Option<Share> {
        self.escrow().map(|_| ledger.split(&mut self.tables[usize::from(self.is_scoped)]))
    }

    /// Whether its scope was opened inside its escrow.
    pub fn has_own_scope(&self) -> bool {
        self.escrowed == Escrowed::WithScope
    }

    /// Takes it out of its escrow.
    pub fn leave_escrow(&mut self) -> Option<Share> {
        self.line_weight = 0;
        (std::mem::take(&mut self.escrowed) != Escrowed::No)
            .then(|| self.tables.remove(self.is_scoped.into()))
    }

    /// How many of its `tables` are not those of tables.
    pub fn first_reference(&self) -> usize {
        usize::from(self.is_scoped) + usize::from(self.escrowed != Escrowed::No)
    }

    /// Its shares of tables.
    pub fn references(&self) -> &[Share] {
        &self.tables[self.first_reference()..]
    }

    /// Its priority and depth, by which it waits.
    pub fn rank(&self) -> (i32, u32) {
        (self.priority, self.depth)
    }

    pub fn is_cleanup(&self) -> bool {
        self.history.as_ref().is_some_and(|history| history.is_cleanup)
    }

    /// Whether it must run alone.
    fn is_suspect(&self) -> bool {
        self.history
            .as_ref()
            .is_some_and(|it| it.crashes > 0 || it.crashes_beside >= SUSPECT_CRASHES_BESIDE)
    }

    /// What it needs of its worker.
    pub fn needs(&self) -> Needs {
        let needs = self.history.as_ref().map_or_else(Needs::default, |it| it.needs);
        Needs { is_suspect: self.is_suspect(), ..needs }
    }

    /// Whether it needs more than any one slot.
    pub fn is_large(&self) -> bool {
        self.history.is_some() && self.needs().is_large()
    }

    pub fn is_sticky(&self) -> bool {
        self.history.as_ref().is_some_and(|history| history.sticky.is_some())
    }

    /// The key at whose worker it must run. A task that has been sent away, or stopped for its memory, or may have
    /// crashed a worker is let go, since it might never finish there. So is one whose tries are aimed, since an error
    /// counts only where its try was meant to be, and it would be tried there for ever.
    pub fn sticks_to(&self) -> Option<StickyKey> {
        let history = self.history.as_ref().filter(|it| !it.tries.are_aimed())?;
        history.sticky.filter(|_| !self.born.away && history.needs.stops == 0 && !self.is_suspect())
    }

    pub fn class(&self) -> Class {
        Class { size: self.is_large().then(|| self.needs().least), ..self.kind.into() }
    }

    /// How many of its runs were stopped through no fault of its own.
    pub fn hindered(&self) -> u32 {
        self.history.as_ref().map_or(0, |history| history.hindered.0)
    }

    /// What people should know of it, if it keeps failing.
    pub fn trouble(&self) -> Option<Need> {
        let History { errors, error, hindered: (runs, reason), .. } = self.history.as_deref()?;
        if *errors >= OFTEN_ERRED {
            let (errors, reason) = (*errors, first_line(error));
            return Some(match self.is_cleanup() {
                true => Need::Cleanup { errors, reason },
                false => Need::Success { errors, reason },
            });
        }
        (*runs >= OFTEN_HINDERED.into())
            .then(|| Need::Unhindered { runs: *runs, reason: reason.clone() })
    }

    /// What people should know of it, if it is a task of `job` that many fenced workers have held.
    pub fn suspect_in(&self, job: JobId) -> Option<Suspect> {
        let fences = self.history.as_ref()?.fences;
        (fences >= SUSPECT_FENCES).then_some(Suspect { fences, depth: self.depth, job })
    }

    /// What it would count for in memory with so many `shares` beside that of its job.
    pub(super) fn bytes_with(&self, shares: usize) -> usize {
        let erred = self.history.as_ref().filter(|it| !it.error.is_empty());
        let history = erred.map_or(0, |it| HISTORY_BYTES + it.error.len());
        FRONTIER_TASK_BYTES + FRONTIER_SHARE_BYTES * shares + self.payload.len() + history
    }
}

impl History {
    fn of_wishes(extra_slots: u16, sticky: Option<StickyKey>) -> History {
        let mut history =
            History { began_with_slots: sticky.is_none(), sticky, ..History::default() };
        history.needs.least.extra_slots = extra_slots;
        history
    }

    fn record(&self) -> records::History {
        let &History {
            ref flushed,
            ref spent_names,
            json_kind,
            needs,
            crashes,
            crashes_beside,
            next,
            replacement,
            ref error,
            flushed_as,
            sticky,
            // These are of its tries on this cluster's machines.
            errors: _,
            fences: _,
            hindered: _,
            tries: _,
            shuns_doubted: _,
            outgrowth: _,
            last_fence: _,
            is_understudy: _,
            // A clean-up is in no job that could be suspended.
            is_cleanup: _,
            is_set_apart: _,
            times_put_off: _,
            began_with_slots: _,
            took_a_vacancy: _,
        } = self;
        let is_suspect = crashes > 0 || crashes_beside >= SUSPECT_CRASHES_BESIDE;
        let (spent_names, spent_by_content) =
            spent_names.as_ref().map(|it| it.record()).unwrap_or_default();
        records::History {
            flushed: flushed.clone(),
            json_kind,
            needs: Needs { is_suspect, ..needs },
            is_given_up: replacement == Some(Replacement::Due),
            parked: (next == Some(Next::Pardon)).then(|| error.clone()),
            flushed_as,
            spent_names,
            spent_by_content,
            sticky,
        }
    }
}

impl Waiting {
    /// What it counts against the limit on a bank's frontier: the same as when it does not wait.
    pub fn bytes(&self) -> usize {
        self.bytes_with(self.tables.len() + usize::from(self.job.scope.is_some()))
    }
}

impl Task {
    /// Accepts a spawn, with shares from `pool`.
    pub fn accept(spawn: &Spawn, born: WorkerId, pool: &mut Pool, ledger: &mut Ledger) -> Task {
        let Label { job, scope, kind, depth, priority, family, extra_slots, .. } = spawn.label;
        let Label { escrow, enclosure, .. } = spawn.label;
        let tables = scope.iter().chain(&escrow).chain(&spawn.tables);
        Task {
            job: pool.withdraw(ledger, job),
            tables: tables.map(|&account| pool.withdraw(ledger, account)).collect(),
            is_scoped: scope.is_some(),
            escrowed: match escrow {
                None => Escrowed::No,
                Some(_) if enclosure.has_own_scope() && scope.is_some() => Escrowed::WithScope,
                Some(_) => Escrowed::Yes,
            },
            line_weight: enclosure.line_weight(),
            kind,
            depth,
            priority,
            family,
            mark: spawn.mark,
            born: Origin::new(born, matches!(spawn.place, Place::Away(_))),
            keyed: false,
            is_reader: false,
            since: Stamp::default(),
            payload: spawn.payload.into(),
            history: None,
        }
        .with_wishes(extra_slots, spawn.place.sticky())
    }

    #[inline]
    pub fn with_wishes(mut self, extra_slots: u16, sticky: Option<StickyKey>) -> Task {
        if extra_slots > 0 || sticky.is_some() {
            self.history = Some(History::of_wishes(extra_slots, sticky).into());
        }
        self
    }

    /// Whether no earlier run can have left anything behind.
    pub fn is_untried(&self) -> bool {
        self.history
            .as_deref()
            .is_none_or(|it| *it == History::of_wishes(it.needs.least.extra_slots, None))
    }

    /// The first task of a job.
    pub fn first(
        job: Share,
        kind: Kind,
        tables: Vec<Share>,
        payload: &[u8],
        born: WorkerId,
    ) -> Task {
        Task {
            job,
            tables: tables.into(),
            is_scoped: false,
            escrowed: Escrowed::No,
            line_weight: 0,
            kind,
            depth: 0,
            priority: 0,
            family: Family::FIRST,
            mark: Mark::ZERO,
            born: Origin::new(born, false),
            keyed: false,
            is_reader: false,
            since: Stamp::default(),
            payload: payload.into(),
            history: None,
        }
    }

    pub fn job(&self) -> JobId {
        self.job.account()
    }

    /// What it counts against the limit on a bank's frontier.
    pub fn memory_size(&self) -> MemorySize {
        let job = if self.is_cleanup() { CLEANUPS } else { self.job() };
        (job, self.bytes_with(self.tables.len()))
    }

    pub fn suspect(&self) -> Option<Suspect> {
        self.suspect_in(self.job())
    }

    /// Its share of its scope.
    pub fn scope_mut(&mut self) -> Option<&mut Share> {
        self.tables.first_mut().filter(|_| self.is_scoped)
    }

    /// Puts it in a scope, and gives its share of the one that it was in.
    pub fn enter_scope(&mut self, scope: Share) -> Option<Share> {
        let left = self.leave_scope();
        self.tables.insert(0, scope);
        self.is_scoped = true;
        left
    }

    /// Puts it in an escrow that is inside its scope, and gives its share of the one that it was in.
    pub fn enter_escrow(&mut self, escrow: Share) -> Option<Share> {
        let left = self.leave_escrow();
        self.tables.insert(self.is_scoped.into(), escrow);
        self.escrowed = Escrowed::Yes;
        left
    }

    /// A share of the escrow in which its report for `account` must wait, if there is one.
    pub fn escrow_for(&mut self, account: AccountId, ledger: &mut Ledger) -> Option<Share> {
        (account == self.job() || !self.has_own_scope()).then(|| self.split_escrow(ledger))?
    }

    /// Whether it should rather wait than run near where it has failed. A suspect may need a whole worker to
    /// empty, so at first it takes any that is idle. But such tries may not count, and each costs a process.
    pub fn keeps_away(&self) -> bool {
        self.history.as_ref().is_some_and(|it| !(1..HASTY_CRASHES).contains(&it.crashes))
    }

    pub fn sort(&self) -> Sort {
        Sort::of(self.job(), self.kind)
    }

    /// How many names it has flushed, in all of its runs.
    pub fn flushes(&self) -> usize {
        self.history.as_ref().map_or(0, |history| history.flushed.len())
    }

    /// Keeps a task in JSON to the version that a worker with these `types` has. Another would
    /// give the names that this one flushes to other children.
    pub fn keep_to_version(&mut self, types: &TaskTypes) {
        if let Some(own) = types.reader_of_json(self.kind) {
            self.history.get_or_insert_default().json_kind = Some(self.kind);
            self.kind = own;
        }
    }

    pub fn label(&self) -> Label {
        let Task { kind, depth, priority, family, .. } = *self;
        let extra_slots = self.needs().least.extra_slots;
        Label {
            job: self.job(),
            scope: self.scope(),
            escrow: self.escrow(),
            enclosure: Enclosure::new(self.has_own_scope(), self.line_weight),
            kind,
            depth,
            priority,
            family,
            extra_slots,
        }
    }

    pub fn delivery(&self, to: WorkerId, claim: Option<u64>) -> Delivery<'_> {
        let is_json = self.history.as_ref().is_some_and(|it| it.json_kind.is_some());
        let kind = if is_json { self.kind.in_json() } else { self.kind };
        Delivery {
            label: Label { kind, ..self.label() },
            mark: self.mark,
            tie: match (self.keyed, self.is_reader) {
                _ if self.sticks_to().is_some() => Tie::Sticky,
                (true, true) => Tie::Reader,
                (true, false) => Tie::Key,
                (false, _) => Tie::None,
            },
            moved: self.born.worker() != to,
            needs: self.is_large().then(|| self.needs()),
            is_given_up: self
                .history
                .as_ref()
                .is_some_and(|it| it.replacement == Some(Replacement::Due)),
            flushed_as: self
                .history
                .as_ref()
                .filter(|_| self.flushes() > 0)
                .map(|it| it.flushed_as),
            // An understudy is made from what its worker knows, and would lose the history.
            puts_wait: self.history.is_some(),
            keeps_failing: self
                .history
                .as_ref()
                .is_some_and(|it| it.errors.saturating_add(it.hindered.0) >= FREE_TRIES),
            hindered: self.hindered().try_into().unwrap_or(u8::MAX),
            claim,
            tables: self.references().iter().map(Share::account).collect(),
            payload: &self.payload,
        }
    }

    /// Its shares of tables.
    pub fn tables_mut(&mut self) -> impl Iterator<Item = &mut Share> {
        let first = self.first_reference();
        self.tables[first..].iter_mut()
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        std::iter::once(&self.job).chain(&self.tables)
    }

    pub fn shares_mut(&mut self) -> impl Iterator<Item = &mut Share> {
        std::iter::once(&mut self.job).chain(&mut self.tables)
    }

    pub fn into_shares(self) -> impl Iterator<Item = Share> {
        std::iter::once(self.job).chain(self.tables)
    }

    /// Ends a task that will not run.
    pub fn discard(self, ledger: &mut Ledger) {
        self.into_shares().for_each(|share| ledger.give_back(share));
    }
}

#[test]
fn a_queued_task_is_small() {
    assert!(size_of::<Task>() <= 120, "{} bytes", size_of::<Task>());
}
