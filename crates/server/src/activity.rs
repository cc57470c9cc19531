//! Keeps what this bank's workers [report](Report), for people to read.
//!
//! A bank does not learn that a job at another home was deleted. So a job's log goes when its room is
//! needed, or when it has long had no news.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use allback_protocol::activity::{Activity, Cursor, LONG_RUNS, Line, LongRun, Machine, Report};
use allback_protocol::limits::{MAX_ERROR_BYTES, MAX_NAME_BYTES};
use allback_protocol::link::Time;
use allback_protocol::{JobId, WorkerId};

/// How much of one job's latest lines is kept, and of all jobs'.
const JOB_BYTES: usize = 1 << 20;
const ALL_BYTES: usize = 64 << 20;
const MAX_JOBS: usize = 1000;
const MAX_TYPES: usize = 64;
const JOB_MEMORY: Duration = Duration::from_secs(7 * 24 * 3600);
/// A worker or machine that has not been reported on for this long is taken to be gone.
const REPORT_MEMORY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Reports {
    jobs: BTreeMap<JobId, JobLog>,
    /// The size of all of their lines.
    bytes: usize,
    /// How many lines there have been.
    lines: u64,
    long_runs: BTreeMap<WorkerId, (Time, Vec<LongRun>)>,
    machines: BTreeMap<String, (Time, Machine)>,
    expire_at: Time,
}

#[derive(Default)]
struct JobLog {
    lines: VecDeque<(Cursor, Line)>,
    bytes: usize,
    /// Kept apart too, so that no flood of output hides them.
    errors: VecDeque<Line>,
    slot_ms: BTreeMap<String, u64>,
    heard_at: Time,
}

impl Reports {
    /// `position` is the bank's.
    pub fn add(&mut self, worker: WorkerId, host: &str, report: Report, position: u64, now: Time) {
        let Report { lines, slot_ms, long_runs, machine, .. } = report;
        for line in lines.into_iter().filter(|line| line.bytes() <= 2 * MAX_ERROR_BYTES) {
            self.lines += 1;
            let cursor = Cursor { position, lines: self.lines };
            let log = self.log(line.job, now);
            let before = log.bytes;
            log.push(cursor, Line { worker, ..line });
            let after = log.bytes;
            self.bytes = self.bytes - before + after;
        }
        for (job, task, ms) in slot_ms {
            let by_type = &mut self.log(job, now).slot_ms;
            let has_room = by_type.len() < MAX_TYPES && task.len() <= MAX_NAME_BYTES;
            let task = if has_room || by_type.contains_key(&task) { task } else { "others".into() };
            let sum = by_type.entry(task).or_default();
            *sum = sum.saturating_add(ms);
        }
        if let Some(mut runs) = long_runs {
            runs.retain(|run| run.bytes() <= MAX_ERROR_BYTES);
            self.long_runs.insert(worker, (now, runs));
        }
        self.machines.extend(machine.map(|machine| (host.into(), (now, machine))));
    }

    pub fn expire(&mut self, now: Time) {
        if now < self.expire_at {
            return;
        }
        self.expire_at = now + REPORT_MEMORY / 4;
        self.long_runs.retain(|_, (at, _)| now < *at + REPORT_MEMORY);
        self.machines.retain(|_, (at, _)| now < *at + REPORT_MEMORY);
        let old = self.jobs.extract_if(.., |_, log| now > log.heard_at + JOB_MEMORY);
        self.bytes -= old.map(|(_, log)| log.bytes).sum::<usize>();
    }

    /// A job's lines after `cursor`, and the cursor after those.
    pub fn lines(&self, job: JobId, cursor: Cursor) -> (Vec<Line>, Cursor) {
        let Some(JobLog { lines, .. }) = self.jobs.get(&job) else { return (Vec::new(), cursor) };
        let unread = lines.range(lines.partition_point(|(at, _)| *at <= cursor)..);
        let last = unread.clone().next_back().map_or(cursor, |(at, _)| *at);
        (unread.map(|(_, line)| line.clone()).collect(), last)
    }

    pub fn activity(&self, job: JobId) -> Activity {
        let Some(log) = self.jobs.get(&job) else { return Activity::default() };
        let latest = log.lines.iter().rev().map(|(_, line)| line).filter(|line| !line.is_error);
        let mut output: Vec<_> = latest.take(Activity::OUTPUT).cloned().collect();
        output.reverse();
        Activity { slot_ms: log.slot_ms.clone(), errors: log.errors.clone().into(), output }
    }

    /// A job's longest runs, on those workers that are live.
    pub fn long_runs(&self, job: JobId, is_live: impl Fn(&WorkerId) -> bool) -> Vec<LongRun> {
        let reported = self.long_runs.iter().filter(|(worker, _)| is_live(worker));
        let mut runs: Vec<_> =
            reported.flat_map(|(_, (_, runs))| runs).filter(|run| run.job == job).collect();
        runs.sort_by_key(|run| Reverse(run.seconds));
        runs.into_iter().take(LONG_RUNS).cloned().collect()
    }

    pub fn machines(&self) -> BTreeMap<String, Machine> {
        self.machines.iter().map(|(host, (_, machine))| (host.clone(), *machine)).collect()
    }

    /// A job's log, for which others may have to make room.
    fn log(&mut self, job: JobId, now: Time) -> &mut JobLog {
        self.jobs.entry(job).or_default().heard_at = now;
        while self.jobs.len() > MAX_JOBS || self.bytes > ALL_BYTES {
            let others = self.jobs.iter().filter(|(other, _)| **other != job);
            let Some((&oldest, _)) = others.min_by_key(|(_, log)| log.heard_at) else { break };
            self.bytes -= self.jobs.remove(&oldest).map_or(0, |log| log.bytes);
        }
        self.jobs.entry(job).or_default()
    }
}

impl JobLog {
    fn push(&mut self, cursor: Cursor, line: Line) {
        if line.is_error {
            self.errors.push_back(line.clone());
            self.errors.drain(..self.errors.len().saturating_sub(Activity::ERRORS));
        }
        self.bytes += line.bytes();
        self.lines.push_back((cursor, line));
        while let Some((_, oldest)) = self.lines.pop_front_if(|_| self.bytes > JOB_BYTES) {
            self.bytes -= oldest.bytes();
        }
    }
}

#[test]
fn a_flood_from_many_jobs_is_bounded_and_then_forgotten() {
    let (mut reports, bank) = (Reports::default(), allback_protocol::BankId::FIRST);
    let worker = WorkerId { bank, serial: 1 };
    for serial in 0..2000 {
        let (job, (task, host)) = (JobId::new(bank, serial), Default::default());
        let line =
            Line { unix_ms: 0, job, task, worker, host, is_error: false, text: "x".repeat(1000) };
        let lines = vec![line; if serial % 20 == 19 { 2000 } else { 1 }];
        let report = Report { lines, ..Report::default() };
        reports.add(worker, "host", report, serial, Duration::from_secs(serial));
        assert!(reports.bytes <= ALL_BYTES + JOB_BYTES && reports.jobs.len() <= MAX_JOBS);
    }
    let last = JobId::new(bank, 1999);
    let (lines, cursor) = reports.lines(last, Cursor::default());
    assert!((900..1000).contains(&lines.len()) && reports.lines(last, cursor).0.is_empty());
    reports.expire(2 * JOB_MEMORY);
    assert_eq!((reports.bytes, reports.jobs.len()), (0, 0));
}
