//! The record of each job: which tasks ran, what was asked of it, and how it ended.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::status::{JobStatus, Verdict};
use allback_protocol::task::Output;
use allback_protocol::{EscrowId, JobId, WorkerId, codec};
use rustc_hash::{FxHashMap, FxHashSet};

use super::costs::Usage;
use super::{Checker, Trust, VERDICT_LIMIT};
use crate::TaskNo;
use crate::program::{ResultName, mark};

/// After this many errors of one task, its job may fail.
const MAX_ATTEMPTS: u32 = 4;
/// But not sooner than this after the first. Banks count whole milliseconds.
const LEAST_SPAN: Duration = Duration::from_millis(990);

#[derive(Default)]
pub(super) struct Job {
    completed: FxHashSet<TaskNo>,
    stumbles: FxHashMap<TaskNo, u32>,
    /// The step after the last checkpoint that each task has had confirmed.
    saved: FxHashMap<TaskNo, usize>,
    /// The escrows in which the runs had begun that saved those.
    saved_in: Vec<(TaskNo, EscrowId)>,
    /// How often each task has erred, and when first.
    errors: FxHashMap<TaskNo, (u32, Time)>,
    crashes: FxHashMap<TaskNo, u32>,
    busy_until: Time,
    was_cancelled: bool,
    was_suspended: bool,
    ends_with_client: bool,
    was_deleted: bool,
    pub verdict: Option<Verdict>,
    /// Whether this or an account that has taken over from it has had one.
    has_any_verdict: bool,
    announced_at: Time,
    /// The cluster's [`Checker::orphanings`] when the first of its tasks started.
    orphanings_before: Option<u64>,
    /// Whether the premise of its search's race may have failed before a task cancelled that scope.
    pub may_be_refuted: bool,
    /// Once it is done: the tasks of cancelled scopes, which it does not wait for.
    pub optional: FxHashSet<TaskNo>,
    pub usage: Rc<RefCell<Usage>>,
    /// That of the jobs which it was resumed from.
    pub earlier_usage: Vec<Rc<RefCell<Usage>>>,
    pub last_read: Option<JobStatus>,
}

pub(crate) fn job_name(root: TaskNo) -> String {
    root.to_string()
}

/// What tasks do.
impl Checker {
    pub fn started(
        &mut self,
        worker: Option<WorkerId>,
        is_speculative: bool,
        job: JobId,
        task: TaskNo,
    ) {
        self.clock.trace(format_args!("{worker:?} starts task {task} of job {job}"));
        self.report.runs += 1;
        self.report.speculative_runs += u64::from(is_speculative);
        if self.job(job).orphanings_before.is_none() {
            self.job(job).orphanings_before = Some(self.orphanings());
        }
        // An orphan may end at any time, but its line must not go on for ever.
        let announced_at = self.job(job).announced_at;
        let is_recent = self.since(announced_at) <= 2 * VERDICT_LIMIT;
        self.is_running(worker, is_speculative && is_recent, job, task);
    }

    pub fn completed(
        &mut self,
        worker: Option<WorkerId>,
        is_speculative: bool,
        job: JobId,
        task: TaskNo,
    ) {
        self.clock.trace(format_args!("{worker:?} completes task {task} of job {job}"));
        self.report.tasks += u64::from(self.job(job).completed.insert(task));
        self.is_running(worker, is_speculative, job, task);
    }

    /// A checkpoint of a task was confirmed, after which it goes on with this `step`.
    pub fn saved_progress(&mut self, job: JobId, task: TaskNo, step: usize) {
        let saved = self.job(job).saved.entry(task).or_default();
        *saved = step.max(*saved);
    }

    /// A checkpoint of a task was confirmed, so the `escrow` in which its run began is firm.
    pub fn saved_in(&mut self, job: JobId, task: TaskNo, escrow: Option<EscrowId>) {
        self.job(job).saved_in.extend(escrow.map(|it| (task, it)));
    }

    /// A run begins with this `step`. Its `worker` is given unless the run may be an orphan.
    ///
    /// One in an `escrow` may be of another copy of the task than saved the checkpoints. That escrow is then never firm.
    pub fn began_at(
        &mut self,
        worker: Option<WorkerId>,
        job: JobId,
        task: TaskNo,
        step: usize,
        escrow: Option<EscrowId>,
    ) {
        self.report.resumed_runs += u64::from(step > 0);
        let saved = self.job(job).saved.get(&task).copied().unwrap_or(0);
        if step >= saved || worker.is_none() || !self.is_live(worker) {
            return;
        }
        let why = format!("checkpoint: task {task} of job {job} began at {step}, not {saved}");
        match escrow.filter(|&it| !self.job(job).saved_in.contains(&(task, it))) {
            Some(escrow) => self.demand_void(escrow, why),
            None => self.demand(false, format_args!("{why}")),
        }
    }

