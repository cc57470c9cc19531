//! The tasks on a worker, and what has happened to them since the last commit.

use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use allback_protocol::commit::Report;
use allback_protocol::kind::TaskTypes;
use allback_protocol::link::Time;
use allback_protocol::queue::Queue;
use allback_protocol::shelf::{MAX_JOBS, Pass};
use allback_protocol::tables::Copies;
use allback_protocol::task::{Delivery, Label, Members, Place, TableIds};
use allback_protocol::{AccountId, JobId, TaskId};
use slab::Slab;

use crate::call::{self, Call, Effects, Emitted, Payload};
use crate::handles::Tables;
use crate::quarantine::Quarantine;
use crate::ticket::Ticket;
use crate::turns::Turns;

/// Effects larger than this are staged at the bank in parts.
const STAGE_BYTES: usize = 512 << 10;
/// While the next commit is this large, no task starts and all effects are staged.
const FULL_BYTES: usize = 4 << 20;
/// The same while it has so many new tasks. Its bank serves nobody while it takes them in.
const FULL_SPAWNS: usize = 24 << 10;
/// No task of a job starts while so many of its finished ones are being staged, or their effects
/// would pile up. Other jobs go on: staging those may take minutes.
const FULL_STAGING: usize = 16;

/// A task that has a slot, and is running or paused. Dropping it finishes nothing: only [`Worker::finish`] does.
///
/// [`Worker::finish`]: crate::Worker::finish
#[derive(Debug)]
#[must_use = "the task stays unfinished until its worker is fenced"]
pub struct Run(pub(crate) usize);

pub(crate) struct Tasks {
    pub held: Slab<Held>,
    pub queue: Queue<usize>,
    /// What the worker can run. A child of another type goes to the bank.
    pub types: TaskTypes,
    pub quarantine: Quarantine,
    pub turns: Turns,
    pub tables: Tables,
    /// How many slots are taken, and how many of those by abandoned tasks.
    pub running: u32,
    pub abandoned: u32,
    /// How many tasks the worker has logged for itself.
    pub logged: u64,
    pub staging: VecDeque<Staging>,
    pub changes: Changes,
}

pub(crate) struct Held {
    pub call: Call,
    /// Given once the bank knows of the task. Until then an ancestor's shares cover it.
    pub id: Option<TaskId>,
    pub state: State,
    keyed: bool,
    moved: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    Waiting,
    Running {
        since: Time,
    },
    /// Its run is over, but the bank must be told more before it is gone.
    Ending,
    /// Its job or scope was cancelled while it ran. The bank has it back, but it still takes up a slot.
    Abandoned,
}

/// What the next commit will say.
#[derive(Default)]
pub(crate) struct Changes {
    pub finished: Vec<TaskId>,
    /// Where in `held` tasks were born. Many have ended since.
    pub born: Vec<usize>,
    /// With their tables' ids in place of handles: this commit's shares cover them.
    pub sent: Vec<(Call, TableIds)>,
    pub reports: BTreeMap<AccountId, Report>,
    pub erred: Vec<(usize, String)>,
    pub given_up: Vec<TaskId>,
    pub passed: Vec<(TaskId, Place)>,
    pub saved: Vec<Copies>,
    /// Roughly the size of all that must not be left for a later commit, and of the errors.
    pub bytes: usize,
    /// How many of those that were born are alive, and how many were sent.
    pub spawns: usize,
}

/// Effects that go to the bank over several commits.
pub(crate) struct Staging {
    pub parent: usize,
    pub children: VecDeque<Call>,
    pub emitted: VecDeque<Emitted>,
    pub then: Then,
}

/// What follows the last part.
pub(crate) enum Then {
    Flush(u64, Ticket),
    Finish(Effects),
}

impl Tasks {
    pub fn new(nonce: u64, types: TaskTypes) -> Self {
        let (held, queue, staging, changes) = Default::default();
        Tasks {
            held,
            queue,
            types,
            quarantine: Quarantine::default(),
            turns: Turns::default(),
            tables: Tables::new(nonce),
            running: 0,
            abandoned: 0,
            logged: 0,
            staging,
            changes,
        }
    }

    pub fn deliver(&mut self, id: TaskId, delivery: Delivery) {
        let Delivery { label, keyed, moved, is_suspect, tables, payload } = delivery;
        let tables = tables.into_iter().map(|table| self.tables.handle(table)).collect();
        let call =
            Call { label, place: Place::Anywhere, tables, payload: Payload::from_slice(payload) };
        self.tables.carry(&call.tables);
        let at = self.held.insert(Held { call, id: Some(id), state: State::Waiting, keyed, moved });
        if is_suspect { self.quarantine.admit(at) } else { self.queue.push(&label, at) }
    }

