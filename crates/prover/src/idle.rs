//! A worker's installed provers between two tasks, and which of them a job may have.
//!
//! A Python process goes on to another job only if its variables are still as its import has left them.
//! See journal/variables-between-jobs.md.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use allback::{Context, JobId, WorkerId};
use parking_lot::Mutex;

use crate::process::Process;

/// So many jobs at most have Python processes to themselves.
const MOST_JOBS: usize = 8;
/// One that another job has passed over ends once it has been idle for so long.
const LINGER: Duration = Duration::from_secs(15);
/// While jobs take turns in a process, it spends at most one part in so many on comparing its variables.
const SHARE: u32 = 10;

#[derive(Default)]
pub(crate) struct Idle(Mutex<Vec<(Past, Process)>>);

/// What a prover has done so far.
#[derive(Default)]
pub(crate) struct Past {
    /// The identity that it has worked for. A fence voids its references.
    worker: Option<WorkerId>,
    /// The jobs that a Python process has served lately, the latest first.
    jobs: VecDeque<JobId>,
    /// Whether the latest has changed its variables.
    is_changed: bool,
    /// Until then, it does not go back to an earlier one of those jobs.
    stays_until: Option<Instant>,
    passed_over_at: Option<Instant>,
}

impl Idle {
    pub fn add_new(&self, process: Process) {
        self.0.lock().push((Past::default(), process));
    }

    /// Takes back a prover that has run this task.
    pub fn put_back(&self, mut past: Past, process: Process, cx: &Context) {
        if process.link.is_some() && past.job() != Some(cx.job()) {
            past.jobs.push_front(cx.job());
            past.jobs.truncate(MOST_JOBS);
        }
        self.0
            .lock()
            .push((Past { worker: Some(cx.worker()), passed_over_at: None, ..past }, process));
    }

    /// One that is fit for this task, if there is any.
    pub fn take(&self, cx: &Context) -> Option<(Past, Process)> {
        loop {
            let (mut past, mut process) = self.take_likeliest(cx)?;
            if process.spent_at.is_some() || past.worker.is_some_and(|it| it != cx.worker()) {
                continue;
            }
            if past.job().is_none_or(|it| it == cx.job()) {
                return Some((past, process));
            }
            let (began, mut link) = (Instant::now(), process.link.take()?);
            // One that cannot say so is ended.
            let is_fit = link.is_as_imported(&mut process, &|| cx.is_cancelled()).ok()?;
            process.link = Some(link);
            (past.is_changed, past.stays_until) = (!is_fit, Some(began + SHARE * began.elapsed()));
            if is_fit {
                return Some((past, process));
            }
            self.0.lock().insert(0, (past, process));
        }
    }

    /// The latest of this job's, or else of those that may pass to it. If there is none, it makes room for a new one.
    fn take_likeliest(&self, cx: &Context) -> Option<(Past, Process)> {
        let (mut idle, job) = (self.0.lock(), cx.job());
        let find = |idle: &[(Past, Process)], suits: &dyn Fn(&Past) -> bool| {
            idle.iter().rposition(|(past, process)| process.slots == cx.slots() && suits(past))
        };
        if let Some(at) = find(&idle, &|it| it.job().is_none_or(|it| it == job)) {
            return Some(idle.remove(at));
        }
        let is_full = BTreeSet::from_iter(idle.iter().map(|it| it.0.job())).len() >= MOST_JOBS;
        let stays = |it: &Past| it.jobs.contains(&job) && it.stays_until > Some(Instant::now());
        if let Some(at) = find(&idle, &|it| !it.is_changed && (is_full || !stays(it))) {
            return Some(idle.remove(at));
        }
        for (past, _) in idle.iter_mut().filter(|it| it.1.slots == cx.slots()) {
            past.passed_over_at.get_or_insert_with(Instant::now);
        }
        let changed = idle.iter().filter(|it| is_full && it.0.is_changed);
        let oldest = changed.min_by_key(|it| it.0.passed_over_at).map(|it| it.0.job());
        let ended = Vec::from_iter(idle.extract_if(.., |it| Some(it.0.job()) == oldest));
        // To end them takes a while.
        drop(idle);
        drop(ended);
        None
    }

    /// Ends those that are spent or no longer used.
    pub fn tidy(&self) {
        let ends = |(past, it): &mut (Past, Process)| {
            let has_lingered = past.passed_over_at.is_some_and(|at| at.elapsed() > LINGER);
            has_lingered || it.is_due_to_end() || it.has_exited()
        };
        let spent = Vec::from_iter(self.0.lock().extract_if(.., ends));
        drop(spent);
        self.0.lock().iter_mut().for_each(|(_, process)| _ = process.tidy());
    }
}

impl Past {
    fn job(&self) -> Option<JobId> {
        self.jobs.front().copied()
    }
}