    /// A task starts in place of its parent, which was stopped.
    pub fn replaces_parent(&mut self, job: JobId, task: TaskNo) {
        self.report.time_outs += 1;
        let why = format_args!("limit: the parent of task {task} of job {job} was stopped early");
        self.demand(self.program.may_replace_parent(task), why);
    }

    pub fn busy_for(&mut self, job: JobId, time: Duration) {
        let until = self.clock.now() + time;
        self.busy_until = self.busy_until.max(until);
        let job = self.job(job);
        job.busy_until = job.busy_until.max(until);
    }

    /// Says how often the task has now come to the step at which it may err or give up.
    pub fn stumbled(&mut self, job: JobId, task: TaskNo) -> u32 {
        let times = self.job(job).stumbles.entry(task).or_default();
        *times += 1;
        *times
    }

    pub fn erred(&mut self, job: JobId, task: TaskNo) {
        let now = self.clock.now();
        self.job(job).errors.entry(task).or_insert((0, now)).0 += 1;
        self.busy_for(job, Duration::ZERO);
    }

    pub fn killed_for_memory(&mut self, worker: Option<WorkerId>) {
        self.crashed.extend(worker.map(|worker| (worker, self.clock.now())));
        self.report.memory_kills += 1;
    }

    pub fn machine_crashed(&mut self, worker: Option<WorkerId>) {
        self.report.crashes += 1;
        self.crashed.extend(worker.map(|worker| (worker, self.clock.now())));
    }

    pub fn crashed(&mut self, worker: Option<WorkerId>, job: JobId, task: TaskNo) {
        self.machine_crashed(worker);
        self.clock.trace(format_args!("task {task} of job {job} crashes its worker"));
        *self.job(job).crashes.entry(task).or_default() += 1;
        self.busy_for(job, Duration::ZERO);
    }

    fn is_running(
        &mut self,
        worker: Option<WorkerId>,
        is_speculative: bool,
        job: JobId,
        task: TaskNo,
    ) {
        self.busy_for(job, Duration::ZERO);
        let why = format_args!("resume: task {task} ran before job {job} was whole");
        self.demand(!self.partial.contains(&job), why);
        let Job { verdict, optional, orphanings_before, .. } = &self.jobs[&job];
        let is_late =
            *verdict == Some(Verdict::Done) && !optional.contains(&task) && self.is_live(worker);
        // Like a fenced worker's run, one on a loan that was lost may go on. Exact counts show that
        // it did not count. A fault alone is no excuse: something must have been lost during this job.
        let is_orphan = is_late
            && is_speculative
            && self.may_have_lost_a_loan()
            && Some(self.orphanings()) > *orphanings_before;
        self.report.orphan_runs += u64::from(is_orphan);
        self.demand(
            !is_late || is_orphan,
            format_args!("P1: task {task} ran after job {job} was done"),
        );
    }

    /// Counts all that can make an orphan: identities that have ended, banks that were written off, and
    /// loans that were taken back.
    fn orphanings(&self) -> u64 {
        let at_banks = self.state.ids().map(|bank| {
            let loans = self.state.bank(bank).totals().loans_taken_back;
            loans.gone
                + loans.silent
                + loans.unready
                + loans.expired
                + u64::from(self.is_lost(bank))
        });
        self.retired.len() as u64 + at_banks.sum::<u64>()
    }

    pub(super) fn may_have_lost_a_loan(&self) -> bool {
        self.loses_datagrams || self.report.faults + self.report.crashes > 0
    }
}

/// What clients do.
impl Checker {
    pub fn submitted(&mut self, root: TaskNo, job: JobId) {
        self.clock.trace(format_args!("task {root} was submitted as job {job}"));
        self.busy_for(job, Duration::ZERO);
        let earlier = self.submitted.insert(root, job);
        if let Some(earlier) = earlier.filter(|&it| !self.shared_first_id(it, job)) {
            self.missed(earlier);
        }
    }

    pub fn cancelling(&mut self, job: JobId) {
        self.clock.trace(format_args!("a client cancels job {job}"));
        self.job(self.first_id(job)).was_cancelled = true;
    }

    pub fn ends_with_client(&mut self, job: JobId) {
        self.job(job).ends_with_client = true;
    }

    pub fn suspending(&mut self, job: JobId) {
        self.job(job).was_suspended = true;
    }

    pub fn was_deleted(&mut self, job: JobId) -> bool {
        self.job(self.first_id(job)).was_deleted
    }