    /// How many waiting tasks may start, up to `most`. Those wait whose job outruns the commits.
    pub fn startable(&self, most: usize) -> usize {
        if self.changes.is_full() {
            return 0;
        }
        if self.staging.len() < FULL_STAGING {
            return self.queue.len().min(most);
        }
        let jobs = self.queue.jobs().filter(|&job| !self.is_backed_up(job)).take(most);
        jobs.map(|job| self.queue.count(job, None, most)).sum::<usize>().min(most)
    }

    fn is_backed_up(&self, job: JobId) -> bool {
        let finished = self.staging.iter().filter(|it| matches!(it.then, Then::Finish(_)));
        let mut its_own = finished.filter(|it| self.held[it.parent].call.label.job == job);
        its_own.nth(FULL_STAGING - 1).is_some()
    }

    pub fn start(&mut self, now: Time) -> Option<Run> {
        // Among very many jobs, looking at each would cost more than exact turns are worth.
        let turn = match self.queue.jobs().len() {
            _ if self.staging.len() >= FULL_STAGING => {
                let jobs = self.queue.jobs().filter(|&job| !self.is_backed_up(job));
                let jobs: Vec<_> = jobs.take(MAX_JOBS).collect();
                self.turns.choose(jobs.into_iter())
            }
            2..=MAX_JOBS => self.turns.choose(self.queue.jobs()),
            _ => None,
        };
        let at = match turn {
            _ if self.quarantine.is_on() => self.quarantine.start(),
            Some(job) => self.queue.pop_next_of(job),
            None => self.queue.pop_next(),
        }?;
        self.turns.start(self.held[at].call.label.job);
        self.held[at].state = State::Running { since: now };
        self.running += 1;
        Some(Run(at))
    }

    /// Takes on a child that a thread is running already.
    pub fn adopt(&mut self, call: Call, now: Time) -> Run {
        self.running += 1;
        self.turns.start(call.label.job);
        Run(self.bear(call, State::Running { since: now }))
    }

    /// Frees the run's slot. Gives the task and when it started, unless it was abandoned.
    pub fn stop(&mut self, Run(at): Run, now: Option<Time>) -> Option<(usize, Time)> {
        self.running -= 1;
        self.quarantine.stop(at);
        let Held { call, state, .. } = &self.held[at];
        let has_rival = || self.queue.jobs().any(|job| job != call.label.job);
        let took = match (*state, now) {
            (State::Running { since }, Some(now)) if has_rival() => now.saturating_sub(since),
            _ => Time::ZERO,
        };
        self.turns.stop(call.label.job, took);
        if let State::Running { since } = std::mem::replace(&mut self.held[at].state, State::Ending)
        {
            return Some((at, since));
        }
        self.abandoned -= 1;
        self.held.remove(at);
        None
    }

    /// Finishes a task in the next commit, or in a later one if its effects are large.
    pub fn finish_or_stage(&mut self, at: usize, effects: &mut Effects) {
        if effects.bytes() <= STAGE_BYTES && !self.changes.is_full() {
            return self.finish(at, effects);
        }
        let mut rest = std::mem::take(effects);
        let (children, emitted) =
            (std::mem::take(&mut rest.children), std::mem::take(&mut rest.emitted));
        let (children, emitted) = (children.into(), emitted.into());
        self.staging.push_back(Staging { parent: at, children, emitted, then: Then::Finish(rest) });
    }

    /// A task and its effects go into the same commit. That is what makes counts exact.
    pub fn finish(&mut self, at: usize, effects: &mut Effects) {
        let task = self.remove(at);
        self.changes.finished.extend(task.id);
        self.changes.bytes += task.id.map_or(0, |_| ending_bytes(&task.call));
        // The members of a new scope go to the bank with its continuation: only a bank can open it.
        let mut members = 0_u32;
        for child in effects.children.drain(..) {
            if child.place == Place::Anywhere
                && members == 0
                && self.types.contains(child.label.kind)
            {
                let label = child.label;
                let at = self.bear(child, State::Waiting);
                self.queue.push(&label, at);
            } else {
                members = members.saturating_sub(1);
                if let Place::After(Members(more)) = child.place {
                    members = members.max(more);
                }
                self.send(child);
            }
        }
        let label = task.call.label;
        let report = self.changes.report(label.job);
        report.tally.merge(effects.tally);
        report.tally.logged += u64::from(task.id.is_some());
        report.tally.moved += u64::from(task.moved);
        let counted = report.counters.bytes();
        report.counters.merge(&effects.counters);
        let growth = report.counters.bytes() - counted;
        self.changes.bytes += growth;
        if effects.cancels || !effects.emitted.is_empty() {
            self.changes.bytes += effects.emitted.iter().map(Emitted::bytes).sum::<usize>();
            let report = self.changes.report(label.recipient());
            report.outputs.extend(effects.emitted.drain(..).map(Emitted::into_output));
            report.cancels |= effects.cancels;
        }
    }

