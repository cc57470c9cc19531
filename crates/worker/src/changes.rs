//! What has happened to some tasks, and has yet to be told to a bank or to a loan's owner.

use std::collections::{BTreeMap, VecDeque};

use allback_protocol::commit::Report;
use allback_protocol::loan::Claim;
use allback_protocol::mark::{Mark, RunMarks};
use allback_protocol::recheck::Findings;
use allback_protocol::standing::Blame;
use allback_protocol::task::{Counters, Label, Output, Place, Route, Spawn, TableIds, Tally};
use allback_protocol::{JobId, TableId, TaskId};

use crate::Handle;
use crate::call::{self, Call, Handles, Payload};

/// While the next commit is this large, no task starts and all effects are staged.
const FULL_BYTES: usize = 4 << 20;
/// The same while it has so many new tasks. Its bank serves nobody while it takes them in.
const FULL_SPAWNS: usize = 24 << 10;
/// The most that an empty report takes.
const REPORT_BYTES: usize = 64;
/// About what it takes to name a borrower in one.
const BORROWER_BYTES: usize = 8;
/// What it takes to say where a canceller's results are.
pub(crate) const RANGE_BYTES: usize = 8;

/// What the next commit will say, or what a speculation will add to it.
#[derive(Default)]
pub(crate) struct Changes {
    pub finished: Vec<TaskId>,
    /// Those whose results that went ahead are to count. They finish in this commit, unless they are held.
    pub confirmed: Vec<TaskId>,
    /// Where in `held` tasks were born. Many have ended since, and others may have their places.
    pub born: Vec<usize>,
    pub sent: Vec<Sent>,
    pub claimed: Vec<(Claim, Sent)>,
    pub reports: BTreeMap<Route, Report>,
    /// What the sums of scopes change by. Among the reports they would look like news that somebody waits for.
    pub scope_marks: BTreeMap<Route, Mark>,
    /// Where each offer is among the results of its job's report.
    pub offers: BTreeMap<(JobId, String), usize>,
    pub erred: Vec<(usize, Blame, String)>,
    pub given_up: Vec<TaskId>,
    /// Cancelled tasks that carry tables. A commit that gives one up must list those of its tables
    /// that are still in use or on loan, so each takes only some of them.
    pub cancelled: VecDeque<Cancelled>,
    /// How many of those, from the first, a commit has disowned.
    pub disowned: usize,
    pub passed: Vec<(TaskId, Place)>,
    pub held_back: Vec<TableId>,
    /// More of those, for later commits. Until then their handles keep this worker's shares.
    pub to_hold_back: VecDeque<Handle>,
    /// For the status: the claims and loans that were dropped though their jobs go on, and whose runs so became orphans.
    pub loans_given_up: u64,
    /// Roughly the size of all that must not be left for a later commit, and of the errors.
    pub bytes: usize,
    /// How much of that takes from each job's [window](crate::windows).
    pub onward: BTreeMap<JobId, usize>,
    /// How many of those that were born are alive, and how many were sent or claimed.
    pub spawns: usize,
    /// Whether it may let a scope end, or cancels something.
    pub is_heeded: bool,
}

/// A cancelled task whose shares still cover its tables, since its bank has not been told.
pub(crate) struct Cancelled {
    pub id: TaskId,
    pub tables: Handles,
    /// If so, it may be running elsewhere, and the bank must hold its tables back.
    pub was_lent: bool,
}

/// A task that has left, with its tables' ids in place of handles. The shares of whatever it came
/// from cover them, until the same commit that sends it.
pub(crate) struct Sent {
    call: Call,
    tables: TableIds,
}

impl Changes {
    /// Counts a new task of so many bytes, in `held[at]`.
    pub fn bear(&mut self, at: usize, bytes: usize) {
        (self.bytes, self.spawns) = (self.bytes + bytes, self.spawns + 1);
        self.born.push(at);
    }

    /// A task that was born has gone before anyone heard of it.
    pub fn unbear(&mut self, call: &Call) {
        (self.bytes, self.spawns) = (self.bytes - call.bytes(), self.spawns - 1);
    }