    /// What the tasks of `old` have done counts for `new` too. Only the counts show that it counts once.
    pub(super) fn inherit(&mut self, old: JobId, new: JobId) {
        let Job { completed, stumbles, may_be_refuted, .. } = self.job(old);
        let past = (completed.clone(), stumbles.clone(), *may_be_refuted);
        let job = self.job(new);
        (job.completed, job.stumbles, job.may_be_refuted) = past;
        let Job { usage, earlier_usage, .. } = self.job(old);
        self.job(new).earlier_usage = earlier_usage.iter().chain([&*usage]).cloned().collect();
    }

    pub fn deleting(&mut self, job: JobId) {
        self.job(self.first_id(job)).was_deleted = true;
        self.referenced_until(self.clock.now());
    }

    /// A client looked for a job whose submission was confirmed, or for its results, in vain.
    pub fn missed(&mut self, job: JobId) {
        let is_lost = self.is_lost(job.home());
        self.report.lost_homes += u64::from(is_lost);
        let was_deleted = self.job(self.first_id(job)).was_deleted || is_lost;
        self.demand(was_deleted, format_args!("P7: job {job} is gone, and nobody deleted it"));
    }

    pub fn heard_verdict(&mut self, job: JobId, asked_at: Time) {
        let start = self.job(job).busy_until.max(asked_at);
        let waited = self.since(start);
        self.busy_until = self.busy_until.max(self.clock.now());
        if self.is_strict() {
            self.report.worst_verdict = self.report.worst_verdict.max(waited);
            assert!(waited <= VERDICT_LIMIT, "P5: the verdict of job {job} took {waited:?}");
        }
    }

    /// A client has read a job's verdict and all of its results.
    pub fn read_job(&mut self, root: TaskNo, status: &JobStatus, outputs: &[Output]) {
        let id = status.id;
        status.verdict.iter().for_each(|verdict| self.check_marks(id, verdict));
        let is_same = status.verdict.is_some() && status.verdict == self.job(id).verdict;
        self.demand(is_same, format_args!("P6: job {id} changed to {:?}", status.verdict));
        let is_done = status.verdict == Some(Verdict::Done);
        if self.trust < if is_done { Trust::Done } else { Trust::Everything } {
            return;
        }
        self.check_cost(root, status);
        let tasks = self.program.tree(root);
        let unscoped = tasks.iter().filter(|&&task| self.program.scope_of(task).is_none());
        let mut expected: Vec<_> = unscoped.flat_map(|&task| self.program.results(task)).collect();
        let name =
            |output: &Output| codec::decode(&output.payload).expect("P6: a result is damaged");
        let mut read: Vec<ResultName> = outputs.iter().map(name).collect();
        expected.sort_unstable();
        read.sort_unstable();
        if !is_done {
            expected.retain(|result| read.contains(result));
            return assert!(read == expected, "P6: job {id} has a result twice: {read:?}");
        }
        let optional = self.check_completed(id, root) as u64;
        let counted = || tasks.iter().filter(|&&task| !self.program.is_limited(task));
        let marks = || counted().map(|&task| mark(task));
        let counts = (tasks.len() as u64, marks().reduce(u64::wrapping_add), marks().max());
        let counter = |name| status.counters.get(name).copied();
        let told = (
            status.tally.finished - self.check_search(root, status),
            counter("sum"),
            counter("max"),
        );
        let is_within = optional > 0 && (counts.0 - optional..counts.0).contains(&told.0);
        assert!(told == counts || is_within, "P2: job {id} counted {told:?}, not {counts:?}");
        assert!(status.results == expected.len() as u64, "P6: job {id} has the wrong results");
        // Beyond the model, what was streamed before a loss and after it need not fit together.
        self.demand(read == expected, format_args!("P6: job {id} gave {read:?}, not {expected:?}"));
    }
}

