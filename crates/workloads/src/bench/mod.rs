//! Runs a workload's jobs, checks their answers, and waits until their tables are freed.

mod report;
mod watch;

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use allback::status::{ClusterStatus, JobStatus, Verdict, Wait, WorkerStatus};
use allback::{Client, Job, Task};
use serde_json::Value;

pub use self::report::{BankLoad, Report};
use self::watch::Watch;
use crate::answer::{Answer, TASKS, counter};
use crate::{Fleet, Machine, Successor, Workload};

/// One run of a workload on a cluster.
pub struct Bench<'a> {
    client: Client,
    observer: &'a mut dyn Observer,
    watch: Watch,
    report: Report,
    jobs: Vec<Job>,
    /// Those that the workload has started. They stay until their tables are seen to be freed.
    machines: Vec<Box<dyn Machine>>,
    /// When the next job is to be suspended, the cluster that is to resume it, and the place in between.
    planned_move: Option<(Duration, Client, PathBuf)>,
    /// The cluster that it has left.
    former: Option<(Client, Watch)>,
    /// What waited for an operator when the last job was given up.
    waits: Vec<Wait>,
}

/// Is told how a run is going.
pub trait Observer {
    /// The expected answer is known, and a job of this many tasks is about to be submitted.
    fn submitting(&mut self, name: &str, tasks: u64);
    /// That job has finished this many tasks so far.
    fn running(&mut self, job: &JobStatus, tasks: u64, tables_live: u64);
    /// A workload of several parts has a line to show about one of them.
    fn say(&mut self, _line: &str) {}
    /// The workload's last job has its verdict.
    fn ended(&mut self);
    /// What starts machines for this cluster, if anything can.
    fn fleet(&self) -> Option<Box<dyn Fleet>> {
        None
    }
    /// Starts another cluster, with one more bank.
    fn successor(&mut self) -> std::io::Result<Successor> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
}