    pub fn send(&mut self, task: Sent) {
        self.spawns += 1;
        self.bytes += task.bytes();
        if task.call.place.is_goal() {
            self.add_onward(task.call.label.job, task.bytes());
        }
        self.sent.push(task);
    }

    #[inline]
    pub fn add_onward(&mut self, job: JobId, bytes: usize) {
        if bytes > 0 {
            *self.onward.entry(job).or_default() += bytes;
        }
    }

    pub fn onward_of(&self, job: JobId) -> usize {
        self.onward.get(&job).copied().unwrap_or(0)
    }

    pub fn pass_claimed(&mut self, claim: Claim, task: Sent) {
        self.spawns += 1;
        self.bytes += size_of::<Claim>() + task.bytes();
        self.claimed.push((claim, task));
    }

    /// Has the bank keep these tables until no orphan run can refer to them.
    pub fn hold_back(&mut self, tables: impl IntoIterator<Item = TableId>) {
        for table in tables {
            self.bytes += 10;
            self.held_back.push(table);
        }
    }

    /// The same for any number of tables, of which this worker has shares.
    pub fn hold_back_in_parts(&mut self, tables: Vec<Handle>) {
        for handle in tables {
            match self.is_full() {
                true => self.to_hold_back.push_back(handle),
                false => self.hold_back([handle.table()]),
            }
        }
    }

    pub fn report(&mut self, route: Route) -> &mut Report {
        self.reports.entry(route).or_insert_with(|| {
            self.bytes += REPORT_BYTES;
            Report::along(route)
        })
    }

    #[inline]
    pub fn count(&mut self, route: Route, marks: Mark, tally: Tally, counters: &Counters) {
        let report = self.report(route);
        report.marks += marks;
        report.tally.merge(tally);
        let counted = report.counters.bytes();
        report.counters.merge(counters);
        let growth = report.counters.bytes() - counted;
        self.bytes += growth;
    }

    /// Lets `add` add to the findings of a rechecked job.
    pub fn find(&mut self, job: JobId, add: impl FnOnce(&mut Option<Box<Findings>>)) {
        let findings = &mut self.report((job, None)).findings;
        let before = findings.as_deref().map_or(0, Findings::bytes);
        add(findings);
        self.bytes += findings.as_deref().map_or(0, Findings::bytes) - before;
    }

    /// Takes what a run with this `label` adds to its scope, and gives what it adds to its job.
    #[inline]
    pub fn add_marks(&mut self, label: &Label, marks: RunMarks) -> Mark {
        if label.scope.is_none() {
            return marks.own + marks.job;
        }
        self.add_to_scope(label.route_of_results(), marks.own);
        marks.job
    }

    fn add_to_scope(&mut self, scope: Route, marks: Mark) {
        *self.scope_marks.entry(scope).or_insert_with(|| {
            self.bytes += REPORT_BYTES;
            Mark::ZERO
        }) += marks;
    }

    /// Takes out all that is to be reported.
    pub fn take_reports(&mut self) -> Vec<Report> {
        for (scope, marks) in std::mem::take(&mut self.scope_marks) {
            self.reports.entry(scope).or_insert_with(|| Report::along(scope)).marks += marks;
        }
        std::mem::take(&mut self.reports).into_values().collect()
    }

    /// Adds an offer, unless a better one is here. That is lost only if this one would be too.
    pub fn offer(&mut self, job: JobId, offer: Output) {
        let Some(new) = offer.bound.clone() else { return };
        let size =
            |it: &Output| 16 + new.name.len() + call::encoded_bytes(&it.payload, it.tables.len());
        let next = self.report((job, None)).outputs.len();
        let at = *self.offers.entry((job, new.name.clone())).or_insert(next);
        self.bytes += size(&offer);
        self.add_onward(job, size(&offer));
        let outputs = &mut self.report((job, None)).outputs;
        let loser = match outputs.get(at).and_then(|old| old.bound.as_ref()) {
            // Home must see both of two that contradict each other.
            Some(old) if old.sense == new.sense => match old.is_changed_by(new.sense, new.score) {
                true => std::mem::replace(&mut outputs[at], offer),
                false => offer,
            },
            _ => return outputs.push(offer),
        };
        self.bytes -= size(&loser);
        self.onward.entry(job).and_modify(|bytes| *bytes -= size(&loser));
    }

