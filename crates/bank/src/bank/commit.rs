//! Applies a commit: pools the shares of what ended, and divides them among what began.

use allback_credit::{Ledger, Pool};
use allback_protocol::commit::{Commit, Flush, Hindrance, Part, Report};
use allback_protocol::credential::Role;
use allback_protocol::limits::{Limit, MAX_FLUSHES, shorten};
use allback_protocol::loan::Claim;
use allback_protocol::opening::MAX_LISTED;
use allback_protocol::standing::FailedRun;
use allback_protocol::summary::MAX_JOBS;
use allback_protocol::task::Spawn;
use allback_protocol::{AccountId, TaskId, WorkerId};
use rustc_hash::FxHashMap;

use super::child_batch::ChildBatch;
use super::deferred::{Deferred, DeferredWork};
use super::early_results::Early;
use super::escrows::Fate;
use super::events::Stamp;
use super::expendable::Continued;
use super::heirs::Heirs;
use super::identities::{Identity, ShareSource, Staged};
use super::opening::Opening;
use super::retries::{Cost, Replacement};
use super::returned::Cause;
use super::task::Task;
use super::task_report::TaskReport;
use super::vetting::{Breach, check_settled, read_commit, spawns, vet};
use super::{Bank, early_payloads, marks};

impl Bank {
    /// Applies a worker's next commit. Repeats, and commits of the fenced, change nothing.
    pub(super) fn commit(&mut self, worker: WorkerId, role: Role, seq: u64, commit: &[u8]) {
        if self.identities.live.get(&worker).is_none_or(|identity| seq != identity.commits + 1) {
            return;
        }
        let checked = read_commit(role, commit).and_then(|commit| {
            // The next report from an escrow that is lost fails its job.
            let is_settled = |escrow| matches!(self.fate(escrow), Fate::Firm | Fate::Lost);
            check_settled(&self.identities.live[&worker], &commit, is_settled)?;
            let lenders = vet(&self.identities.live[&worker], &commit, &mut self.pool)?;
            Ok((commit, lenders))
        });
        match checked {
            Ok((commit, lenders)) => {
                early_payloads::send(self, worker, &commit.staged);
                self.apply_commit(worker, role, commit, lenders);
            }
            Err(breach) => self.refuse(worker, breach),
        }
        self.pool.clear();
    }

    /// Fences a worker whose commit cannot be applied. It would otherwise send that again for ever.
    pub(super) fn refuse(&mut self, worker: WorkerId, breach: Breach) {
        self.fence(worker, format!("its commit was refused: {breach}"));
    }

