//! The customers of a service: jobs with owners, deadlines and bills, tasks with sticky keys or pools, and clients that die.

use std::iter::repeat_with;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use allback::{Client, ClientOptions, Deadline, Error, Job, JobOptions, Refusal, Verdict};

use super::PATIENCE;
use super::client::persist;
use super::errand::{Errand, Leg};
use crate::record::{self, Bill, Entry, SECOND, Time};

/// How long the tasks of a small job take, one after another.
pub const SMALL_PATH: Time = 40_000;
/// How long a job of `run` outlives its client.
const RUN_PATIENCE: Time = 8 * SECOND;
/// How many slots the cluster has in which jobs are [observed].
pub const OBSERVED_SLOTS: u32 = 96;
/// Longer than any scenario.
const ENDLESS_MS: u64 = 3_600_000;

/// What was wrong with a job's end.
type Wrong = Result<Option<String>, Error>;

/// Fills every slot with long tasks, until the load ends.
pub fn giant(client: &Client, name: &str, number: u64) -> Wrong {
    let legs = repeat_with(|| Leg::of(fastrand::u64(1_000..5_000)));
    let root = Errand::root(number, legs.take(10_000));
    let job = submit(client, name, &root, JobOptions::new().owner("giant"))?;
    while !is_finishing() {
        if let Some(verdict) = watch(&job, number, Duration::from_secs(1))? {
            return Ok(Some(verdict.to_string()));
        }
    }
    discard(&job);
    Ok(None)
}

/// A short line of tasks, of one of several owners.
pub fn small(client: &Client, name: &str, number: u64) -> Wrong {
    let root = Errand::root(number, [Leg { followers: 3, ..Leg::of(SMALL_PATH / 4_000) }]);
    let since = record::now();
    let job = submit(client, name, &root, JobOptions::new().owner(format!("o{}", number % 5)))?;
    persist(|| job.wait_timeout(PATIENCE))?;
    record::write(Entry::Answered { since });
    finish(&job, &root)
}

/// Tasks of one or two slots, for their bill.
pub fn billed(client: &Client, name: &str, number: u64) -> Wrong {
    let root = Errand::root(number, repeat_with(uneven_leg).take(12));
    finish(&persist(|| client.submit(name, &root))?, &root)
}

/// Lines of tasks that keep a few slots for 12 s, for a trace and for what their status says of the slots.
pub fn observed(client: &Client, name: &str, number: u64) -> Wrong {
    let root = Errand::root(number, [Leg { followers: 29, ..Leg::of(400) }; 8]);
    let job = persist(|| client.submit(name, &root))?;
    watch(&job, number, Duration::from_secs(2))?;
    let (since, time) = (record::now(), 5 * SECOND);
    let trace = persist(|| job.trace(Duration::from_micros(time)))?;
    let runs = trace.runs() as u64 + trace.runs_left_out();
    record::write(Entry::Traced { job: number, since, until: since + time, runs });
    let began = Instant::now();
    while watch(&job, number, Duration::from_secs(1))?.is_none() && began.elapsed() < PATIENCE {
        let status = persist(|| job.status())?;
        if status.verdict.is_none() {
            let slots = status.slots.unwrap_or_default();
            let computed = slots.seconds.computing + slots.seconds.waiting_for_cores;
            let (computed, all) = ((computed * SECOND as f64) as Time, slots.now.all());
            record::write(Entry::Slots { job: number, computed, all, cluster: OBSERVED_SLOTS });
        }
    }
    let json = serde_json::from_str::<serde_json::Value>(&trace.to_json());
    Ok(finish(&job, &root)?.or(json.err().map(|error| format!("a trace that is no JSON: {error}"))))
}

/// Tasks with sticky keys that all jobs share, and tasks that ask for a pool.
pub fn placed(client: &Client, name: &str, number: u64) -> Wrong {
    let leg = || Leg { followers: 1, ..Leg::of(fastrand::u64(..100)) };
    let sticky = repeat_with(|| Leg { key: Some(fastrand::u64(..24)), ..leg() }).take(20);
    let pooled = repeat_with(|| Leg { is_pooled: true, ..leg() }).take(8);
    let root = Errand::root(number, sticky.chain(pooled));
    finish(&submit(client, name, &root, JobOptions::new().owner("placed"))?, &root)
}

/// A job that cannot meet its deadline. The deadline may be put off.
pub fn overdue(client: &Client, name: &str, number: u64) -> Wrong {
    let after = |time| JobOptions::new().deadline(Deadline::In(Duration::from_micros(time)));
    let (first, second) = (2 * SECOND, 4 * SECOND);
    let root = Errand::root(number, [Leg::of(ENDLESS_MS)]);
    let mut earliest = record::now() + first;
    let job = submit(client, name, &root, after(first))?;
    let mut due = record::now() + first;
    if fastrand::bool() {
        watch(&job, number, Duration::from_micros(fastrand::u64(..first)))?;
        let since = record::now();
        if update(&job, after(second))? {
            earliest = since + second;
        }
        due = record::now() + second;
    }
    let verdict = persist(|| job.wait_timeout(PATIENCE))?.verdict;
    record::write(Entry::Expired { job: number, earliest, due, grace: 0 });
    discard(&job);
    Ok(unless_failed(verdict, "it was not done by its deadline"))
}

