//! P1, P2, P6, and P5 for verdicts.

use std::collections::{BTreeMap, HashSet};

use allback::Verdict;

use super::DONE_WITHIN;
use super::failures::may_be_given_up;
use super::history::{History, Job, Run};
use super::report::{Promise, Report, seconds};
use crate::record::{Counted, End, JobNumber, Shape, Time};

pub fn judge(history: &History, report: &mut Report) {
    for (&number, job) in &history.jobs {
        let mut runs: Vec<&Run> = job.runs.iter().map(|run| &history.runs[run]).collect();
        runs.sort_by_key(|run| run.began);
        let mut case = Case { history, report, number, job, runs };
        if let Some((at, verdict)) = job.first_verdict() {
            case.verdict_is_deserved(at, verdict);
            case.nothing_changes(verdict);
            case.results_are_exact(at, verdict);
            case.cancel_holds(at, verdict);
        }
        if job.accepted {
            case.verdict_is_prompt();
        }
    }
}

struct Case<'a> {
    history: &'a History<'a>,
    report: &'a mut Report,
    number: JobNumber,
    job: &'a Job<'a>,
    runs: Vec<&'a Run<'a>>,
}

impl Case<'_> {
    fn verdict_is_deserved(&mut self, at: Time, verdict: &Verdict) {
        match verdict {
            Verdict::Done => self.every_task_is_finished(at),
            Verdict::Cancelled if self.job.cancelling.is_none() => {
                self.broken(Promise::P6, at, "is cancelled, but nobody cancelled it".into());
            }
            Verdict::Cancelled => {}
            Verdict::Suspended { .. } => {
                self.broken(Promise::P6, at, "is suspended, but nobody suspended it".into());
            }
            Verdict::Failed { reason } if self.is_written_off(reason, at) => {
                self.report.jobs_written_off += 1;
            }
            Verdict::Failed { reason } => {
                let mut erred = self.runs.iter().filter(|run| run.end == Some(End::Erred));
                let is_bad = |run: &&Run| may_be_given_up(self.history, self.job, run.index, at);
                if reason.is_empty() || !erred.any(is_bad) {
                    let what = format!("failed without four errors over a second: {reason:?}");
                    self.broken(Promise::P6, at, what);
                }
            }
        }
    }

    /// A job that was submitted after a write-off can only lose tables by it.
    fn is_written_off(&self, reason: &str, at: Time) -> bool {
        let lost_work = self.history.write_off.is_some_and(|lost| {
            let words = format!("lost with bank {}, which was written off", lost.bank);
            self.job.since < lost.to && lost.from < at && reason.contains(&words)
        });
        lost_work || self.history.names_a_lost_table(reason, at)
    }

    fn every_task_is_finished(&mut self, done: Time) {
        if let Some(index) = self.history.unfinished_at(self.job, done) {
            self.broken(Promise::P1, done, format!("was done before task {index} had finished"));
        }

        self.report.jobs_done += 1;
        self.report.tasks += self.job.owed().count() as u64;
        // Planned errors and limits are the load's doing, and say nothing of what faults cost.
        let runs = self.runs.iter().filter(|run| run.end != Some(End::Erred) && !run.replaced);
        self.report.runs += runs.filter(|run| !self.job.may_drop(run.index)).count() as u64;
        if self.job.shape == Some(Shape::Short) {
            self.report.short_jobs += 1;
            // Its last moments begin with the first run of the task that starts last.
            let mut seen = HashSet::new();
            let first_runs = self.runs.iter().filter(|run| seen.insert(run.index));
            let last_start = first_runs.map(|run| run.began).max().unwrap_or(done);
            self.report.struck_at_the_end +=
                u64::from(self.history.timeline.strikes(last_start, done));
        }
    }

    /// `done` is right after a cancel only if that came too late.
    fn cancel_holds(&mut self, at: Time, verdict: &Verdict) {
        let (history, job) = (self.history, self.job);
        let Some(cancelled) = job.cancelled.filter(|_| history.must_remember(at)) else { return };
        let counted = job.runs.iter().filter(|run| history.counted.contains(run));
        let mut ends = counted.map(|run| history.runs[run].until);
        if *verdict == Verdict::Done && ends.any(|end| history.surely_before(cancelled, end)) {
            self.broken(Promise::P6, at, "is done, though it was cancelled in time".into());
        }
    }

    fn nothing_changes(&mut self, first: &Verdict) {
        let remembered = |at: Time| self.history.must_remember(at);
        let job = self.job;
        let verdict = job.verdicts().find(|&(at, verdict)| verdict != first && remembered(at));
        let status = job.statuses.iter().find(|s| s.1 != job.statuses[0].1 && remembered(s.0));
        let results = job.readings.iter().find(|r| r.1 != job.readings[0].1 && remembered(r.0));
        if let Some((at, verdict)) = verdict {
            self.broken(Promise::P6, at, format!("changed from {first} to {verdict}"));
        } else if let Some((at, status)) = status {
            self.broken(
                Promise::P6,
                *at,
                format!("changed from {:?} to {status:?}", job.statuses[0].1),
            );
        }
        if let Some((at, results)) = results {
            let (before, after) = (job.readings[0].1.len(), results.len());
            self.broken(Promise::P6, *at, format!("changed its results: {before}, then {after}"));
        }
    }

    fn results_are_exact(&mut self, verdict_at: Time, verdict: &Verdict) {
        let Some(&(at, results)) = self.job.readings.first() else { return };
        let done = *verdict == Verdict::Done;
        let indices: HashSet<u32> = results.iter().map(|result| result.index).collect();
        if indices.len() < results.len() {
            self.broken(Promise::P2, at, "has a task that counted twice".into());
        }
        if let Some(index) = self.job.owed().find(|index| done && !indices.contains(index)) {
            self.broken(Promise::P6, at, format!("is done, and lacks the result of task {index}"));
        }
        let counted: HashSet<_> = results.iter().map(|result| result.run).collect();
        for &Counted { index, run, parent } in results {
            let run = self.history.runs.get(&run).filter(|run| run.end == Some(End::Completed));
            match run.filter(|run| (run.job, run.index) == (self.number, index)) {
                None => self.broken(Promise::P2, at, format!("task {index} counted, unfinished")),
                Some(run) if done && self.history.surely_before(verdict_at, run.until) => {
                    self.broken(Promise::P1, at, format!("was done while task {index} still ran"));
                }
                // A cancel may overtake the result of a parent, and not that of its child.
                Some(_) if self.job.may_drop(index) => {}
                Some(_) if done && parent.is_some_and(|parent| !counted.contains(&parent)) => {
                    self.broken(Promise::P2, at, format!("task {index} is a dropped run's child"));
                }
                Some(_) => {}
            }
        }

        let Some(&(at, status)) = self.job.statuses.first() else { return };
        let size = u64::from(self.job.size);
        let runs = results.iter().fold(0, |sum: u64, result| sum.wrapping_add(result.run));
        let expected =
            BTreeMap::from([("index", size.saturating_sub(1)), ("runs", runs), ("tasks", size)]);
        let counter = |name: &str| status.counters.get(name).copied().unwrap_or(0);
        let exact = if self.job.pruned().next().is_none() {
            // A run that is replaced counts as finished, and so do the tasks of shared goals.
            let finished = match self.job.shape {
                Some(shape) if shape.shares() => status.finished > size,
                _ => status.finished == size + counter("replaced"),
            };
            finished && expected.iter().all(|(name, n)| counter(name) == *n)
        } else {
            // Tasks that finished before they heard are counted, though their results may be dropped.
            let completed = self.runs.iter().filter(|run| run.end == Some(End::Completed));
            let completed: HashSet<u32> = completed.map(|run| run.index).collect();
            (results.len()..=completed.len()).contains(&(counter("tasks") as usize))
                && status.finished == counter("tasks")
        };
        if status.results != results.len() as u64 || (done && !exact) {
            let read = results.len();
            self.broken(
                Promise::P6,
                at,
                format!("has {size} tasks and {read} results, but {status:?}"),
            );
        }
    }

    /// The load leaves slots free, so each job is held to P5 as if it were alone.
    fn verdict_is_prompt(&mut self) {
        let (history, job, number) = (self.history, self.job, self.number);
        // Word that a job is lost with its home is due as soon as a verdict would be.
        let lost = history.loss_of_job(job).and(job.gone);
        let read = job.statuses.first().map(|&(at, _)| at).or(lost);
        if read.is_none() && history.is_within_model() {
            self.broken(Promise::P2, history.end, "was accepted, and never got a verdict".into());
        }
        let read = read.unwrap_or(history.end);

        let (mut idle_since, mut stall) = (job.since, (0, read));
        // A fenced worker's run may sit in `put` for any time, and must not hide a stall.
        let done = matches!(job.first_verdict(), Some((_, Verdict::Done)));
        let useful = |run: &&&Run| run.began < read && !(done && run.end == Some(End::Stopped));
        for run in self.runs.iter().filter(useful).filter(|run| !run.straggles) {
            // The clock does not run for parked tasks.
            if let Some((_, retried)) = job.retried.filter(|&(mended, _)| mended < run.began) {
                idle_since = idle_since.max(retried);
            }
            stall = stall.max((history.timeline.longest_healed(idle_since, run.began), run.began));
            idle_since = idle_since.max(run.until);
        }
        // A fenced worker's run holds nothing up, so it does not stop the clock.
        if let Some((_, results)) = job.readings.first().filter(|_| done) {
            let ends = results.iter().filter_map(|result| history.runs.get(&result.run));
            idle_since = ends.map(|run| run.until).fold(job.since, Time::max);
        }
        // The verdict does not wait for the tasks that a cancel abandons.
        idle_since = idle_since.min(job.cancelled.unwrap_or(idle_since));
        let wait = history.timeline.longest_healed(idle_since, read);

        self.report.worst_stall.raise(stall.0, stall.1, || format!("job {number}"));
        self.report.worst_done.raise(wait, read, || format!("job {number}"));
        if stall.0 > DONE_WITHIN {
            self.broken(
                Promise::P5,
                stall.1,
                format!("ran nothing for {} s, healed", seconds(stall.0)),
            );
        }
        if wait > DONE_WITHIN {
            self.broken(Promise::P5, read, format!("waited {} s for its verdict", seconds(wait)));
        }
    }

    fn broken(&mut self, promise: Promise, at: Time, what: String) {
        self.report.broken(promise, at, format!("job {} {what}", self.number));
    }
}