    fn apply_commit(
        &mut self,
        worker: WorkerId,
        role: Role,
        mut commit: Commit,
        lenders: Vec<(AccountId, ShareSource)>,
    ) {
        let now = self.events.now();
        let Bank { identities, pool, ledger, totals, parts, deferred, cancelled, epochs, .. } =
            self;
        let identity = identities.committing(worker);
        (identity.commits, identity.delivered_at_roll_call) = (identity.commits + 1, None);
        let demand = identity.profile.runs_tasks().then_some(commit.demand);
        (identity.demand, identity.absence) = (demand.unwrap_or_default(), None);
        identity.extra_load = commit.extra_load;
        if std::mem::replace(&mut identity.is_draining, commit.is_draining) && !commit.is_draining {
            self.queues.sticky.reconsider();
        }
        identity.cleared = identity.cleared.max(commit.cleared);
        if let Some(mut summary) = commit.summary.take() {
            summary.stocks.truncate(MAX_JOBS);
            identity.summary = (identity.commits, summary);
        }
        if let Some(backlogs) = commit.backlogs.take() {
            identity.backlogs = backlogs.into_iter().take(MAX_LISTED).collect();
        }
        identity.reserved_ids = commit.reserved_ids;
        totals.commits += 1;
        totals.loans_taken_back += commit.taken_back;
        totals.tasks_logged += spawns(&commit).count() as u64;
        let continued = Continued::by(&commit, identity);

        // Credit in.
        for (account, lender) in lenders {
            let share = ledger.split(identity.lend(lender, account));
            pool.deposit(ledger, share);
        }
        let (mut reports, mut jobs_of_scopes) = (Vec::new(), FxHashMap::default());
        let (mut retried, mut heirs) =
            (Vec::new(), Heirs::new(commit.heirs, worker, self.id, self.clock.now_ms()));
        for id in &commit.confirmed {
            identity.staged.entry(*id).and_modify(|staged| staged.set_counts(true));
        }
        for id in commit.finished {
            let Some(mut task) = identity.tasks.remove(id) else { continue };
            jobs_of_scopes.extend(task.scope().map(|scope| (scope, task.job())));
            // The worker may have dropped children of this task that were never logged.
            let is_void = |escrow| task.has_own_scope() && cancelled.contains(&escrow);
            if task.is_scoped
                && (cancelled.contains(&task.job()) || task.escrow().is_some_and(is_void))
            {
                let share = task.scope_mut().map(|scope| ledger.split(scope));
                reports.extend(share.map(TaskReport::abandoning));
            }
            heirs.take_from(id, &mut task);
            if let Some(history) = task.history.take_if(|it| {
                !it.tries.sites().is_empty() && it.replacement != Some(Replacement::Due)
            }) {
                retried.push((task.sort(), history));
            }
            for share in task.into_shares() {
                totals.shares_returned += 1;
                pool.deposit(ledger, share);
            }
            if let Some(mut staged) = identity.staged.remove(&id) {
                deferred.add(staged.children.drain(..staged.unconfirmed).map(Deferred::Discard));
                parts.add_unplaced(staged.children);
                // The first cancellation that a scope hears of must bring the results of its task.
                reports.extend(staged.reports.extract_if(.., |report| report.ending.is_some()));
                let results = staged.reports.into_iter().map(|it| continued.judge(it, cancelled));
                deferred.add(results.chain(staged.end).map(Deferred::Send));
            }
        }
        commit.dropped.iter().for_each(|table| _ = identity.unfilled.remove(table));
        for (share, _) in commit.dropped.iter().filter_map(|table| identity.handles.remove(table)) {
            totals.shares_returned += 1;
            pool.deposit(ledger, share);
        }

        // Credit out.
        for spawn in &commit.logged {
            let task = Task { since: now, ..Task::accept(spawn, worker, pool, ledger) };
            identity.tasks.log(heirs.endow(TaskId::local(identity.tasks.logged()), task));
        }
        let accept = |spawn: &Spawn| (spawn.place, Task::accept(spawn, worker, pool, ledger));
        let sent: Vec<_> = commit.sent.iter().map(accept).collect();
        let accept = |(claim, spawn): &_| (*claim, Task::accept(spawn, worker, pool, ledger));
        let claimed: Vec<(Claim, _)> = commit.claimed.iter().map(accept).collect();
        epochs.hold_back(commit.held_back.iter().map(|&table| pool.withdraw(ledger, table)));
        for mut report in commit.reports {
            let job = jobs_of_scopes.get(&report.account).copied().unwrap_or(report.account);
            let (cancels, of_cancellers) =
                (report.cancels, std::mem::take(&mut report.of_cancellers));
            let report = TaskReport::accept(report, job, pool, ledger);
            match cancels {
                Some(len) => reports.extend(continued.divide(report, len, &of_cancellers, ledger)),
                None => reports.push(report),
            }
        }
        for table in commit.kept {
            identity.keep(pool.withdraw(ledger, table), now, ledger);
        }
        for part in commit.staged {
            reports.extend(stage(identity, part, worker, now, pool, ledger));
        }

        // Shares that only move.
        for (parent, end) in commit.scope_ends {
            identity.staged.entry(parent).and_modify(|staged| staged.end_scope(end, deferred));
        }
        for (parent, Flush { name, version, digest }, sums) in commit.flushed {
            if let Some(task) = identity.tasks.get_mut(&parent) {
                reports.extend(marks::of_flush(task, name, sums, ledger));
                let spent = &mut task.history.get_or_insert_default().spent_names;
                if let Err(error) =
                    spent.get_or_insert_default().note_flush((worker, parent), name, digest)
                {
                    reports.push(TaskReport::failing(ledger.split(&mut task.job), error));
                }
            }
            parts.add_unplaced(flush(identity, parent, name, version, deferred));
            let task = identity.tasks.get_mut(&parent).filter(|task| task.flushes() > MAX_FLUSHES);
            reports.extend(task.map(|task| TaskReport::over_limit(task, Limit::Flushes, ledger)));
        }
        commit
            .hindrances
            .into_iter()
            .for_each(|it| identity.tasks.note_hindrance(Hindrance::new(it.task, it.reason)));
        for id in &commit.replaceable {
            let Some(task) = identity.tasks.get_mut(id) else { continue };
            task.history.get_or_insert_default().replacement.get_or_insert(Replacement::Named);
        }
        commit.outgrowths.into_iter().for_each(|it| identity.tasks.note_outgrowth(it));
        let failed =
            |run: FailedRun| (run.task, Cause::Failed(self.site_of(worker), run.into(), Cost::Run));
        let causes = Vec::from_iter(commit.erred.into_iter().map(failed))
            .into_iter()
            .chain(commit.given_up.into_iter().map(|id| (id, Cause::GivenUp)))
            .chain(commit.passed.into_iter().map(|(id, to)| (id, Cause::Shed(to))));
        let identity = self.identities.committing(worker);
        let returned = Vec::from_iter(causes.filter_map(|(id, cause)| identity.let_go(id, cause)));
        self.note_successes(worker, commit.successes, retried);

        // Whatever leaves this worker goes on its way.
        returned.into_iter().for_each(|it| self.send_on(worker, it));
        self.disown(worker, commit.disowned);
        claimed.into_iter().for_each(|(claim, task)| self.pass_claimed(claim, task));
        let mut opening = Opening::default();
        self.place_children(sent, &mut opening);
        opening.end(&mut self.ledger);
        super::cost::file(self, commit.slot_us, &mut reports);
        for report in reports {
            self.send_home(continued.judge(report, &self.cancelled));
        }

        self.serve(worker, role, commit.requests);
        if let Some(mut crash) = commit.crash {
            shorten(&mut crash.cause);
            self.handle_crash(worker, crash);
        } else if commit.leaving {
            self.leave(worker);
        }
    }
}