    /// Adds a report for `job`, or for one of its scopes.
    pub fn add_report(
        &mut self,
        job: JobId,
        Report {
            account,
            escrow,
            marks,
            tally,
            borrowers,
            counters,
            mut outputs,
            cancels,
            of_cancellers,
            findings,
        }: Report,
    ) {
        if findings.is_some() {
            self.find(job, |all| Findings::merge(all, findings));
        }
        if tally == Tally::default()
            && counters.names() == 0
            && outputs.is_empty()
            && cancels.is_none()
        {
            return self.add_to_scope((account, escrow), marks);
        }
        self.count((account, escrow), marks, tally, &counters);
        outputs.extract_if(.., |it| it.bound.is_some()).for_each(|it| self.offer(account, it));
        let sizes = outputs.iter().map(|it| call::encoded_bytes(&it.payload, it.tables.len()));
        let bytes = sizes.sum();
        self.bytes += bytes + RANGE_BYTES * of_cancellers.len();
        self.add_onward(job, bytes);
        self.is_heeded |= cancels.is_some();
        self.bytes += BORROWER_BYTES * borrowers.len();
        let report = self.report((account, escrow));
        borrowers.into_iter().for_each(|(borrower, runs)| report.add_borrower(borrower, runs));
        let moved = |at: usize| at.saturating_add(report.outputs.len());
        report.cancels = report.cancels.or(cancels.map(moved));
        report.of_cancellers.extend(of_cancellers.iter().map(|it| moved(it.start)..moved(it.end)));
        report.outputs.extend(outputs);
    }

    /// Takes over what a speculation has done. Its live tasks are the caller's to move.
    pub fn absorb(&mut self, job: JobId, mut speculation: Changes) {
        let reports = speculation.take_reports();
        let Changes { sent, claimed, erred, held_back, .. } = speculation;
        sent.into_iter().for_each(|task| self.send(task));
        claimed.into_iter().for_each(|(claim, task)| self.pass_claimed(claim, task));
        reports.into_iter().for_each(|report| self.add_report(job, report));
        erred.into_iter().for_each(|(at, blame, error)| self.add_error(at, blame, error));
        self.hold_back(held_back);
    }

    pub fn add_error(&mut self, at: usize, blame: Blame, error: String) {
        self.bytes += error_bytes(&error);
        self.erred.push((at, blame, error));
    }

    pub fn is_empty(&self) -> bool {
        self.finished.is_empty()
            && self.born.is_empty()
            && self.reports.is_empty()
            && self.held_back.is_empty()
            && self.to_hold_back.is_empty()
            && !self.is_awaited()
    }

    /// Whether some task cannot run, or cannot count, until this is committed.
    pub fn is_awaited(&self) -> bool {
        self.sent.len() + self.claimed.len() > 0 || self.is_pressing()
    }

    /// Whether more waits for it than new tasks on their way to a queue.
    pub fn is_pressing(&self) -> bool {
        self.given_up.len() + self.erred.len() + self.passed.len() + self.cancelled.len() > 0
            || self.bytes >= FULL_BYTES / 4
            || self.spawns >= FULL_SPAWNS / 2
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES || self.spawns >= FULL_SPAWNS
    }
}

impl Sent {
    pub fn spawn(&self) -> Spawn<'_> {
        Spawn { tables: self.tables.clone(), ..self.call.spawn() }
    }

    pub fn bytes(&self) -> usize {
        call::encoded_bytes(&self.call.payload, self.tables.len())
    }
}

impl From<Call> for Sent {
    fn from(mut call: Call) -> Sent {
        let tables = call::ids(&call.tables);
        call.tables.clear();
        Sent { call, tables }
    }
}

impl From<Spawn<'_>> for Sent {
    fn from(Spawn { label, mark, place, tables, payload }: Spawn) -> Sent {
        let payload = Payload::from_slice(payload);
        Sent { call: Call { label, mark, place, tables: Handles::new(), payload }, tables }
    }
}

/// What a commit takes to say that a task has erred.
pub(crate) fn error_bytes(error: &str) -> usize {
    16 + error.len()
}
