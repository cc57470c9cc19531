//! `weather`: a wide search on a fleet that is never healthy, timed against the slots that were there.

mod customers;
mod fleet;
mod forecast;
mod tasks;

use std::thread;
use std::time::{Duration, Instant, SystemTime};

use allback::status::{JobStatus, Verdict};
use allback::{Backups, Client, Fraction, JobOptions};
use clap::ValueEnum;
use fastrand::Rng;

use self::customers::Customers;
pub use self::customers::Request;
use self::fleet::Storm;
pub use self::fleet::{Fleet, Machine, MachineSpec, Successor};
use self::forecast::Forecast;
use self::tasks::Tree;
pub use self::tasks::{Goal, Hog, find_solver};
use crate::answer::mix;
use crate::{Bench, BenchError, ByteRange};

/// A run is given up after so many times the seconds of a healthy fleet.
const PATIENCE: f64 = 8.0;

/// The size of a `weather`, and what befalls its machines.
#[derive(Clone, Debug, clap::Args)]
pub struct Weather {
    /// What befalls the fleet [default: all but loss and liar]
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    pub kinds: Vec<Kind>,
    /// How many machines there are at a time. Each has --slots, or 8
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(6..=1000))]
    pub machines: u16,
    /// How long the search would keep a healthy fleet busy
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..=3600))]
    pub seconds: u16,
    /// The mean time that a task takes, in milliseconds
    #[arg(long, default_value_t = 250, value_parser = clap::value_parser!(u32).range(1..))]
    pub task_ms: u32,
    /// The sizes of the tables
    #[arg(long, value_name = "MIN..MAX", default_value = "100KB..5MB")]
    pub table_bytes: ByteRange,
    /// How many small jobs arrive in a second. Together they need a quarter of the slots
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub job_rate: u16,
    /// Have a second host confirm this part of the search's tasks [default: 1 with a liar, and else 0]
    #[arg(long, value_name = "FRACTION")]
    pub recheck: Option<Fraction>,
}

/// One kind of trouble.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// Nothing
    Calm,
    /// Machines come and go, four in five with notice
    Churn,
    /// One of three zones goes without notice. For every other seed it never returns
    Pool,
    /// A random third gets notice at once, and is replaced
    Notice,
    /// One machine in 20 fails every task at once
    Broken,
    /// One machine in 12 is 30 times slower
    Slow,
    /// For a while, every task fails everywhere
    Outage,
    /// Tasks take 5 to 200 MB, of the 320 MB that a machine has for them
    Memory,
    /// The task of a second job grows without end
    Hog,
    /// All get notice. The job is suspended, and resumed on a cluster of another size
    Move,
    /// Each replica of the banks gets notice, and is replaced by one at a new address
    Replicas,
    /// Small jobs of many owners arrive meanwhile, and one owner sends a flood
    Jobs,
    /// A random third goes at once without notice, and is replaced. The search is backed up, and rewinds
    Loss,
    /// One machine says at once of every goal that there is nothing below it. The search is rechecked
    Liar,
}

impl Weather {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let no_fleet = BenchError::Size("weather starts its own machines, and cannot --join");
        let fleet = bench.fleet().ok_or(no_fleet)?;
        if self.has(Kind::Loss) && self.has(Kind::Move) {
            return Err(BenchError::Size("the kinds loss and move do not go together"));
        }
        let slots = u64::from(fleet.slots());
        let forecast = Forecast::draw(self, bench.seed());
        let tasks = slots * u64::from(self.machines) * u64::from(self.seconds) * 1000
            / u64::from(self.task_ms);
        let mut tree = Tree {
            seed: bench.seed(),
            mean: Duration::from_millis(self.task_ms.into()),
            table_bytes: self.table_bytes,
            takes_memory: self.has(Kind::Memory),
            outage: None,
        };
        let walk = tree.walk(tasks.max(1));
        let customers = self.has(Kind::Jobs).then(|| {
            let (seconds, seed) = (f64::from(self.seconds), mix(bench.seed(), Kind::Jobs as u64));
            // Nobody would move those jobs, so they come to the cluster that the search ends on.
            let after_move = forecast.move_at.map(|at| at + 0.1 * seconds..at + 0.3 * seconds);
            let arrivals = (self.job_rate, after_move.unwrap_or(0.2 * seconds..seconds));
            let (search, all) = ((tasks.max(1), tree.mean), slots * u64::from(self.machines));
            Customers::draw(&mut Rng::with_seed(seed), arrivals, search, all)
        });
        let recheck =
            self.recheck.or(self.has(Kind::Liar).then_some(Fraction::ALL)).unwrap_or_default();
        let runs_each = 1.0 + f64::from(recheck);
        let work = walk.work.mul_f64(runs_each)
            + customers.as_ref().map_or(Duration::ZERO, Customers::work);
        let earliest_end = customers.as_ref().map_or(0.0, Customers::earliest_end);