impl Checker {
    pub(super) fn announced(&mut self, id: JobId, name: &str, verdict: Verdict) {
        let root = name.parse().expect("a job is named after its first task");
        self.check_marks(id, &verdict);
        self.report.moved_jobs += u64::from(self.is_out(id.home()) && !self.is_lost(id.home()));
        let exceeded = self.exceeded(root);
        let now = self.clock.now();
        // A stand-in is the one account of a job that the checker has not been told of.
        if let Some(known) =
            self.job_of(root).filter(|it| self.is_lost(it.home()) && !self.jobs.contains_key(&id))
        {
            self.leads_to(known, id);
        }
        let first = self.job(self.first_id(id));
        let (was_cancelled, had_verdict) =
            (first.was_cancelled, std::mem::replace(&mut first.has_any_verdict, true));
        // A home that is lost may not have told its stand-in of the end.
        assert!(!had_verdict || self.losses() > 0, "P6: job {id} has two verdicts");
        if self.first_id(id) != id {
            self.submitted.insert(root, id);
        }
        let job = self.job(id);
        job.announced_at = now;
        assert!(job.verdict.replace(verdict.clone()).is_none(), "P6: job {id} has two verdicts");
        match verdict {
            Verdict::Done => {
                self.report.done += 1;
                self.check_completed(id, root);
                assert!(exceeded.is_empty(), "limits: job {id} is done, but over {exceeded:?}");
            }
            Verdict::Cancelled => {
                assert!(was_cancelled, "P6: job {id} was cancelled by nobody");
                self.report.cancelled += 1;
            }
            Verdict::Suspended { .. } => {
                assert!(job.was_suspended, "P6: job {id} was suspended by nobody");
                self.report.suspended += 1;
            }
            Verdict::Failed { reason }
                if exceeded.iter().any(|limit| reason.contains(&limit.to_string())) =>
            {
                self.report.failed += 1;
                self.report.over_limit += 1;
            }
            Verdict::Failed { reason } if reason.contains("has been gone") => {
                let is_fair = job.ends_with_client && self.report.faults > 0;
                assert!(is_fair, "P6: job {id} failed without cause: {reason}");
                self.report.failed += 1;
            }
            Verdict::Failed { reason } if reason.contains("by its deadline") => {
                assert!(self.may_be_late(root), "P6: job {id} failed before its time: {reason}");
                self.report.late_jobs += 1;
            }
            Verdict::Failed { reason } if reason.contains("lost with bank") => {
                assert!(
                    self.may_have_lost_work(root),
                    "P6: job {id} failed without cause: {reason}"
                );
                self.report.lost_jobs += 1;
            }
            Verdict::Failed { reason } if reason.contains("does not fit even alone") => {
                let most =
                    self.program.tree(root).into_iter().map(|it| self.program.memory(it)).max();
                assert!(
                    self.fitting_mib.is_some() && most > self.fitting_mib,
                    "P6: job {id} failed though its tasks fit: {reason}"
                );
                self.report.failed += 1;
                self.report.outgrown += 1;
            }
            Verdict::Failed { reason } if reason.contains("crashed its worker") => {
                // Its first crash may have been that of a task beside it, but never the last.
                assert!(
                    !job.crashes.is_empty(),
                    "P6: job {id} was blamed for another's crash: {reason}"
                );
                self.report.failed += 1;
                self.report.convicted += 1;
                let after = reason.split("crashed its worker ").nth(1);
                let times = after.and_then(|it| it.split(' ').next()?.parse().ok());
                self.report.charged_crashes += times.unwrap_or(0);
            }
            Verdict::Failed { reason } => {
                let is_named = |task| reason.contains(&format!("task {task} "));
                let is_fair = job.errors.iter().any(|(t, &(n, first))| {
                    n >= MAX_ATTEMPTS && now >= first + LEAST_SPAN && is_named(t)
                });
                assert!(is_fair, "P6: job {id} failed without cause: {reason}");
                self.report.failed += 1;
            }
        }
    }

    /// Marks that do not cancel turn a wrong `done` into a failure. Even beyond the failure model, where a
    /// job may fail, that must not hide the bug.
    fn check_marks(&self, id: JobId, verdict: &Verdict) {
        if let Some(reason) = verdict.reason().filter(|_| !self.are_frames_forged()) {
            assert!(!reason.contains("the runtime is at fault"), "marks: job {id}: {reason}");
        }
    }

    pub fn job_of(&self, root: TaskNo) -> Option<JobId> {
        self.submitted.get(&root).copied()
    }

    /// Whether the job that began with this task has been announced as done.
    pub fn is_done(&self, root: TaskNo) -> bool {
        let job = self.submitted.get(&root).and_then(|job| self.jobs.get(job));
        job.is_some_and(|job| job.verdict == Some(Verdict::Done))
    }

    /// When the job that began with `root` had its verdict.
    pub fn announced_at(&self, root: TaskNo) -> Time {
        self.jobs[&self.submitted[&root]].announced_at
    }

    pub fn longest_wait_for_a_verdict(&self, since: Time) -> Duration {
        let wait = |job: &Job| job.announced_at.saturating_sub(job.busy_until.max(since));
        self.jobs.values().map(wait).max().unwrap_or_default()
    }

    pub(super) fn has_completed(&self, job: JobId, task: TaskNo) -> bool {
        self.jobs.get(&job).is_some_and(|job| job.completed.contains(&task))
    }

    /// Says how many of the job's tasks did not have to complete.
    fn check_completed(&mut self, id: JobId, root: TaskNo) -> usize {
        self.job(id).optional = self.program.optional(root);
        let Job { completed, optional, .. } = &self.jobs[&id];
        let mut tasks = self.program.tree(root).into_iter();
        let missing = tasks.find(|task| !completed.contains(task) && !optional.contains(task));
        assert!(missing.is_none(), "P1: job {id} is done, but task {missing:?} has not completed");
        optional.len()
    }

    pub(super) fn job(&mut self, job: JobId) -> &mut Job {
        self.jobs.entry(job).or_default()
    }
}