    /// Hands a task that is not running or queued back to the bank.
    pub fn give_up(&mut self, at: usize) {
        let task = self.remove(at);
        match task.id {
            Some(id) => self.changes.given_up.push(id),
            None => self.send(task.call),
        }
    }

    /// Gives up at most `tasks` waiting tasks. Those here for their key go only if `swamped`.
    pub fn shed(&mut self, tasks: usize, swamped: bool) {
        for _ in 0..tasks {
            let Some(at) = self.queue.pop_last() else { return };
            if self.held[at].keyed && !swamped {
                return self.queue.push(&self.held[at].call.label, at);
            }
            self.give_up(at);
        }
    }

    /// Gives up the tasks that wait to run alone.
    pub fn shed_suspects(&mut self) {
        self.quarantine.release(|_| true).into_iter().for_each(|at| self.give_up(at));
    }

    /// Gives the bank what waits here beyond `most` tasks: the worst of the job that has the most.
    ///
    /// A bank keeps a worker's tasks unpacked, and takes them all back in the entry that fences it.
    /// Millions of them would cost it gigabytes, and stall it for seconds.
    pub fn spill(&mut self, most: usize) {
        if self.queue.len() <= most {
            return;
        }
        let size = |job| (self.queue.count(job, None, usize::MAX), job);
        let mut sizes: BinaryHeap<_> = self.queue.jobs().map(size).collect();
        for _ in most..self.queue.len() {
            let mut largest = sizes.peek_mut().expect("tasks wait");
            largest.0 -= 1;
            let at = self.queue.pop_worst_of(largest.1).expect("it was counted");
            self.give_up(at);
        }
    }

    /// Passes waiting tasks to another worker, but keeps half of those that it asks for.
    pub fn pass(&mut self, Pass { job, above, tasks, to }: Pass) {
        let tasks = tasks as usize;
        for _ in 0..tasks.min(self.queue.count(job, above, 2 * tasks) / 2) {
            let at = self.queue.pop_last_of(job).expect("it was just counted");
            self.pass_to(at, Place::With(to));
        }
    }

    /// Has the bank place a task that is not running or queued.
    pub fn pass_to(&mut self, at: usize, place: Place) {
        let task = self.remove(at);
        match task.id {
            Some(id) => self.changes.passed.push((id, place)),
            None => self.send(Call { place, ..task.call }),
        }
    }

    /// Gives the bank back every task of these jobs and scopes, which are in order, and names the
    /// flushes that were waiting.
    pub fn drop_cancelled(&mut self, cancelled: &[AccountId]) -> Vec<Ticket> {
        cancelled.iter().for_each(|&job| self.queue.remove_job(job));
        self.queue.take_of_scopes(|scope| cancelled.binary_search(&scope).is_ok(), usize::MAX);
        let is_dropped = |at: usize| is_in(&self.held[at].call.label, cancelled);
        self.changes.erred.retain(|&(at, _)| !is_dropped(at));
        self.quarantine.release(is_dropped);
        let mut flushes = Vec::new();
        self.staging.retain(|staging| {
            if let (true, Then::Flush(_, ticket)) = (is_dropped(staging.parent), &staging.then) {
                flushes.push(*ticket);
            }
            !is_dropped(staging.parent)
        });
        for at in
            self.held.iter().map(|(at, _)| at).filter(|&at| is_dropped(at)).collect::<Vec<_>>()
        {
            let task = &mut self.held[at];
            if task.state == State::Abandoned {
                continue;
            }
            match task.id.take() {
                Some(id) => {
                    self.tables.uncarry(&task.call.tables);
                    self.changes.given_up.push(id);
                }
                None => self.changes.uncount_spawn(&task.call),
            }
            if let State::Running { .. } = task.state {
                task.state = State::Abandoned;
                self.abandoned += 1;
            } else {
                self.held.remove(at);
            }
        }
        flushes
    }

    pub fn remove(&mut self, at: usize) -> Held {
        let task = self.held.remove(at);
        match task.id {
            Some(_) => self.tables.uncarry(&task.call.tables),
            None => self.changes.uncount_spawn(&task.call),
        }
        task
    }