/// A job of `run`, which must outlast its patience while its client lives, and fail once that is killed.
pub fn attended(client: &Client, name: &str, number: u64) -> Wrong {
    let is_killed = fastrand::bool();
    let ms = if is_killed { ENDLESS_MS } else { RUN_PATIENCE / 1_000 + 2_000 };
    let mut runner = Command::new("/proc/self/exe")
        .args(format!("record --record record --node {name} runner {number} {ms}").split(' '))
        .env("ALLBACK_RUN_PATIENCE", format!("{RUN_PATIENCE}us"))
        .env("ALLBACK_CONNECT_TIMEOUT", "10m")
        .spawn()
        .expect("this program can be started");
    let mut found = None;
    while is_killed && found.is_none() && matches!(runner.try_wait(), Ok(None)) {
        sleep(Duration::from_millis(500));
        found = persist(|| client.jobs())?
            .into_iter()
            .find(|job| job.counters.contains_key(&Errand::counter(number)));
    }
    let killed = record::now();
    if found.is_some() {
        runner.kill().expect("it is a child");
    }
    let exit = runner.wait().expect("it is a child");
    let Some(found) = found else {
        return Ok((!exit.success()).then(|| format!("{exit} of its client, which lived")));
    };
    let job = persist(|| client.job(&found.name))?;
    let verdict = persist(|| job.wait_timeout(PATIENCE))?.verdict;
    let grace = RUN_PATIENCE.max(persist(|| job.status())?.elapsed_ms * 1_000 / 5);
    record::write(Entry::Expired { job: number, earliest: killed, due: killed, grace });
    discard(&job);
    let too_soon = found.verdict.map(|verdict| format!("{verdict} while its client lived"));
    Ok(too_soon.or(unless_failed(verdict, "client")))
}

/// The client of that job, in a process of its own.
pub fn runner(options: ClientOptions, job: u64, ms: u64) -> anyhow::Result<()> {
    let mut results =
        Client::connect(options)?.run::<u32>(&Errand::root(job, [Leg::of(ms)]))?.results;
    results.sort();
    anyhow::ensure!(results == [0, 1], "`run` gave {results:?}");
    Ok(())
}

fn uneven_leg() -> Leg {
    let leg = Leg::of(fastrand::u64(200..600));
    Leg { slots: fastrand::u32(1..=2), followers: fastrand::u32(..3), ..leg }
}

fn submit(client: &Client, name: &str, root: &Errand, options: JobOptions) -> Result<Job, Error> {
    let client = client.with_job_options(options);
    persist(|| client.submit(name, root))
}

/// Says whether it surely took effect.
fn update(job: &Job, options: JobOptions) -> Result<bool, Error> {
    match persist(|| job.update(options.clone())) {
        Err(Error::Refused(Refusal::HasEnded)) => Ok(false),
        answer => answer.map(|()| true),
    }
}

/// Waits so long for a verdict, and meanwhile writes down what the job has cost.
fn watch(job: &Job, number: u64, limit: Duration) -> Result<Option<Verdict>, Error> {
    let began = Instant::now();
    loop {
        let rest = limit.saturating_sub(began.elapsed()).min(Duration::from_millis(250));
        let status = persist(|| job.wait_timeout(rest))?;
        record::write(Entry::Billed(Bill {
            job: number,
            cost: (status.slot_seconds * SECOND as f64) as Time,
            unfinished: status.unfinished,
            verdict: status.verdict.clone(),
        }));
        if status.verdict.is_some() || began.elapsed() >= limit {
            return Ok(status.verdict);
        }
    }
}

/// Demands that a job is done and exact, and deletes it.
fn finish(job: &Job, root: &Errand) -> Wrong {
    let wrong = match watch(job, root.job(), PATIENCE)? {
        Some(Verdict::Done) => {
            let mut results: Vec<u32> = persist(|| job.results().collect())?;
            results.sort();
            (!results.iter().copied().eq(0..root.size())).then(|| format!("{results:?}"))
        }
        verdict => Some(format!("{verdict:?}")),
    };
    discard(job);
    Ok(wrong)
}

fn unless_failed(verdict: Option<Verdict>, words: &str) -> Option<String> {
    let is_right = matches!(&verdict, Some(Verdict::Failed { reason }) if reason.contains(words));
    (!is_right).then(|| format!("{verdict:?}"))
}

fn discard(job: &Job) {
    persist(|| job.cancel().and_then(|()| job.wait()).and_then(|_| job.delete())).ok();
}

fn is_finishing() -> bool {
    std::fs::exists("finish").unwrap_or(true)
}