        let successor = forecast.move_at.map(|at| bench.plan_move(Duration::from_secs_f64(at)));
        let (client, successor) = successor.transpose()?.unzip();
        let client = client.unwrap_or(bench.client().clone());
        if self.has(Kind::Loss) {
            let tenth = Duration::from_secs(self.seconds.into()) / 10;
            let wait = tenth.min(Backups::REWIND_AFTER);
            bench.back_up(Some(Backups::new(fleet.fresh_place(), tenth).rewind_after(wait)));
        }
        bench.set_job_options(JobOptions::new().recheck(recheck));
        let storm = Storm::gather(fleet, successor, &forecast)?;
        bench.wait_for_workers(self.machines.into())?;
        let (began, date) = (Instant::now(), SystemTime::now());
        let dated = |seconds| date + Duration::from_secs_f64(seconds);
        tree.outage = forecast.outage.as_ref().map(|it| (dated(it.start), dated(it.end)));
        let storm = storm.start(began);
        let patience = Duration::from_secs_f64(self.horizon().max(2.0 * earliest_end));
        let customers = customers.zip(Some(client.clone())).map(|(customers, client)| {
            thread::spawn(move || customers.run(&client, began, began + patience))
        });
        let hog = forecast.hog.map(|at| thread::spawn(move || run_hog(&client, at)));

        let job = bench.run_job_within(&tree.root(tasks.max(1)), walk.answer, patience)?;
        if let Some(hog) = hog {
            match hog.join().expect("it only waits for its job")? {
                Ok(time) => bench.figure("hog_seconds", time.as_secs_f64()),
                Err(problem) => bench.problem(problem),
            }
        }
        let mut seconds = bench.seconds();
        if let Some(customers) = customers {
            let outcome = customers.join().expect("it only waits for its jobs")?;
            seconds = seconds.max(outcome.seconds);
            bench.figure("small_jobs", outcome.delays.len());
            bench.figure("small_jobs_at_once", outcome.most_at_once);
            bench.figure("added_delay_median_seconds", outcome.delay(0.5));
            bench.figure("added_delay_p99_seconds", outcome.delay(0.99));
            bench.figure("flood_jobs", outcome.flood_jobs);
            outcome.problems.into_iter().for_each(|problem| bench.problem(problem));
        }
        let aftermath = storm.end()?;
        bench.keep(aftermath.machines);
        match job.map(|it| it.status()).transpose()? {
            None => bench.gave_up(patience),
            Some(status) => self.note_figures(bench, &status, &aftermath.liars),
        }
        let by_slots = forecast.time_for(work.as_secs_f64() / slots as f64);
        let bound = by_slots.max(walk.longest_path.as_secs_f64()).max(earliest_end);
        bench.figure("bound_seconds", bound);
        bench.figure("over_bound", seconds / bound);
        bench.figure("machines_gone", aftermath.gone);
        bench.figure("replicas_gone", aftermath.replicas_gone);
        bench.figure("machines_lost_to_memory", aftermath.lost_to_memory);
        bench.figure("notices_run_out", aftermath.notices_run_out);
        Ok(())
    }

    fn note_figures(&self, bench: &mut Bench, search: &JobStatus, liars: &[String]) {
        if self.has(Kind::Loss) {
            bench.figure("rewinds", search.rewinds);
        }
        if let Some(rechecked) = &search.rechecked {
            bench.figure("runs_confirmed", rechecked.confirmed);
            bench.figure("hosts_barred", search.settings.barred.len());
        }
        for host in search.settings.barred.iter().filter(|it| !liars.contains(it)) {
            bench.problem(format!("{host} is honest, and was barred"));
        }
    }

    /// A run that takes longer waits for what will not come, such as a bank that is lost. It leaves time to
    /// start, and to cancel the job and free its tables once that is given up.
    pub fn deadline(&self) -> Duration {
        Duration::from_secs_f64(self.horizon() + 120.0 + f64::from(self.machines))
    }

    fn has(&self, kind: Kind) -> bool {
        // Backups would hide a table that another kind has lost, and a liar doubles the work.
        self.kinds.contains(&kind)
            || self.kinds.is_empty() && !matches!(kind, Kind::Loss | Kind::Liar)
    }

    /// The second at which the run is given up.
    fn horizon(&self) -> f64 {
        (f64::from(self.seconds) * PATIENCE).max(60.0)
    }
}

/// Submits the job that grows, and gives the time that it took to fail, or what went wrong instead.
fn run_hog(client: &Client, at: f64) -> Result<Result<Duration, String>, allback::Error> {
    const PATIENCE: Duration = Duration::from_secs(60);
    thread::sleep(Duration::from_secs_f64(at));
    let began = Instant::now();
    let job = client.submit(&format!("hog-{:012x}", fastrand::u64(..1 << 48)), &Hog)?;
    let verdict = job.wait_timeout(PATIENCE)?.verdict;
    let time = began.elapsed();
    job.cancel().and_then(|()| job.wait()).and_then(|_| job.delete())?;
    let names_the_cause = |text: &str| text.contains("weather.hog") && text.contains("memory");
    Ok(match verdict {
        Some(failed @ Verdict::Failed { .. }) if names_the_cause(&failed.to_string()) => Ok(time),
        Some(verdict) => Err(format!("the job that grows without end: {verdict}")),
        None => Err(format!("the job that grows without end has no verdict after {PATIENCE:?}")),
    })
}