/// Why a run has no report. A wrong answer is in the report instead.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    /// No workload has that size.
    #[error("{0}")]
    Size(&'static str),
    /// A plain measurement failed, or a process could not be started.
    #[error("cannot measure on this machine: {0}")]
    Measuring(#[from] std::io::Error),
    /// The cluster refused something.
    #[error(transparent)]
    Cluster(#[from] allback::Error),
}

impl<'a> Bench<'a> {
    /// Runs `workload` with data made from `seed`. Its jobs are deleted if all was right.
    pub fn run(
        workload: &Workload,
        seed: u64,
        client: &Client,
        observer: &'a mut dyn Observer,
    ) -> Result<Report, BenchError> {
        let start = whole_status(client)?;
        let mut report = Report {
            workload: workload.name(),
            seed,
            verdict: "done",
            correct: true,
            ..Report::default()
        };
        report.count_workers(&start);
        let watch = Watch::new(client.clone(), start);
        let (client, (jobs, machines, planned_move, former, waits)) =
            (client.clone(), Default::default());
        let mut bench =
            Bench { client, observer, watch, report, jobs, machines, planned_move, former, waits };
        match workload {
            Workload::Search(search) => search.run(&mut bench),
            Workload::Summed(search) => crate::search::summed::run(search, &mut bench),
            Workload::Weather(weather) => weather.run(&mut bench),
            Workload::Shapes(shapes) => shapes.run(&mut bench),
            Workload::Scatter(scatter) => scatter.run(&mut bench),
            Workload::Chain(chain) => chain.run(&mut bench),
            Workload::Relay(relay) => relay.run(&mut bench),
            Workload::Line(line) => line.run(&mut bench),
            Workload::Tables(tables) => tables.run(&mut bench),
            Workload::Library(library) => library.run(&mut bench),
            Workload::Uts(uts) => uts.run(&mut bench),
            Workload::Positions(positions) => positions.run(&mut bench),
            Workload::Prove(prove) => prove.run(&mut bench),
            Workload::Lemmas(lemmas) => lemmas.run(&mut bench),
            Workload::Cube => crate::cube::run(&mut bench),
            Workload::Fanout(fanout) => fanout.run(&mut bench),
            Workload::Latency(latency) => latency.run(&mut bench),
        }?;
        bench.observer.ended();
        bench.wait_for_frees()?;
        if let Some(former) = bench.former.take() {
            (bench.client, bench.watch) = former;
            let end = bench.wait_until(|status| watch::tables_live(status) == 0)?;
            if let left @ 1.. = watch::tables_live(&end) {
                bench.problem(format!("{left} tables were not freed in the first cluster"));
            }
            bench.watch.finish(&end, &mut bench.report);
        }
        if bench.report.correct {
            bench.jobs.iter().try_for_each(Job::delete)?;
        }
        Ok(bench.report)
    }

    /// Times a job from submit to verdict, and checks its answer.
    pub(crate) fn run_job(
        &mut self,
        root: &impl Task,
        expected: Answer,
    ) -> Result<Job, BenchError> {
        self.time_job(root, expected, Answer::of)
    }

    /// The same for a chain, whose figure is the time that each hop takes.
    pub(crate) fn run_chain(
        &mut self,
        root: &impl Task,
        expected: Answer,
    ) -> Result<(), BenchError> {
        self.run_job(root, expected)?;
        self.figure("ms_per_hop", 1000.0 * self.seconds() / expected.max_depth as f64);
        Ok(())
    }

    /// The same for a search that stops at its answer, so that only the number of its results is known.
    pub(crate) fn run_job_of_any_size(
        &mut self,
        root: &impl Task,
        expected: Answer,
    ) -> Result<Job, BenchError> {
        self.time_job(root, expected, |job| Answer { results: job.results, ..expected })
    }

    /// The same for a search of a graph, whose depth depends on which path reaches a goal first.
    pub(crate) fn run_job_of_any_depth(
        &mut self,
        root: &impl Task,
        expected: Answer,
    ) -> Result<Job, BenchError> {
        let max_depth = expected.max_depth;
        self.time_job(root, expected, |job| Answer { max_depth, ..Answer::of(job) })
    }

    /// The same, but a job that is still running after `patience` is cancelled, and gives `None`.
    pub(crate) fn run_job_within(
        &mut self,
        root: &impl Task,
        expected: Answer,
        patience: Duration,
    ) -> Result<Option<Job>, BenchError> {
        let max_depth = expected.max_depth;
        self.time_job_within(root, expected, patience, |job| Answer {
            max_depth,
            ..Answer::of(job)
        })
    }

    fn time_job(
        &mut self,
        root: &impl Task,
        expected: Answer,
        answer: impl Fn(&JobStatus) -> Answer,
    ) -> Result<Job, BenchError> {
        let job = self.time_job_within(root, expected, Duration::MAX, answer)?;
        Ok(job.expect("its patience has no end"))
    }

    fn time_job_within(
        &mut self,
        root: &impl Task,
        expected: Answer,
        patience: Duration,
        answer: impl Fn(&JobStatus) -> Answer,
    ) -> Result<Option<Job>, BenchError> {
        let name = self.client.fresh_name(self.report.workload)?;
        self.observer.submitting(&name, expected.tasks);
        let began = Instant::now();
        let mut job = self.client.submit(&name, root)?;
        let (status, verdict) = loop {
            if let Some((_, to, place)) = self.planned_move.take_if(|it| it.0 <= began.elapsed()) {
                job = self.move_job(&name, to, place)?;
            }
            let to_move = self.planned_move.iter().map(|it| it.0.saturating_sub(began.elapsed()));
            let status =
                job.wait_timeout(to_move.fold(Duration::from_millis(200), Duration::min))?;
            self.observer.running(&status, counter(&status, TASKS), self.watch.tables_live());
            if let Some(verdict) = status.verdict.clone() {
                break (status, verdict);
            }
            if began.elapsed() > patience {
                self.report.add_job(&status, &expected, began.elapsed().as_secs_f64());
                self.waits = self.client.status()?.waits;
                job.cancel().and_then(|()| job.wait())?;
                self.jobs.push(job);
                return Ok(None);
            }
        };
        self.report.add_job(&status, &expected, began.elapsed().as_secs_f64());
        if verdict == Verdict::Done {
            answer(&status).mistakes(&expected).for_each(|mistake| self.problem(mistake));
        } else {
            self.report.verdict = verdict.word();
            self.problem(format!("job {name}: {verdict}"));
        }
        self.jobs.push(job.clone());
        Ok(Some(job))
    }

    /// Has the next job be backed up, if there are `backups`. Each job needs a place of its own.
    pub(crate) fn back_up(&mut self, backups: Option<allback::Backups>) {
        if let Some(backups) = backups {
            self.client = self.client.with_backups(backups);
        }
    }

    /// Gives the next jobs these `options`.
    pub(crate) fn set_job_options(&mut self, options: allback::JobOptions) {
        self.client = self.client.with_job_options(options);
    }

    /// Has the next job move to another cluster `after` so long. Gives the client and the fleet of that.
    pub(crate) fn plan_move(
        &mut self,
        after: Duration,
    ) -> Result<(Client, Box<dyn Fleet>), BenchError> {
        let Successor { client, fleet, place } = self.observer.successor()?;
        self.planned_move = Some((after, client.clone(), place));
        Ok((client, fleet))
    }

    fn move_job(&mut self, name: &str, to: Client, place: PathBuf) -> Result<Job, BenchError> {
        let began = Instant::now();
        let copy = self.client.suspend(name, place.clone())?;
        let (suspended, watch) = (began.elapsed(), Watch::new(to.clone(), whole_status(&to)?));
        let job = to.resume(place)?;
        self.figure("copy_bytes", copy.bytes);
        self.figure("seconds_to_suspend", suspended.as_secs_f64());
        self.figure("seconds_to_resume", (began.elapsed() - suspended).as_secs_f64());
        let client = std::mem::replace(&mut self.client, to);
        self.former = Some((client, std::mem::replace(&mut self.watch, watch)));
        Ok(job)
    }

    /// The workers, once each has told its bank about its cache.
    pub(crate) fn workers_with_usage(&self) -> Result<Vec<WorkerStatus>, BenchError> {
        let has_told = |worker: &WorkerStatus| worker.usage.budget_bytes > 0;
        let status = self.wait_until(|status| watch::workers(status).all(has_told))?;
        match watch::workers(&status).cloned().collect::<Vec<_>>() {
            workers if workers.is_empty() => Err(BenchError::Size("the cluster has no workers")),
            workers => Ok(workers),
        }
    }

    pub(crate) fn fleet(&self) -> Option<Box<dyn Fleet>> {
        self.observer.fleet()
    }

    /// Waits for the workers that the workload has started.
    pub(crate) fn wait_for_workers(&mut self, count: usize) -> Result<(), BenchError> {
        let status = self.wait_until(|status| watch::workers(status).count() >= count)?;
        self.report.count_workers(&status);
        if self.report.workers < count as u64 {
            return Err(std::io::Error::other("not all of the workers have joined").into());
        }
        Ok(())
    }

    pub(crate) fn keep(&mut self, machines: Vec<Box<dyn Machine>>) {
        self.machines = machines;
    }

    /// Notes that a job which had to finish was cancelled instead.
    pub(crate) fn gave_up(&mut self, patience: Duration) {
        self.report.verdict = Verdict::Cancelled.word();
        self.problem(format!("the job had no verdict after {patience:?}"));
        std::mem::take(&mut self.waits).iter().for_each(|wait| self.problem(wait.to_string()));
    }

    /// Waits until what is left of the last job's tables is too little to disturb the next job.
    pub(crate) fn wait_for_large_frees(&self) -> Result<(), BenchError> {
        let bytes = |status: &ClusterStatus| -> u64 {
            status.banks.iter().map(|bank| bank.table_bytes + 4096 * bank.tables_live).sum()
        };
        let little = bytes(self.watch.start()) + 20_000_000;
        Ok(self.wait_until(|status| bytes(status) < little).map(drop)?)
    }

    pub(crate) fn say(&mut self, line: &str) {
        self.observer.say(line);
    }

    pub(crate) fn client(&self) -> &Client {
        &self.client
    }

    pub(crate) fn seed(&self) -> u64 {
        self.report.seed
    }

    pub(crate) fn slots(&self) -> u64 {
        self.report.slots
    }

    /// The time that the jobs so far have taken.
    pub(crate) fn seconds(&self) -> f64 {
        self.report.seconds
    }

    pub(crate) fn figure(&mut self, name: &'static str, value: impl Into<Value>) {
        self.report.figure(name, value);
    }

    pub(crate) fn problem(&mut self, problem: String) {
        self.report.problem(problem);
    }

    /// A table belongs to no job, so this waits until the cluster has no more than it had before.
    fn wait_for_frees(&mut self) -> Result<(), BenchError> {
        let (ended, before) = (Instant::now(), watch::tables_live(self.watch.start()));
        let live = |status: &ClusterStatus| watch::tables_live(status).saturating_sub(before);
        let mut end = self.wait_until(|status| live(status) == 0)?;
        self.report.seconds_to_free = ended.elapsed().as_secs_f64();
        self.report.tables_live = live(&end);
        if live(&end) > 0 {
            self.problem(format!("{} tables were not freed", live(&end)));
        } else if self.report.tables_created > 0 {
            end = self.wait_until(|status| watch::stray_bytes(status) == 0)?;
            self.figure("seconds_to_delete", ended.elapsed().as_secs_f64());
            if let bytes @ 1.. = watch::stray_bytes(&end) {
                self.problem(format!("workers still hold {bytes} bytes of freed tables"));
            }
        }
        self.watch.finish(&end, &mut self.report);
        Ok(())
    }

    /// Returns the status that is good, or the last one if time runs out. The clock runs only while
    /// every bank answers and no other job is running.
    fn wait_until(
        &self,
        is_good: impl Fn(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus, allback::Error> {
        let (began, mut quiet_since) = (Instant::now(), Instant::now());
        loop {
            let status = self.client.status()?;
            let is_whole = status.unreachable.is_empty();
            if is_whole && is_good(&status) {
                return Ok(status);
            }
            if !is_whole || self.client.jobs()?.iter().any(|job| job.verdict.is_none()) {
                quiet_since = Instant::now();
            } else if quiet_since.elapsed() > TIME_TO_FREE {
                return Ok(status);
            }
            thread::sleep((began.elapsed() / 10).min(Duration::from_millis(500)));
        }
    }
}

/// What promise P5 allows.
const TIME_TO_FREE: Duration = Duration::from_secs(30);

fn whole_status(client: &Client) -> Result<ClusterStatus, allback::Error> {
    loop {
        let status = client.status()?;
        if status.unreachable.is_empty() {
            return Ok(status);
        }
    }
}