    fn bear(&mut self, call: Call, state: State) -> usize {
        self.changes.count_spawn(&call);
        let at = self.held.insert(Held { call, id: None, state, keyed: false, moved: false });
        self.changes.born.push(at);
        at
    }

    fn send(&mut self, mut call: Call) {
        self.changes.count_spawn(&call);
        let tables = call::ids(&call.tables);
        call.tables.clear();
        self.changes.sent.push((call, tables));
    }
}

/// What a commit takes to say that a task has finished, if each of its tables must then be kept.
pub(crate) fn ending_bytes(call: &Call) -> usize {
    8 + 10 * call.tables.len()
}

/// What a commit takes to say that a task has erred.
pub(crate) fn error_bytes(error: &str) -> usize {
    16 + error.len()
}

/// Whether a task's job or scope is one of `accounts`, which are in order.
pub(crate) fn is_in(label: &Label, accounts: &[AccountId]) -> bool {
    label.scope.iter().chain([&label.job]).any(|account| accounts.binary_search(account).is_ok())
}

impl Changes {
    fn report(&mut self, account: AccountId) -> &mut Report {
        self.reports.entry(account).or_insert_with(|| {
            self.bytes += 64;
            Report::empty(account)
        })
    }

    pub fn is_empty(&self) -> bool {
        self.finished.is_empty()
            && self.born.is_empty()
            && self.reports.is_empty()
            && self.saved.is_empty()
            && !self.is_awaited()
    }

    fn count_spawn(&mut self, call: &Call) {
        self.bytes += call.bytes();
        self.spawns += 1;
    }

    /// A task that was born has gone before the bank heard of it.
    fn uncount_spawn(&mut self, call: &Call) {
        self.bytes -= call.bytes();
        self.spawns -= 1;
    }

    fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES || self.spawns >= FULL_SPAWNS
    }

    /// Whether some task cannot run until this is committed.
    pub fn is_awaited(&self) -> bool {
        self.sent.len() + self.erred.len() + self.given_up.len() + self.passed.len() > 0
            || self.bytes >= FULL_BYTES / 4
            || self.spawns >= FULL_SPAWNS / 2
    }
}

#[test]
fn a_worker_spills_the_worst_tasks_of_its_largest_job() {
    use allback_protocol::BankId;

    let mut tasks = Tasks::new(0, TaskTypes::default());
    let jobs_and_priorities = [(0, -9), (1, 3), (1, 1), (1, 4), (1, 2)];
    for (n, (job, priority)) in (0..).zip(jobs_and_priorities) {
        let (job, kind) = (JobId::new(BankId::FIRST, job), allback_protocol::task::Kind(0));
        let (scope, depth, keyed, moved, is_suspect, tables) = Default::default();
        let label = Label { job, scope, kind, depth, priority };
        tasks.deliver(
            TaskId::delivered(n),
            Delivery { label, keyed, moved, is_suspect, tables, payload: &[] },
        );
    }
    tasks.spill(3);
    assert_eq!(tasks.changes.given_up, [2, 4].map(TaskId::delivered));
}

#[test]
fn a_job_that_outruns_the_commits_waits_and_others_do_not() {
    use allback_protocol::BankId;

    let mut tasks = Tasks::new(0, TaskTypes::default());
    let [greedy, modest] = [0, 1].map(|job| JobId::new(BankId::FIRST, job));
    let deliver = |tasks: &mut Tasks, n, job| {
        let (scope, depth, priority, keyed, moved, is_suspect, tables) = Default::default();
        let label = Label { job, scope, kind: allback_protocol::task::Kind(0), depth, priority };
        tasks.deliver(
            TaskId::delivered(n),
            Delivery { label, keyed, moved, is_suspect, tables, payload: &[] },
        );
    };
    (0..100).for_each(|n| deliver(&mut tasks, n, greedy));
    while tasks.startable(1) > 0 {
        let run = tasks.start(Time::ZERO).unwrap();
        let (at, _) = tasks.stop(run, None).unwrap();
        let emitted = vec![Emitted { tables: Default::default(), payload: vec![0; 1 << 20] }];
        tasks.finish_or_stage(at, &mut Effects { emitted, ..Effects::default() });
    }
    assert_eq!((tasks.staging.len(), tasks.startable(8)), (FULL_STAGING, 0));

    deliver(&mut tasks, 100, modest);
    assert_eq!(tasks.startable(8), 1);
    let Run(at) = tasks.start(Time::ZERO).unwrap();
    assert_eq!(tasks.held[at].call.label.job, modest);
}