/// Sets a part aside, and gives those of its results that are to go ahead.
fn stage(
    identity: &mut Identity,
    part: Part,
    born: WorkerId,
    now: Stamp,
    pool: &mut Pool,
    ledger: &mut Ledger,
) -> Option<TaskReport> {
    let Part { parent, account, children, outputs, goes_ahead, has_ended, cancels } = part;
    let task = identity.tasks.get_mut(&parent).expect("vetting has found it");
    let (job, run) = (task.job(), (born, parent));
    let staged = identity.staged.entry(parent).or_default();
    staged.children.push(ChildBatch::accept(&children, born, now, pool, ledger));
    let cancels = cancels.then_some(outputs.len());
    let report =
        (!outputs.is_empty()).then(|| Report { outputs, cancels, ..Report::empty(account) });
    let mut results = report.map(|report| TaskReport::accept(report, job, pool, ledger));
    staged.unconfirmed += usize::from(goes_ahead);
    staged.has_ended |= goes_ahead && has_ended;
    if !goes_ahead || account != job || results.is_none() {
        results.iter_mut().for_each(|it| it.escrow = task.escrow_for(account, ledger));
        staged.results.get_or_insert((job, 0)).1 +=
            results.as_ref().map_or(0, TaskReport::results_bytes);
        match (staged.reports.last_mut(), results) {
            // A scope takes all of a task's results or none.
            (Some(first), Some(more)) if account != job && first.share.account() == account => {
                first.append(more, ledger)
            }
            (_, results) => staged.reports.extend(results),
        }
        return None;
    }
    let end = staged.end.get_or_insert_with(|| TaskReport::empty(ledger.split(&mut task.job)));
    end.early = Some(Early::End { run, counts: false });
    let early = if has_ended { Early::Last(run) } else { Early::Results(run) };
    Some(TaskReport { early: Some(early), ..results? })
}

/// Releases the children that `parent` has staged, unless an earlier run flushed this name.
fn flush(
    identity: &mut Identity,
    parent: TaskId,
    name: u64,
    version: u32,
    deferred: &mut DeferredWork,
) -> Vec<ChildBatch> {
    let Some(task) = identity.tasks.get_mut(&parent) else { return Vec::new() };
    if task.flushes() == 0 {
        task.keep_to_version(&identity.profile.types);
        // The name of any other shipped task has its shape.
        if task.depth == 0 {
            task.history.get_or_insert_default().flushed_as = version;
        }
    }
    let staged = identity.staged.get_mut(&parent);
    let children = staged.map(Staged::take_children).unwrap_or_default();
    if task.history.get_or_insert_default().flushed.insert(name) {
        return children;
    }
    deferred.add(children.into_iter().map(Deferred::Discard));
    Vec::new()
}
